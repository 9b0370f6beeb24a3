#!/bin/bash
# make -j on a C project that Debian ships as source: the stb libraries, and a program that uses them.
set -eu
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

cat >main.c <<'END'
#include <stdio.h>
#include <stb/stb_image.h>
#include <stb/stb_image_write.h>
int main(void) {
    unsigned char grey[64 * 64], *again;
    int width, height, channels;
    for (int i = 0; i < 64 * 64; i++) grey[i] = i * i >> 8;
    stbi_write_jpg("grey.jpg", 64, 64, 1, grey, 80);
    again = stbi_load("grey.jpg", &width, &height, &channels, 1);
    printf("%d by %d, ending in %d\n", width, height, again[64 * 64 - 1]);
}
END
cat >Makefile <<'END'
main: main.o image.o image_write.o sprintf.o
	gcc -o $@ $^ -lm
main.o: main.c
	gcc -c $<
%.o: /usr/include/stb/stb_%.h
	gcc -O3 -funroll-loops -w -DSTB_$$(echo $* | tr a-z A-Z)_IMPLEMENTATION -x c -c -o $@ $<
END
make --silent -j4
./main
sha256sum main ./*.o grey.jpg
