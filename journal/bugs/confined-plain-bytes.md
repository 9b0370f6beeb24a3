# A confined job's characters with the byte 0x9a are shown as `?`

**Since mended:** see [cause-relayed-terminal](../cause-relayed-terminal.md).

**Open.**

## How it shows
That happens to letters such as К, if the terminal lacks `IUTF8` and the locale is not UTF-8, even though the emulator takes UTF-8. `stty iutf8` or a UTF-8 locale avoids it.

## Cause
To an emulator that does not take UTF-8, that byte [is a whole question](terminal-answer-left.md), whose answer would go to the user's shell.

## Why it is not mended
The same bytes are a letter to one emulator and a question to another, and the modes and the locale are all that tells which this is. Asking it would itself leave an answer among what the user types. So one of the two must be got wrong, and this is the harmless one.

## Test
`tests/cases/confined-plain-bytes`, which is expected to fail.
