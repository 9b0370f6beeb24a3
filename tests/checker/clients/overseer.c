// The user at home, outside roam: starts a job again and again until a file named `stop` appears, waits for it and
// for its orphans, signals its processes, tells them the time, and copies what they pipe to it into their log.
//
//   overseer NAME SEED MS COMMAND...     writes NAME.log, and sends a signal every MS milliseconds
//
// The word TOKEN in COMMAND becomes the new job's token.
#include "entry.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/pidfd.h>
#include <sys/prctl.h>

enum { OVERSEER = 0, MAX_TARGETS = 512, TICK_MS = 20, RELAUNCH_MS = 300, SIGNALS_PER_KILL = 40 };

static struct target {
    u64 token, signals;
    int pidfd;
} targets[MAX_TARGETS];
static int target_count;
static u64 chance;

static u64 draw(void) {
    return chance = mix(chance);
}

static void open_as(int number, const char *name, const char *ending, int flags) {
    char path[256];
    snprintf(path, sizeof path, "%s.%s", name, ending);
    int file = open(path, flags | O_CREAT | O_EXCL, 0644);
    if (file < 0 || dup2(file, number) < 0) perror(path), exit(1);
    if (file != number) close(file);
}

static void write_notice(int stop) {
    struct notice notice = {now(CLOCK_MONOTONIC), now(CLOCK_REALTIME), stop, 0};
    notice.seal = seal(&notice.monotonic, 3);
    EXPECT(OVERSEER, pwrite(NOTICE, &notice, sizeof notice, 0) == sizeof notice);
}

static pid_t launch(char **command) {
    u64 token = draw() >> 16;
    pid_t child = fork();
    EXPECT(OVERSEER, child >= 0);
    if (child) return note_birth(OVERSEER, token, child, 0), child;
    char text[24];
    sprintf(text, "%lu", token);
    for (char **word = command; *word; word++)
        if (!strcmp(*word, "TOKEN")) *word = text;
    execvp(command[0], command);
    complain(OVERSEER, __LINE__);
}

static void relay(int pipe) {
    struct entry entry;
    while (read(pipe, &entry, sizeof entry) == sizeof entry) {
        entry.relayed = now(CLOCK_MONOTONIC);
        if (entry.kind != HELLO) {
            put(LOG, &entry);
        } else if (target_count < MAX_TARGETS) {
            int pidfd = pidfd_open(entry.pid, 0);
            if (pidfd >= 0) targets[target_count++] = (struct target){entry.token, 0, pidfd};
        }
    }
}

// Written down first, so that no effect of a signal can be in the log without its cause.
static void send_signal(void) {
    struct target *target = &targets[draw() % target_count];
    int signal = draw() % SIGNALS_PER_KILL ? SIGRTMIN : draw() % 2 ? SIGTERM : SIGKILL;
    siginfo_t info = {.si_signo = signal, .si_code = SI_QUEUE};
    info.si_pid = getpid();
    info.si_uid = getuid();
    struct entry entry = observe(SENT, OVERSEER);
    entry.subject = target->token;
    entry.value = signal;
    entry.step = signal == SIGRTMIN ? ++target->signals : 0;
    info.si_value.sival_ptr = (void *)entry.step;
    put(LOG, &entry);
    if (pidfd_send_signal(target->pidfd, signal, &info, 0) == 0) return;
    EXPECT(OVERSEER, errno == ESRCH);
    close(target->pidfd);
    *target = targets[--target_count];
}

int main(int count, char **words) {
    if (count < 5) return 122;
    chance = strtoull(words[2], NULL, 10);
    u64 signal_ms = strtoull(words[3], NULL, 10);
    open_as(LOG, words[1], "log", O_WRONLY | O_APPEND);
    open_as(NOTICE, words[1], "notice", O_RDWR);
    int ends[2];
    EXPECT(OVERSEER, dup2(LOG, PIPE) == PIPE && !pipe2(ends, O_CLOEXEC) && dup2(ends[1], PIPE) == PIPE);
    EXPECT(OVERSEER, !fcntl(ends[0], F_SETFL, O_NONBLOCK) && !prctl(PR_SET_CHILD_SUBREAPER, 1));
    struct entry hello = observe(HELLO, OVERSEER);
    put(LOG, &hello);

    pid_t job = 0, ended;
    for (u64 next_launch = 0, next_signal = 0, next_tick = 0;;) {
        poll(&(struct pollfd){.fd = ends[0], .events = POLLIN}, 1, TICK_MS);
        relay(ends[0]);
        u64 time_ms = now(CLOCK_MONOTONIC) / 1000000;
        if (time_ms < next_tick) continue;
        next_tick = time_ms + TICK_MS;
        int stop = !access("stop", F_OK), found;
        write_notice(stop);
        if (!job && !stop && time_ms >= next_launch) job = launch(words + 4);
        while ((found = wait_for_child(OVERSEER, WNOHANG, &ended)) == 1)
            if (ended == job) job = 0, next_launch = time_ms + RELAUNCH_MS;
        if (found < 0 && stop) break;
        if (target_count && !stop && time_ms >= next_signal) send_signal(), next_signal = time_ms + signal_ms;
    }
    relay(ends[0]);
}
