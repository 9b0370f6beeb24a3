# A rewound process gets the length of a file that changed after the rewinding

**Found by** a model trying to break the fix.

**How it showed.** The file was replaced or grew after the rewinding. The process ended with status 0 and another result than it had had.

**Cause.** `keep_outdated` drops each length that is right at the rewinding.

**Open.** `tests/cases/rewound-later-length` shows it.
