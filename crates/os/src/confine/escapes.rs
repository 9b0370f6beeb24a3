//! Keeps a job's output from having the user's terminal emulator type. Whoever reads the terminal next would get those keys.
//!
//! Each emulator has questions of its own, so only what is known to draw is passed on, and only in whole sequences. The three
//! questions for which programs wait are answered here. Modes that change what keys send last only while the job is in front.

use std::collections::BTreeSet;
use std::io::Write;

use rustix::termios::Winsize;

use super::cursor::Cursor;

const BELL: u8 = 0x07;
pub const ESCAPE: u8 = 0x1b;
/// It ends any sequence or string, and does nothing else.
pub const TERMINATOR: &[u8] = b"\x1b\\";
/// As controls, these bytes start a sequence or a string.
const INTRODUCERS: [u8; 6] = [0x90, 0x98, 0x9b, 0x9d, 0x9e, 0x9f];
/// And this one is a whole question.
const IDENTIFY: u8 = 0x9a;
/// It has an emulator take the bytes of a character together, if it does not already.
const SELECT_UTF8: &[u8] = b"\x1b%G";
/// Enough for two colours and every attribute.
const LONGEST_SEQUENCE_BYTES: usize = 256;
/// The last bytes of the control sequences that move the cursor, erase, insert, scroll, and set tabs, colours and margins.
const DRAWING: &[u8] = b"@ABCDEFGHIJKLMPSTXZ`abdefgmr";
/// Reverse video, origin, wrapping, the cursor's looks, the other screen, and synchronised output.
const DRAWING_MODES: [u16; 10] = [5, 6, 7, 12, 25, 47, 1047, 1048, OTHER_SCREEN, 2026];
/// It saves the cursor too.
const OTHER_SCREEN: u16 = 1049;
/// Cursor keys, the keypad, the mouse and bracketed paste. Reports of the focus are not among them, since one can come at once.
const INPUT_MODES: [u16; 7] = [1, KEYPAD, 1000, 1002, 1003, 1006, 2004];
const KEYPAD: u16 = 66;

#[derive(Default)]
pub struct Escapes {
    /// The emulator may take each byte for a character, and so some bytes of UTF-8 for controls.
    may_take_bytes: bool,
    /// The start of a sequence or of a character.
    pending: Vec<u8>,
    /// Within a title, a link, a picture or the like, none of which is passed on.
    is_in_string: bool,
    cursor: Cursor,
    is_in_front: bool,
    /// The input modes that the job has set, and those that the emulator has been given.
    wanted: BTreeSet<u16>,
    given: BTreeSet<u16>,
    filtered: Filtered,
}

#[derive(Default)]
pub struct Filtered {
    /// For the user's terminal.
    pub text: Vec<u8>,
    /// For the job's.
    pub answers: Vec<u8>,
}

impl Escapes {
    /// `is_utf8` is what the terminal's modes say, and `kind` is `$TERM`. A change of fonts takes Linux's console out of UTF-8.
    pub fn new(is_utf8: bool, kind: &str) -> Self {
        Self { may_take_bytes: !is_utf8 || kind.starts_with("linux"), ..Self::default() }
    }

    pub fn filter(&mut self, output: &[u8], size: Winsize, is_in_front: bool) -> Filtered {
        self.cursor.resize(size.ws_row, size.ws_col);
        self.is_in_front = is_in_front;
        self.give_modes();
        output.iter().for_each(|byte| self.take(*byte));
        std::mem::take(&mut self.filtered)
    }

    /// Whether the emulator has modes that change what keys send.
    pub fn has_given_modes(&self) -> bool {
        !self.given.is_empty()
    }

    fn take(&mut self, byte: u8) {
        if self.is_in_string {
            // A newline ends it too, so that a stray start hides little.
            self.is_in_string = ![BELL, ESCAPE, b'\r', b'\n'].contains(&byte);
            if self.is_in_string || byte == BELL {
                return;
            }
        }
        match (self.pending.first(), byte) {
            (Some(0x80..), _) | (None, 0x80..) => self.take_in_character(byte),
            (_, ESCAPE) => self.pending = vec![ESCAPE],
            (_, 0 | BELL..=0x0f) | (None, b' '..) => {
                self.cursor.print(byte.into());
                self.filtered.text.push(byte);
            }
            // Among these are ENQ, which is a question, and the CAN that starts a file transfer.
            (_, ..b' ') => {}
            (Some(_), b' '..=b'~') => self.take_in_sequence(byte),
            (Some(_), 0x7f) => {}
            (Some(_), _) => {
                self.pending.clear();
                self.take(byte);
            }
        }
    }

    /// The controls from 0x80 to 0x9f start sequences too, both as bytes and as characters.
    fn take_in_character(&mut self, byte: u8) {
        self.pending.push(byte);
        match str::from_utf8(&self.pending) {
            Ok(character) if character.starts_with(char::is_control) => self.pending.clear(),
            Ok(character) => {
                character.chars().for_each(|character| self.cursor.print(character));
                let bytes = std::mem::take(&mut self.pending);
                if self.may_take_bytes && bytes.contains(&IDENTIFY) {
                    self.filtered.text.extend(SELECT_UTF8);
                }
                self.filtered.text.extend(&bytes);
                // No later byte of a character can complete a sequence.
                if self.may_take_bytes && bytes.iter().any(|byte| INTRODUCERS.contains(byte)) {
                    self.filtered.text.extend(TERMINATOR);
                }
            }
            Err(error) if error.error_len().is_none() => {}
            Err(_) => {
                let next = if self.pending.len() > 1 { self.pending.pop() } else { None };
                self.filtered.text.extend(self.pending.drain(..).filter(|byte| *byte >= 0xa0));
                next.into_iter().for_each(|byte| self.take(byte));
            }
        }
    }

    fn take_in_sequence(&mut self, byte: u8) {
        let is_last = is_last_byte(&self.pending[1..], byte);
        if self.pending.len() < LONGEST_SEQUENCE_BYTES {
            self.pending.push(byte);
        }
        if is_last {
            let sequence = std::mem::take(&mut self.pending);
            if sequence.len() < LONGEST_SEQUENCE_BYTES && self.obey(&sequence[1..]) {
                self.filtered.text.extend(sequence);
            }
        }
    }

    /// Returns whether the sequence is passed on as it is.
    fn obey(&mut self, sequence: &[u8]) -> bool {
        match sequence {
            [b'(' | b')', b'0' | b'A' | b'B'] | b"H" | b"[!p" | b"[4h" | b"[4l" => return true,
            [b'[', b' ', b'q'] | [b'[', b'0'..=b'9', b' ', b'q'] => return true,
            [letter @ (b'7' | b'8' | b'D' | b'E' | b'M' | b'c')] | [b'[', letter @ (b's' | b'u')] => {
                if *letter == b'c' {
                    (self.wanted, self.given) = Default::default();
                }
                self.cursor.escape(*letter);
                return true;
            }
            [b']' | b'P' | b'X' | b'^' | b'_' | b'k'] => self.is_in_string = true,
            [letter @ (b'=' | b'>')] => self.set_mode(KEYPAD, *letter == b'='),
            // It is a VT100, and in good order.
            b"[c" | b"[0c" => self.filtered.answers.extend(b"\x1b[?1;2c"),
            b"[5n" => self.filtered.answers.extend(b"\x1b[0n"),
            b"[6n" => {
                // Others move the cursor too. So it is put where the job is told that it is.
                let (row, column) = self.cursor.place();
                let _ = write!(self.filtered.text, "\x1b[{row};{column}H");
                let _ = write!(self.filtered.answers, "\x1b[{row};{column}R");
            }
            [b'[', b'?', modes @ .., letter @ (b'h' | b'l')] => {
                numbers(modes).into_iter().flatten().for_each(|mode| self.set_mode(mode, *letter == b'h'));
            }
            [b'[', parameters @ .., letter] if DRAWING.contains(letter) => {
                return numbers(parameters).map(|numbers| self.cursor.control(*letter, &numbers)).is_some();
            }
            _ => {}
        }
        false
    }

    fn set_mode(&mut self, mode: u16, is_on: bool) {
        if mode == OTHER_SCREEN {
            self.cursor.escape(if is_on { b'7' } else { b'8' });
        }
        if DRAWING_MODES.contains(&mode) {
            write_mode(&mut self.filtered.text, mode, is_on);
        } else if INPUT_MODES.contains(&mode) {
            _ = if is_on { self.wanted.insert(mode) } else { self.wanted.remove(&mode) };
            self.give_modes();
        }
    }

    fn give_modes(&mut self) {
        let due = if self.is_in_front { self.wanted.clone() } else { BTreeSet::new() };
        for mode in self.given.symmetric_difference(&due) {
            write_mode(&mut self.filtered.text, *mode, due.contains(mode));
        }
        self.given = due;
    }
}

/// Whether the byte ends a sequence that has had these since its ESC.
pub fn is_last_byte(before: &[u8], byte: u8) -> bool {
    match before {
        [] => byte >= b'0' && byte != b'[',
        [b'[', ..] => byte >= b'@',
        _ => byte >= b'0',
    }
}

fn write_mode(text: &mut Vec<u8>, mode: u16, is_on: bool) {
    let _ = match mode {
        KEYPAD => write!(text, "\x1b{}", if is_on { '=' } else { '>' }),
        _ => write!(text, "\x1b[?{mode}{}", if is_on { 'h' } else { 'l' }),
    };
}

/// `None` if there is anything else among them, which would give the sequence another meaning. A missing one is 0.
fn numbers(parameters: &[u8]) -> Option<Vec<u16>> {
    let add = |sum: u16, digit: &u8| {
        digit.is_ascii_digit().then(|| sum.saturating_mul(10).saturating_add((digit - b'0').into()))
    };
    parameters.split(|byte| b";:".contains(byte)).map(|digits| digits.iter().try_fold(0, add)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: Winsize = Winsize { ws_row: 30, ws_col: 100, ws_xpixel: 0, ws_ypixel: 0 };

    /// The text and the answers, for output that comes a byte at a time.
    fn filter(output: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let mut escapes = Escapes::default();
        let parts: Vec<_> = output.iter().map(|byte| escapes.filter(&[*byte], SIZE, true)).collect();
        (
            parts.iter().flat_map(|it| it.text.clone()).collect(),
            parts.iter().flat_map(|it| it.answers.clone()).collect(),
        )
    }

    #[test]
    fn what_only_draws_is_unchanged() {
        let text = "\x1b[?1049h\x1b[H\x1b[2J\x1b[38:2::1:2:3mÛ€漢\x1b(B\x1b[m\t\x08\x07\x1b7\x1b[2 q\x1b[?25l\r\n";
        let output = [text.as_bytes(), b"caf\xe9 \xa3"].concat();
        assert_eq!(filter(&output), (output, Vec::new()));
    }

    #[test]
    fn no_question_reaches_the_emulator() {
        let long = [&b"\x1b["[..], &[b'0'; 999], b"6n"].concat();
        let questions: [&[u8]; 16] = [
            b"\x05",
            b"\x1bZ",
            b"\x1b[21t",
            b"\x1b[>c",
            b"\x1b[06n",
            b"\x1b[?u",
            b"\x1b[?4m",
            b"\x1b[?1;1S",
            b"\x1b[?1004h",
            b"\x1b[?1$p",
            b"\x1b[\x1b[1\x7f8t",
            b"\x1b]52;c;?\x07",
            b"\x1bP$qm\x1b\\",
            b"\x9b",
            b"\xc2\x9b",
            &long,
        ];
        for question in questions {
            assert_eq!(filter(&[b"a", question, b"b"].concat()).0, b"ab", "{}", question.escape_ascii());
        }
    }

    #[test]
    fn what_is_dropped_joins_nothing_into_a_control() {
        assert_eq!(filter(b"\xc2\x05\x9b6n").0, b"\xc26n");
        assert_eq!(filter(b"\x1b\x1bZ[6n").0, b"[6n");
    }

    #[test]
    fn no_character_starts_a_sequence_on_the_linux_console() {
        let text = Escapes::new(true, "linux").filter("\x0eÛ6n".as_bytes(), SIZE, true).text;
        assert_eq!(text, "\x0eÛ\x1b\\6n".as_bytes());
    }

    #[test]
    fn no_character_asks_an_emulator_that_takes_bytes() {
        let text = Escapes::new(false, "xterm").filter("é⛔cÐ$qÚ".as_bytes(), SIZE, true).text;
        assert_eq!(text, "é⛔\x1b\\cÐ\x1b\\$q\x1b%GÚ".as_bytes());
    }

    // Expected to fail.
    // Known issue (security, rare): On a terminal without `IUTF8`, a confined job can make an 8-bit emulator type its identity, by a character with the byte 0x9a.
    #[test]
    #[should_panic(expected = "was asked")]
    fn no_character_asks_an_emulator_that_cannot_be_switched_to_utf8() {
        let text = Escapes::new(false, "xterm").filter("Ú".as_bytes(), SIZE, true).text;
        assert!(!text.contains(&IDENTIFY), "it was asked");
    }

    #[test]
    fn the_cursor_is_where_the_job_is_told() {
        let (text, answers) = filter("a漢\x1b[6n\x1b7\x1b[999;999H\x1b[6n\x1b8\x1b[2A\r\n\t\x1b[6n\x1b[c".as_bytes());
        assert_eq!(answers, b"\x1b[30;4R\x1b[30;100R\x1b[29;9R\x1b[?1;2c");
        assert!(text.ends_with(b"\t\x1b[29;9H"));
    }

    #[test]
    fn input_modes_last_while_the_job_is_in_front() {
        let mut escapes = Escapes::default();
        assert_eq!(escapes.filter(b"\x1b[?1000;25h\x1b=", SIZE, true).text, b"\x1b[?1000h\x1b[?25h\x1b=");
        assert_eq!(escapes.filter(b"\x1b[?1h\x1b[?2004l", SIZE, false).text, b"\x1b>\x1b[?1000l");
        assert_eq!(escapes.filter(b"", SIZE, true).text, b"\x1b[?1h\x1b=\x1b[?1000h");
    }
}
