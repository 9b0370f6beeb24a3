#!/bin/bash
# The parts of bash that lean on the kernel: subshells, substitutions, redirections, traps, jobs and timed reads.
set -eu
cd "$(mktemp -d)"
trap 'echo "leaving with $?"; rm -r "$PWD"' EXIT

sum=0
for ((i = 0; i < 60000; i++)); do sum=$(((sum * 31 + i) % 1000003)); done
echo "sum $sum on $(hostname)"

cat >poem <<END
one $(echo two)
three
END
while read -r first rest; do echo "[$first] [$rest]"; done <poem
diff <(sort poem) <(sort -r poem) || echo "diff said $?"

exec 3>>log
for n in 1 2 3; do (echo "job $n" >&3; exit "$n") & jobs[n]=$!; done
for n in 1 2 3; do wait "${jobs[n]}" || echo "job $n gave $?"; done
sort log

trap 'echo caught' USR1
kill -USR1 $$
mkfifo fifo
echo "through a fifo" >fifo &
cat fifo
exec 4<>fifo
read -r -t 0.1 -u 4 || echo "read gave $?"
timeout 0.1 sleep 100 || echo "timeout gave $?"
coproc upper { tr a-z A-Z >shouted; }
pid=$upper_PID input=${upper[1]}
echo quiet >&"$input"
exec {input}>&-
wait "$pid"
cat shouted
no-such-command 2>/dev/null || echo "not found gave $?"
