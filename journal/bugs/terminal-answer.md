# A confined job could have the terminal emulator type into the shell

## How it showed
A job wrote `ESC [ 6 n` and ended. The emulator's answer became the start of the user's next command. Some answers repeat text of the job's choosing.
A job could also leave modes behind that changed what was typed later, such as another erase key, or reports of the mouse.

## Cause
The relay passed output and modes on unchanged, as `ssh` does.

## Fix
The emulator never hears a question. Passing one on and catching its answer cannot be made safe: the job can stop itself just then, and the shell takes the keyboard.

- **Output is filtered** (`os/src/confine/escapes.rs`). Each emulator has questions of its own, so the list is of what may pass: text, and the sequences that draw.
- **The relay answers** the three questions for which programs wait: the kind of terminal, its status, and the cursor's place. It follows the cursor through the job's output (`cursor.rs`).
  It cannot know where that began, or who else has written, so it moves the cursor to the place that it reports.
- **The emulator's modes for keys, the mouse and pasting** are on only while the job is in the foreground and its first process lives.
- **The terminal's own modes** go back to what they were when the job ends, unless another program has set its own since.

Two ways round the filter are closed as well. `OLCUC` would have had the kernel turn a harmless character into a control after the check. And after a change of fonts, Linux's console takes the byte 0x9b for a control even inside a character.

## Test
`tests/cases/terminal-answer`: a job asks and ends, asks and stops, has a child ask later, leaves modes, and waits for an answer. `escapes::tests` in `crates/os` has further questions.
Under tmux, `less`, `vi`, Python's prompt and a curses program drew the same screens as without `--confine`, and had the same modes after Ctrl-Z and `fg`.

## Cost
A confined job cannot set the window's title or the clipboard, or show links and pictures. It gets no reports of the focus, no extended keys, and no answer about colours. The cursor can jump to the last line
when a program first asks for its place. `roam run --confine . stty ...` has no lasting effect. Binary output to the terminal is changed.

## What a relay cannot prevent
- Nothing tells it that a job has stopped, so it finds that out within 200 ms. A mouse that is moved meanwhile can be reported to the shell.
- What the job writes to a pipe or a file is unchanged, so `| tee log` or a later `cat` shows its questions to the emulator. Changing those bytes would corrupt results.
- A terminal that is not set to UTF-8 sees controls inside ordinary characters.
- Outside the foreground the terminal's modes are the shell's to set. bash restores its own when a job stops, but dash does not. Nor can the relay tell a second confined job on the same terminal from a pager, whose modes it must leave alone.

All but [the pipe](piped-question.md) were [mended later](terminal-answer-left.md), and so was the next.

## Attacks
**Ctrl-C can make a question out of a sequence that draws.** The kernel then throws away all but the 4,095 bytes that the emulator is about to read. If those end in the first two bytes of `ESC [ m`, a later `c` makes `ESC [ c`.
The job cannot press the key, but a flood of output invites it. These ways were weighed, and the last was later taken:

| way | why not |
|---|---|
| send `ESC \` once the relay has seen the signal | it sees none in the background, where a job can go by stopping its first process |
| set `NOFLSH` | likewise, and Ctrl-C would no longer throw away what was typed ahead |
| start every write with `ESC \` | it would work, but would litter all coloured output, and the logs of `script` |

Nothing else was found. vim with split windows, less, Python's prompt, tmux and a curses program were given the same keys natively and confined, with a stop and `fg` for the first two. The screens, colours and keypad modes were the same.

## Second reading
The rewritten case is stricter: its first way asks the old question among others as the job ends, and the shell must read exactly what was typed.
Without the fix, each of its first four ways fails by itself.
