// Waits twice for two asynchronous polls, of which one is ready at once. The other is ready first when its child ends, which
// that does once there is a file named go, and then when a timer expires. Exits 0 if each wait gives both.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

static aio_context_t context;

static long await_both(int descriptor) {
    struct iocb late = {.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = descriptor, .aio_buf = POLLIN};
    struct iocb ready = {.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = eventfd(1, 0), .aio_buf = POLLIN};
    syscall(SYS_io_submit, context, 2, (struct iocb *[]){&late, &ready});
    return syscall(SYS_io_getevents, context, 2, 2, (struct io_event[2]){0}, NULL);
}

int main(void) {
    int ends[2];
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    if (pipe(ends)) return 2;
    if (fork() == 0) {
        dprintf(creat("child", 0644), "%d %d\n", getppid(), getpid());
        while (access("go", F_OK)) usleep(100000);
        return 0;
    }
    close(ends[1]);
    if (syscall(SYS_io_setup, 4, &context)) return 2;
    long first = await_both(ends[0]);
    int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 300000000}, NULL);
    long second = await_both(timer);
    printf("two waits for at least 2 events gave %ld and %ld\n", first, second);
    return first != 2 || second != 2;
}
