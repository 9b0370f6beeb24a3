/* Draws 128 MB from getrandom, as os.urandom does, while a timer ticks every 20 ms. It gives up after 250 ticks without a byte. */
#include <signal.h>
#include <sys/syscall.h>

#include "after-move.h"

static char bytes[128 << 20];
static volatile sig_atomic_t vain_ticks;

static void tick(int signal) {
    static const char words[] = "no byte came in 250 ticks\n";
    if (++vain_ticks == 250) _exit(write(1, words, sizeof words - 1) < 0);
}

int main(void) {
    await_move();
    signal(SIGALRM, tick);
    ualarm(20000, 20000);
    for (size_t done = 0; done < sizeof bytes;) {
        long got = syscall(SYS_getrandom, bytes + done, sizeof bytes - done, 0);
        if (got > 0) done += got, vain_ticks = 0;
    }
    puts("all bytes came");
}
