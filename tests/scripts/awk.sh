#!/bin/bash
# awk computing, writing a file, and reading from a command.
set -eu
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

awk 'BEGIN {
    srand(7)
    for (i = 0; i < 1500000; i++) {
        x = rand(); y = rand()
        inside += x * x + y * y < 1
        if (i % 100 == 0) printf "%d %.17g\n", x * 10, y > "samples"
    }
    close("samples")
    printf "%.17g\n", 4 * inside / i
    while (("sort -n samples" | getline) > 0) total[$1] += $2
    for (bin = 0; bin < 10; bin++) printf "%d %.17g\n", bin, total[bin]
}'
