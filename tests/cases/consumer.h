// Starts a consumer, sends it a fatal signal from outside its job, and only then closes its input.
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef FATAL_SIGNAL
#define FATAL_SIGNAL SIGTERM
#endif

// The consumer's first thread only waits for the second, which says "r" when it is about to read its input.
static int be_consumer(void *(*consume)(void *)) {
    pthread_t thread;
    return pthread_create(&thread, NULL, consume, NULL) || pthread_join(thread, NULL) ? 2 : 3;
}

static void await_end_of_input(void) {
    char byte;
    if (write(1, "r", 1) != 1) _exit(2);
    while (read(0, &byte, 1) > 0) continue;
}

// Has the launcher in argv[1...] run this program with no arguments. Returns its status, and whether it wrote any more.
static int kill_consumer(int argc, char **argv, int *has_written) {
    char *command[argc + 1], byte;
    memcpy(command, argv + 1, (argc - 1) * sizeof *argv);
    command[argc - 1] = argv[0];
    command[argc] = NULL;

    int input[2], output[2], status;
    if (pipe(input) || pipe(output)) exit(2);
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
    if (read(output[0], &byte, 1) != 1) exit(2);
    usleep(20000);
    kill(consumer, FATAL_SIGNAL);
    close(input[1]);
    if (waitpid(consumer, &status, 0) < 0) exit(2);
    *has_written = read(output[0], &byte, 1) > 0;
    close(output[0]);
    return status;
}
