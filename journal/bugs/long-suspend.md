# A home that was suspended for over ten minutes lost its guests

Found by reading ([journal](../desktops.md)).

## How it showed
Without `--recover`, a host destroyed its frozen bodies ten minutes after their last lease. When home woke, they ended by SIGPWR.

## Cause
A host could not tell a suspended home from one that had crashed.

## Fix
In part. Before a suspend systemd runs `roam drain --shutdown`. That now also tells the node's keepers, and for the next ten minutes of home's waking time each renewal says that home may sleep.
A host whose last renewal said so keeps the bodies for 16 hours, as under `--recover`, and its TCP tries for as long. After a real shutdown the keepers have closed their links, so nothing stays.

## Test
`tests/cases/long-suspend`, which moves the host's boot clock on by an hour with a preloaded library. That the kernel keeps the connection for so long was not tried.

## Cost, and what is left
A shutdown or suspend of a machine with jobs takes 0.75 s longer. One that loses its power just then leaves frozen bodies for 16 hours.
A suspend that nobody announces is as before. So is one with home's TCP window closed, since Linux gives up its probes after some twelve minutes.

`tests/cases/unannounced-suspend` shows what is still open: a suspend of an hour that nobody announces costs the guest.
