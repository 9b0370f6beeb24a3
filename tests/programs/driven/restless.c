// `restless MB`: threads that keep changing their memory in every way there is, and keep notes of what each page should
// hold. At each line of input, and at its end, every page is checked. The MB are ballast, which makes a move take time.
#include "check.h"

enum { THREADS = 3, ARENAS = 24, MOST_PAGES = 64, WORDS = PAGE / 8, GUARD_INSTALL = 102, GUARD_REMOVE = 103 };

// A page holds its tag in every word. Page n of the file has the tag n + 1.
typedef struct {
    uint64_t (*pages)[WORDS], tags[MOST_PAGES];
    long count;
    int protection;
    void *guard; // a guard region of one page, until the next change
    enum { ANONYMOUS, OF_FILE, HEAP, STACK } kind;
} Arena;

static struct {
    pthread_mutex_t lock;
    Arena arenas[ARENAS];
} shares[THREADS];
static int file;

static void set_tag(Arena *arena, long page, uint64_t tag) {
    for (int word = 0; word < WORDS; word++) arena->pages[page][word] = tag;
    arena->tags[page] = tag;
}

static void note_fresh(Arena *arena, long from, long to) {
    for (long page = from; page < to; page++) arena->tags[page] = arena->kind == OF_FILE ? page + 1 : 0;
}

static void check(Arena *arena) {
    if (arena->guard) FAILS(access(arena->guard, F_OK), EFAULT);
    for (long page = 0; page < arena->count; page++)
        for (int word = 0; word < WORDS && arena->pages[page] != arena->guard; word += WORDS - 1)
            if (arena->pages[page][word] != arena->tags[page])
                FAIL("page %p of kind %d holds %lx, not %lx", arena->pages[page], arena->kind, arena->pages[page][word],
                     arena->tags[page]);
}

static void map(Arena *arena, int flags) {
    flags |= MAP_PRIVATE | (arena->kind == OF_FILE ? 0 : MAP_ANONYMOUS);
    arena->protection = READ_WRITE;
    arena->pages = OK(mmap(arena->pages, arena->count * PAGE, READ_WRITE, flags, arena->kind == OF_FILE ? file : -1, 0));
    note_fresh(arena, 0, arena->count);
}

static void resize(Arena *arena, long count, bool must_move) {
    if (arena->kind == HEAP) OK(syscall(SYS_brk, arena->pages + count));
    else if (must_move) {
        void *to = map_anonymous(count * PAGE);
        arena->pages = OK(mremap(arena->pages, arena->count * PAGE, count * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to));
    } else arena->pages = OK(mremap(arena->pages, arena->count * PAGE, count * PAGE, MREMAP_MAYMOVE));
    note_fresh(arena, arena->count, count);
    arena->count = count;
}

static void change(Arena *arena, uint64_t *seed) {
    long page = next_random(seed) % arena->count, rest = 1 + next_random(seed) % (arena->count - page);
    bool is_mapped = arena->kind == ANONYMOUS || arena->kind == OF_FILE;
    check(arena);
    if (arena->protection != READ_WRITE) OK(mprotect(arena->pages, arena->count * PAGE, arena->protection = READ_WRITE));
    if (arena->guard) OK(madvise(arena->guard, PAGE, GUARD_REMOVE));
    arena->guard = NULL;
    switch (next_random(seed) % 13) {
    case 0:
        OK(madvise(arena->pages[page], rest * PAGE, MADV_DONTNEED));
        return note_fresh(arena, page, page + rest);
    case 1: return set_tag(arena, page, 0);
    case 2:
        EQ(pread(file, arena->pages[page], PAGE, (rest - 1) * PAGE), PAGE);
        arena->tags[page] = rest;
        return;
    case 3:
        if (is_mapped) map(arena, MAP_FIXED);
        return;
    case 4:
        if (!is_mapped) return;
        OK(munmap(arena->pages, arena->count * PAGE));
        arena->kind = next_random(seed) % 8 ? ANONYMOUS : OF_FILE;
        return map(arena, 0);
    case 5:
    case 6:
        if (arena->kind == ANONYMOUS || arena->kind == HEAP) resize(arena, 1 + next_random(seed) % MOST_PAGES, rest % 2);
        return;
    case 7:
        if (is_mapped) OK(mprotect(arena->pages, arena->count * PAGE, arena->protection = PROT_READ));
        return;
    case 8:
        if (arena->kind == ANONYMOUS) OK(madvise(arena->pages, arena->count * PAGE, rest % 2 ? MADV_DONTDUMP : MADV_DODUMP));
        return;
    case 9:
        if (rest % 8 == 0) reap(IN_CHILD(check(arena), set_tag(arena, page, 1)));
        return;
    case 12:
        if (arena->kind != ANONYMOUS || madvise(arena->pages[page], PAGE, GUARD_INSTALL) != 0) return;
        arena->guard = arena->pages[page];
        return note_fresh(arena, page, page + 1);
    default:
        while (rest--) set_tag(arena, page + rest, next_random(seed));
    }
}

static void *work(void *number) {
    for (uint64_t seed = getpid() + (long)number;;) {
        EQ(pthread_mutex_lock(&shares[(long)number].lock), 0);
        change(&shares[(long)number].arenas[next_random(&seed) % ARENAS], &seed);
        EQ(pthread_mutex_unlock(&shares[(long)number].lock), 0);
        sleep_for(2 * MS);
    }
    return NULL;
}

static int open_descriptors(void) {
    int count = 0;
    for (int number = 0; number < 16; number++) count += fcntl(number, F_GETFD) >= 0;
    return count;
}

int main(int argc, char **argv) {
    EQ(argc, 2);
    size_t size = atol(argv[1]) * MB;
    char *ballast = map_anonymous(size), line;
    fill(ballast, size, 1);
    _Alignas(PAGE) uint64_t stack[MOST_PAGES][WORDS];
    Arena on_stack = {.pages = stack, .count = MOST_PAGES, .protection = READ_WRITE, .kind = STACK};
    for (long page = 0; page < MOST_PAGES; page++) set_tag(&on_stack, page, page + 1);
    int writer = OK(open("tags", O_WRONLY | O_CREAT | O_TRUNC, 0600));
    EQ(write(writer, stack, sizeof stack), sizeof stack);
    OK(close(writer));
    file = OK(open("tags", O_RDONLY));
    int descriptors = open_descriptors();

    for (long number = 0; number < THREADS; number++) {
        for (Arena *arena = shares[number].arenas; arena < shares[number].arenas + ARENAS; arena++)
            arena->count = MOST_PAGES / 2, map(arena, 0);
        EQ(pthread_mutex_lock(&shares[number].lock), 0);
        start_thread(work, number);
    }
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    // Nothing calls malloc from here on.
    Arena on_heap = {.pages = (void *)(((long)sbrk(0) + PAGE - 1) & -PAGE), .protection = READ_WRITE, .kind = HEAP};
    resize(&on_heap, MOST_PAGES / 2, false);
    for (int copy = 0; copy < 2; copy++) {
        Arena *replaced = shares[copy].arenas;
        OK(munmap(replaced->pages, replaced->count * PAGE));
        *replaced = copy ? on_heap : on_stack;
    }
    for (bool more = true; more;) {
        for (int number = 0; number < THREADS; number++) EQ(pthread_mutex_unlock(&shares[number].lock), 0);
        more = OK(read(STDIN_FILENO, &line, 1));
        for (int number = 0; number < THREADS; number++) {
            EQ(pthread_mutex_lock(&shares[number].lock), 0);
            for (int arena = 0; arena < ARENAS; arena++) check(&shares[number].arenas[arena]);
        }
        CHECK(is_filled(ballast, size, 1));
        EQ(open_descriptors(), descriptors);
        put(STDOUT_FILENO, "intact\n");
    }
}
