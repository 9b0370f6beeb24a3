/* Takes a private copy of a file of zeros, makes it executable, waits for `end`, and rewrites the file. */
#include "../programs/check.h"

#define LEN (12 * MB)

int main(void) {
    char *copy = OK(mmap(NULL, LEN, READ_WRITE, MAP_PRIVATE | MAP_POPULATE, OK(open("input", O_RDONLY)), 0));
    OK(mprotect(copy, LEN, PROT_READ | PROT_EXEC));
    OK(close(OK(creat("ready", 0644))));
    while (access("end", F_OK)) usleep(20000);
    OK(write(OK(open("input", O_WRONLY)), memset(map_anonymous(LEN), 1, LEN), LEN));
    return !is_zero(copy, LEN);
}
