# shellcheck shell=bash disable=SC2034
# What every case needs: a lab of its own that always goes down, a time limit, and one line of verdict.

set -u
CASES=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
ROAM=$(readlink -m "${ROAM:-target/release/roam}")
ONE_USER=4242
ANOTHER_USER=4343
LIMIT_SECONDS=105

pass() { echo "$*"; exit 0; }
fail() { echo "$*"; exit 1; }
broken() { echo "set-up failed: $*"; exit 2; }

# need PACKAGE...: `make` installs them, from the list in scripts/install-missing.
need() {
    local package
    for package; do
        [[ $(dpkg-query -W -f '${Status}' "$package" 2>/dev/null) == *'ok installed' ]] ||
            broken "$package is not installed: run \`make packages\`"
    done
}

# lab ARGUMENT...: `roam lab`, killed when the case's time is up.
lab() {
    timeout --foreground -s KILL $((SECONDS < LIMIT_SECONDS ? LIMIT_SECONDS - SECONDS : 1)) "$ROAM" lab "$@" </dev/null
}

# lab_up OPTION...: starts the lab. From here on, error output goes to a file unless $VERBOSE is set.
lab_up() {
    [[ -x $ROAM ]] || broken "there is no $ROAM: run this from the project's root, or set \$ROAM"
    ((EUID == 0)) || broken "the lab needs root"
    need gcc jq
    ROAM_LAB=$(mktemp -d /var/tmp/roam-case.XXXXXX) || broken "cannot make a folder in /var/tmp"
    export ROAM_LAB
    trap lab_down EXIT
    trap 'broken interrupted' HUP INT TERM
    chmod 755 "$ROAM_LAB"
    [[ ${VERBOSE:-} ]] || exec 2>"$ROAM_LAB/errors"
    lab up "$@" >&2 || broken "the lab did not start: $(tail -n 1 "$ROAM_LAB/errors")"
    N0_HOME=$ROAM_LAB/n0/home
}

lab_down() {
    trap '' HUP INT TERM
    "$ROAM" lab down >&2 && rm -rf --one-file-system "$ROAM_LAB"
    wait
}

# on NODE UID COMMAND...: runs the command there, in /home.
on() {
    local user=()
    (($2 == 0)) || user=(--user "$2")
    lab exec "$1" "${user[@]}" -- "${@:3}"
}

# compile NODE NAME [FLAG...]: makes that node's /home/NAME from NAME.c.
compile() {
    gcc -O1 -Wall -D_GNU_SOURCE -o "$ROAM_LAB/$1/home/$2" "$CASES/$2.c" "${@:3}" || broken "cannot compile $2.c"
    chmod 755 "$ROAM_LAB/$1/home/$2"
}

# within SECONDS COMMAND...: repeats the command until it succeeds, or fails after that long.
within() {
    local end=$((SECONDS + $1))
    until "${@:2}"; do
        ((SECONDS < end && SECONDS < LIMIT_SECONDS)) || return 1
        sleep 0.3
    done
}

# places HOME PROGRAM: the nodes on which that home's processes of PROGRAM are, like "n0 n1 n1".
places() {
    on "$1" 0 roam ps --json |
        jq -r --arg program "$2" '[.[] | select(.command | split(" ")[0] == $program) | .node] | sort | join(" ")'
}

# placed HOME PROGRAM PATTERN: whether those places match the pattern.
placed() {
    [[ $(places "$1" "$2") =~ ^($3)$ ]]
}
