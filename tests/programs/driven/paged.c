// `paged MB` lays out memory of many kinds, and reads a line into the middle of it. It then checks that the memory has its
// contents and is still what it was to the kernel, and says how many SIGUSR1 it has handled, on a stack in that memory.
#include "check.h"

#define SMALL (8 * MB)

static void *check_later(void *pipe) {
    char stack[1024 * 1024], byte;
    fill(stack, sizeof stack, 1);
    EQ(read((long)pipe, &byte, 1), 1);
    return (void *)(long)is_filled(stack, sizeof stack, 1);
}

static char *protected(int protection) {
    char *memory = map_anonymous(SMALL);
    fill(memory, SMALL, protection);
    OK(mprotect(memory, SMALL, protection));
    return memory;
}

int main(int argc, char **argv) {
    EQ(argc, 2);
    size_t size = atol(argv[1]) * MB;
    char *heap = OK(sbrk(SMALL)), *readable = protected(PROT_READ), *closed = protected(PROT_NONE);
    fill(heap, SMALL, 2);
    char *sparse = OK(mmap(NULL, 100000 * MB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    for (long at = 0; at < 1000; at++) sparse[at * 100 * MB] = at | 1;
    char *guarded = map_anonymous(2 * SMALL), *guard = guarded + SMALL - PAGE;
    fill(guarded, SMALL, 5), fill(guarded + SMALL, SMALL, 6);
    bool has_guard = madvise(guard, PAGE, 102 /* MADV_GUARD_INSTALL */) == 0;
    // A mapping that has been moved does not merge with a new one beside it.
    char *large = map_anonymous(PAGE), *elsewhere = map_anonymous(size);
    large[0] = 1;
    large = OK(mremap(large, PAGE, size, MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere));
    char *line = large + size / 2, *signal_stack = line + PAGE, *rest = signal_stack + MB;
    fill(large, size / 2, 3);
    memset(line, '-', PAGE + MB);
    fill(rest, large + size - rest, 4);
    OK(sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = MB - 100}, NULL));
    int ends[2];
    OK(pipe(ends));
    handle(SIGUSR1, count_signal, SA_ONSTACK | SA_RESTART);
    change_mask(SIG_BLOCK, SIGUSR1);
    pthread_t thread = start_thread(check_later, ends[0]);
    change_mask(SIG_UNBLOCK, SIGUSR1);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());

    EQ(read(STDIN_FILENO, line + 1, 100), 3);
    put(ends[1], "x");
    CHECK(memcmp(line, "-go\n-", 5) == 0 && rest[-100] == '-' && join(thread));
    CHECK(is_filled(large, size / 2, 3) && is_filled(rest, large + size - rest, 4) && is_filled(heap, SMALL, 2));
    FAILS(read(OK(open("/dev/zero", O_RDONLY)), readable + MB, 1), EFAULT);
    FAILS(write(ends[1], closed + MB, 1), EFAULT);
    OK(mprotect(closed, SMALL, PROT_READ));
    CHECK(is_filled(readable, SMALL, PROT_READ) && is_filled(closed, SMALL, PROT_NONE));
    for (long at = 0; at < 1000; at++) CHECK(sparse[at * 100 * MB] == (char)(at | 1) && sparse[at * 100 * MB + PAGE] == 0);
    CHECK(is_filled(guarded, SMALL - PAGE, 5) && is_filled(guarded + SMALL, SMALL, 6));
    if (has_guard) FAILS(write(ends[1], guard, 1), EFAULT);
    OK(mremap(guarded, 2 * SMALL, 3 * SMALL, MREMAP_MAYMOVE));
    // Neither would hold for a mapping of a file, nor the second for one that is in pieces.
    OK(madvise(rest, MB, MADV_DONTNEED));
    CHECK(is_zero(rest, MB));
    large = OK(mremap(large, size, size + MB, MREMAP_MAYMOVE));
    CHECK(is_zero(large + size, MB));
    dprintf(STDOUT_FILENO, "intact after %d signals\n", handled);
}
