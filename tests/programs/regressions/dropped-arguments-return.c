// $ roam run --on n1
#include "../check.h"

int main(int count, char **words) {
    if (count == 1) return execl(words[0], words[0], memset(map_anonymous(25 * PAGE), 'q', 24 * PAGE), NULL), 2;
    volatile char *page = (char *)((uintptr_t)words[1] / PAGE * PAGE + 20 * PAGE);
    burn_cpu(200 * MS);
    OK(madvise((char *)page, PAGE, MADV_DONTNEED));
    EQ(*page, 0);
    // This call is made at home.
    OK(mlock(&count, sizeof count));
    if (*page) return printf("the dropped page has '%c'\n", *page), 1;
    return passed();
}
