// Each thread keeps its own ID, name, variables, mask, rounding mode and CPU clock.
#include "check.h"
#include <fenv.h>

static const int modes[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};
static __thread char local[5000];

static void *keep_state(void *argument) {
    int index = (long)argument;
    pid_t tid = gettid();
    char name[16], seen[16], path[64];
    snprintf(name, sizeof name, "worker %d", index);
    EQ(pthread_setname_np(pthread_self(), name), 0);
    fill(local, sizeof local, index);
    fesetround(modes[index]);
    change_mask(SIG_BLOCK, SIGRTMIN + index);
    burn_cpu(40 * MS);
    move_point();

    CHECK(gettid() == tid && tid != getpid());
    snprintf(path, sizeof path, "/proc/self/task/%d/comm", tid);
    expect(OK(open(path, O_RDONLY)), name);
    EQ(pthread_getname_np(pthread_self(), seen, sizeof seen), 0);
    TEXT_EQ(seen, name);
    CHECK(is_filled(local, sizeof local, index));
    EQ(fegetround(), modes[index]);
    for (int i = 0; i < COUNT(modes); i++) EQ(is_blocked(SIGRTMIN + i), i == index);
    clockid_t own;
    EQ(pthread_getcpuclockid(pthread_self(), &own), 0);
    long used = now(own);
    BETWEEN(used, 40 * MS, now(CLOCK_THREAD_CPUTIME_ID));
    return (void *)used;
}

int main(void) {
    pthread_t threads[COUNT(modes)];
    for (int i = 0; i < COUNT(threads); i++) threads[i] = start_thread(keep_state, i);
    long used = 0;
    for (int i = 0; i < COUNT(threads); i++) used += join(threads[i]);
    move_point();
    CHECK(now(CLOCK_PROCESS_CPUTIME_ID) >= used);
    return passed();
}
