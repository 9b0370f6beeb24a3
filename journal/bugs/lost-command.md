# The command on record for a lost process gave another answer

## How it showed
`roam events --lost` offered a command without the arguments after its first 4,096 bytes, and with spaces for a script's line breaks. It ran, and ended with 0.

## Cause
The command was read as for a listing, which may be cut short, and control characters were blanked for the terminal. Empty arguments at the end, and bytes that are not UTF-8, were lost too.

## Fix
The arguments are read whole, as bytes. A word with control characters or invalid bytes is quoted as `$'...'`, which is printable and exact. A command of more than 64 KiB is not offered at all.

## Test
`tests/cases/lost-command`, and `a_shell_reads_a_quoted_word_back_as_it_was` in `crates/protocol`.

## Cost
Long commands use up the room for losses sooner. `$'...'` needs bash, zsh, ksh or another shell that follows POSIX.1-2024.

## Attacks
A second reader only read it, and joined it with the read of arguments that gives up when a file server hangs. No command is offered then.
