# `access` for writing stayed true after a file system had become read-only

**Found by** a model testing file systems, with a subvolume of Btrfs.

**Cause.** The answer was leased, and no event tells of that change. Nor does one of a remount in another mount namespace.

**Fix.** An `access` that asks about writing goes home.

**Cost.** That trip.

**Test.** `tests/cases/became-read-only`, which remounts a tmpfs.
