# A protection that is given back during a return gives EFAULT

**Found by** a model testing the core.

**How it showed.** A guest had made its shared memory read-only, and made it writable again while it was being copied home. A `read` into it then gave EFAULT.

**Cause.** `Process::map_image` gives the deputy's mapping the image's protection at each round, while the body runs on with the old `Rights`, and so leaves the buffer in place. By reading, a return that is given up leaves it so for good.

**Fix.** In a round, the deputy's shared memory keeps the protection of its `Rights` (`memory::beside_body`). Only the last image, after which the body does not run, brings the program's own. If the return is given up after that, `Process::empty` puts the rights back; no test shows that part.

**Test.** `tests/cases/protection-in-return`.
