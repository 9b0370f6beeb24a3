// software-on-server start FOLDER: looks at, reads, maps and lists the files 0 to 199 there, as a program does when it starts.
// software-on-server count FILE: raises the number in the file for ever, and then tells of it in the file `told` and on its output.
// software-on-server pipe|file FILE: fails if the file's number is ever below one of which it has been told in that way.
#include <dirent.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static unsigned long sum;

static void add(long number) { sum = sum * 31 + (number < 0 ? -errno : number); }

static void start(const char *folder) {
    char path[99], bytes[9999];
    for (int number = 0; number < 200; number++) {
        struct stat status = {0};
        sprintf(path, "%s/missing/%d", folder, number), add(open(path, O_RDONLY));
        sprintf(path, "%s/%d", folder, number), add(stat(path, &status)), add(status.st_size), add(status.st_mtime);
        add(access(path, W_OK)), add(readlink(path, bytes, sizeof bytes));
        int file = open(path, O_RDONLY), len = read(file, bytes, sizeof bytes);
        add(file), add(len), add(fstat(file, &status)), add(status.st_ino), add(lseek(file, 0, SEEK_CUR));
        for (int at = 0; at < len; at++) add(bytes[at]);
        if (len > 0 && number % 10 == 0) add(((char *)mmap(NULL, len, PROT_READ, MAP_PRIVATE, file, 0))[len - 2]);
        if (len > 0 && number % 70 == 69) {
            int twin = dup(file);
            add(fcntl(twin, F_GETFL)), add(lseek(twin, 0, SEEK_CUR)), close(twin);
            add(flock(file, LOCK_EX)), close(file), add(flock(file = open(path, O_RDONLY), LOCK_EX | LOCK_NB));
        }
        close(file);
        if (number % 40) continue;
        DIR *listing = opendir(folder);
        for (struct dirent *entry; (entry = readdir(listing));) add(entry->d_name[0]);
        closedir(listing);
    }
    printf("%lx\n", sum);
}

static long number_in(const char *path) {
    long number = 0;
    int file = open(path, O_RDONLY);
    if (read(file, &number, sizeof number) < 0) err(2, "%s", path);
    close(file);
    return number;
}

int main(int count, char **words) {
    long told = 0, latest[8192];
    if (count != 3) return 2;
    if (strcmp(words[1], "start") == 0) return start(words[2]), 0;
    // One byte changes at a time, so that no read can find half of a write.
    for (fcntl(1, F_SETFL, O_NONBLOCK); strcmp(words[1], "count") == 0; usleep(4000)) {
        told += told < 255;
        for (const char **path = (const char *[]){words[2], "told", NULL}; *path; path++) {
            int file = open(*path, O_RDWR);
            if (write(file, &told, sizeof told) < 0 || pread(file, latest, 1, 0) < 0 || close(file)) err(2, "%s", *path);
        }
        if (write(1, &told, sizeof told) < 0 && errno != EAGAIN) return 0;
    }
    for (int round = 0; round < 300 && told < 255; round++) {
        told = strcmp(words[1], "file") == 0 ? number_in("told") : latest[read(0, latest, sizeof latest) / sizeof told - 1];
        for (int again = 0; again < 4; again++)
            if (number_in(words[2]) < told) errx(1, "the file is behind %ld", told);
    }
}
