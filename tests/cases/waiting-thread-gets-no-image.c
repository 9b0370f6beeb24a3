/* Reads `input`, and computes until there is a file `stop`. A second thread waits in the call that the argument names. */
#include "waiting-thread.h"

int main(int count UNUSED, char **words) {
    char bytes[PAGE];
    int input = OK(open("input", O_RDONLY));
    while (OK(read(input, bytes, PAGE))) {}
    OK(close(input));
    start_thread(await_commands, (long)words[1]);
    burn_cpu(8 * SECOND);
    OK(close(OK(creat("computed", 0600))));
    for (int log = OK(creat("log", 0600)); access("stop", F_OK); burn_cpu(20 * MS)) put(log, "step\n");
}
