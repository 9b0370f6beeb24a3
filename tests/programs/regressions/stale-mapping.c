// A process that opens a file and maps it should find what the file holds at that moment. Away, if the file is written
// through a shared mapping, every later process of the job gets the copy that the first one got, even after the writer
// has synced and closed the file.
//
// $ roam run
// $ roam run --on n1
//
// Keeps a number in a file through a shared mapping, as a checkpoint is often kept. After each change, a new process
// opens the file, maps it with PROT_READ and MAP_PRIVATE, and reads the number. Exits 0 if each found the latest.
// One file is on the disk, where a writeback at the right moment can hide the defect, and one is in memory.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STEPS = 5, BYTES = 4096 };

static int read_in_new_process(const char *path) {
    fflush(stdout);
    if (fork() == 0) {
        int *number = mmap(NULL, BYTES, PROT_READ, MAP_PRIVATE, open(path, O_RDONLY), 0);
        _exit(number == MAP_FAILED ? 255 : *number);
    }
    int status = -1;
    wait(&status);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

static int count_wrong(const char *path) {
    unlink(path);
    int file = open(path, O_RDWR | O_CREAT, 0600), wrong = 0;
    if (ftruncate(file, BYTES))
        _exit(2);
    volatile int *number = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    *number = 0;
    sleep(4);
    for (int step = 1; step <= STEPS; step++) {
        *number = step;
        // For the last step the writer is done with the file altogether.
        if (step == STEPS && (msync((void *)number, BYTES, MS_SYNC) || munmap((void *)number, BYTES) || close(file)))
            _exit(2);
        int found = read_in_new_process(path);
        printf(" %d", found);
        wrong += found != step;
    }
    return wrong;
}

int main(void) {
    printf("steps 1 to %d were read as", STEPS);
    int wrong = count_wrong("checkpoint");
    printf(" on the disk, and as");
    wrong += count_wrong("/dev/shm/checkpoint");
    printf(" in /dev/shm\n");
    return wrong != 0;
}
