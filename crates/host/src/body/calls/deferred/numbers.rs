//! Which descriptor the next `open` gets.
//!
//! Linux gives the lowest free number. Home says with a real `open` which are free, and a real `close` frees one.
//! After any other call that could change the table, nothing is known.

use super::reach::Reach;

/// A bit for each free number below 64, if those are known.
#[derive(Clone, Copy, Default)]
pub struct Numbers(Option<u64>);

impl Numbers {
    pub fn of_free(free: u64) -> Self {
        Self(Some(free))
    }

    pub fn lowest_free(self) -> Option<i32> {
        self.0.filter(|free| *free != 0).map(|free| free.trailing_zeros() as i32)
    }

    pub fn open(&mut self, descriptor: i32) {
        self.0 = self.0.map(|free| free & !1u64.unbounded_shl(descriptor as u32));
    }

    pub fn close(&mut self, descriptor: i32) {
        self.0 = self.0.map(|free| free | 1u64.unbounded_shl(descriptor as u32));
    }

    /// What is known once home has made such a call, and no other meanwhile.
    pub fn after(mut self, reach: Reach, result: i64) -> Self {
        match reach {
            Reach::Opens if result >= 0 => self.open(result as i32),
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
        let after = |known: Numbers, calls: &[(Reach, i64)]| {
            calls.iter().fold(known, |known, (reach, result)| known.after(*reach, *result)).lowest_free()
        };
        assert_eq!(after(Numbers::default(), &[(Reach::Closes(3), 0)]), None);
        assert_eq!(after(Numbers::of_free(0), &[(Reach::Closes(64), 0), (Reach::Closes(-1), -9)]), None);
        assert_eq!(after(Numbers::of_free(1 << 3), &[(Reach::Closes(0), 0)]), Some(0));
        assert_eq!(after(Numbers::of_free(0), &[(Reach::Closes(63), 0), (Reach::Opens, -2)]), Some(63));
        assert_eq!(after(Numbers::of_free(3 << 3), &[(Reach::Opens, 3)]), Some(4));
        assert_eq!(after(Numbers::of_free(1 << 3), &[(Reach::Anything, 0)]), None);
    }
}
