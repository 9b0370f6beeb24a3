# Fair shares looked unfair in `roam jobs`

## How it showed
`shares::a_job_that_arrives_at_a_full_cluster...` failed once, and a replica reached a ratio of 1.32 where 1.4 is allowed. On six nodes,
50 measurements gathered around 0.94, 1.06 and 1.20.

## Cause
Hosts report CPU time every 250 ms, and those of one job do so nearly together. The test measures for about 1.25 s, so one job could be
credited with five reports and the other with four or six. The true ratio is about 1.06, since a job that has lost a core keeps a sixteenth of it.

## Fix
Before it answers a listing, the keeper asks its hosts for their bodies' usage, at most every 50 ms. It waits 25 ms for them, and then
shows what it has. Placement does not take these answers as samples.

## Test
`watching::listings::a_listing_has_newer_cpu_times_than_the_hosts_last_report`.
The replica's 22 measurements then lay between 1.03 and 1.07, and the shares test passed 12 of 12 runs alone on four cores. Beside another lab on those cores
it failed 2 of 4, probably because its nodes then have unequal parts of a core. `make test` runs it alone.

## Cost
A listing takes a round trip more, and 25 ms if a host is silent. Protocol: `ToHost::AskUsages` and `ToHome::Usages` are new.
