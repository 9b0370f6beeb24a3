# Tasks that only roam has made could be noticed

Two kinds of task exist at home without the program having been given them: the deputy's half of a child that its host then refuses, and [spare threads](bugs/hung-server-loss.md). Both defects were found by reading.

## A child that its host refuses
The deputy forks first, since it gives the PID. If the host then refuses, that child exits, the parent's deputy reaps it and takes its SIGCHLD, and the call is made again at home.

- **With `CLONE_PARENT` the child was the grandparent's**, which saw it exit with 0. Such a call is now made at home from the start. It is rare, and costs a return.
- **The SIGCHLD was sent again whenever the parent had any zombie**, since that one's signal might have merged with the child's. An old zombie thus gave a signal too many, and a sibling's stop could lose its own. Now the keeper compares its own view of the siblings
  before and after. It sends the signal again only if one has ended, stopped or continued in between, and with that one's details.

Giving the child no exit signal was ruled out, since that cannot be changed once the host has agreed. So was letting the host go first: only a privileged `clone3` can choose a PID at home.

`host_limits::a_child_that_a_host_refuses_is_born_at_home` has the old zombie and `CLONE_PARENT`. No test makes a sibling end within that millisecond.

## Spare threads and limits on processes
A deputy's refused fork [was already made again](bugs/spare-at-limit.md) without the job's spare threads. A process at home could still be refused: in `tests/cases/spare-at-home` it had 8 children where natively it has 9.

Now a job that has spread stops at each fork, and while it has spare threads, at the fork's end too. After EAGAIN they are dismissed, and the call is made again. That is one more stop for a fork, and two beside a file server.

**What is left** is that a process outside the job can meet its user's limit sooner, by one for each guest. Nothing shows the keeper that refusal. Such limits count all of a user's tasks, so the answer is the one that the process gets natively beside a job
with that many more threads, and a keeper's own threads count in its user's cgroup in the same way. A guest whose limit is below 4,096 still gets no spare thread.

## Second reading
A native run, without roam: a program that forks until `RLIMIT_NPROC` of 20 refuses it had 17 children beside an idle process, and 16 when that had one more thread.

So the outsider's EAGAIN is an ordinary one. But that is a run beside another job: beside this job, natively, it would have had 17. **The answer is not native, and is a stated limit.**
No exact cure was found. Linux charges a thread to its real user and to its process's cgroup, and a deputy has no right to change the first. Doing without the thread brings back [a hang after a loss](bugs/hung-server-loss.md), which is far likelier than a user's last task.

What is still open shows in `tests/cases/spare-refuses-outsider`, which is expected to fail.
