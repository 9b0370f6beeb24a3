# Workers that Julia starts itself, and talks to over sockets.
using Distributed

addprocs(1)
@everywhere using Random
@everywhere function walk(seed)
    generator = Xoshiro(seed)
    sum(_ -> sin(randn(generator)), 1:150_000_000)
end

print("$(sum(pmap(walk, 10 * parse(Int, ARGS[1]) .+ (1:2))))\n")
