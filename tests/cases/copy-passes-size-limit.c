// Copies more than its limit on file sizes allows, again and again.

#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

enum { LIMIT = 1 << 20, ROUNDS = 2000 };

int main(void) {
    static char bytes[2 * LIMIT];
    int source = open("source", O_RDWR | O_CREAT, 0600), target = open("target", O_RDWR | O_CREAT, 0600);
    if (write(source, bytes, sizeof bytes) != sizeof bytes || write(target, bytes, sizeof bytes) != sizeof bytes) return 2;
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){LIMIT, RLIM_INFINITY});
    for (int round = 0; round < ROUNDS; round++) {
        ssize_t count = copy_file_range(source, &(off64_t){0}, target, &(off64_t){0}, sizeof bytes, 0);
        if (count != LIMIT) return printf("the copy gave %zd\n", count), 1;
    }
    puts("each copy stopped at the limit, with no signal");
}
