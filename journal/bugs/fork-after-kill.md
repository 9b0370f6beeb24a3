# A child outlived a signal to its group

## How it showed
A process that forked all the time was away, and its group was sent SIGTERM. Now and then a child lived on.

## Cause
The deputy forked in a script, with all signals blocked. So it could fork with the signal already pending, which the kernel otherwise refuses.

## Fix
The thread has its own mask from the entry to `clone` to its exit (`Script::expose_first_call`). If the kernel refuses, or job control has stopped the thread, the request
waits while the thread takes the signal. A handler withdraws it as any other call.

A first attempt resumed the thread from the script's last stop. Its next stop was then the exit of a skipped call, at which the waiting request was taken up again, so it never reached the signal.

## Test
`tests/programs/regressions/fork-after-kill.c`.

## Cost
Two more ptrace stops for each fork away.

## Attacks
- **Threads** (`threads-fork-after-kill`). One thread forked while another had stopped for the signal, and the child lived on: in 3 of about 50 rounds, away and at home too.
  Now a child that is born under such a signal is sent it before it runs. So is one whose birth was never reported, if a signal has just ended a threaded process of the job.
  That costs a look at each thread's status for each fork of a threaded process.
- Forks under a fast timer, and a stop and a continue among them, found nothing more. Children had the right mask.
