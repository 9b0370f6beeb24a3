# `roam revoke` succeeded on the first machine of an earlier cluster

Found by a model testing the operator's tools.

## How it showed
A machine had run `roam init`, and later joined another cluster. `roam revoke` there succeeded, shut nobody out, and cut the machine itself off for good.

## Cause
Nothing compared `authority/ca.key` with `ca.pem`, and a node took its own charter's file unverified.

## Fix
`Authority::open` compares them, which covers inviting, admitting and renewing too. The file is verified like any other charter. A node whose file has been spoilt in this way warns, and gets a genuine one from the next member that it meets.

## Test
`tests/cases/revoke-by-old-authority`.

## Cost
Each keeper and runner checks one more signature as it starts.
