#!/bin/bash
# make with gcc: builds a library and a program, runs it, and rebuilds just what a change calls for.
set -eu
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

for n in 1 2 3; do
    printf '#include <math.h>\ndouble term%d(double x) { return pow(x, %d) / tgamma(%d + 1); }\n' $n $n $n >term$n.c
done
cat >main.c <<'END'
#include <stdio.h>
double term1(double), term2(double), term3(double);
int main(void) { printf("%a\n", 1 + term1(.5) + term2(.5) + term3(.5)); }
END
printf '%s\n' 'CC = gcc' 'CFLAGS = -O2' 'LDLIBS = -lm' 'main: main.o libterms.a' \
    'libterms.a: term1.o term2.o term3.o ; ar rcs $@ $^' >Makefile

make --silent -j2
./main
sha256sum main ./*.o
make --question && echo "up to date"
sed -i 's/1 +/2 +/' main.c
make
./main
