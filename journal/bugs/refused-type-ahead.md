# Lines typed ahead during a confined job are lost where the kernel refuses `TIOCSTI`

**Looked at again:** see [cause-relayed-terminal](../cause-relayed-terminal.md).

**Open.** It is what [confined-type-ahead](confined-type-ahead.md) has left.

## How it shows
With `dev.tty.legacy_tiocsti` at 0, the shell never gets a command that was typed while a confined job ran, although the job did not read it.

## Cause
The relay has to take a line from the terminal before it can offer it to the job. `TIOCSTI` is the only way to put it back.

## Why it is not mended
A terminal cannot show input without giving it up. The keeper's privilege would override the setting, but that is the administrator's choice.
Passing a line on only when the job is seen in `read` would leave each program that polls without input.

## Test
`tests/cases/refused-type-ahead`, which is expected to fail.
