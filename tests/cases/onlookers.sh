# shellcheck shell=bash
# For cases that are parts of onlookers.py.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"

# look_on PART...: a whole case.
look_on() {
    local part wrong
    lab_up --nodes 2 --cpus n0=2 --memory 1G --manual
    cp "$CASES/onlookers.py" "$N0_HOME"
    for part; do
        wrong=$(on n0 $ONE_USER /usr/bin/python3 onlookers.py "$part" env) && [[ ! $wrong ]] || broken "natively, $part: $wrong"
        wrong=$(on n0 $ONE_USER /usr/bin/python3 onlookers.py "$part" roam run ${PATCHES_LIBC:+--patch-libc} --on n1) && [[ ! $wrong ]] || fail "${wrong:-$part did not end well}"
    done
    pass "all was as it is natively"
}
