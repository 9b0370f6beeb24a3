# Under `--cpus`, lists of CPUs were known by the path that a program gave

## The problem
The keeper compared an open's path with five names before the call ran. A symbolic link, a `..`, a path of over 64 bytes or `openat2` so found home's own
`/proc/cpuinfo` or `online`, and one program could count its CPUs in two ways and get two numbers.

## Options
| way | verdict |
|---|---|
| Resolve the path in the keeper before the call | Can wait for a file server, and can race with a rename. |
| Look at the result only if the path ends in one of the names | Misses a link with another name. |
| Look at the result of every open for reading | **Chosen.** The kernel has then resolved the path. If it is a list, the thread closes it and makes the memfd. The keeper's own resolving and a field of each thread are gone. |

It costs a second stop for each such open, under `--cpus` only: on a busy machine an open and a close in Python took 222 to 245 µs at home, against 126 to 192 at 6ea925e, and 1.1 to 1.4 ms away, against 1.1 to 1.2. `cpu_count::programs_count...` now count through a link, through `..` and by `openat2`.

## What was left as it is
- **A program whose environment has been cleared starts an OpenMP thread for each CPU that is shown.** So it does natively on a machine with that many, which is what `--cpus` shows. It is slow, and not wrong.
- **A program that asks with a `cpu_set_t` first finds 1,024 CPUs.** A kernel with more refuses that size, so the accepted call is roam's own. But the count is the one that a native run under `taskset -c 0-1023`
  ends with, and the refusal would make every program that cannot try again fail under `--cpus all` on a large cluster. The two kinds make the same first call, so no rule serves both. It takes over 1,024 CPUs and the flag.
- **`/proc/PID/fd` shows the memfd**, and at home a status that is kept open and read more than 32 calls later shows the real affinity. Neither is mended.

## Second reading
By reading. **The OpenMP threads are native**: their number is that of the CPUs, which the user has asked `--cpus` to show.
**The 1,024 CPUs are native only in part.** The count is that of a run under `taskset`, but no kernel with more CPUs accepts the small set, and a later call with a larger one finds them all. The two kinds of program do make the same first call, so it is a choice and a stated limit.
