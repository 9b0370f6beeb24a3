# shellcheck shell=bash
# For cases about the two hosts that keep a process's later image.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/recovering.sh"
. "$CASES/operating.sh"

export ROAM_LOG=debug
images() { grep -c "a later image is stored pid=$worker .*n[23].*n[23]" "$ROAM_LAB/n0/log"; }
has_images() { (($(images) >= $1)); }
worker_was() { on n0 0 roam events --json | jq -se "any(.pid == $worker and (.kind | test(\"$1\")))" >/dev/null; }

# start_worker IMAGE_SECONDS CODE: starts a job with sleepers on n2 and n3. Its $worker runs that Perl code on n1, and then spins.
start_worker() {
    setting n0 "image_seconds = $1"
    reload n0 || broken "n0 did not reload"
    start_job job perl -e '$| = 1; print "$$\n"; for $host ("n2", "n3") { fork or symlink($$, $host), sleep }
        select undef, undef, undef, 0.2 until -e "grow"; eval $ARGV[0]; mkdir "grown"; 1 while 1' "$2"
    worker=$pid
    local host
    for host in n2 n3; do
        within 20 test -L "$N0_HOME/$host" || broken "a sleeper did not start"
        move "$(readlink "$N0_HOME/$host")" $host
    done
    move "$worker" n1
    touch "$N0_HOME/grow"
    within 20 test -e "$N0_HOME/grown" || broken "the worker did not grow"
}
