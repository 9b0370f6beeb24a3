# The next holder of a name got the last one's command lines

Found by a model testing the commands of users and administrators.

## How it showed
n1 hosted a job and was revoked. Another machine joined as n1, and `roam jobs --cluster` there showed that job's command line.

## Cause
A job's record has only the names of its hosts.

## Fix
The daemon notes the number of its last job when it starts and when its charter changes. A name that has ever been revoked counts as a host only of later jobs (`last_job_of_namesake` in `daemon/src/trust.rs`).

Comparing the certificate's time of enrolment with the job's start was rejected, since these come from two machines' clocks.

## Test
`tests/cases/heir-reads-commands`.

## Cost
The new holder of a name is also denied the command lines of its own guests, if they began before their home's daemon last started or heard of any revocation.
