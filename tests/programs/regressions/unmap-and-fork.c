// Away, a process forks while another of its threads unmaps a file. The child's body can then have a mapping that its
// deputy lacks. Such a child can never come home, and hangs for ever in the first call that needs that.
//
// $ roam run --on n1
//
// Some threads map and unmap a file while the first one forks. Each child calls munlock, which works only at home, and
// exits. Exits 0 if every child did.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 3, FORKS = 300, PATIENCE_SECONDS = 15 };

static void *map_and_unmap(void *unused) {
    for (int file = open("/bin/sh", O_RDONLY);;)
        munmap(mmap(NULL, 8192, PROT_READ, MAP_PRIVATE, file, 0), 8192);
    return unused;
}

int main(void) {
    pthread_t thread;
    for (int made = 0; made < THREADS; made++)
        pthread_create(&thread, NULL, map_and_unmap, NULL);
    for (int number = 1; number <= FORKS; number++) {
        pid_t child = fork();
        if (child == 0)
            _exit(munlock(&thread, 1) != 0);
        int status = -1;
        for (time_t start = time(NULL); waitpid(child, &status, WNOHANG) == 0; usleep(2000))
            if (time(NULL) > start + PATIENCE_SECONDS) {
                printf("child %d of %d was still in its call after %d s\n", number, FORKS, PATIENCE_SECONDS);
                kill(child, SIGKILL);
                return 1;
            }
        if (status != 0) {
            printf("child %d of %d ended with status %#x\n", number, FORKS, status);
            return 1;
        }
    }
    printf("all %d children ended\n", FORKS);
    return 0;
}
