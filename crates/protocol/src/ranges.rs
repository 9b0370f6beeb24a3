//! Sets of addresses, as ranges that are in order and do not overlap.

use std::ops::Range;

pub type Ranges = Vec<Range<u64>>;

pub fn bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

pub fn are_sound(ranges: &[Range<u64>]) -> bool {
    ranges.iter().all(|range| !range.is_empty()) && ranges.is_sorted_by(|one, next| one.end <= next.start)
}

/// Adds a range that starts no earlier than the last one ends.
pub fn append(ranges: &mut Ranges, range: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

/// Neighbours stay apart, so each range of the result lies within one range of each argument.
pub fn intersect(one: &[Range<u64>], other: &[Range<u64>]) -> Ranges {
    let parts = |range: &Range<u64>| {
        let (start, end) = (range.start, range.end);
        let near = other[other.partition_point(|other| other.end <= start)..].iter();
        near.take_while(move |other| other.start < end).map(move |other| other.start.max(start)..other.end.min(end))
    };
    one.iter().flat_map(parts).filter(|range| !range.is_empty()).collect()
}

pub fn subtract(from: &[Range<u64>], taken: &[Range<u64>]) -> Ranges {
    let starts = [0].into_iter().chain(taken.iter().map(|range| range.end));
    let ends = taken.iter().map(|range| range.start).chain([u64::MAX]);
    intersect(from, &starts.zip(ends).map(|(start, end)| start..end).collect::<Ranges>())
}

/// Neighbours are joined.
pub fn union(one: &[Range<u64>], other: &[Range<u64>]) -> Ranges {
    let (mut parts, mut joined) = ([one, &subtract(other, one)].concat(), Ranges::new());
    parts.sort_by_key(|range| range.start);
    parts.into_iter().for_each(|range| append(&mut joined, range));
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_bits(bits: u8) -> Ranges {
        let mut ranges = Ranges::new();
        (0..8).filter(|bit| bits >> bit & 1 != 0).for_each(|bit| append(&mut ranges, bit..bit + 1));
        ranges
    }

    #[test]
    fn they_agree_with_bit_masks() {
        for (one, other) in (0..=u8::MAX).flat_map(|one| (0..=u8::MAX).map(move |other| (one, other))) {
            assert_eq!(intersect(&of_bits(one), &of_bits(other)), of_bits(one & other));
            assert_eq!(subtract(&of_bits(one), &of_bits(other)), of_bits(one & !other));
            assert_eq!(union(&of_bits(one), &of_bits(other)), of_bits(one | other));
        }
    }
}
