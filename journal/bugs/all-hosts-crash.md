# When all other nodes crash, home waits as if it were cut off

Known since [rejoining](../rejoining.md) was built. Still open.

Home receives exactly the same in both cases: nothing. After a cut it must replay nothing (`tests/cases/outage-redoes-work`), and after these crashes it should replay at once. No rule can do both, and `outage_seconds` is the site's choice between them.
The carrier of home's own link would tell of a pulled cable, but not of a switch further on, which is the usual outage. Nothing was built.

Home could also replay while it waits, and keep whichever copy is ready first. But a process that has done little is replayed at once, so that too replays in an outage, which [the manual](../../docs/recovery.md#when-home-is-cut-off) rules out.

`tests/cases/all-hosts-crash` shows it, and is expected to fail.
