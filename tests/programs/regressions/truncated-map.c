// A process has changed pages of a private mapping, and then truncates that file. Natively nothing happens unless it
// touches them again. Away, it has to come home since the file has changed, can never get there, and hangs for ever.
//
// $ roam run --on n1
//
// Maps its input privately, parses it in place, and then replaces the file by a shorter result, never touching the
// mapping again. Exits 0 if it gets to the end within 20 s.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { LINES = 20000 };

static int work(const char *name) {
    FILE *file = fopen(name, "w");
    for (int line = 0; line < LINES; line++)
        fprintf(file, "%d\n", line);
    long len = ftell(file), sum = 0;
    fclose(file);

    char *text = mmap(NULL, len, PROT_READ | PROT_WRITE, MAP_PRIVATE, open(name, O_RDONLY), 0);
    if (text == MAP_FAILED)
        return 2;
    for (char *line = strtok(text, "\n"); line; line = strtok(NULL, "\n"))
        sum += atol(line);

    file = fopen(name, "w");
    fprintf(file, "%ld\n", sum);
    return fclose(file) || munmap(text, len);
}

int main(void) {
    char name[] = "/tmp/table.XXXXXX";
    int status = -1;
    close(mkstemp(name));
    pid_t child = fork();
    if (child == 0)
        _exit(work(name));
    for (int tenths = 0; tenths < 200; tenths++) {
        usleep(100000);
        if (waitpid(child, &status, WNOHANG) == child) {
            printf("it ended with status %#x\n", status);
            return status != 0;
        }
    }
    kill(child, SIGKILL);
    puts("it still hung 20 s after it had truncated the file");
    return 1;
}
