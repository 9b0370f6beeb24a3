# shellcheck shell=bash
# For the cases of moved-in-wait.c.

# moved_in_wait KIND: gives the verdict.
moved_in_wait() {
    local said
    # The delay makes the stop of a move long enough to be met.
    lab_up --nodes 2 --memory 1G --manual --delay 50ms
    compile n0 moved-in-wait
    said=$(on n0 "$ONE_USER" ./moved-in-wait "$1") || broken "it fails without a move: $said"
    said=$(on n0 "$ONE_USER" ./moved-in-wait "$1" n1)
    case $? in
        0) pass "in a move, $said" ;;
        1) fail "in a move, $said" ;;
        *) broken "the program failed: $said" ;;
    esac
}
