# The keeper's `Process`, by state

## The problem
`Process` had 35 fields. An exec reset nine of them by hand, in five statements, and a fork copied four. Thirteen deadlines were gathered in one function and served in three others.
A watched call went through some 30 hooks in an order that nothing explained, and left what was owed at its exit in five fields of `Thread`. Each fix had to find all of those places.

## What it is now
| what | where | goes when |
|---|---|---|
| `Role::Native` or `Role::Deputy` | `states.rs` | it gets or loses the stub, or execs |
| `Program` | `states.rs` | it execs |
| `Transit`, as before; and `PastMoves`, for what one move leaves to the next | `moving/transit.rs`, `states.rs` | the move ends; never |
| deadlines: 14 timers in three ranks | `timers.rs` | |
| watched calls: the calls, the purpose, and whether the exit is needed | `stops/watched.rs` | |
| `AtExit`, a list on the thread | `at_exit.rs` | the call ends |

`Process` has 24 fields left. Its methods are where they were.

## Options
| option | verdict |
|---|---|
| One enum of native, held, deputy and moving, as first planned | wrong: they are not exclusive. A deputy can be held, and both roles can be moving while they run. Only native and deputy exclude each other |
| A type for a hold, which owns `CatchUp` and `Wakes` | both are debts that begin when the hold ends, so they stay beside it. So does `CtrlC`, which outlasts a return. A held thread's own state was in `State::Held` already |
| A table that stores each deadline, as quinn's does | most deadlines here hold only under a condition, such as that no move is under way. Stored, each would have to be set again wherever that changes. So the table asks the part that owns it |
| Call numbers in every row of the watched calls | 15 rows choose by arguments or state, with rules that the filters share. A second list would drift, so those rows say `Chosen` |

## What changed in behaviour
- Three hooks read a 32-bit call's number as a 64-bit call's. Such a call now only pins its process.
- The polls for a CPU limit, a passed signal, a fatal signal and a `kill` ran only when a sleep had timed out. They now run whenever they are due and the task is idle.

The column for a call's exit acts only where it says `Always`. Elsewhere it describes what the purpose may add to `AtExit`, and nothing checks it.
The change was not timed by itself.
