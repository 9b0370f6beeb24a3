# With `--lifetime`, a restart into another protocol loses guests later

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
A host's daemon, or a home's, is restarted into another protocol under a guest. Both nodes go on renewing their certificates. When the one with which the link was made runs out, the guest ends by SIGPWR: "the link broke".
That is from half a lifetime to a whole one later. A reload, which waits for the jobs, loses nothing.

It breaks M3 ("Running jobs survive even that") and E3. [The fix that brought it](expired-host-goes-on.md) names it as a cost, but the manual does not.

## Cause
A keeper or runner extends a link's term only on its own daemon's word (`AskRenewal`). A daemon of another protocol drops all that they say (`serve_foreigner`). Nor do the guests get a last call, since their node's own certificate is good.

## Test
`tests/cases/renewal-after-upgrade`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
