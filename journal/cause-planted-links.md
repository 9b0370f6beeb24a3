# A confined job's links are followed with its user's rights

## The problem
A confined job made `log` a link to `../.profile`, and the user's next `>log` emptied that file before `roam run` started. No check at the start can come in time, so the link must never exist. [Earlier attempts](bugs/planted-link.md) found no rule that held.

## The options
| way | verdict |
|---|---|
| refuse all links by Landlock's `MAKE_SYM`, with a flag to allow them | sound, and it also refuses renaming the user's own links. But `venv`, and every build of a shared library, would need the flag, and so would lose the protection |
| allow targets without `..` | not sound. If the user has a link `data` to `~/results`, the job makes `log` lead to `data/table`. Checking the target as the link is made does not help, since folders can be renamed into its way later |
| the same, after a search of the folders for the user's links | a search at each start is slow on NFS, and a later one can be dodged by renaming |
| `MAKE_SYM`, and the keeper makes two kinds of link for the job | **chosen** |

**A link to a name in the same folder** gives nothing that a rename would not. Under `MAKE_SYM` no link can enter or leave a folder, so that name can only become a file, a real folder, or another link that the keeper has judged.
**A link to a fixed file**, such as `/usr/bin/python3`, must be one that the job can already read, and the user must be able to change nothing on its path. Root can change everything, so root's `venv` needs the flag.

The keeper makes the link from its own copy of the arguments, in a folder that it has opened below the job's root. So a second thread, a filter of the job's own or `io_uring` gains nothing: whatever the keeper does not answer meets Landlock.

`ln -sf` makes a link under another name and renames it, so the keeper also renames harmless links within a folder. Between folders the source could be swapped after the look, so that gives EXDEV, and `mv` makes the link anew.

## Tests
`tests/cases/planted-link`; `a_confined_job_makes_only_links...` in `security::confinement`, which compares `venv`, `ln -sf`, `mv` and `tar` with their native results, and tries fourteen harmful targets, at home and away.
`a_link_that_a_job_has_left...` and the case `steered-notice` need a job that plants a harmful link. They now pass `--any-links`, and check what they did before.

## Cost beside 6ea925e
- Links such as `../lib/a` or `sub/a` need `--any-links`. So do `npm`, and a `venv` of a Python that the user owns.
- Each `symlink` and `rename` of a confined job stops for the keeper. On a busy machine a rename took 284 to 318 µs instead of 8 or 9 (three runs of 2,000 each). `--any-links` keeps the stop, but not the look at the file.
- Landlock lets a process with rules for files mount nothing. Containers could not start in a confined job before either, as its `/proc` is read-only.

## What is left
A job can rename a folder in which its user has left a link that leads outside. The link keeps its own name. And if the user later makes such a link under a name to which a link of the job's leads, that one leads outside too.

## Second reading
The rule for the links that a job makes held, by reading. What is left is wider than stated above. In a lab, each of these had the user's `>out/log` empty `~/.profile`:

| the user's link | the job |
|---|---|
| `a/log`, to `../../.profile` | `ln -s a out`, which renames nothing |
| `a/b/log`, to `../../.profile`, which is *inside* the job's folder | `mv a/b out` |

Both need a link of the user's own, in a subfolder, whose name he later writes to under another folder's name.

**This is not impossible to cure, and was not cured.** Landlock's `REMOVE_DIR` refuses the renaming of folders, and in a probe also `rmdir`. The keeper would then do both for the job, after searching the whole folder for links, and would search before a link to a folder too.
A rename would take as long as `find`, a folder with a `venv` of the user's own Python could not be renamed, and `rmdir` would fail wherever the keeper cannot follow the path. The keeper would also have to guard the job's mount points, which are none to it.
And `out` would still lead to a link that the user puts into `a` later, unless `lib64` to `lib` were refused too.

## Links of the user's own
A search during the job is dear and can be dodged. One before it starts cannot, since the job has not run yet, and Landlock keeps it from adding a link or moving one out of its folder.
So `roam run` lists the writable folders, and refuses to start if a subfolder holds a link that the keeper would not have made. A link at the top keeps its path, since that folder is a mount point, and a link to `.` is refused.

| way | verdict |
|---|---|
| the keeper does every `rmdir` and rename of a folder, after a search | see above |
| start all the same, but under `REMOVE_DIR` and with no links at all | `rm -r` would fail hours into a job, for a reason that nobody could guess |
| refuse at the start, and name the link | **chosen** |

It costs a `find` at each confined start. A folder with `node_modules`, a conda environment or root's `venv` now needs `--any-links`, which gives what 6ea925e gave.
The test is `a_confined_job_cannot_put_a_link_of_its_users_on_another_path`, with both rows of the table above. One job of `a_link_that_a_job_has_left...` starts beside such a link, and so now passes `--any-links`.

What is left is a link that the search cannot see: one that the user, or a job with `--any-links`, makes later, or one in a folder that he has closed to himself. No rule for the job can foresee those, short of forbidding it to rename any folder or link to one.

**Second reading**, with nothing built. That holds for rules that are fixed at the start. A keeper that made each rename itself could search the folder first, but the user's new link can come between the search and the rename, and no call does both at once. So a window would remain.

## Marked cases for what is left
`tests/cases/link-awaits-free-name` shows a link to a name that the user later gives to a link of his own.
