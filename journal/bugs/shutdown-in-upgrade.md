# During an upgrade, a clean reboot loses a guest beside an idle host

Found by a model testing the operator's tools, at 8b984cf8. Still open; no fix has been tried.

## How it shows
A guest of 700 MB runs on n1, and its home has 500 MB. The package is installed everywhere, with reloads only, and the idle n2 switches at once. n1 is then rebooted cleanly, as often follows an upgrade.
`roam drain --shutdown` gives up after some 80 s, and the guest ends by SIGPWR. The same happens from the real b1890f55. Without the upgrade it moves to n2.
Under `--recover` the replay "waits for a larger node", and still did after 45 s. None can come, since n1 has booted into the new protocol.

It breaks M3: "in any order and at any pace. No job is lost." The manual also says that a shutdown loses a guest only if no node has the memory.

## Cause
A node switches as soon as it has no keeper or runner of its own (`is_without_jobs`), whatever jobs of the old protocol still run elsewhere. Such a job can only lose hosts from then on. The manual tells of the two clusters, but not of this cost.

## Test
`tests/cases/shutdown-in-upgrade`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
