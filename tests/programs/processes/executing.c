// exec keeps and resets what it should, and one that fails leaves the process as it was.
#include "check.h"

static char long_argument[100000];

static int after_exec(char **argv) {
    EQ(atoi(argv[1]), getpid());
    EQ(strlen(argv[2]), sizeof long_argument - 1);
    TEXT_EQ(getenv("WORD"), "kept");
    OK(fcntl(20, F_GETFD));
    FAILS(fcntl(21, F_GETFD), EBADF);
    CHECK(signal(SIGUSR1, SIG_DFL) == SIG_DFL && signal(SIGUSR2, SIG_DFL) == SIG_IGN);
    CHECK(is_blocked(SIGTERM) && is_pending(SIGTERM));
    BETWEEN(alarm(0), 900, 1000);
    return passed();
}

static void run_a_script(void) {
    int fd = OK(open("script", O_WRONLY | O_CREAT, 0700));
    put(fd, "#!/bin/sh\nexit $1\n");
    OK(close(fd));
    EQ(status_of(IN_CHILD(OK(execl("./script", "script", "9", NULL)))), W_EXITCODE(9, 0));
    OK(unlink("script"));
}

int main(int argc, char **argv) {
    if (argc == 3) return after_exec(argv);
    int program = OK(open(argv[0], O_RDONLY | O_CLOEXEC));
    enter_scratch();
    run_a_script();
    OK(rmdir(scratch));

    OK(dup2(1, 20));
    OK(dup3(1, 21, O_CLOEXEC));
    handle(SIGUSR1, count_signal, 0);
    signal(SIGUSR2, SIG_IGN);
    change_mask(SIG_BLOCK, SIGTERM);
    OK(raise(SIGTERM));
    alarm(1000);

    FAILS(execl("/no/such/program", "program", NULL), ENOENT);
    OK(fcntl(21, F_GETFD));
    OK(raise(SIGUSR1));
    EQ(handled, 1);

    char pid[16];
    snprintf(pid, sizeof pid, "%d", getpid());
    memset(long_argument, 'x', sizeof long_argument - 1);
    OK(fexecve(program, (char *[]){argv[0], pid, long_argument, NULL}, (char *[]){"WORD=kept", NULL}));
}
