// Two threads that no replay can follow. The first takes the steps that the letters of its argument name, and prints what it has read.
#include <dirent.h>
#include <fcntl.h>
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

__attribute__((target("rdrnd"))) static void await(const char *file, const char *polled) {
    do {
        unsigned int draw;
        while (!_rdrand32_step(&draw)) {}
        nanosleep(&(struct timespec){0, 5000000 + draw % 1000000}, NULL);
        FILE *stream = polled ? fopen(polled, "r") : NULL;
        if (stream) fgetc(stream), fclose(stream);
    } while (access(file, F_OK));
}

static void *idle(void *nothing) {
    while (pause()) {}
    return nothing;
}

static void *store_when_due(void *mapping) {
    await("due", NULL);
    ((char *)mapping)[5] = '!';
    return idle(NULL);
}

// Across the ends of some of the 500 pages of step `+`.
static void *scatter_when_due(void *mapping) {
    await("due", NULL);
    for (int page = 64; page < 500; page += 31) memset((char *)mapping + page * 4096 - 3, '+', 8);
    return store_when_due(mapping);
}

static void *rename_when_due(void *nothing) {
    await("due", NULL);
    return rename("due", "saved") ? nothing : idle(nothing);
}

static void *chmod_when_due(void *nothing) {
    await("due", NULL);
    return chmod("input", 0600) ? nothing : rename_when_due(nothing);
}

static void *set_access_time_when_due(void *nothing) {
    await("due", NULL);
    return utimensat(AT_FDCWD, "input", (struct timespec[]){{0, UTIME_NOW}, {0, UTIME_OMIT}}, 0) ? nothing : rename_when_due(nothing);
}

// It goes on even where the file system has no such attributes.
static void *label_when_due(void *nothing) {
    await("due", NULL);
    setxattr("input", "user.label", "1", 1, 0);
    return rename_when_due(nothing);
}

// An empty list leaves the mode as it is.
static void *clear_access_list_when_due(void *nothing) {
    await("due", NULL);
    setxattr("input", "system.posix_acl_access", "", 0, 0);
    return rename_when_due(nothing);
}

static void *open_when_due(void *nothing) {
    await("due", NULL);
    return close(open("input", O_RDWR)) ? nothing : rename_when_due(nothing);
}

static void *scratch_when_due(void *nothing) {
    await("due", NULL);
    return close(open(".", O_TMPFILE | O_RDWR, 0600)) ? nothing : rename_when_due(nothing);
}

static _Atomic int has_found;

static void *find_go(void *nothing) {
    await("go", NULL);
    has_found = 1;
    return idle(nothing);
}

static void *log_when_due(void *nothing) {
    await("due", NULL);
    return system("echo more >>log") ? nothing : idle(nothing);
}

int main(int count, char **words) {
    char text[6] = "", *mapping = text;
    int input = -1, bad = 0;
    struct stat status;
    pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    for (char *step = words[1]; *step && !bad; step++) {
        switch (*step) {
        case '.': dprintf(1, "%d\n", getpid()), await("start", NULL), await("start", NULL); break;
        case 'g': await("go", NULL); break;
        // No answer about /proc is owed, so another thread may have an effect meanwhile.
        case 'B': await("/proc/self/cwd/go", NULL); break;
        case 'G': await("go", "input"); break;
        case 'e': bad = open("mark", O_RDONLY) < 0, await("end", NULL); break;
        case 'o': input = open("input", O_RDONLY); break;
        case 'O': input = open("input", O_RDWR); break;
        case 'l': input = open(realpath("input", NULL), O_RDONLY); break;
        case 'L': input = open(!lstat("input", &status) && S_ISLNK(status.st_mode) ? realpath("input", NULL) : "input", O_RDONLY); break;
        case 's': bad = lseek(input, 0, SEEK_END) < 0; break;
        case 'S': bad = lseek(input, 0, SEEK_SET) < 0; break;
        case 'k': pthread_create(&(pthread_t){0}, NULL, rename_when_due, NULL); break;
        case 'z': strcpy(text, !stat("input", &status) && status.st_size == 6 ? "first" : "other"); break;
        case 'Z': strcpy(text, !fstat(input, &status) && status.st_size == 6 ? "first" : "other"); break;
        case 'i': strcpy(text, !stat("input", &status) && status.st_mtime != 1 ? "first" : "other"); break;
        case 'v':
            for (bad = open("mark", O_RDONLY) < 0; !stat("log", &status);) await(".", NULL);
            break;
        case 'u': bad = utimensat(AT_FDCWD, "input", NULL, 0); break;
        case 'x': bad = truncate("input", 4096); break;
        case 'n': bad = rename("next", "input"); break;
        case 'N': bad = rename("here/next", "here/input"); break;
        case 'c': close(input); break;
        case 'r': bad = read(input, text, 5) != 5; break;
        case 'p': bad = pread(input, text, 5, 0) != 5; break;
        case 'w': bad = pwrite(input, "more\n", 5, 6) != 5; break;
        case 'm': mapping = mmap(NULL, 5, PROT_READ, MAP_PRIVATE, input, 0); break;
        case 'X': mapping = mmap(NULL, 5, PROT_READ | PROT_EXEC, MAP_PRIVATE, input, 0); break;
        case 'P': bad = pipe((int[2]){}); break;
        case 'E': bad = eventfd(0, 0) != 3; break;
        case 'b': bad = write(4, "bytes\n", 6) != 6; break;
        case 'a': strcpy(text, access("input", F_OK) ? "other" : "first"); break;
        case 'M': mapping = mmap(NULL, 5, PROT_READ, MAP_SHARED, input, 0); break;
        case 'W': mapping = mmap(NULL, 6, PROT_READ | PROT_WRITE, MAP_SHARED, input, 0); break;
        case '+':
            mapping = mmap(NULL, 500 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, input, 0);
            pthread_create(&(pthread_t){0}, NULL, scatter_when_due, mapping);
            break;
        case 'T': mapping[5] = '!'; break;
        case 'R': strcpy(text, open("input", O_RDONLY) < 0 ? "other" : "first"); break;
        case 't': memcpy(text, mapping, 5); break;
        case 'j': bad = stat("log", &status); break;
        case 'y': pthread_create(&(pthread_t){0}, NULL, log_when_due, NULL); break;
        case 'f':
            for (int number = 1; number <= 5000; number++) {
                char name[32];
                sprintf(name, "many/%d", number);
                bad |= stat(name, &status);
            }
            break;
        case 'F': printf("read %s", text), *text = 0; break;
        case 'H': pthread_create(&(pthread_t){0}, NULL, store_when_due, mapping); break;
        case 'I':
            usleep(300000), bad = stat("input", &status);
            pthread_create(&(pthread_t){0}, NULL, idle, NULL), await("end", NULL);
            break;
        case 'h': strcpy(text, !stat("input", &status) && !(status.st_mode & S_IXUSR) ? "first" : "other"); break;
        case 'q':
            while (!stat("input", &status) && access("go", F_OK)) await(".", NULL);
            break;
        case 'A':
            while (access("go", F_OK)) await(".", "input");
            break;
        case 'V':
            while (access("go", F_OK) && !close(open("progress", O_RDONLY)) && access("stop", F_OK)) await(".", "input");
            break;
        case '2':
            while (access("go", F_OK) && !close(open("progress", O_RDONLY))) await(".", "input");
            break;
        case '/': bad = !access("stop", F_OK) || close(open("progress", O_RDONLY)); break;
        case 'J': pthread_create(&(pthread_t){0}, NULL, find_go, NULL); break;
        case 'D':
            for (int is_missing = access("go", F_OK); is_missing && !has_found;) await(".", NULL);
            break;
        case '?': strcpy(text, access("go", F_OK) ? "first" : "other"); break;
        case 'K': pthread_create(&(pthread_t){0}, NULL, scratch_when_due, NULL); break;
        case 'Y': pthread_create(&(pthread_t){0}, NULL, chmod_when_due, NULL); break;
        case '3': pthread_create(&(pthread_t){0}, NULL, set_access_time_when_due, NULL); break;
        case '4': pthread_create(&(pthread_t){0}, NULL, label_when_due, NULL); break;
        case '5': pthread_create(&(pthread_t){0}, NULL, clear_access_list_when_due, NULL); break;
        case '=': pthread_create(&(pthread_t){0}, NULL, open_when_due, NULL); break;
        case 'C': bad = chmod("input", 0600); break;
        case 'U': bad = unlink("input"); break;
        case 'Q': await("end", NULL); break;
        case 'd': closedir(opendir("folder")); break;
        }
    }
    return bad || dprintf(1, "%s\n", text) < 0;
}
