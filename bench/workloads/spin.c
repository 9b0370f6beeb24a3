// spin N: N processes that compute until they are killed.
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    int processes = count > 1 ? atoi(words[1]) : 1;
    while (--processes > 0 && fork() != 0) continue;
    for (volatile unsigned long turns = 0;; turns++) continue;
}
