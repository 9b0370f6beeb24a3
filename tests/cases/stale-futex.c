// Maps the file "words" and fills 60 MB. A thread waits on the second word, which stays as it is. Once there is a file named
// changed, the first thread tries to wait on the first word for its old value, and then wakes the other.
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { FILLED_WORDS = 60 << 17 };

static int *words;
static volatile int early_error = -1;

static int error_of_wait(int *word, int value) {
    return syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, value, NULL) ? errno : 0;
}

static void *wait_early(void *unused) {
    early_error = error_of_wait(&words[1], words[1]);
    return NULL;
}

int main(void) {
    words = mmap(NULL, 8, PROT_READ, MAP_PRIVATE, open("words", O_RDONLY), 0);
    int old = words[0];
    pthread_t thread;
    pthread_create(&thread, NULL, wait_early, NULL);
    volatile unsigned long *filled = malloc(FILLED_WORDS * sizeof *filled), noise = 1;
    for (long index = 0; index < FILLED_WORDS; index++) {
        noise ^= noise << 13, noise ^= noise >> 7, noise ^= noise << 17;
        filled[index] = noise;
    }
    dprintf(1, "ready\n");
    while (access("changed", F_OK)) usleep(20000);
    int late_error = error_of_wait(&words[0], old);
    while (early_error < 0) syscall(SYS_futex, &words[1], FUTEX_WAKE_PRIVATE, 1), usleep(1000);
    printf("the earlier wait ended with error %d, and the later one with %d\n", early_error, late_error);
    return early_error != 0 || late_error != EAGAIN;
}
