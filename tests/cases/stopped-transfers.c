/* `stopped-transfers KIND COMMAND...` runs COMMAND, which is to end in `stopped-transfers KIND`, and stops and continues that all the while.
   The two pass the numbers 0, 1, 2, ... through a pipe or a socket, in calls that block half way. It prints "right" if each came once. */
#include <arpa/inet.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { BLOCK = 40000, BLOCKS = 25, SLOW_BYTES = 32768, CHANNEL = 9 };

static const char *kind;
static long block[BLOCK];

static int is(const char *name) { return strcmp(kind, name) == 0; }
static void on_continue(int number) {}

static long at_once(char *bytes, long len) {
    if (is("recv")) return recv(CHANNEL, bytes, len, MSG_WAITALL);
    if (is("writev")) return writev(CHANNEL, (struct iovec[]){{bytes, len / 3}, {bytes + len / 3, len - len / 3}}, 2);
    return send(CHANNEL, bytes, len, 0);
}

static long slowly(char *bytes, long len) {
    usleep(3000);
    len = len < SLOW_BYTES ? len : SLOW_BYTES;
    return is("recv") ? write(CHANNEL, bytes, len) : read(CHANNEL, bytes, len);
}

static int pass_numbers(long (*transfer)(char *, long), int is_sender) {
    for (long first = 0; first < BLOCK * BLOCKS; first += BLOCK) {
        for (int i = 0; i < BLOCK; i++) block[i] = is_sender ? first + i : -1;
        for (long done = 0, more; done < sizeof block; done += more)
            if ((more = transfer((char *)block + done, sizeof block - done)) <= 0) return 3;
        for (int i = 0; i < BLOCK; i++)
            if (block[i] != first + i) return 4;
    }
    return 0;
}

static int make_channel(int ends[2]) {
    if (is("writev")) return pipe(ends);
    if (!is("tcp")) return socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t len = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), room = 65536;
    ends[1] = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &room, sizeof room), setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
    return bind(listener, (void *)&address, len) || listen(listener, 1) || getsockname(listener, (void *)&address, &len) ||
           connect(ends[1], (void *)&address, len) || (ends[0] = accept(listener, NULL, NULL)) < 0;
}

int main(int count, char **words) {
    kind = words[1];
    if (count == 2) return signal(SIGCONT, on_continue), pass_numbers(at_once, !is("recv"));
    int ends[2], status;
    if (make_channel(ends)) return 2;
    pid_t worker = fork();
    if (worker == 0) dup2(ends[1], CHANNEL), close(ends[0]), execvp(words[2], words + 2), _exit(127);
    pid_t stopper = fork();
    if (stopper == 0) close(ends[0]), close(ends[1]), srand(worker), usleep(200000);
    while (stopper == 0) {
        kill(worker, SIGSTOP), usleep(100 + rand() % 2000);
        kill(worker, SIGCONT), usleep(100 + rand() % 9000);
    }
    signal(SIGPIPE, SIG_IGN), dup2(ends[0], CHANNEL), close(ends[0]), close(ends[1]);
    int own = pass_numbers(slowly, is("recv"));
    close(CHANNEL), kill(stopper, SIGKILL), waitpid(stopper, NULL, 0), kill(worker, SIGCONT), waitpid(worker, &status, 0);
    own || status ? printf("%s: this end says %d, the other has status %#x\n", kind, own, status) : puts("right");
}
