// several-signals-held MODE: forks workers, of which most are held, and signals them. Prints how many did as they would natively.
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WORKERS = 30, BUSY = 6, PATIENCE_S = 12 };
static const char *mode;
static int workers[WORKERS], full[2];
static volatile sig_atomic_t history;

static int is(const char *name) {
    return strcmp(mode, name) == 0;
}

static void note(int number) {
    history = 100 * history + number;
    if (is("saves"))
        _exit(0);
}

// Reads the signal from a descriptor. Until it is blocked it would be fatal.
static int read_hangup(void) {
    struct signalfd_siginfo info;
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGHUP);
    sigprocmask(SIG_BLOCK, &set, NULL);
    return read(signalfd(-1, &set, 0), &info, sizeof info) != sizeof info || info.ssi_pid != getppid();
}

static int work(int index) {
    static char block[1 << 17];
    while (index < BUSY && !history) {
    }
    if (is("blocks"))
        return index >= BUSY && read_hangup();
    while (history < (is("files") || is("pipe") ? 1 : 100)) {
        if (is("files") && stat("/", &(struct stat){}) == 0)
            for (volatile int step = 0; step < 1000000; step++)
                continue;
        if (is("pipe") && write(full[1], block, sizeof block) < 0 && errno != EINTR)
            return 1;
    }
    return history > 100 && history != 100 * SIGUSR1 + (is("twice") ? SIGUSR1 : SIGUSR2);
}

static void signal_all(int number) {
    for (int index = WORKERS - 1; index >= 0; index--)
        kill(workers[index], is("blocks") && index >= BUSY && number != SIGKILL ? SIGHUP : number);
}

static void give_up(int number) {
    signal_all(SIGKILL);
}

int main(int argc, char **argv) {
    struct sigaction noted = {.sa_handler = note};
    int status, good = 0;
    if (argc != 2 || pipe(full))
        return 2;
    mode = argv[1];
    sigaction(SIGUSR1, &noted, NULL);
    sigaction(SIGUSR2, &noted, NULL);
    for (int index = 0; index < WORKERS; index++)
        if ((workers[index] = fork()) == 0)
            _exit(work(index));
    signal(SIGALRM, give_up);
    alarm(PATIENCE_S);
    usleep(900000);
    signal_all(SIGUSR1);
    if (is("twice") || is("order") || is("saves")) {
        usleep(200000);
        signal_all(is("twice") ? SIGUSR1 : is("order") ? SIGUSR2 : SIGTERM);
    }
    while (wait(&status) > 0)
        good += status == 0;
    printf("%d\n", good);
    return 0;
}
