# A link that a confined job has left leads its user's shell outside

**Since mended:** see [cause-planted-links](../cause-planted-links.md).

## How it showed
A job made `log` a link to `../.profile`. The next `roam run --confine . ./job >log`, as the documents advised, wrote the job's output there. `<input` gave it a key in the same way.

## Cause
The shell opens those files with all of its user's rights, before `roam run` starts.

## Fix
In part. A job does not start with a file from outside its folders if a link inside them leads to that file. So it can neither write nor read the file. The documents now keep the log outside.

**Still open:** by then the shell has emptied the file. Only keeping the link from existing would prevent that, and these ways were rejected:

| way | why not |
|---|---|
| refuse all links | `tar`, `npm` and every build of a shared library make them |
| refuse those that lead outside | a relative link that stays inside leads outside once it, or a folder above it, is renamed. And a virtual environment's links do lead outside |
| remove them when the job ends | that deletes results, and a process that stays can make the link again |

A job that is still running can also remove its link between the shell's open and the check.

## Test
`security::confinement::a_link_that_a_job_has_left...`. `tests/cases/planted-link` shows what is open.

## Cost
A job that inherits a file from outside its folders has all of them listed before it starts. A link of the user's own to such a file is refused too.

## Attacks
A link to a *folder* passed the check, so `>data/config` and `<data/key` still reached `~/.ssh`. And `--confine data` followed such a link. Both are now refused; a user's own link has to be named by its target.
A `cd` through a planted link cannot be told from any other. Listing 100,000 files took 23 ms from the cache.

Landlock's `MAKE_SYM` was tried as a cure. It kept the link from being made, but `tar x` and `python3 -m venv` failed under it.

One narrower rule would hold whatever is renamed later: allow a link only if its target has no `..`, and is relative or lies in the job's or the system's folders. It was not built.
It refuses the links of `node_modules/.bin` and of many archives. And a filter cannot read a target, so the keeper would have to make every link itself, or a second thread could change the target after the check.
Nor would any rule for new links be enough. A job can rename a link that its user has made, such as `data -> ~/results.csv`, to `log`.

Renaming such links when the job ends was weighed again, since that loses nothing. It would pass the case, but `(sleep 1; ln -s ...) &` gets round it, and it cannot tell a link that the user made meanwhile.
A sound rule that allows `node_modules/.bin` exists: no link may climb above the job's folder. To hold it, the keeper would have to make every `symlink`, `link` and `rename` itself, search each renamed folder for links, and refuse `io_uring`. That was not built.
