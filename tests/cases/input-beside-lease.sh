# shellcheck shell=bash
# As closed-input-not-replayed, but the job takes a lease.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/recovering.sh"

# lose_reader NAME LEASED [COMMAND]: the reader loses its body once its job has run the command, and has a lease on that file.
lose_reader() {
    on n0 $ONE_USER sh -c "mkdir $1.d; cd $1.d; head -c 80M /dev/zero >input; sleep 2; head -c 1 input >/dev/null"
    start_command "$1" sh -c "cd $1.d; exec roam run --recover --on n1 sh ../job $2 '${3:-:}'"
    within 30 said "$1" ready && kill -KILL "$(machine_pid_on n1 "$pid")" || broken "the reader did not get on at n1"
    touch "$N0_HOME/$1.d/end"
    within 30 ended "$1" || fail "the reader hangs"
}

lab_up --nodes 3 --memory 2G --manual
compile n0 closed-input-not-replayed
cat >"$N0_HOME/job" <<'JOB'
../closed-input-not-replayed locked &
reader=$!
echo $reader
until [ -e ready ]; do sleep 0.2; done
eval "$2"
perl -MFcntl=F_SETLEASE,F_WRLCK -e '$| = 1; $SIG{IO} = sub { print "broken\n" };
    open FILE, ">>", shift; fcntl FILE, F_SETLEASE, F_WRLCK or die; print "ready\n";
    select undef, undef, undef, 0.1 until -e "over"' "$1" &
wait $reader
status=$?
touch over; wait
exit $status
JOB
