# shellcheck shell=bash
# For cases in which a process outside the job stores to a file that a guest has mapped privately, and keeps it open.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"

prepare_stores() {
    compile n0 two-mappings
    compile n0 still-stored-from-outside
    trap 'touch "$N0_HOME"/{store,ended}; lab_down' EXIT
}

# make_table FILE SIZE
make_table() { on n0 0 sh -c "echo -n old >$1 && truncate -s $2 $1" || broken "cannot make $1"; }

# sees_store FILE WAY: the writer opens the file after the guest has mapped it, or with "early" before that, which may keep it at home.
sees_store() {
    local job status
    rm -f "$N0_HOME"/{opened,store,stored,ended} "$ROAM_LAB/output"
    if [[ $2 == early* ]]; then
        on n0 0 ./still-stored-from-outside "$@" &
        within 30 test -e "$N0_HOME/opened" || broken "the writer did not start"
    fi
    on n0 $ONE_USER roam run --on n1 ./two-mappings read "$1" >"$ROAM_LAB/output" &
    job=$!
    within 30 grep -qs mapped "$ROAM_LAB/output" || broken "the job did not start"
    if [[ $2 != early* ]]; then
        within 10 placed n0 ./two-mappings n1 || fail "the process is not away ($*)"
        on n0 0 ./still-stored-from-outside "$@" &
    fi
    touch "$N0_HOME/store"
    wait $job
    status=$?
    touch "$N0_HOME/ended"
    wait
    return $status
}
