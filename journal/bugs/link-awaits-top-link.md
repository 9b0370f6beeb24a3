# A confined job's link leads out once its user has made the link that it names

**Found by** a model testing the commands.

**How it showed.** For each run the user did `ln -sf ../FILE input; roam run --confine . ./job >log`. One job removed `input` and `log`, and linked `log` to `input`. The redirection of the next run emptied the next input file, outside the folder.

**Cause.** `is_harmless` in `crates/os/src/confine/links.rs` accepts a link to a neighbour that does not exist. A link at the top of the folder may lead anywhere because it cannot be moved, but the job can remove it and give its name an alias.

**Fix.** As the job starts, its keeper notes the names of the harmful links at the top of its folders. For that job they stay harmful, whatever becomes of them.

**Rejected.** Refusing links to missing names does not help, since the job can put a file there first. Refusing all links to neighbours at the top would break locks that are links, and builds of libraries.

**Cost.** One more listing of each top folder.

**What remains.** A job can link to a name that is no such link as it starts, and that its user makes one later.

**Test.** [`link-awaits-top-link`](../../tests/cases/link-awaits-top-link).
