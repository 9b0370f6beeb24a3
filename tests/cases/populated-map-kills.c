/* Fills 500 MB, and then maps a small file in the way that its argument names. */
#include "../programs/check.h"

int main(int count UNUSED, char **words) {
    OK(close(create_filled("input", 2 * PAGE, 1)));
    memset(map_anonymous(500 * MB), 1, 500 * MB);
    int flags = MAP_PRIVATE | (strcmp(words[1], "populate") ? 0 : MAP_POPULATE);
    char *input = OK(mmap(NULL, 2 * PAGE, READ_WRITE, flags, OK(open("input", O_RDONLY)), 0));
    if (!strcmp(words[1], "execute")) OK(mprotect(input, 2 * PAGE, PROT_READ | PROT_EXEC));
    return !is_filled(input, 2 * PAGE, 1);
}
