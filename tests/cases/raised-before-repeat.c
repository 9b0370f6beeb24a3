// Children append to a file until an alarm's handler raises SIGTERM. The handler of that empties the file, and raises a signal
// that ends the child: SIGTERM again, or one whose handler exits. Exits 0 if the file is empty every time.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUNDS = 12 };
static int file, last;

static void on_signal(int number) {
    if (number == SIGUSR1 || (number == SIGTERM && ftruncate(file, 0))) _exit(0);
    signal(number, SIG_DFL);
    raise(number == SIGALRM ? SIGTERM : last);
}

int main(void) {
    struct sigaction action = {.sa_handler = on_signal, .sa_flags = SA_RESTART};
    int late[2] = {0, 0};
    sigfillset(&action.sa_mask);
    sigaction(SIGALRM, &action, 0), sigaction(SIGTERM, &action, 0), sigaction(SIGUSR1, &action, 0);
    for (int round = 0; round < ROUNDS; round++) {
        file = open("data", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644);
        last = round % 2 ? SIGUSR1 : SIGTERM;
        if (fork() == 0)
            for (ualarm(20000, 0);;) (void)!write(file, "x", 1);
        wait(0);
        late[round % 2] += lseek(file, 0, SEEK_END) != 0;
    }
    printf("of %d children, %d wrote after raising a fatal signal and %d after raising a handled one\n", ROUNDS, late[0], late[1]);
    return late[0] || late[1];
}
