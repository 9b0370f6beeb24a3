# A link to itself kept every confined job from starting

Found by a model reviewing the code.

## How it showed
After `ln -s input run1/` in one job, all later ones were refused.

## Cause
The chain ended at a missing name before the link was made, and never afterwards, which counted as harmful.

## Fix
A chain that comes back to a name is harmless.

## Test
`tests/cases/confined-link-loop`.

## Cost
None.
