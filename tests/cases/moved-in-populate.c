/* Fills 350 MB and says its PID. Then it takes private copies of a file of 16 MB until there is a file named `end`. */
#include "../programs/check.h"

int main(void) {
    int input = OK(open("input", O_RDONLY));
    memset(map_anonymous(350 * MB), 1, 350 * MB);
    for (int round = 0; access("end", F_OK); round++) {
        OK(munmap(OK(mmap(NULL, 16 * MB, READ_WRITE, MAP_PRIVATE | MAP_POPULATE, input, 0)), 16 * MB));
        if (round == 3) dprintf(STDOUT_FILENO, "%d\n", getpid());
    }
}
