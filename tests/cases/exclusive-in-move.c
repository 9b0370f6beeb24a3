// exclusive-in-move [NODE]: a guest on n1 and a plain process wait for one event with EPOLLEXCLUSIVE. With NODE, it comes while the
// guest is being moved there. The guest is first in the queue, so the other must sleep on.
#include "../programs/check.h"
#include <glob.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

static void await_event(int set) { EQ(epoll_wait(set, &(struct epoll_event){0}, 1, -1), 1); }

static bool is_waiting(pid_t pid) {
    char pattern[64];
    glob_t threads = {0};
    bool is_found = false;
    sprintf(pattern, "/proc/%d/task/*/wchan", pid);
    glob(pattern, 0, NULL, &threads);
    for (size_t at = 0; at < threads.gl_pathc; at++) {
        char place[64] = "";
        int file = open(threads.gl_pathv[at], O_RDONLY);
        is_found |= read(file, place, sizeof place - 1) > 0 && (strstr(place, "ep_poll") || strstr(place, "epoll"));
        close(file);
    }
    globfree(&threads);
    return is_found;
}

int main(int count, char **words) {
    if (count > 1 && strcmp(words[1], "--waiter") == 0) return await_event(STDIN_FILENO), 0;
    int bell = OK(eventfd(0, 0)), sets[] = {OK(epoll_create1(EPOLL_CLOEXEC)), OK(epoll_create1(EPOLL_CLOEXEC))};
    pid_t guest = IN_CHILD(dup2(sets[0], STDIN_FILENO); OK(execlp("roam", "roam", "run", "--on", "n1", words[0], "--waiter", NULL)));
    pid_t other = IN_CHILD(await_event(sets[1]));
    while (!is_waiting(guest) || !is_waiting(other)) sleep_for(10 * MS);
    for (int at = 0; at < COUNT(sets); at++) OK(epoll_ctl(sets[at], EPOLL_CTL_ADD, bell, &(struct epoll_event){EPOLLIN | EPOLLEXCLUSIVE}));
    if (count > 1) {
        char number[12];
        sprintf(number, "%d", guest);
        pid_t mover = IN_CHILD(dup2(STDERR_FILENO, STDOUT_FILENO); OK(execlp("roam", "roam", "move", number, words[1], NULL)));
        while (is_waiting(guest) && waitpid(mover, NULL, WNOHANG) == 0) sleep_for(MS);
    }
    OK(eventfd_write(bell, 1));
    reap(guest);
    sleep_for(200 * MS);
    OK(kill(other, SIGKILL));
    bool are_both_woken = status_of(other) == 0;
    puts(are_both_woken ? "the event woke both waiters" : "the event woke one waiter");
    return are_both_woken;
}
