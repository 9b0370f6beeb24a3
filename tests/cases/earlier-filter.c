/* earlier-filter CALL VERDICT COMMAND...: runs the command under a seccomp filter with this verdict for one call.
   earlier-filter: says how many of its calls of `access` were refused. */
#include "../programs/check.h"
#include "own-filter.h"

int main(int count, char **words) {
    if (count > 3) return wear_filter(atoi(words[1]), strtoul(words[2], NULL, 16)) ? 2 : execvp(words[3], words + 3);
    int refused = 0;
    for (int i = 0; i < 100; i++) compute(), refused += syscall(SYS_access, "/etc/passwd", R_OK) != 0;
    printf("%d refused\n", refused);
}
