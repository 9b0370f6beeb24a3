// What a process reads about itself describes the program, not its deputy or its host.
#include "check.h"

static char text[MB];

static char *contents(const char *path) {
    int fd = OK(open(path, O_RDONLY));
    text[read_to_end(fd, text, sizeof text - 1)] = 0;
    OK(close(fd));
    return text;
}

static char *target(const char *path) {
    text[OK(readlink(path, text, sizeof text - 1))] = 0;
    return text;
}

static long status_field(const char *name) { return atol(strstr(contents("/proc/self/status"), name) + strlen(name)); }

int main(int argc UNUSED, char **argv) {
    char *area = map_anonymous(18 * MB), line[64];
    fill(area, 18 * MB, 1);
    OK(mprotect(area + MB, 16 * MB, PROT_READ | PROT_EXEC));
    burn_cpu(100 * MS);
    move_point();

    TEXT_EQ(contents("/proc/self/cmdline"), argv[0]);
    TEXT_EQ(basename(target("/proc/self/exe")), "proc_self");
    OK(dup2(OK(open("/dev/null", O_RDONLY)), 30));
    TEXT_EQ(target("/proc/self/fd/30"), "/dev/null");
    snprintf(line, sizeof line, "%lx-%lx r-xp", (long)area + MB, (long)area + 17 * MB);
    CHECK(strstr(contents("/proc/self/maps"), line));
    CHECK(strstr(text, "[stack]") && strstr(text, "/proc_self\n") && strstr(text, "/libc.so.6\n"));
    EQ(status_field("\nPid:"), getpid());
    EQ(status_field("\nThreads:"), 1);
    BETWEEN(status_field("\nVmRSS:"), 16 * 1024, 64 * 1024);

    long user, system;
    char *after_name = strrchr(contents("/proc/self/stat"), ')');
    EQ(sscanf(after_name, ") %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system), 2);
    BETWEEN((user + system) * 10 * MS, 80 * MS, now(CLOCK_PROCESS_CPUTIME_ID));

    // The C library finds the main thread's stack in /proc/self/maps.
    pthread_attr_t attributes;
    void *stack;
    size_t size;
    EQ(pthread_getattr_np(pthread_self(), &attributes), 0);
    EQ(pthread_attr_getstack(&attributes, &stack, &size), 0);
    BETWEEN(&size, stack, (char *)stack + size);

    cpu_set_t allowed;
    OK(sched_getaffinity(0, sizeof allowed, &allowed));
    printf("%d of %ld CPUs\n", CPU_COUNT(&allowed), sysconf(_SC_NPROCESSORS_ONLN));
    return passed();
}
