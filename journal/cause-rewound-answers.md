# What a rewound process is owed

## The problem
[A rewinding](cause-racing-threads.md) equals a pause only if nobody has seen the first run. But a user can see an open file in `/proc`, conclude that the process is past its `stat`, and change the input.
Three patches for that each brought a death or a wrong result, since each decided for one form of the change.

## The rule
**The second run finds all that the first had found in files, in the same order and as often. Otherwise it has no further effect, and ends by SIGPWR.** It makes no difference when or how a file has changed.

| exception | why no witness can object |
|---|---|
| the process's own changes | the first run had no effect, so it had not got there |
| [the `fstat` by which glibc sizes a stream's buffer](bugs/rewound-shared-output.md) | its length and times never reach the program |
| a file that has gone may be asked for until it is back | without an effect, those questions are as unseen as a pause |

A question is owed even with no open after it, since threads, CPU time and memory show progress too. An exception for waits [gave wrong results](bugs/rewound-asked-twice.md).

## Why a log that grows still ends the process
`rewound-other-status` and `rewound-after-log-grew` make the same `stat`, open the same mark, and meet the same append. So do the second form of `rewound-later-length` and `rewound-beside-growing-log`.
In each pair one program uses the length and the other does not, which no call shows. The new length is wrong for the first, and an end is a needless death for the second. Only the old length would suit both.

The old length is wrong in turn once the second run has read a clock or found a writer's flag, since it is then older than those, and that needs no witness. Racing runtimes read clocks all the time.
So an exact form of it would save the test programs and hardly any real one. It was not built.

## What is left
- **[A file that appears](bugs/rewound-file-appears.md)** is owed as missing only once its thread has gone on.
- **[The times of a folder](bugs/rewound-folder-times.md).**
- **[An earlier holder's store](bugs/rewound-earlier-holder.md)** cannot be told from the process's own at home, or in a file too large to copy.
- **A mapped file is owed until it is unmapped** (`rewound-stored-file-written`), since nothing says when the second run has loaded all again.

## Cost
Under `--recover`, each `stat`, `fstat` and `access` of a threaded guest goes home. For `stat` that was once measured at 264 µs against 41.
A process that is rewound to before a wait for a file to go or to grow [ends if that happens too soon](bugs/rewound-in-wait.md).

## A second reading
By a model that had not written the change.

**The growing log.** The pairs do make the same calls, so no choice between the new length and an end suits both. But that does not show that no fix exists, since the old length passes both of each pair.
It is stale only beside a newer clock or flag. A second run could get old flags too, and clocks that stay before the loss until all is paid. That would equal a later pause. Nobody has tried it, and it would need a way out for a run that never asks again.
Nor does the argument cover two other deaths:
- In the third form of `rewound-beside-growing-log` the process's own child appends. Starting it is an effect, so the first exception above applies. But that form also acts on a flag that the first run had missed.
- In [rewound-shared-output](bugs/rewound-shared-output.md) the call is an `fstat` of a descriptor that can only write. That can be told from the calls in the cases on lengths, though a program may use this length too. It is now told by its caller.

**The flag that was missed.** It is true that `rewound-stored-file-grows` and `rewound-append-hides-write` demand more than a native run gives. Each looks for `due` once, before its mark, and `due` is made only after the mark.
`rewound-after-rename` and `rewound-stored-file-written` use that flag too.
But the two cases are no reason to leave `rewound-file-appears` open, since a second thread can wait for the flag and store (step `H`):

| case | steps | other change | result |
|---|---|---|---|
| `rewound-stored-file-grows` | `OWH.gte` | `due` is made once the mark is open again | passed its one run |
| `rewound-append-hides-write` | `OWH.gDte` | `start` and `go` stay, and `due` is made after the rewinding | passed its one run, and fails at 8b984cf8 with the wrong bytes |

Programs that look for a stop file were then the only reason, and [the miss has since been made owed](bugs/rewound-file-appears.md).

**The exception for waits was wider than its reason.** The code did not check that a question was still being repeated, so [asking twice](bugs/rewound-asked-twice.md) was owed less than asking once. It has since been deleted.

**Giving the old answers again** was weighed once more, and not built. A program that compares a heartbeat file's time with the clock would get an old time beside a new clock, and take a live writer for dead.
That is a wrong result with no witness, in exchange for a death. So the deaths above remain until a host can hold a rewound process's clocks back.
