//! What roam asks of the kernel, and what becomes of it without. The daemon acts on this list, and `roam doctor` shows it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// The daemon refuses to start without it.
    Always,
    /// Without it the node is only a home.
    ToHost,
    /// roam falls back on something slower or less general.
    Wanted,
}

pub struct Feature {
    pub name: &'static str,
    pub need: Need,
    pub is_present: bool,
    /// What follows from its lack.
    pub effect: &'static str,
    pub remedy: &'static str,
}

pub fn features() -> Vec<Feature> {
    use Need::{Always, ToHost, Wanted};
    let setting = |name: &str| fs::read_to_string(format!("/proc/sys/{name}")).ok()?.trim().parse::<u64>().ok();
    let has = |file: &str| Path::new("/proc/thread-self").join(file).exists();
    let feature = |name, need, is_present, effect, remedy| Feature { name, need, is_present, effect, remedy };
    let (no_move, no_guest) = ("no process can move", "this node takes no guests");
    vec![
        feature(
            "seccomp notification that only SIGKILL interrupts",
            Always,
            roam_os::seccomp::can_wait_killably(),
            "a call could be made twice",
            "install Linux 5.19 or later",
        ),
        feature(
            "XSAVE",
            Always,
            std::arch::is_x86_feature_detected!("xsave"),
            no_move,
            "boot without `noxsave`, or give the virtual machine a CPU of 2011 or later",
        ),
        feature(
            "ptrace",
            Always,
            setting("kernel/yama/ptrace_scope") != Some(3),
            no_move,
            "set kernel.yama.ptrace_scope to 2 or less, and boot again",
        ),
        feature(
            "checkpoint and restore",
            Always,
            has("children"),
            no_move,
            "install a kernel with CONFIG_CHECKPOINT_RESTORE, as distributions' kernels have",
        ),
        feature(
            "writes to read-only pages through /proc",
            Always,
            can_force_writes(),
            no_move,
            "boot with proc_mem.force_override=always",
        ),
        feature(
            "user namespaces",
            ToHost,
            has("ns/user") && setting("user/max_user_namespaces") != Some(0),
            no_guest,
            "set user.max_user_namespaces to 1024 or more, and restart the daemon",
        ),
        feature(
            "programs run from memory",
            ToHost,
            setting("vm/memfd_noexec").is_none_or(|level| level == 0),
            no_guest,
            "set vm.memfd_noexec to 0, and restart the daemon",
        ),
        feature(
            "quick wake-ups",
            Wanted,
            version() >= (6, 6),
            "each call of a guest takes about 50 µs longer",
            "Linux 6.6 has them",
        ),
        feature(
            "write protection that only takes note",
            Wanted,
            version() >= (6, 7) && setting("vm/unprivileged_userfaultfd").is_some(),
            "a process that leaves this node is frozen for the whole of its move",
            "Linux 6.7 has it, with CONFIG_USERFAULTFD",
        ),
        feature(
            "BPF programs that read its structures",
            Wanted,
            Path::new("/sys/kernel/btf/vmlinux").exists()
                && !fs::read_to_string("/sys/kernel/security/lockdown")
                    .is_ok_and(|it| it.contains("[confidentiality]")),
            "hosts cache no file of this node's, and a guest's private mapping can miss stores from outside its job",
            "install a kernel with CONFIG_DEBUG_INFO_BTF, as distributions' kernels have, and boot without lockdown=confidentiality",
        ),
        feature(
            "BPF and perf events",
            Wanted,
            setting("kernel/unprivileged_bpf_disabled").is_some()
                && Path::new("/proc/sys/kernel/perf_event_paranoid").exists(),
            "a process that grows while roam is kept from the CPU can be killed",
            "install a kernel with CONFIG_BPF_EVENTS, as distributions' kernels have",
        ),
        feature(
            "a cap on TCP's pauses",
            Wanted,
            version() >= (6, 15),
            "a cut of a few seconds is more likely to lose processes",
            "Linux 6.15 has it",
        ),
        feature(
            "CPUID faulting",
            Wanted,
            roam_os::cpu::can_fault_cpuid(),
            "jobs move only between CPUs of the same kind, whatever the `baseline`",
            "it takes an Intel CPU, or a recent AMD one and Linux 6.17",
        ),
    ]
}

/// The first thing of that kind that this kernel lacks, in a sentence.
pub fn lack(need: Need) -> Option<String> {
    let lacking = features().into_iter().find(|feature| feature.need == need && !feature.is_present)?;
    Some(format!("Linux {} lacks {}, so {}; {}", release(), lacking.name, lacking.effect, lacking.remedy))
}

fn can_force_writes() -> bool {
    static READ_ONLY: [u8; 1] = [1];
    let memory = fs::File::options().write(true).open("/proc/self/mem");
    !memory.is_ok_and(|memory| memory.write_at(&READ_ONLY, READ_ONLY.as_ptr().addr() as u64).is_err())
}

pub fn release() -> String {
    rustix::system::uname().release().to_string_lossy().into_owned()
}

fn version() -> (u32, u32) {
    let release = release();
    let mut numbers = release.split(|letter: char| !letter.is_ascii_digit()).map(|number| number.parse().unwrap_or(0));
    (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0))
}
