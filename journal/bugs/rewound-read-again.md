# A rewound process is ended for bytes that it has read again

Found by a model trying to break the fix.

## How it showed
A process opens a file after its image, reads its start, and keeps it open. It is rewound, and reads that again. Then a line is appended to the file, and the process ends by SIGPWR.

It failed 3 runs of 3. It is right without the appended line, and on b1890f55.

## Cause
By reading: `follow_input` owes a reopened file up to its whole length, not up to where the first run had got.

## State
Open. `tests/cases/rewound-read-again` shows it, and is expected to fail.
