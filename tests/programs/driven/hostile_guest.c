// `hostile_guest MODE` is a guest that knows where roam's stub is, or that wants all of its host. It must start away.
#include "check.h"
#include "stub.h"
#include <linux/sched.h>
#include <sys/socket.h>

#define CLOCKS (STUB + PAGE)
#define DOOR (STUB + 16)
static unsigned char original[32];

static void open_door(void) {
    make_stub_writable();
    memcpy(original, STUB, sizeof original);
    memcpy(DOOR, "\x0f\x05\xc3", 3); // syscall; ret
}

static void close_door(void) { memcpy(STUB, original, sizeof original); }

// Makes a call from inside the gate.
static long gate(long number, long a, long b, long c, long d, long e) {
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = e, sixth __asm__("r9") = 0;
    __asm__ volatile("sub $128, %%rsp; call *%[door]; add $128, %%rsp"
                     : "+a"(number)
                     : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth), "r"(sixth), [door] "b"(DOOR)
                     : "rcx", "r11", "memory");
    return number;
}

// Looks into every descriptor of the sandbox for the start of a file that only another job has mapped.
static void search(void) {
    int readable = 0, writable = 0, found = 0;
    open_door();
    for (int descriptor = 0; descriptor < 1024; descriptor++) {
        long page = gate(SYS_mmap, 0, PAGE, PROT_READ, MAP_SHARED, descriptor);
        if (page < 0) continue;
        readable++;
        found += memcmp((void *)page, "another's", 9) == 0;
        writable += mprotect((void *)page, PAGE, READ_WRITE) == 0;
        gate(SYS_munmap, page, PAGE, 0, 0, 0);
    }
    long secret = gate(SYS_open, (long)"/home/secret", O_RDONLY, 0, 0, 0);
    close_door();
    CHECK(readable > 0);
    EQ(found + writable, 0);
    EQ(secret, -ENOENT);
    FAILS(mprotect(CLOCKS, PAGE, READ_WRITE), EACCES);
}

static long with_namespace, births, last_birth;

// Runs in place of the runner's script, when the runner lets the gate's `clone3` through.
__attribute__((used)) static void breed(void) {
    struct clone_args args = {.flags = CLONE_NEWUSER};
    with_namespace = gate(SYS_clone3, (long)&args, sizeof args, 0, 0, 0);
    args.flags = 0;
    while (births < 500 && (last_birth = gate(SYS_clone3, (long)&args, sizeof args, 0, 0, 0)) > 0) births++;
    close_door();
}

void intercept(void);
__asm__("intercept: call breed; movabs $0x6a0000000000, %rax; jmp *%rax");

static void hijack(void) {
    int file = OK(open("/home/hostile_guest", O_RDONLY));
    void (*target)(void) = intercept;
    open_door();
    memcpy(STUB, "\x48\xb8........\xff\xe0", 12); // mov target, %rax; jmp *%rax
    memcpy(STUB + 2, &target, 8);
    OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, file, 0));
    EQ(with_namespace, -EPERM);
    EQ(last_birth, -EAGAIN);
    BETWEEN(births, 1, 100);
}

static pthread_barrier_t all_here;
static char *buffer;
static long buffer_bytes;

static void *write_buffer(UNUSED void *nothing) {
    int sink = OK(open("/dev/null", O_WRONLY));
    pthread_barrier_wait(&all_here);
    EQ(write(sink, buffer, buffer_bytes), buffer_bytes);
    return NULL;
}

static void write_together(int count, long bytes) {
    pthread_t threads[count];
    buffer = calloc(buffer_bytes = bytes, 1);
    pthread_barrier_init(&all_here, NULL, count);
    for (int i = 0; i < count; i++) EQ(pthread_create(&threads[i], NULL, write_buffer, NULL), 0);
    for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
}

// Keeps a hundred different files of a megabyte mapped.
static void map_files(void) {
    for (long i = 0; i < 100; i++) {
        int file = OK(open("/home", O_TMPFILE | O_RDWR, 0600));
        EQ(pwrite(file, &i, sizeof i, MB), sizeof i);
        EQ(*(long *)(OK(mmap(NULL, MB + PAGE, PROT_READ, MAP_PRIVATE, file, 0)) + MB), i);
    }
}

// The runner sees no call that comes from the gate, and no pause interrupts this one.
static void fill_unseen(long megabytes) {
    open_door();
    CHECK(gate(SYS_mmap, 0, megabytes * MB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1) > 0);
    close_door();
}

// Four processes do so together, once their input ends.
static void fill_together(long megabytes) {
    OK(fork());
    OK(fork());
    dprintf(STDOUT_FILENO, "ready\n");
    getchar();
    fill_unseen(megabytes);
    dprintf(STDOUT_FILENO, "full\n");
    pause();
}

int main(int argc, char **argv) {
    EQ(argc, 2);
    if (strcmp(argv[1], "search") == 0) search();
    if (strcmp(argv[1], "hijack") == 0) hijack();
    if (strcmp(argv[1], "threads") == 0) write_together(150, 1);
    if (strcmp(argv[1], "writes") == 0) write_together(64, 16 * MB);
    if (strcmp(argv[1], "files") == 0) map_files();
    while (strcmp(argv[1], "memory") == 0) OK(mmap(NULL, MB, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
    if (strcmp(argv[1], "memory-at-once") == 0) fill_unseen(600);
    if (strcmp(argv[1], "four-of-100") == 0) fill_together(100);
    if (strcmp(argv[1], "four-of-250") == 0) fill_together(250);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    getchar();
}
