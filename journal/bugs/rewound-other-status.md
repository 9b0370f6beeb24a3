# A rewound process gets a newer status, or newer bytes in a writable mapping

Found by a model mending [rewound-other-link](rewound-other-link.md) and [rewound-other-mapping](rewound-other-mapping.md).

## How it showed
A process asks for the length of a file that it does not open. The file grows, the process is rewound, and it ends with status 0 and the newer length.
One with a writable shared mapping, which has come home after its rewinding, loads bytes that were written since.

## Cause
Answers to `stat` and `access` are not owed. Hosts give most of them unseen by home, and programs poll by them for changes that they expect.
A writable shared mapping is owed only until the process stores to shared memory or comes home, since its own stores change the file's times just as another's do. No fix has been tried.

## State
Open. `tests/cases/rewound-other-status` shows it, and is expected to fail.
