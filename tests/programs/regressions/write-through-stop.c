// A stop ends a write that has filled its pipe, with the count so far.
// $ roam run
// $ roam run --on n1
#include "../check.h"

int main(void) {
    static char bytes[MB];
    int ends[2];
    OK(pipe(ends));
    int room = OK(fcntl(ends[0], F_GETPIPE_SZ));
    pid_t writer = IN_CHILD(OK(write(ends[1], bytes, sizeof bytes)));
    OK(close(ends[1]));
    for (int unread = 0; unread < room; sleep_for(100 * MS)) OK(ioctl(ends[0], FIONREAD, &unread));
    OK(kill(writer, SIGSTOP));
    EQ(waitpid(writer, NULL, WUNTRACED), writer);
    OK(kill(writer, SIGCONT));
    int written = read_to_end(ends[0], bytes, sizeof bytes);
    reap(writer);
    printf("a write that was stopped after %d bytes wrote %d\n", room, written);
    return written != room;
}
