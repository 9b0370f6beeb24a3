# Sending a family's memory once

For a parent that forks on a host, see [forks-away](forks-away.md).

## The problem
A parent builds a table and forks 500 children. Sent one by one, 500 times 50 MB take 214 s of a 1 Gbit/s link, for a job
that 24 cores can do in 42 s. Leaving young does not help, since a child is born with all its memory. The figures before and
after are in `docs/benchmarks.md`.

## Knowing which pages are the same
| option | verdict |
|---|---|
| hash each child's pages | not built: home has 83 ms for each 2 s child on 24 cores, and reading 800 MB takes several times that |
| remember the frame numbers that were sent | wrong: once the first child has left, the parent rewrites a frame in place |
| compare each child with the sibling before it | not built: needs both frozen at once, which a pool that forks as others end never has |
| compare frames with a frozen snapshot | chosen |

The snapshot has to be a process, and the job must not notice it. It is forked through a go-between that dies at once, so it
is nobody's child. A job in which some process adopts orphans gets no snapshot. It would also have kept the program's file
busy for a moment after the job, so that `./farm && cp new farm` failed; it names another program as its own.

## One template, not many chunks
The plan was an image made of content-addressed chunks. A template is one named object instead, because RAM can be shared
only by forking, and a fork takes a whole address space. What that loses: when the parent has rewritten more than an eighth
of its table, all of it is sent again, and a template is not kept on disk. Mapped files are named whole as well.

A body's mappings are carved out of two huge ones in the template. Mapping the inherited parts and the rest separately would
have left seams, across which `mremap` fails.

## The relay
Hosts that ask together form a chain and pass bytes on as they come. A swarm would need a map of who has which piece, and was not built.
Three designs were: a Python parent of 80 MB, whose children go to 11 hosts. Lab, 100 Mbit/s links so that the link is the limit, one run each.

| seconds until the middle host runs, and the last fast one | all links equal | the third host at 10 Mbit/s |
|---|---|---|
| binary tree (commit ac60da1) | 21.7, 22.4 | 23.3, over 45 |
| chain | 13.9, 13.9 | over 45, over 45 |
| **chain from which a slow host steps out** | 13.1, 13.9 | 16.8, 17.2 |

In a tree each inner host sends two copies through one link. The plain chain was our first choice, and we knew of its slowest member, but not that
it would hold up nine hosts of eleven. Now each piece says how far ahead the feeder is. A host that gains less than a third of what its feeder does stops
feeding, and the one behind it asks home again and keeps its place. That does not help if the first host is the slow one, since home is always
ahead.

A host whose feeder fails asks again in the same way, and turns to home after two silences. A feeder that is only waiting says so twice a second, or the
whole chain below a dead host would give up at once. With four hosts and a 64 MB table, home sends under 90 MB (`tests/suite/families.rs`).

## What went wrong
Placement let a node send two large images at a time, so the chain would never have been longer than two. A fork that has
not run now counts as having no bytes of its own.

A cold review then found three more. Each process kept its snapshot for life, so a parent that made fresh data for each child left
625 MB in six snapshots at home, and twice its children's memory on the host. Now only a family's latest is kept, for 30 s after its
last use or while the family still has its pages; snapshots that serve one child become rarer; and a host drops a template that its bodies hardly share. And a feeder that was
cut off from home alone went on sending signs of life, which froze a process between two healthy nodes for the whole cut.

`tests/cases/hung-server-snapshot` shows what is still open: no fork leaves while the snapshot waits to close a file on a hung FUSE server.
