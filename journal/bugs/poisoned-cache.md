# One home could change a library that another home's job had mapped

## How it showed
Root on one member had his job map a true library, and also a decoy that he announced with the same hash and another length. Another home's job on that host then ran the decoy's code.

## Cause
A fetch wrote to a file that was named by the hash and the runner's PID, and opened it even if it existed. So two fetches of one runner could share a file, and so could
two links of one job. The first was checked and published, and the second went on writing into it.

## Fix
Each fetch makes a new file under a random name, with `O_EXCL`. Its only writer is that fetch's `Blob`, which hashes every byte that it writes and refuses any after the last.
So the file cannot change once it has been checked. Closing it and reading it again would add nothing, and would cost a second pass over each file.

Other ways from one job to another's mappings were looked for, and none was found:
- A file that is in the cache already is hashed through the descriptor that is then mapped, and its length is compared too.
- Guests get read-only descriptors, and have no `/proc` through which to open them again.
- Private files and later images have no names. Templates, cached reads and the list of what other hosts may ask for belong to one runner, and so to one job.
- Bytes from another host pass the same hash as those from home.

## Test
`tests/cases/poisoned-cache`.

## Cost
None.

## Attacks
Only read: each fetch has a file of its own, which is renamed after its check. Nothing was found.
