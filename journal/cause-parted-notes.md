# A note that is parted from its call

When roam takes a thread out of a call, the keeper notes what the call has done: so many bytes, or so much of its timeout. The thread is wound
back, and makes the call again with that note applied. Until now the note did not say which call it was about. It went to whatever call came next,
and two paths let another come first:

| path | what came first | result |
|---|---|---|
| [a host answered the repeated call by itself](bugs/moved-read-drops-write.md) | the program's next call | a write lost its first bytes, and any other call was skipped |
| [a thread ran a handler while it was wound back](bugs/stopped-write-doubled.md) | the handler | the write began again at byte 0 |

## The rule

1. A note names its call (`CallName` in `home/src/trace/call_name.rs`). There is no note without a name.
2. A body that stands before such a call knows so, and sends it home.
3. The name is compared wherever a note is used or dropped, in release builds too. If a note with bytes or a deadline in it meets anything but its own call,
   the process ends by SIGPWR, at home as well as away: "roam lost track of a call". A note with neither says only "enter the call before you take a signal", and is dropped.

Within one process the name is the number and all six arguments. Between a process and its deputy it is the number and the arguments that the call table lists as plain values.

## What is remembered

At home:

| item | across | how it stays with its call |
|---|---|---|
| `Thread::interrupted`: bytes done, deadline, socket timeout | a hold, a stop, a halt, a move that is called off | named. Checked in `release`, again at the call's entry in `reenter`, in `SavedCall::take`, and in `resume`, by which the thread would do anything else |
| `Thread::resumed`: the changed arguments, borrowed memory, a relay | one go at the call | holds its note. The thread stops at that call's exit. A step back from its entry puts the note back (`park_before_call`) |
| `Leaving::rewound` | from an exit to the next stop | holds the registers of that exit, which any stop but the new entry puts back |
| `Slot::saved_call`: the note, and the bytes received | a move in any direction, an image, a cut write, a rejoining, a replay | named. Checked against each frozen image, before a packet is posted, as it is given back, and when a request comes that is no call |
| `Thread::entry`: start, deadline, shielded call | all of these | has the number and arguments of its call, and is written anew at the entry to each call that can use it |
| `Thread::kept_file` | all of these | names its descriptor and direction, which are compared at each use |
| `Thread::orphaned_call` | a halt | is the number and arguments, and is compared with what the kernel shows |
| `Thread::at_exit`, `CatchUp::skipped` | from an entry to its exit | no trap can come between these |
| `Thread::has_native_call` | a return | only keeps the process at home |
| `Slot::posted`, `Slot::waiting` | a stop, a rejoining, a replay | have the call's sequence number, which the runner compares with each reply. A move answers or withdraws them |
| `Slot::sequence_check` | a rejoining, a replay | is itself the check. Both sides start afresh at a commit |
| `Slot::repeat` | a handler | only delays signals |
| `ThreadOrigin::call` | a rewinding | named, and becomes a saved call |

On a host:

| item | across | how it stays with its call |
|---|---|---|
| `is_repeating` | a handler, a freeze, a move, a replay | in the image. A freeze sets it for each call that it withdraws, also when the freeze is replayed. No code is patched while it is set |
| a futex wait's or a sleep's deadline | a stop, a move | in the image, beside the registers of its call. A handler ends it. At home it becomes a named note |
| `awaits_timer_signal`, `failed_frame`, `rseq`, the signal stack | a move | in the image |
| the outstanding call, and what to do with its reply | a stop, a rejoining | has the sequence number. A signal or a freeze withdraws it on both sides |
| `withdrawn_at` | a handler | is the call's address and stack pointer. It decides only whether a call goes home |
| a semaphore's waiter and shortcut | one request | dropped at each withdrawal |
| `calm_sleeps`, `next_tick_ns`, `scopes`, `told_signal_stack` | nothing | a new body starts without them, and so asks home |

## Found by making the list

- A shielded call that had been taken up again forgot its bytes if an ignored signal was pending at its new entry (`shield_call` stepped back). It now keeps its note. Found by reading, and never seen.
- A thread that was wound back to a call inside the vDSO was stepped out of that by a move, and kept its note. Such a move is now refused. Found by reading, and never seen.
- A host's fault at a repeated call dropped the saved call. The process now comes home with it ([restart-faults-blocked](bugs/restart-faults-blocked.md)).
- A fatal signal waited while a deputy thread had a half-done transfer saved. The keeper now looks for it, as it did for cut writes.

## Options that lost

- **Not taking a read that ends at the end of its file for a cut one.** That mends the one case, and leaves a listing, or a read that a server has given up.
- **Home naming the threads in its order to freeze.** The host already knows which calls it withdraws, and home can have saved no other.
- **Ending the process for any note that meets another call.** A deputy makes calls that the program never made, such as the `shmctl` before a `shmat`. Their empty notes rightly meet others.

## Cost

One call for each thread and move goes home that a host might have answered. A note is 56 bytes larger. Neither was measured.

## Leads that were tried

"Before" is the last release. All runs were in the lab, on a busy machine.

| lead | before | after |
|---|---|---|
| the doubled write's race with `writev`, Unix and TCP sockets, and a `recv` with `MSG_WAITALL` | 4 of 33 runs lost their process, two in a `recv` and two in a TCP `send` | 0 of 40 |
| the same with holds in place of moves (`--max-cores 1` beside three busy loops) | 0 of 60. A hold does not halt, so it does not take that path. The holds were not counted | 0 of 65 |
| a saved read that goes on to a second host, or back home | wrong, in one run of each | right |
| a saved read whose move between hosts is called off by a partition | not reached | right, once |
| a read that its server gives up | short without the page cache, right with it ([interrupted-direct-read](bugs/interrupted-direct-read.md)) | right |
| `getdents64` of `/usr/bin` in a loop, for 3 s each under `--shuffle 5` and `--shuffle 20 --patch-libc` | not reproduced | right |
| a pipe read that fails with EFAULT | lost its bytes ([closed-read-faults](bugs/closed-read-faults.md)) | right |
| six Python workers that load 32 MB each from bindfs | 6 of 18 lines wrong or missing | all right, after 4 moves |
