# A host's reason had no limit at home

## How it showed
By reading. A host could say that a body had died, for a reason of over 64 MB. The event would pass the limit on messages to the daemon, which takes that for the keeper's end and lists a running job as killed.

## Cause
Reasons were cut only in the daemon.

## Fix
Each is cut at 8 KiB as the host's message is decoded.

## Test
`a_hosts_reasons_are_cut_as_they_arrive` in `crates/protocol`.

## Cost
The protocol's digest changes.

## Attacks
The test fails if the cut is taken out. By reading, the only other text that a host sends as a reason is its refusal of a link, which has a limit of 4 KiB.
