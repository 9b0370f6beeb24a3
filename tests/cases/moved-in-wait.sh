# shellcheck shell=bash
# For the cases of moved-in-wait.c.

slow_lab_up() {
    # The delay makes the stop of a move long enough to be met.
    lab_up --nodes 2 --memory 1G --manual --delay 50ms
    compile n0 moved-in-wait -pthread
}

# judge_wait EVENT COMMAND...: gives the verdict.
judge_wait() {
    local said
    said=$(on n0 "$ONE_USER" "${@:2}")
    case $? in
        0) pass "in $1, $said" ;;
        1) fail "in $1, $said" ;;
        *) broken "the program failed: $said" ;;
    esac
}

# moved_in_wait KIND: a whole case.
moved_in_wait() {
    local said
    slow_lab_up
    said=$(on n0 "$ONE_USER" ./moved-in-wait "$1") || broken "it fails without a move: $said"
    judge_wait "a move" ./moved-in-wait "$1" n1
}

# evacuated_in_wait KIND: the same for a guest whose host shuts down.
evacuated_in_wait() {
    slow_lab_up
    mkdir "$N0_HOME/bin"
    cat >"$N0_HOME/bin/roam" <<'END'
#!/bin/sh
# Starts the waiter on n1, and asks for a shutdown in place of a move.
PATH=${PATH#*:}
if [ "$1" = run ]; then shift && exec roam run --on n1 "$@"; fi
touch shutdown && exec timeout 20 sh -c 'until [ -e drained ]; do sleep 0.1; done' >/dev/null 2>&1
END
    chmod -R 755 "$N0_HOME/bin"
    { within 30 test -e "$N0_HOME/shutdown" && on n1 0 roam drain --shutdown >&2 && touch "$N0_HOME/drained"; } &
    judge_wait "a shutdown" sh -c 'PATH=/home/bin:$PATH ./moved-in-wait $0 n0' "$1"
}
