# shellcheck shell=bash
# For cases in which rewound-steps.c is rewound to the dot among its steps.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/rewound-input.sh"

# take_steps NAME STEPS [COMMAND]: it takes those after the dot on n1, up to `e`. Once rewound, it waits for `go` again.
# Its job runs the command first.
take_steps() {
    as_user 'rm -f start go end; touch mark; echo first >input'
    start_job "$1" sh -c "${3:-:}; exec ./rewound-steps $2"
    move "$pid" n1
    touch "$N0_HOME/start"
    sleep 1
    touch "$N0_HOME/go"
    within 20 has_read || broken "it did not read its input"
    rm "$N0_HOME/go"
}

# intrude STATEMENT: runs that in Python, where `taken(N)` gives a descriptor of the process by `pidfd_getfd`.
intrude() {
    on n0 0 python3 -c "import ctypes, os; taken = lambda it: ctypes.CDLL(None).syscall(438, os.pidfd_open($pid), it, 0); $1" ||
        broken "cannot $1"
}

compile n0 rewound-steps -pthread
