# A long job that had ended well was listed as killed after a power cut

## How it showed
A job of over a minute ended with 0, and the power failed, or the disk hung until a restart, before that was written. Its status was then 137.

## Cause
A file without an end from an earlier boot was "unknown" only [for a short job](power-cut-status.md), since a long job's end is forced to the disk. But that takes time too.

## Fix
Every file without an end from an earlier boot is "unknown". Nothing on the disk can tell whether its job was killed or had just ended.

## Test
`tests/cases/long-job-status`. It cuts the file short and shows the daemon another boot ID, since a crash in the lab loses no writes.

## Cost
A long job that a power cut has really killed is "unknown" too, and `roam wait` exits 125 for it instead of 137. A job whose keeper is killed still has 137, and so has one whose home crashes in the lab, where the boot ID stays the same.

## Attacks
A second reader only read it, and found nothing. A file that has its end keeps its status after any reboot. One from a version that named no boot is "unknown" if it has no end and no keeper, whatever the job's age. The fix changed no existing test.
