# shellcheck shell=bash
# For the cases in which a script under --cpus sets OMP_NUM_THREADS.

# judge_thread_count PACKAGE CODE: a whole case. That Python code prints how many threads the library has.
judge_thread_count() {
    local counts script='/usr/bin/python3 -c "$0" && OMP_NUM_THREADS=2 /usr/bin/python3 -c "$0"'
    need "$1"
    lab_up --nodes 1 --cpus 2
    [[ $(on n0 "$ONE_USER" sh -c "$script" "$2" | tail -n 1) == 2 ]] || broken "it does not have two threads without roam"
    counts=$(on n0 "$ONE_USER" roam run --cpus 8 sh -c "$script" "$2" | xargs)
    [[ $counts == '1 2' ]] && pass "it has one thread, or the two that a script asks for"
    fail "it should have 1 thread and then 2, and has: $counts"
}
