# A restart into this version loses guests of the last release

Found by a model testing the operator's tools, at 93e5b235. It breaks M3, and the manual's word on `systemctl restart roam`: "Running jobs survive even that".

## How it shows
Start a lab of two nodes with a build of b1890f55, and a job with `--recover --on n1` that waits for a file and then forks. Install this version, restart the daemon of n1, and make the file.
Twenty seconds later the process ends by SIGPWR: "it had to come home, since it called clone, which is made at home under --recover, and could not: connecting to n1: tls handshake eof".
Without `--recover` the same happens at `prctl(PR_SET_DUMPABLE, 0)`. A job of 6ea925e was lost that way too.

Both forms end well if the daemon is restarted without an upgrade, or if the job is one of 1505b09d.

## Cause
Pages need a new connection, which the daemon hands to the runner. `serve_foreigner` (`daemon/src/upgrade.rs`) does not enter an older runner among those that `hand_to_runner` knows, so the connection is closed.
Newer keepers then [use the job's link](stopped-daemon-kills.md). Those of the release cannot, and they are the ones that an upgrade meets.

## Fix
The daemon reads the job's key from the spec in the runner's environment, derives the tag with the runner's protocol, and hands it the connections that ask for that tag (`keep_foreign_door`). `ToRunner::Connection` is the same byte in every version so far, and has to stay so.
No message or format changes. An older runner is still sent nothing else, so [its guests stay unlisted](guests-hidden-after-upgrade.md).

A first attempt decoded the runner's `Hello`. That of b1890f55 has today's layout, but that of 6ea925e has not, and the next may not. The spec is JSON, which names its fields.

## Test
`tests/cases/release-guest-lost-in-restart`, which fails without the fix. The version that `install_next_version` makes has the detour, so the case also counts the bytes on the job's link.
With `ROAM` and `NEXT` it tries a real upgrade. Guests of b1890f55 and 6ea925e were lost without the fix, and came home with it.
