// portals MODE: has an io_uring, its own /proc/PID/mem or leave to use AMX. It waits for a line wherever it is to be moved.
#include "check.h"
#include <linux/io_uring.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/socket.h>

static int ring;
static struct io_uring_params layout;
static struct io_uring_sqe *request;
static char *queues;

static void await_move(void) {
    char byte;
    CHECK(dprintf(1, "ready %d\n", getpid()) > 0 && read(0, &byte, 1) == 1);
}

static void make_ring(unsigned flags) {
    layout = (struct io_uring_params){.flags = flags, .sq_thread_idle = 1};
    CHECK((ring = syscall(SYS_io_uring_setup, 1, &layout)) >= 0);
    CHECK((queues = mmap(NULL, layout.sq_off.array + 4, PROT_READ | PROT_WRITE, MAP_SHARED, ring, 0)) != MAP_FAILED);
    CHECK((request = mmap(NULL, sizeof *request, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES)) != MAP_FAILED);
}

static atomic_uint *field(unsigned offset) { return (atomic_uint *)(queues + offset); }

static void submit(struct io_uring_sqe next, unsigned awaited) {
    *request = next;
    ++*field(layout.sq_off.tail);
    unsigned wake = layout.flags & IORING_SETUP_SQPOLL ? IORING_ENTER_SQ_WAKEUP : 0;
    CHECK(syscall(SYS_io_uring_enter, ring, 1, awaited, IORING_ENTER_GETEVENTS | wake, NULL, 0) == 1);
}

static int result(void) {
    while (*field(layout.cq_off.head) == *field(layout.cq_off.tail)) usleep(1000);
    return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))[(*field(layout.cq_off.head))++ % layout.cq_entries].res;
}

static void epoll_through_ring(void) {
    int epoll = epoll_create1(0), ends[2];
    make_ring(0);
    for (unsigned long round = 1; round <= 2; round++) {
        await_move();
        struct epoll_event wanted = {EPOLLOUT | EPOLLONESHOT, {.u64 = round}}, got;
        CHECK(pipe(ends) == 0);
        submit((struct io_uring_sqe){.opcode = IORING_OP_EPOLL_CTL, .fd = epoll, .len = EPOLL_CTL_ADD, .off = ends[1], .addr = (long)&wanted}, 1);
        CHECK(result() == 0 && epoll_wait(epoll, &got, 1, -1) == 1 && got.data.u64 == round);
    }
    await_move();
}

static void read_through_ring(unsigned flags) {
    static char got[4];
    int ends[2];
    CHECK(pipe(ends) == 0);
    make_ring(flags);
    await_move();
    submit((struct io_uring_sqe){.opcode = IORING_OP_READ, .fd = ends[0], .addr = (long)got, .len = 3, .off = -1}, 0);
    await_move();
    CHECK(write(ends[1], "abc", 3) == 3 && result() == 3 && !strcmp(got, "abc"));
}

// As Julia does, into memory that was never writable.
static void compile_through_proc(void) {
    int memory = open("/proc/self/mem", O_RDWR | O_CLOEXEC);
    char *code = mmap(NULL, 4 << 12, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (unsigned char round = 0; round < 4; round++) {
        unsigned char function[] = {0xb8, round + 1, 0, 0, 0, 0xc3}, back[6];
        if (round == 3) CHECK(pread(memory, back, 6, (long)function) == 6 && !memcmp(back, function, 6));
        CHECK(pwrite(round == 2 ? dup(memory) : memory, function, 6, (long)code + (round << 12)) == 6);
        await_move();
        for (int earlier = 0; earlier <= round; earlier++) CHECK(((int (*)(void))(code + (earlier << 12)))() == earlier + 1);
    }
}

static void give_memory_to_children(void) {
    int memory = open("/proc/self/mem", O_RDWR | O_CLOEXEC);
    posix_spawn_file_actions_t actions;
    CHECK(!posix_spawn_file_actions_init(&actions) && !posix_spawn_file_actions_adddup2(&actions, memory, 0));
    for (int spawns = 0, child; spawns < 2; spawns++) {
        await_move();
        if (spawns) CHECK(!posix_spawnp(&child, "sleep", &actions, NULL, (char *[]){"sleep", "1000", NULL}, environ));
        else if ((child = fork()) == 0) pause();
        await_move();
        CHECK(kill(child, SIGKILL) == 0 && wait(NULL) == child);
    }
}

static volatile char mark;

// The orphan is a new program, which writes to `mark` once it is told to, and ends.
static void give_memory_to_orphan(void) {
    int memory = open("/proc/self/mem", O_RDWR), line[2];
    CHECK(lseek(memory, (long)&mark, SEEK_SET) > 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, line) == 0);
    if (fork() == 0) _exit(fork() == 0 && dup2(line[1], 0) == 0 && dup2(memory, 1) == 1 && execlp("head", "head", "-c1", NULL));
    CHECK(wait(NULL) > 0 && close(line[1]) == 0);
    await_move();
    CHECK(write(line[0], "x", 1) == 1 && read(line[0], &(char){0}, 1) == 0 && mark == 'x');
    await_move();
}

static void leave_memory_to_child(void) {
    int memory = open("/proc/self/mem", O_RDWR), line[2];
    CHECK(pipe(line) == 0);
    if (fork() == 0) _exit(read(line[0], &(char){0}, 1) != 1 || pwrite(memory, "x", 1, (long)&mark) != 1);
    CHECK(close(memory) == 0);
    await_move();
    CHECK(write(line[1], ".", 1) == 1 && wait(NULL) > 0 && mark == 'x');
    await_move();
}

// Sends its memory, or has a child do that, and leaves the message in the socket until it could have moved.
static void send_memory(int by_child) {
    struct {
        struct cmsghdr header;
        int memory;
    } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, open("/proc/self/mem", O_RDWR)};
    struct mmsghdr message = {{NULL, 0, &(struct iovec){&(char){0}, 1}, 1, &control, sizeof control, 0}, 0};
    int line[2], status;
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, line) == 0);
    if (!by_child) CHECK(sendmsg(line[0], &message.msg_hdr, MSG_DONTWAIT) == 1);
    else if (fork() == 0) await_move(), _exit(sendmmsg(line[0], &message, 1, 0) != 1);
    else CHECK(wait(&status) > 0 && status == 0);
    CHECK(close(control.memory) == 0);
    await_move();
    CHECK(recvmsg(line[1], &message.msg_hdr, 0) == 1 && pwrite(control.memory, "x", 1, (long)&mark) == 1 && mark == 'x');
}

static void keep_ring_from_child(void) {
    pid_t child;
    make_ring(0);
    CHECK(!posix_spawnp(&child, "sleep", NULL, NULL, (char *[]){"sleep", "1000", NULL}, environ));
    await_move();
    CHECK(kill(child, SIGKILL) == 0 && wait(NULL) == child);
}

static sigjmp_buf after_fault;
static void on_fault(int signal) { siglongjmp(after_fault, signal); }

// Without AMX, an undefined instruction stands for the first use of a tile. On a host both raise SIGILL.
static void ask_for_tiles(void) {
    static char stack[8192], shapes[64] = {[0] = 1, [16] = 64, [48] = 1}, row[64] = {1};
    int has_them = syscall(SYS_arch_prctl, 0x1023, 18) == 0;
    await_move();
    int refused = sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL) && errno == ENOMEM;
    CHECK(refused == has_them && signal(SIGILL, has_them ? SIG_DFL : on_fault) != SIG_ERR);
    await_move();
    if (has_them) {
        asm volatile("ldtilecfg (%0); tilezero %%tmm0; tilestored %%tmm0, (%1,%2); tilerelease" ::"r"(shapes), "r"(row), "r"(64l) : "memory");
        CHECK(row[0] == 0);
    } else if (!sigsetjmp(after_fault, 1)) {
        __builtin_trap();
    }
    await_move();
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    if (!strcmp(argv[1], "probe")) make_ring(IORING_SETUP_SQPOLL);
    else if (!strcmp(argv[1], "epoll")) epoll_through_ring();
    else if (!strcmp(argv[1], "read")) read_through_ring(0);
    else if (!strcmp(argv[1], "polled")) read_through_ring(IORING_SETUP_SQPOLL);
    else if (!strcmp(argv[1], "compile")) compile_through_proc();
    else if (!strcmp(argv[1], "give")) give_memory_to_children();
    else if (!strcmp(argv[1], "orphan")) give_memory_to_orphan();
    else if (!strcmp(argv[1], "leave")) leave_memory_to_child();
    else if (!strcmp(argv[1], "send")) send_memory(0);
    else if (!strcmp(argv[1], "child-sends")) send_memory(1);
    else if (!strcmp(argv[1], "keep")) keep_ring_from_child();
    else if (!strcmp(argv[1], "tiles")) ask_for_tiles();
    else FAIL("no such mode");
}
