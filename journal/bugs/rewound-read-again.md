# A rewound process is ended for bytes that it has read again

Found by a model trying to break the fix.

## How it showed
A process opens a file after its image, reads its start, and keeps it open. It is rewound, and reads that again. Then a line is appended to the file, and the process ends by SIGPWR.

It failed 3 runs of 3. It is right without the appended line, and on b1890f55.

## Cause
By reading: `follow_input` owes a reopened file up to its whole length, not up to where the first run had got.

## Fix
A file that was opened once, and is still open at the loss, is owed only up to its position then.

## Test
`tests/cases/rewound-read-again`.

## Cost, and what is left
One that had been closed, or opened several times, is owed to its end or its close.
