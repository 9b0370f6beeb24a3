// big-call-kills write|read: has 280 MB, and says its PID. Once the file `go` exists, writes or reads 200 MB of them with one call.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BYTES = 280 << 20, CALL_BYTES = 200 << 20, PAGE = 4096 };

int main(int argc, char **argv) {
    int writes = strcmp(argv[1], "write") == 0, file = open("result", O_RDWR | O_CREAT, 0644);
    volatile char *memory = malloc(BYTES);
    for (size_t at = 0; at < BYTES; at += PAGE)
        memory[at] = writes ? at / PAGE : 0;
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    while (access("go", F_OK))
        usleep(50000);
    if ((writes ? write(file, (char *)memory, CALL_BYTES) : read(file, (char *)memory, CALL_BYTES)) != CALL_BYTES)
        return 1;
    for (size_t at = 0; at < CALL_BYTES; at += PAGE)
        if (memory[at] != (char)(at / PAGE))
            return 1;
    return 0;
}
