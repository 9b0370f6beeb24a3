# A file that a guest has read and closed stays readable after its encrypted folder is locked

Found by a model testing file systems. After `FS_IOC_REMOVE_ENCRYPTION_KEY` on ext4, which is what `fscrypt lock` does, a new `cat` still printed the file.
The call also reported busy files. Natively, and in a job that stays at home, the name is gone.

**Cause, from reading.** The keeper holds each cached file (`fscache/watcher.rs`), and Linux leaves its key to a file that is held.
No event tells of the removal, and the call is not among those that end a job's caching, as an unmount is.

**Fix.** The cache holds no encrypted file, just as on a disk that is short of room.

**Cost.** In an encrypted folder, opens and `stat`s go home. That was not measured.

**Test.** `tests/cases/locked-folder-still-read`.
