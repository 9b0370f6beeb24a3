// System V segments are attached and detached exactly: beside each other, in pieces, read-only and in a child.
#include "check.h"
#include <sys/shm.h>

static bool is_mapped(void *address) { return mincore(address, PAGE, &(unsigned char){0}) == 0; }

static long attachments(int segment) {
    struct shmid_ds status;
    OK(shmctl(segment, IPC_STAT, &status));
    return status.shm_nattch;
}

int main(void) {
    int segment = OK(shmget(IPC_PRIVATE, 3 * PAGE - 100, 0600));
    char *first = OK(shmat(segment, NULL, 0)), *second = OK(shmat(segment, NULL, 0));
    OK(shmctl(segment, IPC_RMID, NULL));
    char *read_only = OK(shmat(segment, NULL, SHM_RDONLY));
    EQ(attachments(segment), 3);
    first[3 * PAGE - 1] = 7;
    CHECK(second[3 * PAGE - 1] == 7 && read_only[3 * PAGE - 1] == 7);
    FAILS(mprotect(read_only, PAGE, READ_WRITE), EACCES);

    // The three are usually neighbours, and only one may go.
    FAILS(shmdt(second + PAGE), EINVAL);
    OK(shmdt(second));
    FAILS(shmdt(second), EINVAL);
    CHECK(!is_mapped(second) && !is_mapped(second + 2 * PAGE) && is_mapped(first) && is_mapped(read_only + 2 * PAGE));
    reap(IN_CHILD(first[0] = 8; OK(shmdt(first))));
    EQ(read_only[0], 8);

    // What has been mapped into a hole in it stays.
    OK(munmap(first + PAGE, PAGE));
    OK(mmap(first + PAGE, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    first[PAGE] = 9;
    OK(shmdt(first));
    CHECK(!is_mapped(first) && first[PAGE] == 9 && !is_mapped(first + 2 * PAGE));
    EQ(attachments(segment), 1);
    OK(shmdt(read_only));
    FAILS(shmctl(segment, IPC_STAT, &(struct shmid_ds){}), EINVAL);
    return passed();
}
