// Calls getuid often, and then compares its code with a copy from before, as a program that hooks or checks it might.
#include <stdio.h>
#include <unistd.h>

int main(void) {
    const volatile char *code = (const char *)getuid;
    char before[16];
    for (size_t index = 0; index < sizeof before; index++) before[index] = code[index];
    for (int call = 0; call < 1000; call++) {
        volatile uid_t user = getuid();
        (void)user;
    }
    int changed = 0;
    for (size_t index = 0; index < sizeof before; index++) changed += before[index] != code[index];
    printf("%d bytes of getuid have changed\n", changed);
    return changed != 0;
}
