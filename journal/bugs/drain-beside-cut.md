# A cut between two hosts keeps a drained guest frozen

Found by a model testing the core.

## How it showed
A guest of a draining host never leaves if that host is cut off from the idle host that is chosen for it, although home reaches
both. The same move is tried again and again, and never by way of home. Each try freezes the guest for 8 s, so it hardly
computes, beside two idle nodes.

It failed 3 runs of 3. Without the cut (`CONTROL=1`) the guest leaves at once. By hand it had not left after 100 s and ten tries, in which its host used 2 to 13% of a core and the idle host 1%.

## Cause
By reading: `failed_on` (`sched/src/job/mod.rs`) only puts the destination last among the vacancies, so the only one is chosen again. A small process is frozen before the two hosts have a connection, and the dial takes 8 s to fail. A guest of a busy owner does go by way of home after one failure.

## Fix
Home remembers for five minutes that one host has failed to send to another. Meanwhile it takes the pages [over the first one's link](stopped-daemon-kills.md), and streams them to the second.
Bringing the guest home instead was rejected unbuilt: home may lack the memory, and a drain waits for an idle core.

## Test
`tests/cases/drain-beside-cut`, and `pages-by-way-of-home` for a large process.

## Cost
The first try still fails after 8 s. The pages then cross home's link twice.
