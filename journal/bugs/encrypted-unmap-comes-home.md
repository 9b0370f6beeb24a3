# Unmapping an encrypted file brings a recoverable guest home

**Found by** a model testing the fix for [locked folders](locked-folder-still-read.md), which brought it in.

**How it shows.** `roam why` says that a replay would need a file "on a disk that is short of room", though the disk is empty. Under 8b984cf8 the process stays away.

**Cause.** `may_hold` now refuses encrypted files, and `Mapped::is_in_the_way` takes each refusal for want of room.

**Fix.** The reason now names the encryption. The return stays: the log holds the file, which would stay readable after its folder is locked.

**Test.** `tests/cases/encrypted-unmap-comes-home`.
