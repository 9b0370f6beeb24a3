// PROGRAM OUTPUT: begins that file, computes until there is one called "go", and finishes it. With no argument it computes for 0.2 s.
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
    while (count < 2)
        if (clock() > CLOCKS_PER_SEC / 5) return 0;
    FILE *output = fopen(words[1], "w");
    fputs("begun\n", output);
    fflush(output);
    while (access("go", F_OK) != 0)
        for (volatile int i = 0; i < 10000000; i++) continue;
    fputs("done\n", output);
}
