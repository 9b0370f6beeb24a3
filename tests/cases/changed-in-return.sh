# shellcheck shell=bash
# For the cases that run changed-in-return.c.

# same_across_return ARGUMENT: ends the case as failed unless the program prints what it does without roam.
same_across_return() {
    local native job pid
    lab_up --nodes 2 --memory 1G --manual --link 100mbit
    compile n0 changed-in-return -pthread
    touch "$N0_HOME"/{go,leaving,back}
    native=$(on n0 "$ONE_USER" ./changed-in-return "$1") || broken "it fails without roam: $native"
    rm "$N0_HOME"/{ready,go,armed,leaving,back}
    on n0 "$ONE_USER" roam run ./changed-in-return "$1" >"$ROAM_LAB/said" &
    job=$!
    within 30 test -s "$N0_HOME/ready" || broken "the program did not start"
    pid=$(<"$N0_HOME/ready")
    within 30 on n0 "$ONE_USER" roam move "$pid" n1 >&2 || broken "it was not moved"
    touch "$N0_HOME/go"
    within 30 test -e "$N0_HOME/armed" || broken "the program did not go on"
    touch "$N0_HOME/leaving"
    on n0 "$ONE_USER" roam move "$pid" n0 >&2
    touch "$N0_HOME/back"
    wait $job
    [[ $(<"$ROAM_LAB/said") == "$native" ]] || fail "across its return \"$(<"$ROAM_LAB/said")\", natively \"$native\""
    pass "$native"
}
