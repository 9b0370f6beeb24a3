// Advice on a file's mapping that is given and taken back away must be as the process left it, in its children and at home.
//
// $ roam run --on n1
//
// A mapping of a file is kept from children, and then given to them again away. A child then takes it home and reads it.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

// The call is made at home, after which the process leaves again.
static void visit_home(void) {
    munlockall();
}

static int status_of_reader(volatile char *text) {
    int status = -1;
    if (fork() == 0) {
        visit_home();
        _exit(*text != 'x');
    }
    wait(&status);
    return status;
}

int main(void) {
    int file = open("table", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (write(file, "x", 1) != 1) return 2;
    char *text = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, file, 0);
    madvise(text, 1, MADV_DONTFORK);
    visit_home();
    sleep(2);
    madvise(text, 1, MADV_DOFORK);
    int away = status_of_reader(text);
    visit_home();
    int after_return = status_of_reader(text);
    printf("the children's statuses are %#x and %#x\n", away, after_return);
    return away != 0 || after_return != 0;
}
