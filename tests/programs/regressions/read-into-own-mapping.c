// A `pread` of a file into a shared mapping of the same file copies one part of it over another, which the next read sees.
//
// $ roam run --on n1
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HALF = 512 << 10 };

static char model[2 * HALF], found[2 * HALF];

int main(void) {
    char name[] = "table-XXXXXX";
    int writer = mkstemp(name), reader = open(name, O_RDONLY);
    for (int at = 0; at < 2 * HALF; at++) model[at] = random();
    if (write(writer, model, sizeof model) != sizeof model) return 2;
    char *mapped = mmap(NULL, sizeof model, PROT_READ | PROT_WRITE, MAP_SHARED, writer, 0);
    for (int round = 0; round < 200; round++) {
        int len = 1 + random() % (1 << round % 19), half = random() % 2;
        int from = half * HALF + random() % (HALF - len), to = !half * HALF + random() % (HALF - len);
        if (pread(round % 2 ? reader : writer, mapped + to, len, from) != len) return printf("a read failed: %m\n"), 1;
        memcpy(model + to, model + from, len);
    }
    if (pread(reader, found, sizeof found, 0) != sizeof found || unlink(name)) return 2;
    int differs = memcmp(found, model, sizeof model) != 0;
    puts(differs ? "the file has other bytes" : "the file has the right bytes");
    return differs;
}
