# A job could write in a folder of the site's `read_only`

Found by a model trying to break [the fix for `--read-only`](read-only-loses-to-default.md).

## How it showed
Under `confine = ["."]`, a job that started in a subfolder could write there. Another wrote through a hard link in its own folder.

## Cause
`confinement_to` in `crates/cli/src/run.rs` took the setting for a mere grant, and checked only the flag's folders for defaults below them, links on their paths and other names.

## Fix
All three checks cover the setting's folders. The flag `--confine` still opens them.

## Test
`tests/cases/site-read-only-wins`.

## Cost
If one of the site's folders is on the same file system as a confined job's, the start takes a `stat` of each of the job's files. Jobs with hard links into it are refused.
