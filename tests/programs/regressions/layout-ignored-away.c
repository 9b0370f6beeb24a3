// Two runs of one program have to get the same address, just below its libraries.
// $ roam run --on n1
#include <sys/personality.h>

#include "../check.h"

static void *address_in_new_run(char *program) {
    int ends[2];
    void *address;
    OK(pipe(ends));
    reap(IN_CHILD(OK(dup2(ends[1], STDOUT_FILENO)), OK(personality(ADDR_NO_RANDOMIZE)),
                  OK(execl(program, program, "fixed", NULL))));
    EQ(read(ends[0], &address, sizeof address), sizeof address);
    return address;
}

int main(int count, char **words) {
    if (count > 1) {
        burn_cpu(300 * MS);
        char *address = map_anonymous(MB);
        return write(STDOUT_FILENO, &address, sizeof address) != sizeof address;
    }
    char *address = address_in_new_run(words[0]);
    if (address != address_in_new_run(words[0]) || address < (char *)0x7ff000000000)
        return printf("its mapping is at %p\n", address), 1;
    return passed();
}
