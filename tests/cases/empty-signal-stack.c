#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    static char room[1 << 16];
    if (count == 1) {
        // An exec clears the address and the size but keeps the flags, which would otherwise be those of some ancestor.
        if (sigaltstack(&(stack_t){.ss_sp = room, .ss_size = sizeof room}, NULL)) return 2;
        execl(words[0], words[0], "again", NULL);
        return 2;
    }
    int error = sigaltstack(&(stack_t){0}, NULL) ? errno : 0;
    printf("an empty signal stack: %s\n", strerror(error));
    return error != 0;
}
