BEGIN {
    srand(ARGV[1])
    for (i = 0; i < 30000000; i++) place += rand() - 0.5
    printf "%.17g\n", place
}
