# Advice stays on a shared mapping

Found by a model trying to break the fix of [advised-neighbours](advised-neighbours.md).

## How it showed
A process gives `MADV_SEQUENTIAL` for half of a shared mapping, is moved, and gives `MADV_NORMAL`. An `mremap` of the whole then fails with EFAULT. Without the move it works. b1890f55 has it too.

## Cause
`take_back_advice` in `image/src/memory.rs` clears the deputy's advice only for `Backing::File`. A `Backing::Shared` mapping keeps it, and so stays in two parts.

## Fix
The deputy drops `MADV_RANDOM` and `MADV_SEQUENTIAL` from shared mappings too as the process leaves, and gets what is left of them at its return. It keeps `MADV_DONTFORK` and `MADV_DONTDUMP`, which Linux does not take back from every shared mapping.

## Test
`tests/cases/shared-advice-stays`.
