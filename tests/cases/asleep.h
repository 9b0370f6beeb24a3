// Tells whether another thread of this process is blocked in a call.
#include <stdio.h>
#include <sys/types.h>

static int scan_thread_file(pid_t tid, const char *name, const char *format, void *into) {
    char path[64];
    sprintf(path, "/proc/self/task/%d/%s", tid, name);
    FILE *file = fopen(path, "r");
    int is_read = file && fscanf(file, format, into) == 1;
    if (file) fclose(file);
    return is_read;
}

// A thread that its tracer has stopped at the entry of a call shows that call too, but another state.
static int is_asleep_in(pid_t tid, long call) {
    long seen;
    char state;
    return scan_thread_file(tid, "syscall", "%ld", &seen) && seen == call &&
           scan_thread_file(tid, "stat", "%*d %*s %c", &state) && state == 'S';
}
