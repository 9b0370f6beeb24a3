# A job with `--on` does not return after a suspend

Found by a model testing the operator's tools, at 93e5b235. It breaks the word that `--on` "keeps the job's processes on NODE whenever they can be away".

## How it shows
A guest leaves for `roam drain --shutdown`, and the node is opened again by `roam undrain --resume`. After 70 s the process is still at home, or on a third node. It is the same after a certificate has been renewed late.

## Cause
Not traced. The evacuation orders the move as a user would (`home/src/placement/evacuation.rs`), which seems to end the direction for that process.

## Fix
None yet.

## Test
`tests/cases/directed-job-stays-off`, which is expected to fail. It passes with `CONTROL=1`.
