# A waiter under home's runner is killed when a neighbour grows

Found by a model testing 499809b1, which brought it.

## How it shows
A guest of 400 MB has a thread in the open of a named pipe when its only host shuts down. It goes on under the runner of its home, which has 1 GB.
The owner's program, or another job, then fills 700 MB at 200 MB a second. The kernel kills the waiter, which ends by SIGPWR.

Just before 499809b1 both ended well. At 1505b09d the waiter was a process at home, and the kernel killed the other one. With a neighbour of 400 MB both end well.

## Cause
By reading: `as_at_home` in `growth.rs` clears `must_page_out` and `is_urgent`, so the waiter never goes to the disk for the owner.

## State
Open; no fix has been tried. `tests/cases/waiter-killed-for-neighbour` shows it, and is expected to fail.
