# Losses with long commands dropped out of the list

Found by a model checking the record of requests.

## How it showed
Of 150 lost processes with 60 kB of arguments each, 138 were listed, and 69 after a restart.

## Cause
The limits of the daemon and of the job's file counted the commands, and dropped whole entries.

## Fix
At either limit a loss gives up its command and keeps the rest, under a second limit of the same size. The manual names them.

## Test
`tests/cases/long-losses-forgotten`.

## Cost
A job's file can have 8 MB of losses, and the daemon twice as many entries.
