// `read_input FILE PIECE CHILDREN` prints the PIDs of so many children. At each SIGUSR1, a child reads the file in calls of PIECE
// bytes, and prints its checksum. All end with their input. With no children, the parent reads it once.
#include <err.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void read_all(const char *name, size_t piece) {
    uint64_t *words = malloc(piece), sum = 0, sum_of_sums = 0;
    int file = open(name, O_RDONLY);
    if (!words || file < 0) err(1, "%s", name);
    for (ssize_t len; (len = read(file, words, piece)) != 0;) {
        if (len < 0) err(1, "read");
        for (ssize_t i = 0; i < len / 8; i++) sum_of_sums += sum += words[i];
    }
    printf("%016lx\n", sum_of_sums);
    close(file);
    free(words);
}

int main(int argc, char **argv) {
    if (argc != 4) errx(2, "expected FILE PIECE CHILDREN");
    int count = atoi(argv[3]), signal;
    pid_t children[count + 1];
    sigset_t go;
    sigemptyset(&go);
    sigaddset(&go, SIGUSR1);
    sigprocmask(SIG_BLOCK, &go, NULL);
    setlinebuf(stdout);
    if (count == 0) return read_all(argv[1], atol(argv[2])), 0;
    for (int i = 0; i < count; i++) {
        if ((children[i] = fork()) < 0) err(1, "fork");
        while (children[i] == 0 && sigwait(&go, &signal) == 0) read_all(argv[1], atol(argv[2]));
        printf("%d\n", children[i]);
    }
    while (getchar() != EOF) continue;
    for (int i = 0; i < count; i++) kill(children[i], SIGKILL);
    while (wait(NULL) > 0) continue;
}
