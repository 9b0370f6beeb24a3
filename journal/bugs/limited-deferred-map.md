# `ulimit -d` killed a guest that mapped files

**Found by** a model testing files.

**How it showed.** A guest that made its private mappings read-only one by one ended by SIGPWR, or got a false ENOMEM under `--patch-libc`.

**Cause.** The deputy is not told of `mprotect`, so its mappings went on counting against the limit.

**Fix.** For a deferred `mmap` the deputy maps without the right to write, and then adds that if it can. An ordinary one that gets ENOMEM in the deputy is made again at home. To raise the limit meanwhile would have needed a privilege.

**Cost.** One more call at home for each writable deferred mapping.

**Test.** `tests/cases/limited-deferred-map`.
