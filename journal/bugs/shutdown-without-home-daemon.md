# A shutdown lost the guests of a home without a daemon

Found by a model testing the operator's tools.

## How it showed
Nothing moved for 20 s, and the guest ended with 158.

## Cause
Word of the shutdown came only in the answers to claims, which pass through home's daemon.

## Fix
The runner says it over the job's link instead. If no reservation elsewhere is to be had within 10 s, the guests come home.

## Test
`tests/cases/shutdown-without-home-daemon`.

## Cost
Home's spare memory is then judged by its daemon's last word.
