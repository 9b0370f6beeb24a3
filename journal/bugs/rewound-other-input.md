# A rewound process read a newer input

## How it showed
A model testing recovery let a threaded Python read its input, renamed the next run's over it, and crashed the host. The process ended with status 0 and the result for the second input.

## Cause
Every open for reading counted as harmless, and nothing asked whether a second run would find the same bytes. The same held for a file that was open at the image and had been overwritten in place.

## Fix
Home notes the path, inode, length and times of each file and folder that is opened after the image, and which older descriptors are read (`recovery/inputs.rs`). A rewinding is refused if one has changed.

That check alone is not enough: the process may compute for minutes before it gets to the read again. So the rewound process is *owed* those inputs. Each repeated open must give the same version, and an open file must
keep its length and time until its position is where it had been, or it is closed. That is checked before each call, on a host and at home. Otherwise the process ends by SIGPWR.

Counting every open as an effect would have been simpler, but a JVM or a Python that loads a module now and then could hardly ever be rewound.

Two first versions failed the new case. Link threads answered an open that failed, so a removed input went unseen. At home, the error that ends the process was taken for a harmless one, and the thread ran on.

## Test
`tests/cases/rewound-other-input`, and `rewound-changed-input` for the other forms.

## Cost
A process whose input has changed is lost, where it used to go on. That includes a folder that it had listed and that has gained a file.
While anything is owed, calls go through the process's task, and at home it is followed (some 70 µs a call). For a file that is read only by `pread`, that lasts until the file is closed.
A position is only a guide: see [rewound-after-seek](rewound-after-seek.md). Answers to `stat` and `access` are not owed.
