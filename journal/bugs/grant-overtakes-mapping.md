# A grant overtook a change to a mapped file

**Found by** a model testing files.

**How it showed.** A guest read a notice of a change, and its mapping was still old.

**Cause.** Replies and the view's answers first look at the guest's mapped files. Leases and loans did not, although they bring new bytes.

**Fix.** All four use the same check, after the grant has been made.

A lead from the same tester: a grant could carry an old position, if newer ones still waited in the deputy's arrears. By reading that is so, since positions there are not awaited. The tester's stress did not hit it in 323 passes, and no further run was aimed at it. No lease or loan is now given while a deputy is behind. That change has no test of its own.

**Cost.** A look at the mapped files for each request. A refused read goes home.

**Test.** `tests/cases/grant-overtakes-mapping`.
