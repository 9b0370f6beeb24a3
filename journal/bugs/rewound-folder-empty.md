# A full folder was empty after `rewinddir`

**Found by** a model testing files.

**How it showed.** A loop of `readdir` and `fstatat` found 20 files on ext4, and none after `rewinddir`.

**Cause.** The host answered the first `getdents64`, and the deputy then only sought to the end. ext4 keeps a cursor beside the position, and resets it when the position differs from the last that it has read at. A folder that had never been read had 0 there, so the rewinding went unnoticed. That account of ext4 is from memory; the fix's effect bears it out.

**Fix.** A listing is a deferred call of its own, `Deferred::List`. The deputy reads one record and then seeks.

The calls, flags and file systems for which a host answers were spread over eight files, and two of those lists named what to refuse. They are now in `abi/src/table/exact.rs`, and name only what is allowed.

**Cost.** One more call at home for a folder that is still open when its deputy catches up.

**Test.** `tests/cases/rewound-folder-empty`.
