// The small things that a process carries: its name, priority, personality, umask and auxiliary vector.
#include "check.h"
#include <sys/auxv.h>
#include <sys/personality.h>
#include <sys/random.h>

int main(void) {
    OK(prctl(PR_SET_NAME, "renamed"));
    OK(prctl(PR_SET_TIMERSLACK, 123456));
    OK(setpriority(PRIO_PROCESS, 0, 19));
    umask(0123);
    char random[16], name[16];
    memcpy(random, (void *)getauxval(AT_RANDOM), sizeof random);
    move_point();

    OK(prctl(PR_GET_NAME, name));
    TEXT_EQ(name, "renamed");
    expect(OK(open("/proc/self/comm", O_RDONLY)), "renamed\n");
    EQ(prctl(PR_GET_TIMERSLACK), 123456);
    EQ(prctl(PR_GET_DUMPABLE), 1);
    EQ(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0), 0);
    EQ(getpriority(PRIO_PROCESS, 0), 19);
    EQ(sched_getscheduler(0), SCHED_OTHER);
    EQ(umask(0), 0123);
    EQ(memcmp(random, (void *)getauxval(AT_RANDOM), sizeof random), 0);
    EQ(getrandom(random, sizeof random, 0), sizeof random);
    CHECK(memcmp(random, (void *)getauxval(AT_RANDOM), sizeof random));

    // Last, because roam may take the process home for them.
    OK(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
    sleep_for(50 * MS);
    move_point();
    EQ(prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0), 1);
    OK(personality(ADDR_NO_RANDOMIZE));
    move_point();
    EQ(personality(0xffffffff), ADDR_NO_RANDOMIZE);
    return passed();
}
