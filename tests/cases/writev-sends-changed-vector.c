/* A child dumps its state by one writev, and gets an ignored signal while the pipe is full. */
#include "../programs/check.h"

static struct {
    char before[300000];
    struct iovec vectors[2];
    char after[300000];
} state, dump;

int main(void) {
    int ends[2];
    OK(pipe(ends));
    state.vectors[0] = (struct iovec){&state, 500000};
    state.vectors[1] = (struct iovec){(char *)&state + 500000, sizeof state - 500000};
    pid_t child = IN_CHILD(EQ(writev(ends[1], state.vectors, 2), sizeof state));
    OK(close(ends[1]));
    OK(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1));
    OK(kill(child, SIGWINCH));
    sleep_for(300 * MS);
    EQ(read_to_end(ends[0], (char *)&dump, sizeof dump), sizeof dump);
    reap(child);
    if (memcmp(&state, &dump, sizeof dump)) return puts("the dump differs from the state"), 1;
    return passed();
}
