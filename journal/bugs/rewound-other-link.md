# A rewound process follows a changed link to another input

Found by a model trying to break the fix.

## How it showed
A process opens `realpath("input")` and reads it. Its user points the link at the next run's input with `ln -sfn`, and the body is lost. The process ends with status 0 and the next run's bytes.

It failed 3 runs of 3, as on b1890f55. It is right if the link stays.

## Cause
By reading: only opens are noted, by the path that they were given. The answer to `readlink` is not owed, and the first file is unchanged. The second run opens another path, and nothing minds that the owed open never comes.

## State
Open. `tests/cases/rewound-other-link` shows it, and is expected to fail.
