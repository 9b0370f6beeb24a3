//! What a CPU says of itself, what a job is shown instead, and on which CPUs such a job can run.
//!
//! A job sees one CPU for life, its home's, wherever it computes. CPUID faulting keeps that up on a host that is
//! different, and at home too if a baseline hides features.

mod features;
pub mod xsave;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use roam_abi::cpu::Registers;
use serde::{Deserialize, Serialize};

pub use self::features::Features;
use self::features::WORDS;

/// The instruction itself.
pub const CPUID: [u8; 2] = [0x0f, 0xa2];

const XSAVE: u32 = 0xd;
/// The first leaves of the basic, the hypervisor's and the extended range. Each tells where its range ends.
const RANGES: [u32; 3] = [0, 0x4000_0000, 0x8000_0000];
const LONGEST_RANGE: u32 = 0x30;
const MOST_SUBLEAVES: u32 = 20;
const WITH_SUBLEAVES: [u32; 19] = [
    4,
    7,
    0xb,
    XSAVE,
    0xf,
    0x10,
    0x12,
    0x14,
    0x17,
    0x18,
    0x1d,
    0x1e,
    0x1f,
    0x20,
    0x23,
    0x24,
    0x8000_001d,
    0x8000_0020,
    0x8000_0026,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cpu {
    /// The answers that are not all zeros, by leaf and subleaf.
    answers: Vec<((u32, u32), [u32; 4])>,
    /// Of a node's CPU: it can make CPUID fault. Of the one that a job is shown: it does at home.
    pub faults: bool,
}

/// The part of a [`Cpu`] that decides what can run on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Class {
    vendor: [u32; 3],
    pub features: Features,
    /// A bit for each kind of register that XSAVE stores, and the room that they take.
    components: u32,
    pub xsave_bytes: u32,
    faults: bool,
}

impl Cpu {
    /// Asks a real CPU everything. `components` is its XCR0.
    pub fn survey(cpuid: impl Fn(u32, u32) -> [u32; 4], components: u32, faults: bool) -> Self {
        let mut cpu = Self { answers: Vec::new(), faults };
        for first in RANGES {
            let last = cpuid(first, 0)[0];
            for leaf in
                first..=if (first..first + 0x100).contains(&last) { last.min(first + LONGEST_RANGE) } else { first }
            {
                let subleaves = 0..if WITH_SUBLEAVES.contains(&leaf) { MOST_SUBLEAVES } else { 1 };
                let answers = subleaves.map(|subleaf| ((leaf, subleaf), without_core(leaf, cpuid(leaf, subleaf))));
                cpu.answers.extend(answers.filter(|(_, answer)| *answer != [0; 4]));
            }
        }
        cpu.answer_mut(XSAVE, 0)[0] = components;
        cpu
    }

    pub fn answer(&self, leaf: u32, subleaf: u32) -> [u32; 4] {
        let question = (leaf, if WITH_SUBLEAVES.contains(&leaf) { subleaf } else { 0 });
        self.answers.iter().find(|(asked, _)| *asked == question).map_or([0; 4], |(_, answer)| *answer)
    }

    /// Carries out the CPUID instruction at which a thread has faulted.
    pub fn execute(&self, registers: Registers) -> Registers {
        let [rax, rbx, rcx, rdx] = self.answer(registers.rax as u32, registers.rcx as u32).map(u64::from);
        Registers { rax, rbx, rcx, rdx, rip: registers.rip + CPUID.len() as u64, ..registers.outside_call() }
    }

    /// Whether a job that is shown this could tell that it runs on `host`, if CPUID were left alone.
    pub fn must_fault_on(&self, host: &Cpu) -> bool {
        host.faults && (self.faults || self.answers != host.answers)
    }

    /// This CPU as if it had no other features.
    pub fn with_only(mut self, features: Features) -> Self {
        for (index, word) in WORDS.iter().enumerate() {
            self.answer_mut(word.leaf.0, word.leaf.1)[word.register] &= features.mask(index);
        }
        self
    }

    /// What the jobs of a home with this CPU are shown. With no `baseline`, CPUID runs natively there.
    pub fn shown(self, baseline: Option<Features>) -> Self {
        let Some(baseline) = baseline.filter(|_| self.faults) else { return Self { faults: false, ..self } };
        let mut shown = self.with_only(baseline.with(Features::silent()));
        // XCR0 cannot be hidden, so programs must set aside the room that any host's XSAVE may fill.
        for (component, bytes, offset) in xsave::USUAL_COMPONENTS {
            if shown.answer(XSAVE, component)[0] == 0 {
                *shown.answer_mut(XSAVE, component) = [bytes, offset, 0, 0];
            }
            let [components, in_use, most, _] = shown.answer_mut(XSAVE, 0);
            *components |= 1 << component;
            (*in_use, *most) = ((*in_use).max(offset + bytes), (*most).max(offset + bytes));
        }
        shown.answer_mut(XSAVE, 1)[1] = shown.answer(XSAVE, 1)[1].max(shown.answer(XSAVE, 0)[1]);
        shown
    }

    pub fn class(&self) -> Class {
        let ([_, first, third, second], [components, xsave_bytes, ..]) = (self.answer(0, 0), self.answer(XSAVE, 0));
        let features = Features::of(WORDS.each_ref().map(|word| self.answer(word.leaf.0, word.leaf.1)[word.register]));
        Class { vendor: [first, second, third], features, components, xsave_bytes, faults: self.faults }
    }

    fn answer_mut(&mut self, leaf: u32, subleaf: u32) -> &mut [u32; 4] {
        let at = self.answers.iter().position(|(asked, _)| *asked == (leaf, subleaf)).unwrap_or_else(|| {
            self.answers.push(((leaf, subleaf), [0; 4]));
            self.answers.len() - 1
        });
        &mut self.answers[at].1
    }
}

/// Takes out the number of the core that happened to be asked.
fn without_core(leaf: u32, [eax, ebx, ecx, edx]: [u32; 4]) -> [u32; 4] {
    match leaf {
        1 => [eax, ebx & 0x00ff_ffff, ecx, edx],
        0xb | 0x1f | 0x8000_0026 => [eax, ebx, ecx, 0],
        0x8000_001e => [0, ebx & !0xff, ecx & !0xff, edx],
        _ => [eax, ebx, ecx, edx],
    }
}

impl Class {
    /// Says why a job that is shown this cannot run on `host`, in a clause about that node.
    pub fn fits(&self, host: &Class) -> Result<(), String> {
        const ADVICE: &str = "; a `baseline` at the job's home can hide the difference";
        let is_same_xsave = (self.components, self.xsave_bytes) == (host.components, host.xsave_bytes);
        let has_room = host.components & !self.components == 0 && host.xsave_bytes <= self.xsave_bytes;
        let lacking = self.features.without(host.features);
        if self.vendor != host.vendor {
            Err("its CPU is of another make, which rounds some instructions differently".to_owned())
        } else if lacking != Features::default() {
            let can_hide = lacking.without(Features::silent()) == lacking;
            Err(format!("its CPU lacks {lacking}{}", if can_hide { ADVICE } else { "" }))
        } else if !(host.faults || is_same_xsave && self.features == host.features) {
            Err("its CPU has features that the job has not been shown, and cannot hide them".to_owned())
        } else if !(is_same_xsave || self.faults && has_room) {
            Err(format!(
                "its CPU saves other registers than the job has room for{}",
                if self.faults { "" } else { ADVICE }
            ))
        } else {
            Ok(())
        }
    }

    pub fn make(&self) -> &'static str {
        match self.vendor.map(u32::to_le_bytes).as_flattened() {
            b"GenuineIntel" => "Intel",
            b"AuthenticAMD" => "AMD",
            _ => "other",
        }
    }

    /// Stands for the class in gossip. Only the node itself works it out, so nodes need not agree on how.
    pub fn tag(&self) -> u32 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(self) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With the XSAVE area of an Intel CPU of that level.
    fn cpu(features: &str, faults: bool) -> Cpu {
        let features: Features = features.parse().unwrap();
        let (components, bytes) = match () {
            () if features.has("amx_tile") => (0x602e7, 11008),
            () if features.has("avx512f") => (0x2e7, 2696),
            () => (7, 832),
        };
        let cpuid = |leaf, subleaf| match (leaf, subleaf) {
            (0, _) => [0xd, 1, 2, 3],
            (0x8000_0000, _) => [0x8000_0008, 0, 0, 0],
            (XSAVE, 0) => [0, bytes, bytes, 0],
            (XSAVE, 2..) => [0; 4],
            _ => [u32::MAX; 4],
        };
        Cpu::survey(cpuid, components, faults).with_only(features)
    }

    fn verdict(home: &str, baseline: Option<&str>, host: Cpu) -> Result<(), String> {
        cpu(home, true).shown(baseline.map(|text| text.parse().unwrap())).class().fits(&host.class())
    }

    #[test]
    fn without_a_baseline_a_host_needs_every_feature_and_the_same_xsave_area() {
        assert_eq!(verdict("x86-64-v3", None, cpu("x86-64-v3", false)), Ok(()));
        assert_eq!(verdict("x86-64-v3", None, cpu("x86-64-v3,+aes", true)), Ok(()));
        assert!(verdict("x86-64-v3", None, cpu("x86-64-v3,+aes", false)).unwrap_err().contains("cannot hide"));
        assert!(verdict("x86-64-v3,+aes", None, cpu("x86-64-v3", true)).unwrap_err().contains("lacks aes;"));
        assert!(verdict("x86-64-v3", None, cpu("x86-64-v4", true)).unwrap_err().contains("room for;"));
    }

    #[test]
    fn a_baseline_joins_weaker_and_stronger_cpus() {
        let v3 = Some("x86-64-v3");
        assert_eq!(verdict("x86-64-v4", v3, cpu("x86-64-v3", true)), Ok(()));
        assert_eq!(verdict("x86-64-v3", v3, cpu("x86-64-v4", true)), Ok(()));
        assert_eq!(verdict("native", v3, cpu("x86-64-v4", true)), Ok(()));
        assert!(verdict("x86-64-v4", v3, cpu("native", true)).unwrap_err().ends_with("room for"));
        assert!(verdict("x86-64-v4", v3, cpu("x86-64-v3", false)).is_err());
    }

    #[test]
    fn no_baseline_hides_what_would_give_other_results_without_a_fault() {
        let refusal = verdict("x86-64-v3", Some("x86-64-v2"), cpu("x86-64-v2", true));
        assert_eq!(refusal.unwrap_err(), "its CPU lacks bmi1 lzcnt");
        let mut other_make = cpu("x86-64-v3", true);
        other_make.answer_mut(0, 0)[1] = 9;
        assert!(verdict("x86-64-v3", Some("x86-64"), other_make).unwrap_err().contains("make"));
    }

    #[test]
    fn a_home_that_cannot_make_cpuid_fault_shows_what_it_has() {
        assert_eq!(cpu("x86-64-v4", false).shown("x86-64-v3".parse().ok()), cpu("x86-64-v4", false));
    }
}
