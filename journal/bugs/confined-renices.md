# A confined job lowered the priority of its user's other processes

**Found** while [confinement](../confinement.md) was designed. `renice 19 PID` in the job changed a process outside it.

**Cause.** For priorities, policies and CPUs, Linux asks only for the same user. Landlock has no rule for them.

**Fix.** The job's filter lets a thread set its own by the ID 0, refuses groups and users, and shows the keeper any other ID. The keeper answers EPERM unless that is the job's.

**Rejected.** Refusing every ID but 0 in the filter would break `pthread_setaffinity_np` and `renice $$`.

**Test.** [`confined-renices`](../../tests/cases/confined-renices).

**Cost.** A stop for each such call. `renice -g` fails even for a group within the job.

**What remains**, by reading: a filter of the job's own that notifies a supervisor overrules the stop, and the supervisor can let the call through. The network and typed keys are as open as before.
