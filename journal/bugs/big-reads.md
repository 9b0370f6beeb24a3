# Large calls filled home's memory

## How it showed
Eight workers on a host each read 100 MB with one call (`big-reads`), or wrote as much to a pipe (`big-results`). Natively that fits a home of 1 GB.
Away, the keeper was killed for lack of memory, and the job with it.

## Cause
Home took up every large call at once. A reply lay in the deputy, in the link's queue and in the batch being sent. A write stayed in the keeper
as well as in the deputy, for as long as it blocked.

## Fix
Calls of more than 2 MB take turns in a budget of 64 MB for the job, one for each direction (`home/src/calls/budget.rs`). A larger call goes alone. None is split.
- **To home.** The runner sends `WantsRoom`, and keeps the call and all that follows it until `Room` comes, so the order of messages is as before. The lease's lane is not held.
  The room is given back when the data is in the deputy, where the keeper drops its own copy. So a write that blocks has no room, and one copy, as natively.
- **From home.** A read of a file or of `/dev/zero` and its like begins only when it has room, and has that until its reply has left. Reads of pipes and sockets need none, since they
  block and bring little.

A call that is stuck at home loses its room: after 1 s if its process is stopped, and after 5 s if its file server hangs. So nothing waits for room for ever.

What remains: a job's reads of sockets with `MSG_WAITALL` must together fit at home, as they must natively. The copies of blocked writes were [limited later](blocked-writes-fill-home.md).

## Test
`tests/cases/big-reads` and `big-results`; `budget::tests` in `crates/home`; `a_gate_keeps_back...` in `crates/net`.

## Cost
A write of more than 2 MB takes one more round trip, for which the other messages of its link wait too. Calls of 64 MB or more no longer overlap each other.
Protocol: the new messages `ToHome::WantsRoom` and `ToHost::Room`.

## Attacks
- **A job that is stopped and continued** (`big-reads-stopped`). Each waiting read had its turn during the stop, all began at once after it, and the keeper was killed.
  A stopped or held thread now gives its room up, and asks again.
- **A host with a slow link** (`slow-neighbour`) had the whole budget for as long as its call took, and other hosts' large calls waited, with all that followed them on their links.
  Now a host has at most 64 MB, and a call that is slower than 400 Mbit/s, with a second's grace, moves to a spare budget. So on a slow network two calls of 64 MB or more can overlap.
  Two slow hosts together still made a third wait ([mended](two-slow-neighbours.md)).

`tests/cases/moved-reads-fill-home` shows what is still open: the keeper holds what each moved read has got so far, until home is full.
