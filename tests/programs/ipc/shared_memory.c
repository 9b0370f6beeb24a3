// Shared memory of each kind is exact between processes: plain and atomic accesses, semaphores, and calls on it.
#include "check.h"
#include <semaphore.h>
#include <sys/shm.h>

enum { STEPS = 20 };

typedef struct {
    sem_t lock, finished;
    long guarded;
    atomic_long atomic;
    char block[1000], word[5];
} Shared;

static void add(Shared *shared) {
    for (int i = 0; i < STEPS; i++) {
        OK(sem_wait(&shared->lock));
        shared->guarded++;
        OK(sem_post(&shared->lock));
        shared->atomic++;
    }
}

static void share(Shared *shared) {
    OK(sem_init(&shared->lock, true, 1));
    OK(sem_init(&shared->finished, true, 0));
    int ends[2];
    OK(pipe(ends));
    put(ends[1], "word");
    pid_t child = IN_CHILD({
        add(shared);
        char block[sizeof shared->block];
        fill(block, sizeof block, 1);
        memcpy(shared->block, block, sizeof block);
        EQ(read(ends[0], shared->word, 4), 4);
        OK(sem_post(&shared->finished));
    });
    add(shared);
    OK(sem_wait(&shared->finished));
    CHECK(shared->guarded == 2 * STEPS && shared->atomic == 2 * STEPS);
    char block[sizeof shared->block];
    CHECK(is_filled(memcpy(block, shared->block, sizeof block), sizeof block, 1));
    TEXT_EQ(shared->word, "word");
    reap(child);
    OK(munmap(shared, PAGE));
}

static void *map_shared(int fd) {
    OK(ftruncate(fd, PAGE));
    return OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0));
}

int main(void) {
    enter_scratch();
    share(OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)));
    share(map_shared(OK(open("file", O_RDWR | O_CREAT, 0600))));
    share(map_shared(OK(memfd_create("shared", 0))));

    const char *name = strrchr(scratch, '/');
    int posix = OK(shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600));
    OK(shm_unlink(name));
    share(map_shared(posix));

    int segment = OK(shmget(IPC_PRIVATE, PAGE, 0600));
    void *attached = OK(shmat(segment, NULL, 0));
    OK(shmctl(segment, IPC_RMID, NULL));
    share(attached);
    return passed();
}
