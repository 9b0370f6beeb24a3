//! Which descriptor the next `open` gets.
//!
//! Linux gives the lowest free number. So a real `open` shows that all lower ones are taken, and a real `close` frees one.
//! A number that has been given once is within the limit too. After any other call that could change the table, nothing is known.

use super::reach::Reach;

#[derive(Clone, Copy, Default)]
pub struct Numbers {
    /// Those below this are known.
    known: u32,
    /// A bit for each of them that is free.
    free: u64,
}

impl Numbers {
    pub fn lowest_free(self) -> Option<i32> {
        (self.free != 0).then(|| self.free.trailing_zeros() as i32)
    }

    /// It was the lowest free one.
    pub fn open(&mut self, descriptor: i32) {
        let taken = descriptor as u32 + 1;
        self.known = self.known.max(taken).min(u64::BITS);
        self.free &= u64::MAX.unbounded_shl(taken);
    }

    pub fn close(&mut self, descriptor: i32) {
        if (descriptor as u32) < self.known {
            self.free |= 1 << descriptor;
        }
    }

    /// What is known once home has made such a call, and no other meanwhile.
    pub fn after(mut self, reach: Reach, result: i64) -> Self {
        match reach {
            Reach::Opens if result >= 0 => self.open(result.min(u64::BITS.into()) as i32),
            Reach::Opens if result != -i64::from(libc::EMFILE) => {}
            // Even one that fails leaves the number free.
            Reach::Closes(descriptor) => self.close(descriptor),
            _ => self = Self::default(),
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_handed_out_only_if_all_lower_ones_are_known_to_be_taken() {
        let after = |calls: &[(Reach, i64)]| {
            calls.iter().fold(Numbers::default(), |known, (reach, result)| known.after(*reach, *result)).lowest_free()
        };
        assert_eq!(after(&[(Reach::Closes(3), 0)]), None);
        assert_eq!(after(&[(Reach::Opens, 3), (Reach::Closes(5), 0)]), None);
        assert_eq!(after(&[(Reach::Opens, 3), (Reach::Closes(3), 0), (Reach::Closes(0), 0)]), Some(0));
        assert_eq!(after(&[(Reach::Opens, 900), (Reach::Closes(63), 0), (Reach::Opens, -2)]), Some(63));
        assert_eq!(after(&[(Reach::Opens, 3), (Reach::Closes(3), 0), (Reach::Anything, 0)]), None);
    }
}
