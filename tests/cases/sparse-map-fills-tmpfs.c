/* Maps a sparse file of so many MB privately, writes a result of 4 MB beside it, and changes the mapping's last byte. */
#include <stdlib.h>
#include <sys/mman.h>

#include "after-move.h"

int main(int count, char **arguments) {
    static char result[4 << 20];
    long len = atol(arguments[1]) << 20;
    int file = creat("small/table", 0644);
    if (ftruncate(file, len) || close(file)) return 2;
    await_move();
    volatile char *table = mmap(NULL, len, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("small/table", O_RDONLY), 0);
    if (table == MAP_FAILED) return 2;
    printf("wrote %zd bytes\n", write(creat("small/result", 0644), result, sizeof result));
    table[len - 1] = 1;
    return truncate("small/result", 0);
}
