//! Signals. Dispositions, masks and queues are the deputy's; only a handler's stack and frame are the body's.

use linux_raw_sys::general::{kernel_sigaction, siginfo};

use super::words::*;

const INFO: Arg = reads::<siginfo>();

calls! {
    13 rt_sigaction => deputy(&[Int, reads::<kernel_sigaction>(), writes::<kernel_sigaction>(), Int]),
    14 rt_sigprocmask => deputy(&[Int, SIGSET, writes::<u64>(), Int]),
    127 rt_sigpending => deputy(&[Out(size(1).at_most(8), Filled::All), Int]),
    128 rt_sigtimedwait => deputy(&[SIGSET, writes::<siginfo>(), reads::<timespec>(), Int]),
    130 rt_sigsuspend => deputy(&[SIGSET, Int]),
    34 pause => deputy(&[]),
    282 signalfd => deputy(&[Fd, SIGSET, Int]),
    289 signalfd4 => deputy(&[Fd, SIGSET, Int, Int]),

    62 kill => deputy(&[Int, Int]),
    200 tkill => deputy(&[Int, Int]),
    234 tgkill => deputy(&[Int, Int, Int]),
    129 rt_sigqueueinfo => deputy(&[Int, Int, INFO]),
    297 rt_tgsigqueueinfo => deputy(&[Int, Int, Int, INFO]),
    424 pidfd_send_signal => deputy(&[Fd, Int, INFO, Int]),

    131 sigaltstack => BODY,
    15 rt_sigreturn => runner(Duty::SigReturn),
    219 restart_syscall => BODY,
}
