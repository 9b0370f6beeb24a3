# shellcheck shell=bash
# For cases in which another process has the input of rewound-steps.c open for writing.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/rewound-steps.sh"

# hold FIRST THEN: runs one Python statement now, and the other at `prompt_holder`. They have the input's descriptor as `file`.
hold() {
    as_user 'rm -rf held prompted answered leave'
    on n0 $ONE_USER python3 -c "import mmap, os, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.1)
file = os.open('input', os.O_RDWR); $1; os.mkdir('held')
wait_for('prompted'); $2; os.mkdir('answered'); wait_for('leave')" &
    holder=$!
    within 20 test -d "$N0_HOME/held" || broken "the other did not open the input"
}

prompt_holder() {
    as_user 'touch prompted'
    within 20 test -d "$N0_HOME/answered" || broken "the other did not go on"
}

finish_beside_holder() { finish "$1"; touch "$N0_HOME/leave"; wait "$holder"; }

# For step `H`, once it is rewound.
let_it_store() {
    as_user 'touch due'
    within 20 grep -q '!' "$N0_HOME/input" || fail "it did not store: $(why_lost)"
    as_user 'rm due'
}
