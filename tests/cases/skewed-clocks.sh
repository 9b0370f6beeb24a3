# shellcheck shell=bash
# For cases about suspends. The lab cannot stop a clock or wait for an hour, so all its later programs load a library that pretends to.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/outage.sh"

skewed_lab_up() {
    lab_up --nodes 2 --memory 1G --manual
    local node
    for node in n0 n1; do
        compile $node skewed-clocks -shared -fPIC
        skew $node 0 0
    done
    echo /home/skewed-clocks >"$ROAM_LAB/machine/etc/ld.so.preload"
    on n0 0 grep -q skewed-clocks /proc/self/maps || broken "the library is not loaded"
}

# skew NODE SECONDS MINUTES: that node's monotonic clocks are now so many seconds behind, and its boot clock so many minutes ahead.
skew() { perl -e 'print pack "C*", @ARGV' "$2" "$3" | dd of="$ROAM_LAB/$1/home/skew" conv=notrunc status=none; }
