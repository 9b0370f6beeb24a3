// With arguments: starts that command as its reader, keeps a number in a file through a shared mapping, and has the reader
// look after each change. Without: for each path on its input, a new process maps that file and gives its first byte.
// One file is on the disk, where a writeback at the right moment can hide the defect, and one is in memory.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STEPS = 5, BYTES = 4096, PATH_BYTES = 32 };

static int questions[2], answers[2];

static int answer_questions(void) {
    for (char path[PATH_BYTES]; read(0, path, sizeof path) == sizeof path; wait(NULL))
        if (fork() == 0) _exit(write(1, &(char){*(char *)mmap(NULL, BYTES, PROT_READ, MAP_PRIVATE, open(path, O_RDONLY), 0)}, 1));
    return 0;
}

static int count_wrong(const char *name) {
    char path[PATH_BYTES] = "", found;
    unlink(strcpy(path, name));
    int file = open(path, O_RDWR | O_CREAT, 0600), wrong = 0;
    if (ftruncate(file, BYTES)) _exit(2);
    volatile char *number = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    *number = 0;
    // The hash of a file that has just changed is never remembered.
    sleep(4);
    for (int step = 1; step <= STEPS; step++) {
        *number = step;
        // For the last step the writer is done with the file altogether.
        if (step == STEPS && (msync((void *)number, BYTES, MS_SYNC) || munmap((void *)number, BYTES) || close(file))) _exit(2);
        if (write(questions[1], path, sizeof path) != sizeof path || read(answers[0], &found, 1) != 1) _exit(2);
        printf(" %d", found);
        wrong += found != step;
    }
    return wrong;
}

int main(int count, char **words) {
    if (count == 1) return answer_questions();
    if (pipe2(questions, O_CLOEXEC) || pipe2(answers, O_CLOEXEC)) return 2;
    if (fork() == 0) _exit(dup2(questions[0], 0) < 0 || dup2(answers[1], 1) < 0 || execvp(words[1], words + 1));
    close(answers[1]);
    printf("steps 1 to %d were read as", STEPS);
    int wrong = count_wrong("checkpoint");
    printf(" on the disk, and as");
    wrong += count_wrong("/dev/shm/checkpoint");
    printf(" in /dev/shm\n");
    close(questions[1]);
    wait(NULL);
    return wrong != 0;
}
