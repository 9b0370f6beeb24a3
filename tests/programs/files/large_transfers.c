// A read or write far larger than any message is still one call with the full count.
#include "check.h"

#define SIZE (24 * MB + 13)

int main(void) {
    enter_scratch();
    char *bytes = map_anonymous(SIZE);
    fill(bytes, SIZE, 1);
    int fd = OK(open("large", O_RDWR | O_CREAT, 0600));
    EQ(write(fd, bytes, SIZE), SIZE);
    OK(munmap(bytes, SIZE));

    bytes = map_anonymous(1024 * MB);
    EQ(pread(fd, bytes, SIZE + MB, 0), SIZE);
    CHECK(is_filled(bytes, SIZE, 1));
    OK(madvise(bytes, 1024 * MB, MADV_DONTNEED));

    static struct iovec pieces[1024];
    for (int i = 0; i < COUNT(pieces); i++) pieces[i] = (struct iovec){bytes + i * 5001, 5001};
    EQ(preadv(fd, pieces, COUNT(pieces), 0), COUNT(pieces) * 5001);
    CHECK(is_filled(bytes, COUNT(pieces) * 5001, 1));
    EQ(writev(fd, pieces, COUNT(pieces)), COUNT(pieces) * 5001);
    EQ(lseek(fd, 0, SEEK_END), SIZE + COUNT(pieces) * 5001);

    // Last, because roam may take the process home for it.
    EQ(pread(fd, bytes, 1024 * MB, 0), SIZE + COUNT(pieces) * 5001);
    CHECK(is_filled(bytes, SIZE, 1));
    OK(munmap(bytes, 1024 * MB));
    return passed();
}
