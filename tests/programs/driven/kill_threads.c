// `kill_threads COUNT COMMAND...` has the command run this program, which then forks one child after another. Each has
// several threads and keeps making calls, until it is killed from outside the job at a random moment.
#include "check.h"

#define THREADS 3

static void *rest(void *argument UNUSED) {
    while (true) pause();
    return NULL;
}

static void live(void) {
    for (int i = 1; i < THREADS; i++) start_thread(rest, 0);
    pid_t pid = getpid();
    EQ(write(STDOUT_FILENO, &pid, sizeof pid), sizeof pid);
    while (true) move_point();
}

int main(int argc, char **argv) {
    while (argc == 1) EQ(status_of(IN_CHILD(live())), SIGKILL);

    char *command[argc];
    memcpy(command, argv + 2, (argc - 2) * sizeof *argv);
    command[argc - 2] = argv[0], command[argc - 1] = NULL;
    int births[2];
    OK(pipe2(births, O_CLOEXEC));
    pid_t parent = IN_CHILD(OK(dup2(births[1], STDOUT_FILENO)); OK(execvp(command[0], command))), child;
    OK(close(births[1]));
    unsigned seed = getpid();
    for (int left = atoi(argv[1]); left >= 0; left--) {
        EQ(read(births[0], &child, sizeof child), sizeof child);
        sleep_for(rand_r(&seed) % (50 * MS));
        if (left == 0) end_child(parent);
        OK(kill(child, SIGKILL));
    }
    return passed();
}
