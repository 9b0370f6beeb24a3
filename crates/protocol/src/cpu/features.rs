//! The CPUID bits by which programs choose their instructions, and sets of them as administrators write them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One register of one leaf, with a name for each bit from the lowest. `-` tells of the machine or of speed, and is
/// shown as it is. `?` and the bits beyond the last name may be instructions one day, so a baseline hides them.
pub(super) struct Word {
    pub leaf: (u32, u32),
    /// 0 for EAX to 3 for EDX.
    pub register: usize,
    names: &'static str,
}

const fn word(leaf: u32, subleaf: u32, register: usize, names: &'static str) -> Word {
    Word { leaf: (leaf, subleaf), register, names }
}

pub(super) const WORDS: [Word; 10] = [
    word(
        1,
        0,
        2,
        "sse3 pclmulqdq - ? - - - - - ssse3 - - fma cx16 - - ? - - sse4_1 sse4_2 - movbe popcnt - aes xsave \
                   osxsave avx f16c rdrand -",
    ),
    word(
        7,
        0,
        1,
        "fsgsbase - - bmi1 hle avx2 - - bmi2 - - rtm - - mpx - avx512f avx512dq rdseed adx - avx512ifma ? \
                   clflushopt clwb - avx512pf avx512er avx512cd sha avx512bw avx512vl",
    ),
    word(
        7,
        0,
        2,
        "? avx512vbmi - pku ospke waitpkg avx512vbmi2 shstk gfni vaes vpclmulqdq avx512vnni avx512bitalg - \
                   avx512vpopcntdq ? - ? ? ? ? ? rdpid ? - cldemote ? movdiri movdir64b ? - -",
    ),
    word(
        7,
        0,
        3,
        "? - avx512_4vnniw avx512_4fmaps - ? ? ? avx512vp2intersect - - - ? - serialize - tsxldtrk ? - - - ? \
                   amx_bf16 avx512fp16 amx_tile amx_int8 - - - - - -",
    ),
    word(7, 1, 0, "sha512 sm3 sm4 ? avx_vnni avx512bf16 - cmpccxadd - ? - - - ? ? ? ? - - - ? amx_fp16 - avx_ifma"),
    word(7, 1, 1, ""),
    word(7, 1, 3, "? ? ? ? avx_vnni_int8 avx_ne_convert ? ? amx_complex ? avx_vnni_int16 ? ? ? - ? ? ? - avx10 ? apx"),
    word(0xd, 1, 0, "xsaveopt xsavec xgetbv1 - -"),
    word(
        0x8000_0001,
        0,
        2,
        "lahf - - - - lzcnt sse4a misalignsse prefetchw - - xop - - ? ? fma4 - ? - ? tbm - - - ? - - \
                             - mwaitx",
    ),
    word(0x8000_0008, 0, 1, "clzero - - - rdpru"),
];

/// Each includes those before it. These are the levels of the x86-64 ABI, and what every CPU of a level has besides.
const LEVELS: [(&str, &str); 4] = [
    ("x86-64", ""),
    ("x86-64-v2", "cx16 lahf popcnt sse3 sse4_1 sse4_2 ssse3"),
    ("x86-64-v3", "avx avx2 bmi1 bmi2 f16c fma lzcnt movbe osxsave xsave xsaveopt fsgsbase"),
    ("x86-64-v4", "avx512f avx512bw avx512cd avx512dq avx512vl xsavec xgetbv1"),
];

/// A bit for each named feature, in the order of [`WORDS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Features(u128);

/// Each named feature: the index of its word, its bit there, its name, and the set of it alone.
fn known() -> impl Iterator<Item = (usize, usize, &'static str, Features)> {
    let bits = WORDS.iter().enumerate().flat_map(|(at, word)| word.bits().map(move |(bit, name)| (at, bit, name)));
    let named = bits.filter(|(.., name)| !["-", "?"].contains(name)).enumerate();
    named.map(|(index, (at, bit, name))| (at, bit, name, Features(1 << index)))
}

impl Word {
    fn bits(&self) -> impl Iterator<Item = (usize, &'static str)> {
        self.names.split_ascii_whitespace().enumerate()
    }
}

impl Features {
    pub const ALL: Self = Self(u128::MAX);

    /// Those whose instructions a CPU without them does not refuse, but takes for others that give other results.
    pub(super) fn silent() -> Self {
        Self::matching(|name| ["lzcnt", "bmi1"].contains(&name))
    }

    pub(super) fn of(values: [u32; WORDS.len()]) -> Self {
        Self(known().filter(|(at, bit, ..)| values[*at] >> bit & 1 != 0).map(|(.., one)| one.0).sum())
    }

    /// The bits of a word that may be shown by a CPU that has only these features.
    pub(super) fn mask(self, word: usize) -> u32 {
        let passed = WORDS[word].bits().filter(|(_, name)| *name == "-").map(|(bit, _)| 1 << bit);
        let kept = known().filter(|(at, _, _, one)| *at == word && self.includes(*one)).map(|(_, bit, ..)| 1 << bit);
        passed.chain(kept).sum()
    }

    pub fn includes(self, other: Self) -> bool {
        other.without(self).0 == 0
    }

    pub fn has(self, name: &str) -> bool {
        self.includes(Self::matching(|known| known == name))
    }

    pub(super) fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(super) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    fn matching(matches: impl Fn(&str) -> bool) -> Self {
        Self(known().filter(|(_, _, name, _)| matches(name)).map(|(.., one)| one.0).sum())
    }
}

/// A level or `native`, and then changes: `x86-64-v3,+aes` or `native,-avx512`. A change covers all names that start so,
/// unless it adds a feature of exactly that name.
impl FromStr for Features {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut items = text.split(',').map(str::trim);
        let first = items.next().unwrap_or_default();
        let mut features = match LEVELS.iter().position(|(name, _)| *name == first) {
            Some(level) => Self::matching(|name| {
                LEVELS[..=level].iter().any(|(_, names)| names.split(' ').any(|listed| listed == name))
            }),
            None if first == "native" => Self::ALL,
            None => return Err(format!("'{first}' is not one of x86-64, x86-64-v2, x86-64-v3, x86-64-v4 and native")),
        };
        for item in items {
            let (sign, wanted) = item.split_at_checked(1).unwrap_or_default();
            let family = Self::matching(|name| !wanted.is_empty() && name.starts_with(wanted));
            let exact = Some(Self::matching(|name| name == wanted)).filter(|exact| exact.0 != 0);
            features = match sign {
                "+" if family.0 != 0 => features.with(exact.unwrap_or(family)),
                "-" if family.0 != 0 => features.without(family),
                _ => return Err(format!("'{item}' is not + or - and one of: {}", Self::ALL)),
            };
        }
        Ok(features)
    }
}

impl fmt::Display for Features {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = known().filter(|(.., one)| self.includes(*one)).map(|(_, _, name, _)| name).collect();
        f.write_str(&names.join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_names_lie_where_the_manuals_put_them() {
        assert!(WORDS.iter().all(|word| word.bits().count() <= 32) && known().count() <= 128);
        let place = |wanted| known().find(|(_, _, name, _)| *name == wanted).map(|(at, bit, ..)| (at, bit));
        let last_named = ["rdrand", "avx512vl", "movdir64b", "amx_int8", "avx_ifma", "apx", "mwaitx", "rdpru"];
        let places = [(0, 30), (1, 31), (2, 28), (3, 25), (4, 23), (6, 21), (8, 29), (9, 4)];
        assert_eq!(last_named.map(place), places.map(Some));
        for name in LEVELS.iter().flat_map(|(_, names)| names.split_ascii_whitespace()) {
            assert!(place(name).is_some(), "{name}");
        }
    }

    #[test]
    fn a_set_is_a_level_and_changes_to_it() {
        let set: Features = "x86-64-v4, -avx512, +sha".parse().unwrap();
        assert!(set.has("avx2") && set.has("popcnt") && set.has("sha") && !set.has("sha512") && !set.has("avx512vl"));
        assert!(
            ["", "v3", "native,aes", "native,+", "native,+avx3"].iter().all(|bad| bad.parse::<Features>().is_err())
        );
    }
}
