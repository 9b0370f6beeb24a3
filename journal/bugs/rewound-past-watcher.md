# A process was rewound past reads that its parent had seen

## How it showed
A model testing recovery had a parent hand out a new ticket whenever inotify said that its child had read one. After a crash the child had tickets 6 to 10, and its parent had seen it take 1 to 5.

## Cause
A job that watches for opens or reads stopped its file cache, but rewinding did not ask about that.

## Fix
Once the job has such a watch, an open is an effect, and a process that has opened or read a plain file since its image is not rewound. See also [rewound-other-input](rewound-other-input.md).

## Test
`tests/cases/rewound-past-watcher`.

## Cost
Such a job's threaded processes depend on early images.
