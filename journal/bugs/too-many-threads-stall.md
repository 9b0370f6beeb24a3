# A process with too many threads is stopped for moves that cannot succeed

**Found by** a model testing the commands.

**How it showed.** A process had 4,200 sleeping threads and one that computed. Under `--on n1` it lost 11 to 16 s of its first 30 in stops of over a second, and 61 s of 80 in a longer run. Without a flag, on a busy home, it lost 52 s of 80, in stops of up to 12 s. Each move was refused: "it has too many threads", or "it is in a call that cannot be interrupted".

**Cause.** By reading: the limit is only met in `give_slot` in `crates/home/src/process/moving/deputy.rs`, when the threads have been parked, and the refusal does not keep the move from being tried again.

**Open.** [`too-many-threads-stall`](../../tests/cases/too-many-threads-stall) shows it.
