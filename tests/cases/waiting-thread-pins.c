/* Computes until there is a file `stop`. With an argument, a second thread waits in that call. */
#include "waiting-thread.h"

int main(int count, char **words) {
    if (count > 1) start_thread(await_commands, (long)words[1]);
    sleep_for(500 * MS);
    while (access("stop", F_OK)) burn_cpu(200 * MS);
}
