/* Makes a private mapping of a sparse file writable and changes it. Then it writes so many MB beside that, and makes a call that needs home.
   With a second argument it maps the file before its move. */
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "after-move.h"

enum { MB = 1 << 20 };

int main(int count, char **arguments) {
    int file = creat("small/table", 0644), output = creat("small/output", 0644);
    if (ftruncate(file, MB) || close(file)) return 2;
    if (count == 2) await_move();
    char *table = mmap(NULL, MB, PROT_READ, MAP_PRIVATE, open("small/table", O_RDONLY), 0);
    if (count > 2) await_move();
    if (mprotect(table, MB, PROT_READ | PROT_WRITE)) return 2;
    memset(table, 7, MB);
    for (int left = atoi(arguments[1]); left > 0 && write(output, table, MB) > 0; left--) {}
    munlockall();
    printf("the table has %d\n", table[MB - 1]);
}
