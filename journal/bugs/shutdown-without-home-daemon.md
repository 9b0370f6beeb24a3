# A shutdown lost the guests of a home without a daemon

Found by a model testing the operator's tools.

## How it showed
Nothing moved for 20 s, and the guest ended with 158.

## Cause
Word of the shutdown came only in the answers to claims, which pass through home's daemon.

## Fix
The runner says it over the job's link instead. If no reservation elsewhere is to be had within 10 s, the guests come home.

## Why its test failed on crowded cores
The failure itself was not repeated. But a debug log of a passing run shows the policy sending a worker to n1 after that was empty, under a grant which no daemon could take back. Had it arrived between the drain's end and the power cut, it would have been lost. A runner now builds no body during a shutdown.
Also, the waits for the policy and for room could add up to 21 s with no sign to the host, which gives up after 20 s. Both now send signs.

## Test
`tests/cases/shutdown-without-home-daemon`.

## Cost
Home's spare memory is then judged by its daemon's last word. A guest that is too large for home waits five minutes for that daemon, and is then lost (`shutdown-without-small-homes-daemon`, expected to fail).
