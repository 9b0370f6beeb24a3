# No replay began while the holders of its image were drained

## How it showed
A model testing recovery drained three holders during an outage. Afterwards all were up with their images, and no process was recovered.

## Cause
Home asked for a reservation before it linked to a holder, and a node that is draining or full gives none.

## Fix
A keeper can wish for a link alone (`Wish::for_link`), which takes no room. The link that only confirms the end of old bodies uses that too.

That alone recovered one of the three. All were replayed at home, among the guests and so at idle priority. The first to finish then took the core, and the others got 0.01 s of CPU time in 3 s.
Holding the job's other processes would not do, since placement holds nothing in a manual or directed job. So a node's own replays have a cgroup beside the guests', at ordinary priority.

## Test
`tests/cases/image-on-drained-holder`.

## Cost
A change of the protocol. A replay at home competes with its user's other programs, as the process itself would.
