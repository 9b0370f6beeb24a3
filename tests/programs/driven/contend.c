// Contends for a semaphore and a counter in the file `arena`.
//   contend rival          makes the file, takes turns until its input ends, and checks the totals
//   contend TURNS STEPS    takes so many turns, and computes so many steps after each
//   contend TURNS STEPS -  the same, after as many turns as it has time for before a SIGUSR1
#include "check.h"
#include <semaphore.h>

typedef struct {
    sem_t lock;
    volatile long guarded;
    long turns_of_others, early_turns_of_others;
    // Neighbours in one word, so that a change to one could undo a change to the other.
    atomic_int counter;
    volatile int rivals_own;
} Arena;

static void take_turn(Arena *arena) {
    OK(sem_wait(&arena->lock));
    long seen = arena->guarded;
    arena->guarded = seen + 1;
    OK(sem_post(&arena->lock));
    arena->counter++;
}

static void be_rival(Arena *arena) {
    OK(sem_init(&arena->lock, true, 1));
    dprintf(1, "ready %d\n", getpid());
    long turns = 0;
    for (struct timespec gap = {0, 50000}; OK(ppoll(&(struct pollfd){0, POLLIN, 0}, 1, &gap, NULL)) == 0;)
        for (int i = 0; i < 100; i++, turns++, arena->rivals_own++) take_turn(arena);
    EQ(arena->rivals_own, turns);
    turns += arena->early_turns_of_others;
    EQ(arena->guarded, turns + arena->turns_of_others);
    EQ((unsigned)arena->counter, (unsigned)(turns + arena->turns_of_others));
    printf("%ld\n", arena->turns_of_others);
}

static void take_turns_until_signal(Arena *arena) {
    long turns = 0;
    handle(SIGUSR1, count_signal, SA_RESTART);
    dprintf(1, "ready %d\n", getpid());
    for (; !handled; turns++) take_turn(arena);
    arena->early_turns_of_others = turns;
}

int main(int count, char **words) {
    int fd = OK(open("arena", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, PAGE));
    Arena *arena = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0));
    if (count == 2) return be_rival(arena), 0;
    if (count == 4) take_turns_until_signal(arena);
    long turns = atol(words[1]), steps = atol(words[2]);
    for (long turn = 0; turn < turns; turn++) {
        take_turn(arena);
        for (long step = 0; step < steps; step++) compute();
    }
    __atomic_fetch_add(&arena->turns_of_others, turns, __ATOMIC_SEQ_CST);
}
