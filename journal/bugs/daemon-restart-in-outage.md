# A restart of home's daemon ended the wait for its hosts

## How it showed
A model testing recovery restarted home's daemon during an outage. Ten seconds later the keeper gave up its hosts, and a threaded Python ended by SIGPWR.

## Cause
A daemon that had heard nobody yet told its keepers that home was not cut off.

## Fix
It tells them just that it has heard nobody (`Contact`). A keeper takes that for an outage if the last daemon had several peers. Merely saying nothing would have missed a restart in the outage's first 4 s.

## Test
`tests/cases/daemon-restart-in-outage`.

## Cost
A host that crashes just as home's daemon restarts may be waited for 10 s longer.
