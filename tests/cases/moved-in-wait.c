/* moved-in-wait KIND [NODE] runs a waiter of that kind under roam, and is its partner outside the job. The partner acts once the
 * waiter sleeps in its call: at once, or with NODE while `roam move` has the waiter stopped. The status is 0 if all went as natively. */
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_KEY 77
#define WAITERS_END 20
#define LINGER_SECONDS 6

static int partners_end;
static pid_t waiter;
static struct {
    long type;
    char text[8];
} message = {1, "result"};

static void need(int is_true) {
    if (!is_true) exit(2);
}

static int write_fifo(void) { return write(syscall(SYS_open, "fifo", O_WRONLY), "result", 6) != 6; }

/* The collector holds a writer of its own until it has opened its end, as a second worker would. */
static int collect_from_fifo(void) {
    char result[6];
    int other_writer = open("fifo", O_RDWR), reader = open("fifo", O_RDONLY);
    close(other_writer);
    long got = read(reader, result, sizeof result);
    printf("the collector read %ld of 6 bytes before the end of the pipe\n", got);
    return got != 6;
}

/* The descriptor has to be the very one that the wait would have given: with the lowest number, its flags, and a hang-up to report. */
static int read_fifo(void) {
    int lowest = dup(1);
    close(lowest);
    struct pollfd end = {syscall(SYS_open, "fifo", O_RDONLY | O_CLOEXEC)};
    if (end.fd < 0) printf("the open failed (%m), though ");
    return end.fd != lowest || fcntl(end.fd, F_GETFD) != FD_CLOEXEC || fcntl(end.fd, F_GETFL) & O_NONBLOCK ||
           poll(&end, 1, 20000) != 1 || read(end.fd, message.text, 8) != 6;
}

static int read_by_last_descriptor(void) {
    int last = -1;
    if (setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64})) return 2;
    for (int next; (next = dup(1)) >= 0;) last = next;
    close(last), close(last - 1);
    return read_fifo();
}

static int write_and_remove(void) {
    int writer = open("fifo", O_WRONLY | O_NONBLOCK);
    printf(writer < 0 ? "the writer found no reader\n" : "the writer found its reader\n");
    return write(writer, "result", 6) != 6 || close(writer) || unlink("fifo");
}

static int receive(void) {
    long got = msgrcv(msgget(QUEUE_KEY, IPC_CREAT | 0600), &message, sizeof message.text, 0, 0);
    printf(got < 0 ? "msgrcv lost the message: %m\n" : "msgrcv got the message\n");
    return got < 0;
}

static void *need_home(void *unused) {
    while (access("shutdown", F_OK)) usleep(10000);
    mlockall(MCL_FUTURE);
    return unused;
}

static int receive_beside_return(void) { return pthread_create(&(pthread_t){0}, NULL, need_home, NULL) ? 2 : receive(); }

static int send_and_remove(void) {
    int queue = msgget(QUEUE_KEY, 0);
    need(!msgsnd(queue, &message, sizeof message.text, 0) && !msgctl(queue, IPC_RMID, NULL));
    return 0;
}

static int read_record(void) {
    char record[10];
    need(!setsockopt(WAITERS_END, SOL_SOCKET, SO_RCVLOWAT, &(int){sizeof record}, sizeof(int)));
    long got = recv(WAITERS_END, record, sizeof record, 0);
    printf("recv gave %ld bytes under an SO_RCVLOWAT of 10\n", got);
    return got != sizeof record;
}

static int send_half_record(void) { return write(partners_end, "12345", 5) != 5; }

/* Nobody reads, so the close takes all its time. */
static int linger(void) {
    static char bytes[1 << 16];
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t len = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
    need(!bind(listener, &address, len) && !listen(listener, 1) && !getsockname(listener, &address, &len));
    need(!connect(sender, &address, len));
    while (send(sender, bytes, sizeof bytes, MSG_DONTWAIT) > 0) {}
    need(!setsockopt(sender, SOL_SOCKET, SO_LINGER, &(struct linger){1, LINGER_SECONDS}, sizeof(struct linger)));
    time_t start = time(NULL);
    int result = close(sender), took = time(NULL) - start;
    printf("close gave %d after %d s of its %d, with bytes unsent\n", result, took, LINGER_SECONDS);
    return took < LINGER_SECONDS - 1;
}

static int await_no_event(void) {
    int is_cut = epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 6000) < 0;
    puts(is_cut ? "a stop ended epoll_wait" : "epoll_wait went on after a stop");
    return !is_cut;
}

static int stop_and_continue(void) {
    return kill(waiter, SIGSTOP) || waitid(P_PID, waiter, &(siginfo_t){0}, WSTOPPED | WEXITED | WNOWAIT) || kill(waiter, SIGCONT);
}

static int do_nothing(void) { return 0; }

static const struct kind {
    const char *name;
    int call, (*waiter)(void), (*partner)(void);
} KINDS[] = {
    {"fifo", SYS_open, write_fifo, collect_from_fifo},
    {"fifo-reader", SYS_open, read_fifo, write_and_remove},
    {"last-descriptor", SYS_open, read_by_last_descriptor, write_and_remove},
    {"message", SYS_msgrcv, receive, send_and_remove},
    {"message-recalled", SYS_msgrcv, receive_beside_return, send_and_remove},
    {"record", SYS_recvfrom, read_record, send_half_record},
    {"stop", SYS_epoll_wait, await_no_event, stop_and_continue},
    {"linger", SYS_close, linger, do_nothing},
};

static void scan(pid_t pid, const char *name, const char *format, void *value) {
    char path[40];
    sprintf(path, "/proc/%d/%s", pid, name);
    FILE *file = fopen(path, "r");
    need(file && fscanf(file, format, value) != EOF);
    fclose(file);
}

static char state_of(pid_t pid) {
    char state = 0;
    scan(pid, "stat", "%*d %*s %c", &state);
    return state;
}

static int sleeps_in(pid_t pid, int call) {
    int found = -1;
    scan(pid, "syscall", "%d", &found);
    return found == call && state_of(pid) == 'S';
}

int main(int count, char **words) {
    const struct kind *kind = KINDS;
    while (strcmp(kind->name, words[1])) kind++;
    if (count > 2 && !strcmp(words[2], "--waiter")) {
        need(write(WAITERS_END, "", 1) == 1);
        return kind->waiter();
    }
    int ends[2], status;
    char number[12];
    mkfifo("fifo", 0600);
    need(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends));
    partners_end = ends[1];
    need(!send_half_record());
    waiter = fork();
    if (waiter == 0) {
        dup2(ends[0], WAITERS_END);
        need(!execlp("roam", "roam", "run", words[0], words[1], "--waiter", NULL));
    }
    close(ends[0]);
    need(read(partners_end, number, 1) == 1);
    while (!sleeps_in(waiter, kind->call)) usleep(10000);
    if (count > 2) {
        sprintf(number, "%d", waiter);
        pid_t mover = fork();
        if (mover == 0) {
            dup2(2, 1);
            need(!execlp("roam", "roam", "move", number, words[2], NULL));
        }
        while (state_of(waiter) != 't' && waitpid(mover, NULL, WNOHANG) == 0) usleep(1000);
    }
    if (kind->partner()) {
        kill(waiter, SIGKILL);
        return 1;
    }
    need(waitpid(waiter, &status, 0) == waiter && WIFEXITED(status));
    return WEXITSTATUS(status);
}
