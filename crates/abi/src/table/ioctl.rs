//! The `ioctl` requests that the deputy makes.
//!
//! They are listed by hand, because the size and direction in a request's number are often missing or wrong, and say
//! nothing of pointers inside. What the kernel writes is found by comparison, so a driver that writes less is still exact.

use linux_raw_sys::general::{file_clone_range, fsxattr, termio, termios, termios2, winsize};
use linux_raw_sys::ioctl::*;
use linux_raw_sys::net::{ifconf, ifreq};

use super::words::*;

const INTERFACES: Record = Record { updated: &[(0, 4)], ..Record::of::<ifconf>(&[(8, Update(field(0, Width::Int)))]) };

pub(super) const IOCTL: Rule<Entry> = cases! {
    // Terminals.
    is!(1: TCGETS) => deputy(&[Fd, Int, overwrites::<termios>()]),
    is!(1: TCSETS, TCSETSW, TCSETSF) => deputy(&[Fd, Int, reads::<termios>()]),
    is!(1: TCGETS2) => deputy(&[Fd, Int, overwrites::<termios2>()]),
    is!(1: TCSETS2, TCSETSW2, TCSETSF2) => deputy(&[Fd, Int, reads::<termios2>()]),
    is!(1: TCGETA) => deputy(&[Fd, Int, overwrites::<termio>()]),
    is!(1: TCSETA, TCSETAW, TCSETAF) => deputy(&[Fd, Int, reads::<termio>()]),
    is!(1: TIOCGWINSZ) => deputy(&[Fd, Int, overwrites::<winsize>()]),
    is!(1: TIOCSWINSZ) => deputy(&[Fd, Int, reads::<winsize>()]),
    is!(1: TIOCSTI) => deputy(&[Fd, Int, reads::<u8>()]),
    is!(1: TIOCEXCL, TIOCNXCL, TIOCNOTTY, TIOCSBRK, TIOCCBRK, TIOCVHANGUP) => deputy(&[Fd, Int]),
    is!(1: TCSBRK, TCSBRKP, TCXONC, TCFLSH, TIOCSCTTY, TIOCSIG, TIOCGPTPEER) => deputy(&[Fd, Int, Int]),
    is!(1: TIOCGPGRP, TIOCGSID, TIOCGPTN, TIOCGPTLCK, TIOCGPKT, TIOCGEXCL, TIOCGETD, TIOCGDEV, TIOCMGET,
        TIOCGSOFTCAR) => deputy(&[Fd, Int, overwrites::<i32>()]),
    is!(1: TIOCSPGRP, TIOCSPTLCK, TIOCPKT, TIOCSETD, TIOCMSET, TIOCMBIS, TIOCMBIC,
        TIOCSSOFTCAR) => deputy(&[Fd, Int, reads::<i32>()]),

    // Any descriptor.
    is!(1: FIOCLEX, FIONCLEX) => deputy(&[Fd, Int]),
    is!(1: FIONBIO, FIOASYNC) => deputy(&[Fd, Int, reads::<i32>()]),
    is!(1: FIONREAD, TIOCOUTQ) => deputy(&[Fd, Int, overwrites::<i32>()]),

    // Files and devices. The flags and the version are declared as `long` and handled as `int`.
    is!(1: FICLONE) => deputy(&[Fd, Int, Fd]),
    is!(1: FICLONERANGE) => deputy(&[Fd, Int, reads::<file_clone_range>()]),
    is!(1: FS_IOC_SETFLAGS) => deputy(&[Fd, Int, reads::<i32>()]),
    is!(1: FS_IOC_GETFLAGS, FIGETBSZ, BLKSSZGET, BLKPBSZGET, BLKROGET,
        RNDGETENTCNT) => deputy(&[Fd, Int, overwrites::<i32>()]),
    is!(1: FIBMAP) => deputy(&[Fd, Int, updates::<i32>()]),
    is!(1: FS_IOC_GETVERSION) => deputy(&[Fd, Int, updates::<u64>()]),
    is!(1: FIOQSIZE, BLKGETSIZE, BLKGETSIZE64) => deputy(&[Fd, Int, overwrites::<u64>()]),
    is!(1: FS_IOC_FSGETXATTR) => deputy(&[Fd, Int, overwrites::<fsxattr>()]),
    is!(1: FS_IOC_FSSETXATTR) => deputy(&[Fd, Int, reads::<fsxattr>()]),

    // Sockets and interfaces.
    is!(1: FIOSETOWN, SIOCSPGRP) => deputy(&[Fd, Int, reads::<i32>()]),
    is!(1: FIOGETOWN, SIOCGPGRP, SIOCATMARK, SIOCOUTQNSD) => deputy(&[Fd, Int, overwrites::<i32>()]),
    is!(1: SIOCGSTAMP_OLD, SIOCGSTAMPNS_OLD, SIOCGSTAMP_NEW,
        SIOCGSTAMPNS_NEW) => deputy(&[Fd, Int, overwrites::<timespec>()]),
    is!(1: SIOCGIFCONF) => deputy(&[Fd, Int, one(&INTERFACES)]),
    is!(1: SIOCGIFNAME, SIOCGIFINDEX, SIOCGIFFLAGS, SIOCGIFADDR, SIOCGIFDSTADDR, SIOCGIFBRDADDR, SIOCGIFNETMASK,
        SIOCGIFMETRIC, SIOCGIFMTU, SIOCGIFHWADDR, SIOCGIFMAP, SIOCGIFTXQLEN) => deputy(&[Fd, Int, updates::<ifreq>()]),
    else UNKNOWN_REQUEST,
};

// From linux/sockios.h and asm/sockios.h, which the bindings leave out.
const SIOCGSTAMP_OLD: u32 = 0x8906;
const SIOCGSTAMPNS_OLD: u32 = 0x8907;
const SIOCGSTAMP_NEW: u32 = 0x8010_8906;
const SIOCGSTAMPNS_NEW: u32 = 0x8010_8907;
const SIOCOUTQNSD: u32 = 0x894b;
