# shellcheck shell=bash
# For cases in which workers of late-keeper.c grow on a home of 1 GB while their keepers stand still. Its host has room for all.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"
lab_up --nodes 2 --cpus n0=3 --memory n0=1G --memory n1=4G
compile n0 late-keeper
on n1 0 roam drain >&2
mkfifo -m 666 "$N0_HOME/go"
: >"$ROAM_LAB/said"
JOBS=()

# start ARGUMENT...: starts a job.
start() {
    on n0 $ONE_USER sh -c "exec roam run ./late-keeper $* <>go" >>"$ROAM_LAB/said" &
    JOBS+=($!)
}

are_ready() { (($(wc -l <"$ROAM_LAB/said") == $1)); }

# grow_beside_late_keepers WORKERS: whether all jobs end well.
grow_beside_late_keepers() {
    local worker keeper job keepers=
    within 60 are_ready "$1" || broken "the workers did not start"
    for worker in $(on n0 0 roam ps --json | jq '.[].pid'); do
        keeper=$(on n0 0 sed -n 's/^TracerPid:\t//p' "/proc/$worker/status")
        ((keeper > 0)) || broken "a job has no keeper"
        keepers+=" $keeper"
    done
    on n0 0 sh -ec "kill -STOP $keepers; printf %$1s >go; sleep 2; kill -CONT $keepers || true" || broken "no keeper was stopped"
    on n1 0 roam undrain >&2
    for job in "${JOBS[@]}"; do wait "$job" || return; done
}
