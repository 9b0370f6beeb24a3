# A non-blocking open at home can fail with EAGAIN

**Mended: see [cause-lease-for-writers](../cause-lease-for-writers.md).** What follows is from before that.

## How it shows
A program opens a file that a guest has read, first for reading and a moment later with `O_WRONLY | O_NONBLOCK`. Now and then the second open fails.

## Cause
The first open makes the keeper look for writers, which takes a lease for some microseconds. The second meets that lease.

## Attempt
In `Watcher::catch_up`, every open but the keeper's own revoked the file's cache leases, without a look. The case then passed (no failure in 7,000 opens), as did a variant whose guest kept reading 20 of the files (none in 10,000)
and the ten tests of `fscache::`.

It was not kept, for these reasons, which come from reading:
- It is no cure. The keeper still looks each time that it lends the file again, and now does that after every open. The case passes because that look no longer follows the opener so closely.
- inotify does not say who has opened a file. So each of the job's own opens makes every host drop its blocks of that file, and two jobs that read one file keep revoking each other's leases by their keepers' opens.

[The other ways](../privileges.md#the-look-for-writers) were weighed before. The exact one is a fanotify permission mark around the look.

## Test
`tests/cases/nonblocking-open`.
