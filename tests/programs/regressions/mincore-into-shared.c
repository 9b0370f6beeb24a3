// $ roam run --on n1
#include "../check.h"

int main(void) {
    unsigned char *vector = OK(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    if (mincore(map_anonymous(PAGE), PAGE, vector)) return printf("mincore: %m\n"), 1;
    return passed();
}
