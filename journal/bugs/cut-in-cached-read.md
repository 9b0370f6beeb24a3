# A cached read that races a truncation changes its buffer past its count

**Found by** a model reading the code.

**Cause.** Under `--patch-libc` the stub copies straight into the buffer, while the runner frees the revoked file's blocks. The read is made again at home, and gives fewer bytes.

**Fix.** A revoked file's blocks stay for a second, unless their room is needed. The test is `a_revoked_file_stays_readable_until_its_room_is_needed`.

**Open.** `tests/cases/cut-in-cached-read` failed in both runs before, and in one of eight after. The stub still gives up if *any* block is freed during its copy, which is the likely cause. An exact stub would copy through a buffer of its own.
Without that option the same program saw nothing wrong in some 50 truncations.
