# An append hides later writes from a rewound process

**Found by** a model trying to break the fix.

**How it showed.** A rewound process had stored to a mapped file. Another appended, and a second later wrote within it. The process loaded the new bytes and ended with status 0. Without the append it does not.

**Cause.** `is_intact` gives `None` for a longer file, and `review` then forgets the mapping.

**Open.** `tests/cases/rewound-append-hides-write` shows it.
