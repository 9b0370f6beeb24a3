// However a view under /proc is read, and wherever the process is meanwhile, the text is whole and the kernel's.
#include "check.h"

#include <sys/sendfile.h>

static char before[MB], after[MB];

static void slurp(const char *path, char *text) {
    int fd = OK(open(path, O_RDONLY));
    text[read_to_end(fd, text, MB - 1)] = 0;
    OK(close(fd));
}

static long ticks(int stat) {
    char text[1024] = "";
    long user, system;
    OK(pread(stat, text, sizeof text - 1, 0));
    EQ(sscanf(strrchr(text, ')'), ") R %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld %ld", &user, &system), 2);
    return user + system;
}

// The regions must lie in order, name the files that they map, and add up to the size in `statm`.
static void check_maps(char *text) {
    unsigned long total = 0, last = 0, pages;
    for (char *line; (line = strsep(&text, "\n")) && *line;) {
        unsigned long start, end, inode;
        int name = 0;
        struct stat file;
        EQ(sscanf(line, "%lx-%lx %*4s %*x %*x:%*x %lu %n", &start, &end, &inode, &name), 3);
        CHECK(last <= start && start < end);
        if (inode) OK(stat(line + name, &file)), EQ(file.st_ino, inode), EQ(name, 73);
        if (strcmp(line + name, "[vsyscall]") != 0) total += end - start;
        last = end;
    }
    slurp("/proc/self/statm", after);
    EQ(sscanf(after, "%lu", &pages), 1);
    EQ(pages * PAGE, total);
}

static void *busy_thread(void *unused UNUSED) {
    int stat = OK(open("/proc/thread-self/stat", O_RDONLY));
    burn_cpu(50 * MS);
    long used = ticks(stat);
    BETWEEN(used * 10 * MS, 30 * MS, now(CLOCK_THREAD_CPUTIME_ID));
    return NULL;
}

int main(void) {
    // A mapping that is split in a body keeps its offsets.
    char *library = OK(mmap(NULL, 3 * PAGE, PROT_READ, MAP_PRIVATE, OK(open("/proc/self/exe", O_RDONLY)), PAGE));
    OK(mprotect(library + PAGE, PAGE, PROT_NONE));
    slurp("/proc/self/maps", before);
    char line[64];
    snprintf(line, sizeof line, "%lx-%lx ---p 00002000", (long)library + PAGE, (long)library + 2 * PAGE);
    CHECK(strstr(before, line));
    check_maps(before);

    // In pieces, by each kind of read, and with a seek.
    int fd = OK(open("/proc/self/smaps", O_RDONLY));
    EQ(read(fd, before, 10), 10);
    burn_cpu(30 * MS);
    struct iovec halves[] = {{before + 10, 5}, {before + 15, 7}};
    EQ(readv(fd, halves, 2), 12);
    EQ(lseek(fd, 0, SEEK_CUR), 22);
    before[22 + read_to_end(fd, before + 22, MB - 23)] = 0;
    CHECK(strstr(before, line) && strstr(before, "[stack]\nSize:"));
    EQ(read(fd, after, 1), 0);
    EQ(lseek(fd, 3, SEEK_SET), 3);
    EQ(read(fd, after, 40), 40);
    EQ(memcmp(after, before + 3, 40), 0);
    FAILS(syscall(SYS_read, fd, NULL, 1), EFAULT);

    // A monitor keeps the file open. Its readings never fall.
    int stat = OK(open("/proc/self/stat", O_RDONLY));
    for (long round = 1, last = 0; round <= 20; round++) {
        burn_cpu(10 * MS);
        long used = ticks(stat);
        BETWEEN(used, last > round ? last : round, now(CLOCK_PROCESS_CPUTIME_ID) / (10 * MS));
        last = used;
    }
    join(start_thread(busy_thread, 0));

    int ends[2];
    OK(pipe(ends));
    fd = OK(open("/proc/self/maps", O_RDONLY));
    // Only some kernels can do this.
    while (sendfile(ends[1], fd, NULL, PAGE) > 0) {}
    OK(close(ends[1]));
    before[read_to_end(ends[0], before, MB - 1)] = 0;
    if (*before) check_maps(before);
    return passed();
}
