# A random walk in stages. Each compiles new code, which Julia writes through /proc/self/mem, and runs its event loop.
using Random

function walk(step, generator, count)
    place = 0.0
    for _ in 1:count
        place += step(randn(generator))
    end
    place
end

generator = Xoshiro(parse(Int, ARGS[1]))
total = 0.0
for (step, count) in ((cos, 10_000_000), (sin, 300_000_000), (atan, 10_000_000))
    global total += walk(step, generator, count)
    sleep(0.01)
end
print("$total\n")
