// killed-but-renames LAUNCHER...: has the launcher start a consumer with two threads, sends that SIGTERM, and only then closes
// its input. At the end of its input the consumer marks its file as complete, in three ways.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define ROUNDS 30

static void *consume(void *unused) {
    int file = open("part", O_RDWR);
    char *mapped = mmap(NULL, 2, PROT_WRITE, MAP_SHARED, file, 0), byte;
    mapped[0] = 0;
    dprintf(1, "r");
    while (read(0, &byte, 1) > 0)
        continue;
    mapped[0] = 1;
    _exit(pwrite(file, "\1", 1, 1) != 1 || rename("part", "whole"));
}

int main(int argc, char **argv) {
    if (argc == 1) {
        pthread_t thread;
        return pthread_create(&thread, NULL, consume, NULL) || pthread_join(thread, NULL) ? 2 : 3;
    }
    char *command[argc + 1], marks[2];
    memcpy(command, argv + 1, (argc - 1) * sizeof *argv);
    command[argc - 1] = argv[0];
    command[argc] = NULL;

    int stored = 0, wrote = 0, renamed = 0;
    for (int round = 0; round < ROUNDS; round++) {
        int input[2], output[2], file = open("part", O_RDWR | O_CREAT | O_TRUNC, 0600);
        if (pipe(input) || pipe(output) || ftruncate(file, sizeof marks))
            return 2;
        pid_t consumer = fork();
        if (consumer == 0) {
            dup2(input[0], 0);
            dup2(output[1], 1);
            closefrom(3);
            execvp(command[0], command);
            _exit(2);
        }
        close(input[0]);
        close(output[1]);
        if (read(output[0], marks, 1) != 1)
            return 2;
        usleep(20000);
        kill(consumer, SIGTERM);
        close(input[1]);
        if (waitpid(consumer, NULL, 0) < 0 || read(file, marks, sizeof marks) != sizeof marks)
            return 2;
        stored += marks[0], wrote += marks[1], renamed += unlink("whole") == 0;
        close(output[0]);
        close(file);
    }
    printf("of %d that were sent SIGTERM, %d stored after it, %d wrote and %d renamed\n", ROUNDS, stored, wrote, renamed);
    return stored || wrote || renamed;
}
