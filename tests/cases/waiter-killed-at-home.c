/* One thread waits to open a named pipe. Once there is a file `grow`, the other fills so many megabytes, and joins it.
 * The second argument may add a call that works only at home: 1 during the wait, and 2 after it. */
#include "../programs/check.h"

static void *await_writer(void *unused UNUSED) { return (void *)(long)open("fifo", O_RDONLY); }

int main(int count UNUSED, char **words) {
    size_t len = atol(words[1]) << 20;
    OK(mkfifo("fifo", 0600));
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    pthread_t waiter = start_thread(await_writer, 0);
    while (access("grow", F_OK)) usleep(20000);
    volatile char *bytes = malloc(len);
    for (size_t at = 0; at < len; at += PAGE) bytes[at] = 1;
    if (*words[2] == '1') mlockall(MCL_FUTURE);
    dprintf(STDOUT_FILENO, "grown\n");
    pthread_join(waiter, 0);
    if (*words[2] == '2') mlockall(MCL_FUTURE);
    for (int round = 0; round < 50; round++) usleep(20000);
}
