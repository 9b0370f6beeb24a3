/* Takes back a protection or an advice while it is on its way home, and then relies on that.
   Its last step before the return leaves the file "armed". It goes on 0.5 s after the file "leaving" is there. */
#include "../programs/check.h"
#include "after-move.h"

static void await_file(const char *name) {
    while (access(name, F_OK)) usleep(10000);
}

int main(int count, char **words) {
    bool is_advice = count > 1 && strcmp(words[1], "advice") == 0;
    int zeros = OK(open("/dev/zero", O_RDONLY)), program = OK(open(words[0], O_RDONLY));
    char *shared = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    volatile char *file = OK(mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE, program, 0));
    await_move();
    fill(map_anonymous(40 * MB), 40 * MB, 1);
    OK(is_advice ? madvise((char *)file, PAGE, MADV_DONTFORK) : mprotect(shared, PAGE, PROT_READ));
    OK(close(creat("armed", 0644)));
    await_file("leaving");
    usleep(500000);
    OK(is_advice ? madvise((char *)file, PAGE, MADV_DOFORK) : mprotect(shared, PAGE, READ_WRITE));
    if (!is_advice) return printf("read gave %ld\n", (long)read(zeros, shared, 100)), 0;
    await_file("back");
    printf("the child's status was %d\n", status_of(IN_CHILD(_exit(file[1] != 'E'))));
}
