# CPU clocks fell at an `exec` away

## How it showed
If the host was slow or cut off for a second just then, the new program read less CPU time than the old one had.

## Cause
Home asked for the body's account only after the `exec`, and fell back on its last report after a second. The clock of a thread that was not alone lost all its time on that host.

## Fix
The runner sends the process's and the thread's readings ahead of `exec` and `exit_group` (`News::LastReadings`), so home has them before it makes the call.
Home keeps one account of a body, which takes in reports, images, looks under `/proc` and these readings, and never takes an older one for a newer (`RemoteBody::note_usage`).

## Test
`tests/cases/exec-cpu-clock`.

## Cost
One more message for each such call, and one more injected call for each `exec`. The link's protocol has a new message.

## What is left
A process that is killed while its host is silent is reported to its parent with the time of its last report.

## Attacks
A second reader only read it and ran its test.
