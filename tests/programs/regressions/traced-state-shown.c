// Expected to fail.
// Known issue (answer, plain use): In a job that has never been held or spread, `/proc` can show a process in the state `t`.
// A process that nobody stops is never seen in a stop.
// $ roam run
#include "../check.h"

int main(void) {
    pid_t child = IN_CHILD(prctl(PR_SET_PDEATHSIG, SIGKILL); for (;;) sleep_for(1000));
    char path[64], state = 0;
    sprintf(path, "/proc/%d/stat", child);
    for (int look = 0; look < 20000 && state != 't'; look++) {
        FILE *file = fopen(path, "r");
        EQ(fscanf(file, "%*d %*s %c", &state), 1);
        fclose(file);
    }
    end_child(child);
    printf("its last state was %c\n", state);
    return state == 't';
}
