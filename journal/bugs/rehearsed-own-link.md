# A rehearsal followed a link to the keeper's descriptors

**Found by** a model reviewing the code.

**How it showed.** `stat` of a link to `/dev/fd/200` gave ENOENT under `--look-ahead`.

**Cause.** `check_missing` began with the parent folder, so it never saw that the last name was a link.

**Fix.** It first looks at the whole path without following.

**Cost.** One more lookup for a missing name. Dangling links go home.

**Test.** `tests/cases/rehearsed-own-link`.
