/* Grows to 200 MB, while a second thread waits in the call that the argument names. */
#include "../programs/check.h"

static void *await_commands(void *opens) {
    mkfifo("commands", 0600);
    OK(opens ? open("commands", O_RDONLY) : pause());
    return NULL;
}

int main(int count UNUSED, char **words) {
    start_thread(await_commands, !strcmp(words[1], "open"));
    sleep_for(100 * MS);
    for (int step = 0; step < 50; step++) {
        memset(map_anonymous(4 * MB), 1, 4 * MB);
        burn_cpu(30 * MS);
    }
    burn_cpu(SECOND);
}
