# shellcheck shell=bash
# For cases in which a job's process waits to open the named pipe `fifo`.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/recovering.sh"

new_pipe() { on n0 $ONE_USER sh -c 'rm -f fifo && mkfifo fifo' || broken "there is no pipe"; }
waits_at_pipe() { on n0 0 grep -qE 'wait_for_partner|fifo_open' "/proc/$1/wchan"; }

# start_waiter NAME SCRIPT [PREFIX...]: as start_command, for a shell that is to wait at the pipe.
start_waiter() {
    start_command "$1" "${@:3}" bash -c "echo \$\$; $2"
    within 20 waits_at_pipe "$pid" || broken "$1 does not wait at the pipe"
}

# What a new reader gets.
collect() { on n0 $ONE_USER timeout 10 cat fifo; }
