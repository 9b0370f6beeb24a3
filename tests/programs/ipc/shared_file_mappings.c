// A shared mapping and its file are one: each shows what was written to the other, even if the mapping is read-only.
#include "check.h"

int main(void) {
    enter_scratch();
    int fd = create_filled("file", PAGE, 1);
    volatile char *view = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, OK(open("file", O_RDONLY)), 0));
    CHECK(is_filled((char *)view, 64, 1));
    for (char letter = 'a'; letter < 'd'; letter++) {
        reap(IN_CHILD(EQ(pwrite(fd, &letter, 1, 0), 1)));
        EQ(view[0], letter);
    }
    FAILS(mprotect((char *)view, PAGE, READ_WRITE), EACCES);

    char *writable = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0));
    strcpy(writable, "mapped");
    expect(fd, "mapped");
    EQ(view[0], 'm');
    OK(msync(writable, PAGE, MS_SYNC));
    return passed();
}
