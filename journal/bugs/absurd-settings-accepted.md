# Two settings that cannot work passed the check

Found by a model testing the operator's tools.

**How it showed.** `slots = 4294967295` made the daemon panic. `guests_cgroup = "/"` had it remove other programs' empty cgroups.

**Cause.** Neither had a check. The ledger adds one to the slots, and the daemon tidies all that is below the guests' cgroup.

**Fix.** `slots` is 8,192 at most, and `guests_cgroup` has to have a name.

**Test.** Two rows of the table of wrong settings in `tests/suite/administration/errors.rs`.
