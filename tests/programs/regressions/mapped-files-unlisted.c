// Expected to fail.
// Known issue (answer, rare): A guest does not find its libraries' mappings in `/proc/self/map_files` under the addresses that `maps` gives.
// $ roam run --on n1
#include "../check.h"

int main(void) {
    char line[PAGE], path[128], target[PAGE];
    int missing = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    CHECK(maps);
    while (fgets(line, sizeof line, maps)) {
        snprintf(path, sizeof path, "/proc/self/map_files/%.*s", (int)strcspn(line, " "), line);
        missing += strchr(line, '/') && readlink(path, target, sizeof target) < 0;
    }
    if (missing) return printf("%d mappings have no link\n", missing), 1;
    return passed();
}
