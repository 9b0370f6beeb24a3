/* Computes until there is a file `stop`. With an argument, a second thread waits to open a named pipe. */
#include "../programs/check.h"

static void *await_commands(void *unused UNUSED) {
    mkfifo("commands", 0600);
    OK(open("commands", O_RDONLY));
    return NULL;
}

int main(int count, char **words UNUSED) {
    if (count > 1) start_thread(await_commands, 0);
    sleep_for(500 * MS);
    while (access("stop", F_OK)) burn_cpu(200 * MS);
}
