#!/bin/bash
# Java: the JIT, the collector, a thread pool, null checks by fault, files and a child process.
set -eu
mkdir -p /tmp/walks
cd /tmp/walks

cat >Walks.java <<'END'
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

public class Walks {
    record Place(int x, int y) {}

    static long placesSeen(long seed) {
        var random = new SplittableRandom(seed);
        var seen = new HashSet<Place>();
        var at = new Place(0, 0);
        for (int step = 0; step < 1_000_000; step++) {
            seen.add(at = new Place(at.x + random.nextInt(3) - 1, at.y + random.nextInt(3) - 1));
        }
        return seen.size();
    }

    static int depth(int n) { return depth(n + 1) + 1; }

    public static void main(String[] args) throws Exception {
        var pool = Executors.newFixedThreadPool(4);
        var walks = new ArrayList<Future<Long>>();
        for (long seed = 0; seed < 80; seed++) {
            long own = seed;
            walks.add(pool.submit(() -> placesSeen(own)));
        }
        var lines = new ArrayList<String>();
        for (var walk : walks) lines.add(walk.get().toString());
        pool.shutdown();
        Files.write(Path.of("seen"), lines);
        new ProcessBuilder("sort", "-n", "seen").inheritIO().start().waitFor();

        int caught = 0;
        for (int i = 0; i < 200_000; i++) {
            String text = i % 5000 == 4999 ? null : "text";
            try { text.length(); } catch (NullPointerException e) { caught++; }
        }
        try { depth(0); } catch (StackOverflowError e) { System.out.println(caught + " nulls and an overflow"); }
    }
}
END
# The first run compiles it.
[[ -e Walks.class ]] || javac Walks.java
java -XX:ActiveProcessorCount=4 -Xmx256m Walks
