// Another process lowers a guest's limit on address space to less than it has. Natively only its later allocations fail.
// Away, its memory no longer fits into its deputy, so it ends by SIGPWR at the first call that needs home.
//
// $ roam run --on n1
//
// A child maps 64 MB, and its parent then limits it to 32. Exits 0 if the child can still call munlock, which works only at home.
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    int status = -1, go[2];
    char *area = mmap(NULL, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pipe(go))
        return 2;
    pid_t child = fork();
    if (child == 0)
        _exit(read(go[0], area, 1) != 1 || munlock(area, 1));
    if (prlimit(child, RLIMIT_AS, &(struct rlimit){32 << 20, 32 << 20}, NULL) || write(go[1], "", 1) != 1)
        return 2;
    wait(&status);
    printf("the child ended with status %#x\n", status);
    return status != 0;
}
