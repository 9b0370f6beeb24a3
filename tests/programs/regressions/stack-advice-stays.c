// A guest takes back the advice that its stack had at home, where the deputy keeps the top of that stack.
// $ roam run --on n1
#include <sys/auxv.h>

#include "../check.h"

int main(int count, char **words) {
    char *top = (char *)(getauxval(AT_EXECFN) / PAGE * PAGE), *start = (char *)((uintptr_t)&count / PAGE * PAGE);
    top += (getauxval(AT_EXECFN) % PAGE + strlen(words[0]) + 1 + sizeof(void *) + PAGE - 1) / PAGE * PAGE;
    OK(madvise(start, top - start, MADV_DONTFORK));
    // These calls are made at home.
    OK(munlock(&count, sizeof count));
    burn_cpu(1500 * MS);
    OK(madvise(start, top - start, MADV_DOFORK));
    OK(munlock(&count, sizeof count));
    int status = status_of(IN_CHILD(_exit(strlen(words[0]) == 0)));
    if (status) return printf("the child ended with status %#x\n", status), 1;
    return passed();
}
