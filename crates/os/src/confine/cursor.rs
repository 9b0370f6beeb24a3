//! Where a job's output has left the cursor, supposing that it began on the last line.

use unicode_width::UnicodeWidthChar;

/// For a terminal that does not know its size.
const USUAL_SIZE: Place = Place { row: 24, column: 80 };
const TAB_COLUMNS: i32 = 8;
const LAST_LINE: Place = Place { row: u16::MAX as i32, column: 1 };

/// Both count from 1.
#[derive(Clone, Copy)]
struct Place {
    row: i32,
    column: i32,
}

pub struct Cursor {
    /// After a full line, it is one past the last column.
    at: Place,
    saved: Place,
    size: Place,
}

impl Default for Cursor {
    fn default() -> Self {
        Self { at: LAST_LINE, saved: LAST_LINE, size: USUAL_SIZE }
    }
}

impl Cursor {
    pub fn resize(&mut self, rows: u16, columns: u16) {
        self.size =
            if rows == 0 || columns == 0 { USUAL_SIZE } else { Place { row: rows.into(), column: columns.into() } };
    }

    /// Its row and column.
    pub fn place(&self) -> (i32, i32) {
        (self.at.row.min(self.size.row), self.at.column.min(self.size.column))
    }

    pub fn print(&mut self, character: char) {
        let (row, column) = self.place();
        match character {
            '\x08' => self.go(row, column - 1),
            '\t' => self.go(row, column + TAB_COLUMNS - (column - 1) % TAB_COLUMNS),
            '\n' | '\x0b' | '\x0c' => self.go(row + 1, column),
            '\r' => self.go(row, 1),
            _ => {
                let width = character.width().unwrap_or(0) as i32;
                if self.at.column + width > self.size.column + 1 {
                    self.go(row + 1, 1);
                }
                self.at.column += width;
            }
        }
    }

    /// For a sequence without parameters, by its last byte.
    pub fn escape(&mut self, letter: u8) {
        let (row, column) = self.place();
        match letter {
            b'7' | b's' => self.saved = self.at,
            b'8' | b'u' => self.at = self.saved,
            b'D' => self.go(row + 1, column),
            b'E' => self.go(row + 1, 1),
            b'M' => self.go(row - 1, column),
            b'c' => self.go(1, 1),
            _ => {}
        }
    }

    /// For a control sequence, likewise.
    pub fn control(&mut self, letter: u8, numbers: &[u16]) {
        let [first, second] = [0, 1].map(|index| numbers.get(index).map_or(1, |number| i32::from(*number).max(1)));
        let (row, column) = self.place();
        match letter {
            b'A' => self.go(row - first, column),
            b'B' | b'e' => self.go(row + first, column),
            b'C' | b'a' | b'b' => self.go(row, column + first),
            b'D' => self.go(row, column - first),
            b'E' => self.go(row + first, 1),
            b'F' => self.go(row - first, 1),
            b'G' | b'`' => self.go(row, first),
            b'H' | b'f' => self.go(first, second),
            b'd' => self.go(first, column),
            b'r' => self.go(1, 1),
            _ => {}
        }
    }

    fn go(&mut self, row: i32, column: i32) {
        self.at = Place { row: row.clamp(1, self.size.row), column: column.clamp(1, self.size.column) };
    }
}
