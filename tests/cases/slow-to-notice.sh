# shellcheck shell=bash
# For cases that signal slow_to_notice.c, which needs up to 0.1 s of CPU time to act on that.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/recovering.sh"

# start_noticer MEGABYTES WAY
start_noticer() {
    gcc -O1 -D_GNU_SOURCE -I "$CASES/../programs" -o "$N0_HOME/noticer" "$CASES/../programs/driven/slow_to_notice.c" -pthread &&
        chmod 755 "$N0_HOME/noticer" || broken "cannot compile slow_to_notice.c"
    start_command job roam run ./noticer "$@"
    pid=${pid#ready }
}

has_handled() { (($(grep -c handled "$ROAM_LAB/job") >= $1)); }

# handles COUNT SECONDS: sends a signal, and says whether that many have been handled after that long.
handles() {
    on n0 "$ONE_USER" kill -USR1 "$pid" || broken "the process has gone"
    within "$2" has_handled "$1"
}
