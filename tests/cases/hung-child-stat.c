// Forks a child that reads its input. Once there is a file named "go" it sends that SIGTERM, and prints the last field of its stat.
#include "../programs/check.h"

int main(void) {
    char path[32], text[1024] = "";
    pid_t child = IN_CHILD(OK(read(STDIN_FILENO, text, 1)); pause());
    while (access("go", F_OK)) sleep_for(50 * MS);
    OK(kill(child, SIGTERM));
    OK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
    sprintf(path, "/proc/%d/stat", child);
    read_to_end(OK(open(path, O_RDONLY)), text, sizeof text - 1);
    fputs(strrchr(text, ' ') + 1, stdout);
    status_of(child);
}
