// Linux refuses a futex wait whose timeout is relative but on the wall clock. Away, a long one was carried out.
//
// $ roam run --on n1
//
// Asks for a short and a long relative wait on the wall clock. They must end in the same way.
#include <errno.h>
#include <linux/futex.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int error_of_wait(struct timespec timeout) {
    return syscall(SYS_futex, &(int){0}, FUTEX_WAIT_PRIVATE | FUTEX_CLOCK_REALTIME, 0, &timeout) ? errno : 0;
}

int main(void) {
    int brief = error_of_wait((struct timespec){0, 1000}), lengthy = error_of_wait((struct timespec){2, 0});
    printf("the waits gave %s and %s\n", strerrorname_np(brief), strerrorname_np(lengthy));
    return brief != lengthy;
}
