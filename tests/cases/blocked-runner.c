// blocked-runner THREADS: so many threads queue up for the lock on its memory, which its runner needs at each of its calls.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

#define BYTES (1L << 30)

static char *memory;
static pthread_barrier_t start;

static void *hold_lock(void *unused) {
    static _Atomic int turn;
    pthread_barrier_wait(&start);
    while (mprotect(memory, BYTES, turn++ % 2 ? PROT_READ : PROT_NONE) == 0) {}
    return unused;
}

int main(int count, char **words) {
    int threads = atoi(words[1]), null = open("/dev/null", O_WRONLY);
    // Every page is the kernel's page of zeros, so this takes no memory but for its page tables.
    memory = mmap(0, BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    madvise(memory, BYTES, MADV_NOHUGEPAGE);
    for (long at = 0; at < BYTES; at += 4096) (void)*(volatile char *)&memory[at];
    pthread_barrier_init(&start, 0, threads + 1);
    for (pthread_t thread; threads-- > 0;)
        if (pthread_create(&thread, 0, hold_lock, 0) != 0) return 2;
    close(creat("ready", 0644));
    while (access("block", F_OK) != 0) usleep(100000);
    pthread_barrier_wait(&start);
    while (write(null, "", 1) == 1) {}
}
