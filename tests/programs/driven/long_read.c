// Reads 2 GB of /dev/zero in one call, again and again, into the same 2 MB.
#include "check.h"

int main(void) {
    static struct iovec parts[1000];
    char *buffer = map_anonymous(2 * MB);
    int zeros = OK(open("/dev/zero", O_RDONLY));
    for (int i = 0; i < COUNT(parts); i++) parts[i] = (struct iovec){buffer, 2 * MB};
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    for (;;) EQ(readv(zeros, parts, COUNT(parts)), COUNT(parts) * 2 * MB);
}
