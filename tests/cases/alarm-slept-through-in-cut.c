// Each child sets an alarm, and enters a wait a second before that is due. Natively the alarm ends every one of those waits.
#include <fcntl.h>
#include <mqueue.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { POLL, SIGSUSPEND, PPOLL, PSELECT, EPOLL_PWAIT, MQ_RECEIVE, TIMED_RECV, SPLICE, SLEEP, WAITS };
static const char *const NAMES[] = {"poll",       "sigsuspend", "ppoll",  "pselect", "epoll_pwait",
                                    "mq_receive", "recv",       "splice", "sleep"};

static int ready[2], go[2], handled[2];

static void on_alarm(int signal) { write(handled[1], "", 1); }

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void await_alarm(int kind) {
    // A socket's timeout overrides SA_RESTART.
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_alarm, .sa_flags = kind == TIMED_RECV ? SA_RESTART : 0}, NULL);
    char name[32], byte;
    sprintf(name, "/alarm-%d", getpid());
    mqd_t queue = mq_open(name, O_RDONLY | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
    mq_unlink(name);
    int set = epoll_create1(0), sockets[2], from[2], to[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), pipe(from), pipe(to);
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1000}, sizeof(struct timeval));
    sigset_t none;
    sigemptyset(&none);

    write(ready[1], "", 1);
    read(go[0], &byte, 1);
    long start = now_ms();
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {3}, .it_interval = {kind == SLEEP ? 1000 : 0}}, NULL);
    write(ready[1], "", 1);
    while (now_ms() < start + 2000) sched_yield();
    if (now_ms() > start + 2500) return;
    if (kind == POLL) poll(NULL, 0, -1);
    if (kind == SIGSUSPEND) sigsuspend(&none);
    if (kind == PPOLL) ppoll(NULL, 0, NULL, &none);
    if (kind == PSELECT) pselect(0, NULL, NULL, NULL, NULL, &none);
    if (kind == EPOLL_PWAIT) epoll_pwait(set, &(struct epoll_event){0}, 1, -1, &none);
    if (kind == MQ_RECEIVE) mq_receive(queue, &byte, 1, NULL);
    if (kind == TIMED_RECV) recv(sockets[0], &byte, 1, 0);
    if (kind == SPLICE) splice(from[0], NULL, to[1], NULL, 1, 0);
    if (kind == SLEEP) sleep(1000);
}

static void await_all(int descriptor) {
    char byte;
    for (int kind = 0; kind < WAITS; kind++) read(descriptor, &byte, 1);
}

int main(void) {
    pid_t children[WAITS];
    pipe(ready), pipe(go), pipe(handled);
    for (int kind = 0; kind < WAITS; kind++) {
        if ((children[kind] = fork()) == 0) {
            close(go[1]);
            await_alarm(kind);
            // One that was too late for its wait still has to take the alarm.
            struct itimerval left;
            while (getitimer(ITIMER_REAL, &left), left.it_value.tv_sec < 3 && timerisset(&left.it_value)) usleep(10000);
            _exit(0);
        }
    }
    await_all(ready[0]);
    close(go[1]);
    await_all(ready[0]);
    dprintf(1, "%d\n", getpid());
    await_all(handled[0]);
    sleep(3);
    int asleep = 0;
    for (int kind = 0; kind < WAITS; kind++) {
        if (waitpid(children[kind], NULL, WNOHANG) == 0) {
            printf("%s%s", asleep++ ? ", " : "3 s after their handlers, these still wait: ", NAMES[kind]);
            kill(children[kind], SIGKILL);
        }
    }
    puts(asleep ? "" : "the alarm ended every wait");
    return asleep != 0;
}
