# A SIGCONT at the brake's page fault named the keeper as its sender, or was lost

Found by the model that built the brake, by reading. [brake-undoes-stop](brake-undoes-stop.md) has the cause, the fix and its costs.

**Test.** `tests/cases/brake-loses-sigcont`.
