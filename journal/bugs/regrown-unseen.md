# Changed pages outlived a truncation that had been undone

**Found by** a model reading the code.

**How it showed.** A guest changed a page of a private mapping. The file was cut and made long again, and the page was still there.

**Cause.** Home puts [marks](../cause-changes-without-events.md#truncations) only in pages that it knows to be writable, and was not told of an `mprotect`. On a server it has no marks, and did not note the job's own truncations either.

**Fix.** The runner sees every `mprotect`, and asks home before one makes a copy writable. On a server home notes the cached length after each truncation by the job.

**Cost.** An `mprotect` with `PROT_WRITE` takes 17 µs away where it took 1.5 µs. glibc makes one whenever a thread's heap grows, so at worst that is 4 ms for each new MB.

**Tests.** `tests/cases/regrown-after-mprotect` and `regrown-by-job-on-server`.

The fix also keeps a guest's plain `mprotect` from the stub, which the tests of hostile guests had used. They now make that call through the stub's gate (`tests/programs/stub.h`), and check what they did before.

**Open.** A truncation on a server from outside the job (`regrown-on-server`). We kept every process with such a writable mapping at home, and the case passed. But then none of them ever spreads, which breaks a promise in plain use, so that was undone.
Marks on a server [were tried too](regrown-on-server.md).
