// A read of a pipe needs its buffer only once there are bytes.
// $ roam run --on n1
#include "../check.h"

static int ends[2];
static char buffer[PAGE] __attribute__((aligned(PAGE)));

static void *feed(void *unused) {
    sleep_for(500 * MS);
    OK(mmap(buffer, PAGE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    put(ends[1], "bytes");
    return unused;
}

int main(void) {
    OK(pipe(ends));
    OK(munmap(buffer, PAGE));
    start_thread(feed, 0);
    if (read(ends[0], buffer, 5) < 0) return printf("the read failed: %m\n"), 1;
    return passed();
}
