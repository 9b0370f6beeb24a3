//! What a thread can put on itself that outlives an exec, and that no body has. It pins all of the thread's descendants.

/// For `prctl(PR_SET_SPECULATION_CTRL)`: to turn it off, and to do so for good.
const SPECULATION_OFF: [u64; 2] = [4, 8];
/// Without `PR_MDWE_NO_INHERIT`.
const REFUSE_EXEC_GAIN: u64 = 1;

const REASONS: [&str; 6] = [LANDLOCKED, FILTERED, COUNTER, NO_NEW_CODE, SPECULATION, PORTS];
/// All of a job's guests on a host share one sandbox, and so the files that any of them has read.
const LANDLOCKED: &str = "it has Landlock rules that the rest of its job lacks, which a host could not enforce";
const FILTERED: &str = "it is under a seccomp filter that a move could break or escape";
const COUNTER: &str = "it was started with the time-stamp counter trapped";
const NO_NEW_CODE: &str = "it was started with new executable memory forbidden";
const SPECULATION: &str = "it was started with the CPU's speculation restricted";
const PORTS: &str = "it was started with the machine's I/O ports open";

/// Why this call pins for good, and whether it does so for the process's other threads too.
pub fn asked_by(nr: u64, [first, second, third, ..]: [u64; 6]) -> Option<(&'static str, bool)> {
    let option = (nr == libc::SYS_prctl as u64).then_some(first as i32);
    Some(match (nr as i64, option) {
        (libc::SYS_landlock_restrict_self, _) => (LANDLOCKED, second as u32 != 0),
        // libseccomp passes no program when it only asks what the kernel can do.
        (libc::SYS_seccomp, _) if first as u32 == libc::SECCOMP_SET_MODE_FILTER && third != 0 => {
            (FILTERED, second & libc::SECCOMP_FILTER_FLAG_TSYNC != 0)
        }
        (_, Some(libc::PR_SET_SECCOMP)) if second == u64::from(libc::SECCOMP_MODE_FILTER) && third != 0 => {
            (FILTERED, false)
        }
        (_, Some(libc::PR_SET_TSC)) if second as i32 == libc::PR_TSC_SIGSEGV => (COUNTER, false),
        (_, Some(libc::PR_SET_MDWE)) if second == REFUSE_EXEC_GAIN => (NO_NEW_CODE, true),
        (_, Some(libc::PR_SET_SPECULATION_CTRL)) if SPECULATION_OFF.contains(&third) => (SPECULATION, false),
        (libc::SYS_ioperm, _) if third as u32 != 0 => (PORTS, false),
        (libc::SYS_iopl, _) if first as u32 != 0 => (PORTS, false),
        _ => return None,
    })
}

pub fn is_reason(pin: &str) -> bool {
    REASONS.contains(&pin)
}
