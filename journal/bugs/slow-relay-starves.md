# A host with a slow link could starve the one behind it

## How it showed
`families::a_host_with_a_slow_link_does_not_hold_up_those_behind_it` failed once in `make test`: home had sent the table twice. With twelve copies side by side it failed in 6 of 24 runs, and at a00c126 in 2 of 24.

## Cause
The slow host's link was full of libraries, so it gave its own feeder up before the first piece had come. A host steps out of the chain only by comparing pieces, and it had none.
It went on telling the next host that it was alive, until that had starved for 6 s and turned to home.

## Fix
A host that has given a feeder up, and has nothing more a second later, steps out of the chain (`net/src/relay.rs`). The one behind it then asks for another feeder.

## Test
The same test, unchanged, which then passed 30 of 30 runs, ten at a time on eight cores.

## Cost
A healthy host that gets nothing for that second, because its next feeder is dead too or home stalls, never passes that file on. Home or another host then sends one more copy.

## Attacks
A second reader found no way in which it loses data or hangs a move. Nobody else has run anything against it.
