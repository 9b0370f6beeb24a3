// A write that waits on a full Unix socket ends with an error, and with no signal, when that is shut down or its reader closes.
// But once the keeper had taken the write over, it hung for ever in the first case, and raised SIGPIPE in the second.
//
// $ roam run
// $ roam run --on n1
//
// One thread writes to a full Unix socket. Another wakes it in vain, and then ends the stream in one of three ways.
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { WRITER_SHUT, READER_SHUT, READER_CLOSED, ENDINGS };

static char bytes[8192];
static int ends[2];
static _Atomic pid_t writer_tid;

static void *send_more(void *unused) {
    writer_tid = gettid();
    return (void *)(write(ends[1], bytes, sizeof bytes) < 0 ? (long)errno : 0);
}

// A thread whose write the keeper has taken over shows `pause`.
static int is_asleep_in_write(void) {
    char path[64];
    int nr = -1;
    sprintf(path, "/proc/self/task/%d/syscall", writer_tid);
    FILE *file = fopen(path, "r");
    if (file && fscanf(file, "%d", &nr) == EOF) exit(2);
    if (file) fclose(file);
    return nr == SYS_write || nr == SYS_pause;
}

static void await_writer(void) {
    for (int tries = 0; tries < 500 && !is_asleep_in_write(); tries++) usleep(10000);
    usleep(300000);
}

int main(void) {
    alarm(40);
    for (int ending = 0; ending < ENDINGS; ending++) {
        pthread_t writer;
        void *error;
        if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) return 2;
        while (send(ends[1], bytes, sizeof bytes, MSG_DONTWAIT) > 0) continue;
        if (pthread_create(&writer, NULL, send_more, NULL)) return 2;
        await_writer();
        pthread_kill(writer, SIGWINCH);
        await_writer();
        if (ending == WRITER_SHUT) shutdown(ends[1], SHUT_WR);
        if (ending == READER_SHUT) shutdown(ends[0], SHUT_RD);
        if (ending == READER_CLOSED) close(ends[0]);
        pthread_join(writer, &error);
        if ((long)error != (ending == READER_CLOSED ? ECONNRESET : EPIPE)) {
            printf("ending %d gave error %ld\n", ending, (long)error);
            return 1;
        }
    }
    puts("each write ended with its error");
    return 0;
}
