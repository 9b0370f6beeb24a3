// What only home can do with shared memory is exact too: faults, changes of protection and size, and robust locks.
#include "check.h"
#include <sys/random.h>

static sigjmp_buf escape;
static void *volatile fault_address;

static void leave(int signal, siginfo_t *info, void *context UNUSED) {
    fault_address = info->si_addr;
    siglongjmp(escape, signal);
}

// The signal that the statement raises.
#define SIGNAL_OF(...) \
    ({ \
        int signal_ = sigsetjmp(escape, true); \
        if (signal_ == 0) __VA_ARGS__; \
        signal_; \
    })

static char *map_shared(int protection, int fd) {
    return OK(mmap(NULL, 2 * PAGE, protection, MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0));
}

static void faults_past_the_end(void) {
    int fd = create_filled("file", PAGE, 1);
    volatile char *bytes = map_shared(READ_WRITE, fd);
    EQ(SIGNAL_OF(bytes[PAGE + 3] = 1), SIGBUS);
    CHECK(fault_address == bytes + PAGE + 3);
    OK(ftruncate(fd, 2 * PAGE));
    EQ(bytes[PAGE + 3], 0);
}

static void follows_protection(void) {
    volatile char *bytes = map_shared(PROT_NONE, -1);
    EQ(SIGNAL_OF((void)bytes[0]), SIGSEGV);
    OK(mprotect((char *)bytes, 2 * PAGE, READ_WRITE));
    bytes[0] = 7;
    OK(mprotect((char *)bytes, PAGE, PROT_READ));
    EQ(SIGNAL_OF(bytes[0] = 8), SIGSEGV);
    FAILS(read(OK(open("/dev/zero", O_RDONLY)), (char *)bytes, 1), EFAULT);
    EQ(bytes[0], 7);
}

static void serves_any_call(void) {
    char *bytes = map_shared(READ_WRITE, -1), first[2];
    strcpy(bytes, "file");
    EQ(readv(OK(open(bytes, O_RDONLY)), (struct iovec[]){{first, 2}, {bytes + 8, 2}}, 2), 4);
    CHECK(is_filled((char[]){first[0], first[1], bytes[8], bytes[9]}, 4, 1));
    EQ(getrandom(bytes + 64, 16, 0), 16);
    OK(getrusage(RUSAGE_SELF, (struct rusage *)(bytes + 128)));
    OK(getitimer(ITIMER_PROF, (struct itimerval *)(bytes + 512)));
    OK(madvise(bytes, PAGE, MADV_POPULATE_WRITE));
    bytes = OK(mremap(bytes, 2 * PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map_anonymous(PAGE)));
    OK(madvise(bytes, PAGE, MADV_DONTNEED));
    EQ(bytes[0], 'f');
    OK(madvise(bytes, PAGE, MADV_REMOVE));
    EQ(bytes[0], 0);
}

static void is_a_signal_stack(void) {
    char *stack = OK(mmap(NULL, MB, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    OK(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = MB}, NULL));
    handle(SIGUSR1, count_signal, SA_ONSTACK);
    raise(SIGUSR1);
    EQ(handled, 1);
}

// A file can be sealed only when its last writable mapping is gone.
static void is_gone_when_mapped_over(void) {
    int fd = OK(memfd_create("sealed", MFD_ALLOW_SEALING));
    char *bytes = map_shared(READ_WRITE, fd);
    FAILS(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    OK(mmap(bytes, 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
    FAILS(mprotect(map_shared(PROT_READ, fd), PAGE, READ_WRITE), EACCES);
}

static void divides_by_zero(void) {
    int *divisor = (int *)map_shared(READ_WRITE, -1);
    EQ(SIGNAL_OF(__asm__ volatile("xor %%edx, %%edx; divl %0" : : "m"(*divisor) : "rax", "rdx")), SIGFPE);
}

static void frees_the_lock_of_the_dead(void) {
    pthread_mutex_t *lock = (pthread_mutex_t *)map_shared(READ_WRITE, -1);
    pthread_mutexattr_t kind;
    EQ(pthread_mutexattr_init(&kind) | pthread_mutexattr_setpshared(&kind, true), 0);
    EQ(pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST) | pthread_mutex_init(lock, &kind), 0);
    // It holds the lock for longer than its first stay at home.
    EQ(status_of(IN_CHILD(EQ(pthread_mutex_lock(lock), 0); sleep_for(1200 * MS); raise(SIGKILL))), SIGKILL);
    EQ(pthread_mutex_trylock(lock), EOWNERDEAD);
}

int main(void) {
    enter_scratch();
    handle(SIGSEGV, leave, 0), handle(SIGBUS, leave, 0), handle(SIGFPE, leave, 0);
    // Each in a child of its own, which starts away whatever has kept the others at home.
    void (*checks[])(void) = {faults_past_the_end, follows_protection, serves_any_call, is_a_signal_stack,
                              is_gone_when_mapped_over, divides_by_zero, frees_the_lock_of_the_dead};
    for (int i = 0; i < COUNT(checks); i++) reap(IN_CHILD(checks[i]()));
    return passed();
}
