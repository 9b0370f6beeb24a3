//! Carrying vector registers between CPUs whose XSAVE areas differ.
//!
//! CPUs of one make put each kind of register at the same offset, so areas differ only in which kinds they have.

/// The x87 and SSE registers, and the header.
pub const LEAST_BYTES: usize = 576;
/// Where the header says which kinds hold anything.
const IN_USE: usize = 512;
const PROTECTION_KEYS: u64 = 1 << 9;
/// The data of AMX. A program has to ask for it, and its signal frames have it only once it has been used.
pub const TILES: u64 = 1 << 18;

/// What a desktop may have: AVX, MPX, AVX-512 and protection keys. With sizes and offsets in the largest layout.
pub(super) const USUAL_COMPONENTS: [(u32, u32, u32); 7] =
    [(2, 256, 576), (3, 64, 960), (4, 64, 1024), (5, 64, 1088), (6, 512, 1152), (7, 1024, 1664), (9, 8, 2688)];

/// Whether a CPU with these `components` can hold all that is in `area`.
pub fn fits(area: &[u8], components: u64) -> bool {
    // Every thread seems to use the keys, but one that really does stays at home.
    in_use(area) & !(components | PROTECTION_KEYS) == 0
}

/// The same registers in the area of another CPU, less those that it does not have.
pub fn convert(area: &[u8], components: u64, bytes: usize) -> Vec<u8> {
    let mut converted = area.to_vec();
    converted.resize(bytes.max(LEAST_BYTES), 0);
    converted[IN_USE..][..8].copy_from_slice(&(in_use(area) & components).to_le_bytes());
    converted
}

pub fn has_tiles(area: &[u8]) -> bool {
    in_use(area) & TILES != 0
}

fn in_use(area: &[u8]) -> u64 {
    area.get(IN_USE..).and_then(<[u8]>::first_chunk).map_or(0, |word| u64::from_le_bytes(*word))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn area(bytes: usize, in_use: u64) -> Vec<u8> {
        let mut area = vec![7; bytes];
        area[IN_USE..][..8].copy_from_slice(&in_use.to_le_bytes());
        area
    }

    #[test]
    fn avx_registers_survive_a_smaller_cpu_and_avx_512_does_not_go_there() {
        assert!(fits(&area(2696, 0x207), 7) && !fits(&area(2696, 0x287), 7));
        let smaller = convert(&area(2696, 0x207), 7, 832);
        assert_eq!(smaller, area(832, 7));
        assert_eq!(convert(&smaller, 0x2e7, 2696), [area(832, 7), vec![0; 2696 - 832]].concat());
    }
}
