//! Writes filtered output to the user's terminal, so that it stays harmless wherever it is cut.
//!
//! Ctrl-C throws away what the emulator has not been handed yet, which can be the end of a sequence. Later text would complete
//! that, perhaps into a question. Nothing tells of a cut in time, but none falls within a write. So each write ends any sequence first.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::PollFlags;
use rustix::io::{Errno, write};

use super::escapes::{ESCAPE, TERMINATOR, is_last_byte};
use super::relay::wait;
use super::tty::Modes;

/// The kernel splits a longer write.
const WRITE_BYTES: usize = 2048;

#[derive(Default)]
pub struct Screen {
    /// Until then no cut can leave a sequence open.
    has_shown_sequence: bool,
}

impl Screen {
    pub fn show(&mut self, outer: &OwnedFd, output: &[u8]) -> io::Result<()> {
        let mut text = output.to_vec();
        // Both terminals would add a return to each newline.
        if !text.is_empty() && Modes::of(outer)?.adds_returns() {
            let mut next = output.iter().skip(1);
            text.retain(|byte| (*byte, next.next()) != (b'\r', Some(&b'\n')));
        }
        while !text.is_empty() {
            self.guard(&mut text);
            let end = if text.len() > WRITE_BYTES { boundary(&text, WRITE_BYTES) } else { text.len() };
            match write(outer, &text[..end]) {
                Err(Errno::AGAIN) => _ = wait([(outer.as_fd(), PollFlags::OUT)], None)?,
                count => self.advance(&mut text, count?),
            }
        }
        Ok(())
    }

    /// For when others are about to write.
    pub fn close_sequence(&mut self, outer: &OwnedFd) -> io::Result<()> {
        self.show(outer, if self.has_shown_sequence { TERMINATOR } else { &[] })
    }

    /// The rest of a character has to come first. After the start of another, it could be a control.
    fn guard(&self, text: &mut Vec<u8>) {
        let rest = text.iter().take(3).take_while(|byte| (0x80..0xc0).contains(*byte)).count();
        let may_be_open = self.has_shown_sequence || text[..rest].iter().any(|byte| *byte < 0xa0);
        if may_be_open && text.get(rest).is_some_and(|byte| *byte != ESCAPE) {
            text.splice(rest..rest, TERMINATOR.iter().copied());
        }
    }

    /// A sequence that went out only in part is sent again from its start.
    fn advance(&mut self, text: &mut Vec<u8>, written: usize) {
        self.has_shown_sequence |= text[..written].contains(&ESCAPE);
        text.drain(..if written == text.len() { written } else { boundary(text, written) });
    }
}

/// `at`, or the start of the sequence in which that is.
fn boundary(text: &[u8], at: usize) -> usize {
    let start = text[..at].iter().rposition(|byte| *byte == ESCAPE);
    start.filter(|start| !(start + 1..at).any(|last| is_last_byte(&text[start + 1..last], text[last]))).unwrap_or(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the next write is, if the terminal has taken so much of the text.
    fn next_write(text: &str, written: usize) -> Vec<u8> {
        let (mut screen, mut text) = (Screen::default(), text.as_bytes().to_vec());
        screen.advance(&mut text, written);
        screen.guard(&mut text);
        text
    }

    #[test]
    fn no_write_can_complete_a_sequence_that_was_cut() {
        assert_eq!(next_write("plain", 2), b"ain");
        assert_eq!(next_write("\x1b[mabc", 5), b"\x1b\\c");
        assert_eq!(next_write("\x1b[mabc", 3), b"\x1b\\abc");
        (2..5).for_each(|written| assert_eq!(next_write("a\x1b[4hb", written), b"\x1b[4hb"));
        assert_eq!(next_write("Ûc", 1), b"\x9b\x1b\\c");
    }
}
