// Changes the first page of a private mapping of a file. Once the file `go` exists, makes a call that works only at home.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int ends[2];
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, open(argv[1], O_RDONLY), 0);
    if (page == MAP_FAILED || pipe(ends)) return 2;
    *page = 1;
    creat("changed", 0644);
    while (access("go", F_OK) != 0) usleep(10000);
    vmsplice(ends[1], &(struct iovec){page, 1}, 1, 0);
    creat("done", 0644);
    return 0;
}
