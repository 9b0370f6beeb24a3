# shellcheck shell=bash
# For cases whose program must print on a host what it prints without roam. See after-move.h.

# leaves_or_may_stay: moves the program to n1. A refusal will do if it has the words in RIGHT_REFUSAL.
leaves_or_may_stay() {
    local answer status=0
    answer=$(on n0 "$ONE_USER" roam move "$(<"$N0_HOME/ready")" n1 2>&1) || status=$?
    echo "$answer"
    [[ $status == 0 || ${RIGHT_REFUSAL:-} && $answer == *"$RIGHT_REFUSAL"* ]]
}

# same_after_move PROGRAM [ARGUMENT...]: ends the case as failed unless output and status on n1 are those of a native run.
same_after_move() {
    local native away job
    touch "$N0_HOME/go"
    native=$(on n0 "$ONE_USER" "./$1" "${@:2}") || broken "it fails without roam: $native"
    [[ $(on n0 "$ONE_USER" roam run "./$1" "${@:2}") == "$native" ]] || broken "it differs at home too"
    rm -f "$N0_HOME/go" "$N0_HOME/ready"
    on n0 "$ONE_USER" roam run "./$1" "${@:2}" >"$ROAM_LAB/said" &
    job=$!
    within 30 test -s "$N0_HOME/ready" || broken "the program did not start"
    within 30 leaves_or_may_stay >&2 || broken "it was not moved"
    touch "$N0_HOME/go"
    wait $job || fail "status $? after \"$(<"$ROAM_LAB/said")\", natively \"$native\". $(on n0 0 roam events --lost | tail -n 1)"
    away=$(<"$ROAM_LAB/said")
    [[ $away == "$native" ]] || fail "on a host \"$away\", natively \"$native\""
}
