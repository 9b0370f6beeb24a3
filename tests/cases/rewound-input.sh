# shellcheck shell=bash
# For cases in which rewound-input.c has read its input on n1, and is then rewound to before that.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/recovering.sh"

has_read() { on n0 0 sh -c "readlink /proc/$pid/fd/*" | grep -q '^/home/mark$'; }
is_rewound() { on n0 0 roam events --json | jq -se "any(.pid == $pid and .kind == \"recovered\")" >/dev/null; }
is_settled() { ended "$1" || is_rewound; }
as_user() { on n0 $ONE_USER sh -c "$1" || broken "cannot $1"; }

# read_input NAME WHEN: it opens its input `before` or `after` its image. Once rewound, it waits for `go` again.
read_input() {
    as_user 'rm -f go end; touch mark; echo first >input'
    start_job "$1" ./rewound-input "$2"
    move "$pid" n1
    touch "$N0_HOME/go"
    within 20 has_read || broken "it did not read its input"
    rm "$N0_HOME/go"
}

lose_body() {
    kill -KILL "$(machine_pid_on n1 "$pid")" || broken "it has no body"
    within 30 is_settled "$1" || fail "its recovery hangs"
}

# finish NAME: leaves its status and its last line in $ending.
finish() {
    touch "$N0_HOME"/{go,end}
    within 20 ended "$1" || fail "it hangs"
    ending="$(status_of "$1") $(tail -n 1 "$ROAM_LAB/$1")"
}
is_right() { [[ $ending == '0 first' || $ending == 158* ]]; }

lab_up --nodes 3 --memory 1G --manual
compile n0 rewound-input -pthread
