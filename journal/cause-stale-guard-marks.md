# A page that was marked as guarded, and writable

## The problem
A live move lost the last write to one or two anonymous pages, in 10 of about 19,000 moves of `restless`. The first search is in
[pre-copy.md](pre-copy.md).

## The cause
Pre-copy believes the kernel's mark for a write-protected page. In these steps the mark comes apart from the protection:

1. A round registers every mapping with the userfaultfd, and guards its pages.
2. The program moves a mapping with `mremap`, and it lands beside another and joins it. The kernel unregisters what has been moved,
   which is now the whole joined mapping. It clears only the marks of the pages that moved.
3. The program writes to a page of the neighbour. Outside a registered mapping the fault takes no notice of the mark, so the page
   becomes writable and stays marked. Nothing is lost yet, since an unregistered mapping is sent again whole.
4. The next round registers the mapping again. `PAGEMAP_SCAN` protects only pages without the mark, and passes over this one.
5. The program writes to it again, with no fault. The last image takes it for unchanged.

So it takes two rounds, a join, and a write to one page in each. That is why the lost pages had been written in the round before,
and why the other pages of the same write arrived. This was seen on Linux 7.3. The cure does not depend on which marks a kernel leaves.

## How it was found
| probe | result |
|---|---|
| a stale translation? Natively, one process guards another on the same core, with forks, sleeps and `munmap` | no loss in 630,000 rounds |
| a page that the kernel is migrating? Natively, `mbind` moves the pages while they are guarded | no loss, with 71,000 pages met in the middle of it |
| ten rounds for every move; for each page a history of when it was guarded, looked at and sent, and a sum to compare in each freeze | a loss in 3,153 moves |

That history showed two pages which the sender found guarded in a round whose scan had not guarded them. They had been sent as if
written, and so their mapping had not been registered.

Wrong guesses: the TLB, the hypervisor, compaction, guard regions, huge pages, and that the fault was new. 6ea925e has it too. Its
7,971 clean moves were luck, at a rate that low. Nor is it only from home.

## The cure
`Guards::guard` asks whether a mapping is registered already. If not, it registers it, and takes off any marks that it finds there before it guards.

| option | verdict |
|---|---|
| flush the TLB after guarding | not built, and it would have cured nothing |
| compare sums of written pages in the last freeze | not built: it lengthens the freeze, and hides the cause |
| unprotect every new mapping whole | not built: it works on each page of every move, for what almost none needs |
| scan a new mapping for marks, and unprotect only those | chosen |

A program that takes those steps all the time, in moves to a host and back:

| | moves | lost a write, from home | from a host |
|---|---|---|---|
| 6ea925e | 338 | 132 | 6 |
| before | 322 | 141 | 6 |
| after | 443 | 0 | 0 |

The unit test in `crates/os/src/writes.rs` takes the five steps once, and fails without the cure.
`restless` then made 10,492 moves without a loss, where five were due at the old rate. That alone proves little: with half the ballast, the old code
had just made 13,900 moves with one failure, a deadlock on a lock of the C library's whose state fits a lost write.

## Cost
One more scan of each mapping, in the freeze in which it is registered. The longest freeze for 800 MB at rest, in two labs each on a busy machine, with other changes between the binaries too:

| | first departure, small pages | ten later moves, huge pages |
|---|---|---|
| before | 39, 39 ms | 2.2 to 3.7 ms |
| after | 54, 35 ms | 2.6 to 4.6 ms |
