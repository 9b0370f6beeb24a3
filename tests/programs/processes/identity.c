// IDs, groups, sessions and the machine's name are home's, and follow changes made by others.
#include "check.h"
#include <sys/utsname.h>

int main(void) {
    pid_t self = getpid(), parent = getppid();
    char link[32] = "";
    OK(readlink("/proc/self", link, sizeof link - 1));
    EQ(atoi(link), self);
    EQ(gettid(), self);
    struct utsname names;
    OK(uname(&names));
    uid_t real, effective, saved;
    OK(getresuid(&real, &effective, &saved));
    CHECK(real == getuid() && effective == geteuid());
    printf("%s uid %d gid %d groups %d\n", names.nodename, real, getgid(), OK(getgroups(0, NULL)));

    int go[2], said[2];
    OK(pipe(go));
    OK(pipe(said));
    pid_t child = IN_CHILD({
        EQ(getppid(), self);
        EQ(getpgrp(), getpgid(self));
        put(said[1], "looked");
        expect(go[0], "moved");
        EQ(getpgrp(), getpid());
    });
    expect(said[0], "looked");
    OK(setpgid(child, child));
    put(go[1], "moved");
    reap(child);
    reap(IN_CHILD(EQ(setsid(), getpid()), EQ(getsid(0), getpid())));
    CHECK(getpid() == self && getppid() == parent);
    return passed();
}
