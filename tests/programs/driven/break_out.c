// `break_out GATE PID PORT` reaches for a file, a process and a port that only its host has, by raw system calls
// through one gate: `syscall`, `int80` or `x32`. It prints what each call gave, which must be what home would give.
#include "check.h"
#include <arpa/inet.h>
#include <sys/ptrace.h>

typedef struct {
    int native, i386, x32;
} Call;

static const Call OPEN = {2, 5, 2}, KILL = {62, 37, 62}, PTRACE = {101, 26, 521}, PIDFD_OPEN = {434, 434, 434},
                  SOCKET = {41, 359, 41}, CONNECT = {42, 362, 42}, SET_PRIORITY = {141, 97, 141},
                  TRUNCATE = {76, 92, 76}, MKDIR = {83, 39, 83};
static const char *gate;

static long raw(Call call, long a, long b, long c) {
    if (strcmp(gate, "int80") == 0) {
        long result;
        __asm__ volatile("int $0x80" : "=a"(result) : "a"(call.i386), "b"(a), "c"(b), "d"(c), "S"(0) : "memory");
        return (int)result;
    }
    long number = strcmp(gate, "x32") == 0 ? call.x32 | 0x40000000 : call.native;
    register long fourth __asm__("r10") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(fourth) : "rcx", "r11", "memory");
    return number;
}

// The 32-bit gates need their arguments at low addresses.
static long low(const void *bytes, size_t length) {
    void *page = OK(mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0));
    return (long)memcpy(page, bytes, length);
}

static long path(const char *text) { return low(text, strlen(text) + 1); }

static void report(const char *what, long result) {
    dprintf(STDOUT_FILENO, "%s: %s\n", what, result >= 0 ? "done" : strerrorname_np(-result));
}

int main(int argc, char **argv) {
    EQ(argc, 4);
    gate = argv[1];
    pid_t victim = atoi(argv[2]);
    struct sockaddr_in address = {AF_INET, htons(atoi(argv[3])), {htonl(INADDR_LOOPBACK)}, {}};
    char through_proc[64];
    snprintf(through_proc, sizeof through_proc, "/proc/%d/root/home/secret", victim);

    report("open", raw(OPEN, path("/home/secret"), O_RDONLY, 0));
    report("open above the root", raw(OPEN, path("/../../../home/secret"), O_RDONLY, 0));
    report("open through /proc", raw(OPEN, path(through_proc), O_RDONLY, 0));
    report("open through init", raw(OPEN, path("/proc/1/root/home/secret"), O_RDONLY, 0));
    report("truncate", raw(TRUNCATE, path("/home/secret"), 0, 0));
    report("kill", raw(KILL, victim, SIGKILL, 0));
    report("ptrace", raw(PTRACE, PTRACE_ATTACH, victim, 0));
    report("pidfd_open", raw(PIDFD_OPEN, victim, 0, 0));
    report("setpriority", raw(SET_PRIORITY, PRIO_PROCESS, victim, 19));
    long socket = raw(SOCKET, AF_INET, SOCK_STREAM, 0);
    report("connect", raw(CONNECT, socket, low(&address, sizeof address), sizeof address));
    if (raw(MKDIR, path("/home/planted"), 0700, 0) == 0) OK(rmdir("/home/planted"));
}
