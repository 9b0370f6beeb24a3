// eventfd, timerfd, signalfd, inotify and pidfd.
#include "check.h"
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/pidfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

static uint64_t count_from(int fd) {
    uint64_t count;
    EQ(read(fd, &count, sizeof count), sizeof count);
    return count;
}

int main(void) {
    enter_scratch();
    int counter = OK(eventfd(3, 0));
    reap(IN_CHILD(OK(eventfd_write(counter, 4))));
    EQ(count_from(counter), 7);

    int timer = OK(timerfd_create(CLOCK_MONOTONIC, 0));
    long deadline = now(CLOCK_MONOTONIC) + 50 * MS;
    OK(timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = timespec_of(deadline)}, NULL));
    EQ(count_from(timer), 1);
    CHECK(now(CLOCK_MONOTONIC) >= deadline);

    change_mask(SIG_BLOCK, SIGUSR1);
    sigset_t set = set_of(SIGUSR1);
    int signals = OK(signalfd(-1, &set, 0));
    OK(sigqueue(getpid(), SIGUSR1, (union sigval){.sival_int = 9}));
    struct signalfd_siginfo info;
    EQ(read(signals, &info, sizeof info), sizeof info);
    CHECK(info.ssi_signo == SIGUSR1 && info.ssi_int == 9 && !is_pending(SIGUSR1));

    int watcher = OK(inotify_init1(0)), watch = OK(inotify_add_watch(watcher, ".", IN_CREATE));
    OK(mkdir("new", 0700));
    struct inotify_event *event = malloc(PAGE);
    OK(read(watcher, event, PAGE));
    CHECK(event->wd == watch && event->mask == (IN_CREATE | IN_ISDIR));
    TEXT_EQ(event->name, "new");

    pid_t child = IN_CHILD(pause());
    int process = OK(pidfd_open(child, 0));
    OK(pidfd_send_signal(process, SIGTERM, NULL, 0));
    EQ(poll(&(struct pollfd){process, POLLIN, 0}, 1, -1), 1);
    siginfo_t end;
    OK(waitid(P_PIDFD, process, &end, WEXITED));
    CHECK(end.si_pid == child && end.si_code == CLD_KILLED && end.si_status == SIGTERM);
    return passed();
}
