// A runtime that keeps its address range gives a mapping up by putting anonymous memory over it. Away, the deputy is not told,
// and keeps the file: its lock is never released, and a System V segment stays attached.
//
// $ roam run
// $ roam run --on n1
//
// A file stays open, and so locked, for as long as it is mapped. Mapping anonymous memory over it ends both.
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    char name[] = "/tmp/covered-mapping";
    int file = open(name, O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 4096) != 0 || flock(file, LOCK_EX) != 0) return 2;
    char *place = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0);
    close(file);
    if (mmap(place, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != place) return 2;
    file = open(name, O_RDWR);
    unlink(name);
    int is_free = flock(file, LOCK_EX | LOCK_NB) == 0;
    printf("the file is %s\n", is_free ? "free again" : "still locked, though nothing has it open or mapped");
    return !is_free;
}
