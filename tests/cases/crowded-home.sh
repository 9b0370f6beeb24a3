# shellcheck shell=bash
# For cases in which a guest's call needs little or nothing of a home that another job has filled.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/recovering.sh"
has_bytes() { (($(listed "$1" memory_bytes) > $2)); }

# judge_call MEGABYTES PYTHON: a whole case. A guest of that size runs the line while another job has 380 MB of their home of 600 MB.
# With CONTROL=1 that job has ended by then.
judge_call() {
    lab_up --nodes 2 --memory n0=600M --memory n1=2G
    compile n0 ballast
    start_command job roam run /usr/bin/python3 -c 'import ctypes, mmap, os, resource, sys, time
if os.fork(): sys.exit(os.wait()[1] != 0)
os.system(f"roam move {os.getpid()} n1 >&2")
table = [b"a" * (10_000_000 + number) for number in range(int(sys.argv[1]) // 10)]
print(os.getpid(), flush=True)
while not os.path.exists("go"): time.sleep(0.05)
exec(sys.argv[2])' "$@"
    within 20 has_bytes "$pid" $(($1 * 1000000)) || broken "the guest's size is not known"
    start_command other roam run --on home sh -c 'echo $$; exec ./ballast 380 1000'
    within 30 said other full && within 20 has_bytes "$pid" 370000000 || broken "home did not fill"
    [[ ${CONTROL:-} ]] && on n0 $ONE_USER kill "$pid"
    sleep 2
    touch "$N0_HOME/go"
    within 12 ended job || fail "the call waits for the other job"
    [[ $(status_of job) == 0 ]] && pass "the call did not wait"
    fail "it ended with status $(status_of job)"
}
