/* One thread waits to open a named pipe. Once there is a file `grow`, the other fills so many megabytes. */
#include "../programs/check.h"

static void *await_writer(void *unused UNUSED) { return (void *)(long)open("fifo", O_RDONLY); }

int main(int count UNUSED, char **words) {
    size_t len = atol(words[1]) << 20;
    OK(mkfifo("fifo", 0600));
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    start_thread(await_writer, 0);
    while (access("grow", F_OK)) usleep(20000);
    volatile char *bytes = malloc(len);
    for (size_t at = 0; at < len; at += PAGE) bytes[at] = 1;
}
