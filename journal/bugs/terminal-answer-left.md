# A confined job could still have the terminal emulator answer into the shell

## How it showed
A question reached the emulator on a terminal that is not UTF-8, or when Ctrl-C cut a harmless sequence short. The job's modes stayed after a stop under dash, or if a second confined job restored them.

## Cause
In the first two the emulator does not read the output as [the relay's filter](terminal-answer.md) does. And a relay undid modes only at its job's end, and took whatever it had found for the user's.

## Fix
- **A cut.** The kernel's flush never falls within a write of up to 2 KiB. So once a sequence has been shown, each write begins with `ESC \`, which ends any open one (`os/src/confine/screen.rs`).
  A sequence that went out only in part is sent again whole. Waiting for the signal would not do: it can come between the look and the write, and does not come in the background.
- **Bytes.** Unless the terminal has `IUTF8`, `ESC \` follows each character with a byte that would start a sequence. The byte 0x9a is a whole question, so its characters become `?` if the locale is not UTF-8 either.
- **A stop.** The relay takes the job's modes off when that loses the foreground, and puts them back after `fg`.
- **Two jobs.** A relay locks the terminal's device while that has its job's modes. Another job's modes wait for the lock.

[A pipe](piped-question.md) is still open. By reading, so is the byte 0x9a on a terminal that is not UTF-8 although its locale says so, or when a cut and a short write both fall inside a character. That answer has no text of the job's.

## Test
`tests/cases/terminal-answer-left`, `screen::tests` and `escapes::tests`. The case's way through `tee` has moved to `piped-question` unchanged, and the way `pair` is new.

## Cost
Logs of `script` have many an `ESC \` in coloured output. A relay wakes 50 times a second while its job has modes of its own.
Of two confined jobs on one terminal, only one at a time can change the modes.

## Attacks
By reading, the relay cannot loop on a sequence that is too long for a write, since the filter passes none. `vim`, `less` and `tmux` ran with the added terminators.
On a terminal without `IUTF8` and without a UTF-8 locale, characters with the byte 0x9a, such as К, show as `?` even if the emulator does take UTF-8.

## Second reading
The case's ways `bytes`, `cut` and `stops` and their verdict are unchanged, but that the job sets its modes through descriptor 2, which is the same terminal. `piped` is judged as before in `piped-question`. Together they are stricter.
`no_character_starts_a_sequence_on_the_linux_console` had become weaker, since it no longer began with the terminal's name. It does again.
