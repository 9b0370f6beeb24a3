// Maps 2 GB again and again, and touches none of it. Says so once it is under way.
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    void *earlier = NULL;
    for (long round = 0;; round++) {
        void *memory = mmap(NULL, 2L << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (volatile int step = 0; step < 1000000; step++) continue;
        if (earlier) munmap(earlier, 2L << 30);
        earlier = memory;
        if (round == 10) dprintf(STDOUT_FILENO, "reserving\n");
    }
}
