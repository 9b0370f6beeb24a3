# With the setting `socket`, a clean shutdown loses the guests

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
A host has `socket = "/run/other/daemon.sock"`. `roam drain --shutdown`, run as `roam-shutdown.service` runs it, exits 0 with the guest still there, and the power-off ends that by SIGPWR.
`roam doctor` without `$ROAM_SOCKET` says that no daemon runs and that another program has the ports, though it has read the setting.

It breaks P16, M9 and T8.

## Cause
`cli/src/shutdown.rs` looks for the daemon and the runners at `client::socket_path()`, which knows only `$ROAM_SOCKET`. No unit sets that. A missing daemon and a missing folder of runners count as an empty node.
By reading, `roam-sleep.service`, `before-network-sleeps` and the package's `prerm` have the same flaw.

## Test
`tests/cases/shutdown-with-own-socket`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
