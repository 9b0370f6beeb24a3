# A rewound process gets a newer status, or newer bytes in a writable mapping

Found by a model mending [rewound-other-link](rewound-other-link.md) and [rewound-other-mapping](rewound-other-mapping.md).

## How it showed
A process asks for the length of a file that it does not open. The file grows, the process is rewound, and it ends with status 0 and the newer length.
One with a writable shared mapping, which has come home after its rewinding, loads bytes that were written since.

## Cause
Answers to `stat` and `access` are not owed. Hosts give most of them unseen by home, and programs poll by them for changes that they expect.
A writable shared mapping is owed only until the process stores to shared memory or comes home, since its own stores change the file's times just as another's do.

## Fix
Each length that `stat` has given for a path is owed (`recovery/findings.rs`). For a writable mapping the keeper sets an inotify watch: another's `write` raises an event, and the process's own stores do not.

## Test
`tests/cases/rewound-other-status`.

## Cost
Under `--recover`, a threaded guest's `stat` of a plain file goes home: 264 µs against 41, in one run on a busy machine. A process that watches a file grow by `stat` is no longer rewound.
One that may have stored to a mapped file ends by SIGPWR at another's `write` to it, however much later.

## What is left
See [the rule for rewound processes](../cause-rewound-answers.md), which has replaced this fix.
