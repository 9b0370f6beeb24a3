# Time ran backward across an `exec` after home had been suspended

## How it showed
It was known from reading. A suspended home's monotonic clock stands still, so a host's readings can be up to a lease ahead of it. A return waited for home to catch up, but an `exec` did not.

## Cause
Home did not know what the old program had read.

## Fix
[The last readings](exec-cpu-clock.md) that go before an `exec` include the monotonic clock. The new program stays stopped until home's clock has reached that, or for 10 s if the host's figure is absurd.

## Test
`clocks::a_program_reads_no_earlier_time_`. The lab cannot stop a clock, so a planted fault makes home's first stamps 3 s early, which leaves the host in the same state.

## Cost
Just after a suspension, an `exec` can take some seconds.

## Attacks
A second reader only read it and ran its test.
