// Once waitpid has reported a stop or a death the child writes no more, and a stopped child stays stopped.
#include "check.h"

static int log_file;

static off_t log_size(void) { return OK(lseek(log_file, 0, SEEK_END)); }

static void check_silent(void) {
    off_t size = log_size();
    sleep_for(80 * MS);
    EQ(log_size(), size);
}

static void await_output(void) {
    for (off_t size = log_size(); log_size() == size;) sleep_for(5 * MS);
}

int main(void) {
    enter_scratch();
    log_file = OK(open("log", O_RDWR | O_CREAT | O_APPEND, 0600));
    signal(SIGTSTP, SIG_DFL);
    pid_t parent = getpid(), child = IN_CHILD({
        OK(setpgid(0, 0));
        OK(raise(SIGSTOP));
        while (getppid() == parent) put(log_file, "x");
    });
    int status, stops[] = {SIGSTOP, SIGTSTP, SIGSTOP};
    for (int i = 0; i < COUNT(stops); i++) {
        if (i > 0) OK(kill(child, stops[i]));
        EQ(waitpid(child, &status, WUNTRACED), child);
        EQ(status, W_STOPCODE(stops[i]));
        check_silent();
        OK(kill(child, SIGCONT));
        EQ(waitpid(child, &status, WCONTINUED), child);
        CHECK(WIFCONTINUED(status));
        await_output();
        EQ(waitpid(child, &status, WUNTRACED | WCONTINUED | WNOHANG), 0);
    }
    end_child(child);
    check_silent();
    return passed();
}
