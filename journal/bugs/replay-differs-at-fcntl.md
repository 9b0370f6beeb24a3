# A replay differs at a call of `fcntl`

Found by an hour of the crossing test.

## How it showed
In 5 of 6,803 runs a process ended by SIGPWR after its host's crash: "its replay did not do what it had done before, in a call of fcntl".
The seeds were 1799498153839, 1799498158023, 1799498158107, 1799498158622 and 1799498158754.

## State
Open. The cause has not been looked for, and it has no test.
