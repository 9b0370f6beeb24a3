BEGIN {
    srand(ARGV[1])
    for (i = 0; i < 20000000; i++) place += sin(rand())
    printf "%.17g\n", place
}
