// posix_spawn applies its actions and reports a failed exec, which the C library passes back through shared memory.
#include "check.h"
#include <spawn.h>

int main(void) {
    pid_t child;
    char *missing[] = {"/no/such/program", NULL};
    EQ(posix_spawn(&child, missing[0], NULL, NULL, missing, environ), ENOENT);
    EQ(posix_spawn(&child, "/etc/passwd", NULL, NULL, missing, environ), EACCES);
    FAILS(wait(NULL), ECHILD);

    int ends[2];
    OK(pipe(ends));
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], 1);
    posix_spawn_file_actions_addchdir_np(&actions, "/usr");
    char *command[] = {"sh", "-c", "echo $WORD $PWD", NULL}, *environment[] = {"WORD=spawned", NULL};
    EQ(posix_spawnp(&child, "sh", &actions, NULL, command, environment), 0);
    expect(ends[0], "spawned /usr\n");
    reap(child);

    EQ(system("exit 3"), W_EXITCODE(3, 0));
    FILE *output = popen("echo piped", "r");
    expect(fileno(output), "piped\n");
    EQ(pclose(output), 0);
    return passed();
}
