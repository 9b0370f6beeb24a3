# An image with a standing call ends a racing process's safety

Found by a model testing [calls that stand](../standing-calls.md), which caused a part of it.

## How it showed
Under `--recover`, two threads raced and had no effect, and a third began to wait in the open of a named pipe. `roam why` said that the process could be rewound, until
its next image. From then on a crash of its host ended it by SIGPWR. It is rewound if the third thread calls `pause`, and at 1505b09d, which refused that image.

If the wait begins before the first early image, or is a `msgrcv`, it was lost at 1505b09d too.

## Cause
`Process::origin` gives none for an image that has a standing call. That image replaces one that had an origin, and so does each later one while the wait lasts.

## Fix
While such a process can be rewound, it gets no regular image during the wait. So a crash costs its work since the last one. An image that is urgent is still taken.

## Test
`tests/cases/standing-call-unrewound`. The forms that 1505b09d lost too are left (`early-wait-unrewound`, which is expected to fail).
