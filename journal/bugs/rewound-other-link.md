# A rewound process follows a changed link to another input

Found by a model trying to break the fix.

## How it showed
A process opens `realpath("input")` and reads it. Its user points the link at the next run's input with `ln -sfn`, and the body is lost. The process ends with status 0 and the next run's bytes.

It failed 3 runs of 3, as on b1890f55. It is right if the link stays.

## Cause
By reading: only opens are noted, by the path that they were given. The answer to `readlink` is not owed, and the first file is unchanged. The second run opens another path, and nothing minds that the owed open never comes.

## Fix
Home notes each target that `readlink` gives (`recovery/links.rs`). A rewinding is refused if one has changed, and afterwards each repeated call must give the same.
Two other changes after the rewinding end the process too: a link has appeared on the way to an owed file, or an open passes through what was an owed link.

Owing every answer about a path was rejected: a program that polls for a flag file gets another answer by design, and would always be lost.

## Test
`tests/cases/rewound-other-link`.

## Cost, and what is left
Under `--recover`, a threaded process's successful `readlink` always goes home. While links are owed, it is followed at home. Neither was measured.
See [rewound-other-status](rewound-other-status.md) for the remainder.
