/* Fills so many megabytes, at most 200 a second, and keeps them for a second. */
#include "../programs/check.h"

int main(int count UNUSED, char **words) {
    size_t len = atol(words[1]) << 20;
    volatile char *bytes = malloc(len);
    for (size_t at = 0; at < len; at += PAGE) {
        bytes[at] = 1;
        if (at % (4 << 20) == 0) usleep(20000);
    }
    sleep(1);
}
