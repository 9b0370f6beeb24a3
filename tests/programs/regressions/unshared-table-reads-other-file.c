// A thread that has taken descriptors of its own by CLOSE_RANGE_UNSHARE reads its own file, though another has the same number.
// $ roam run --on n1
#include "../check.h"

static int input;

static void make_input(const char *name) {
    char bytes[PAGE];
    int fd = OK(creat(name, 0644));
    EQ(write(fd, memset(bytes, *name, PAGE), PAGE), PAGE);
    OK(close(fd));
}

static char last_byte_read(void) {
    char byte;
    for (int i = 0; i < 30; i++) EQ(pread(input, &byte, 1, i), 1);
    return byte;
}

static void *read_own_file(void *byte) {
    OK(syscall(SYS_close_range, input, input, CLOSE_RANGE_UNSHARE));
    EQ(open("b", O_RDONLY), input);
    *(char *)byte = last_byte_read();
    return NULL;
}

int main(void) {
    pthread_t thread;
    char threads;
    make_input("a"), make_input("b");
    input = OK(open("a", O_RDONLY));
    EQ(last_byte_read(), 'a');
    EQ(pthread_create(&thread, NULL, read_own_file, &threads), 0);
    EQ(pthread_join(thread, NULL), 0);
    char own = last_byte_read();
    if (own != 'a' || threads != 'b') return printf("file a gave '%c', and file b '%c'\n", own, threads), 1;
    return passed();
}
