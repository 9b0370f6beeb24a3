# No replay began while the holders of its image were drained

## How it showed
A model testing recovery drained three holders during an outage. Afterwards all were up with their images, and no process was recovered.

## Cause
Home asked for a reservation before it linked to a holder, and a node that is draining or full gives none.

## Fix
A keeper can wish for a link alone (`Wish::for_link`), which takes no room. The link that only confirms the end of old bodies uses that too.

## Test
`tests/cases/image-on-drained-holder`.

## Cost
A change of the protocol.
