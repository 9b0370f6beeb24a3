//! The requests that a relay makes of a terminal.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use rustix::fs::{Mode, OFlags, major, minor};
use rustix::io::{Errno, ioctl_fionread};
use rustix::process::Pid;

/// Half of what a terminal holds. A full one drops keys without a word, and has more waiting that would get in front.
const MOST_RETYPED_BYTES: usize = 2048;
const PSEUDO_TERMINALS: u32 = 136;

/// The kernel's `termios`.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Modes {
    input: u32,
    output: u32,
    control: u32,
    local: u32,
    discipline: u8,
    keys: [u8; 19],
}

impl Modes {
    /// Only those that two terminals can have in common: not the line's own, nor EXTPROC. Nor OLCUC, which would change the
    /// output after it has been filtered.
    pub fn of(terminal: impl AsFd) -> io::Result<Self> {
        let all = Self::all_of(terminal)?.without(libc::EXTPROC);
        Ok(Self { control: 0, discipline: 0, output: all.output & !libc::OLCUC, ..all })
    }

    fn all_of(terminal: impl AsFd) -> io::Result<Self> {
        // SAFETY: this is the structure that the request fills.
        unsafe { ioctl(terminal, libc::TCGETS, Self::default()) }
    }

    /// With EXTPROC, a pseudo-terminal passes its input on as it comes, and tells its master whenever its modes are set.
    pub fn set(self, terminal: impl AsFd, with_extproc: bool) -> io::Result<()> {
        let Self { control, discipline, local, .. } = Self::all_of(&terminal)?;
        let local = self.local | if with_extproc { libc::EXTPROC } else { local & libc::EXTPROC };
        // SAFETY: this is the structure that the request reads.
        unsafe { ioctl(terminal, libc::TCSETS, Self { control, discipline, local, ..self }) }.map(drop)
    }

    pub fn has_lines(self) -> bool {
        self.local & libc::ICANON != 0
    }

    pub fn is_utf8(self) -> bool {
        self.input & libc::IUTF8 != 0
    }

    /// Whether Ctrl-C throws away what has been typed.
    pub fn flushes(self) -> bool {
        self.local & libc::NOFLSH == 0
    }

    /// Whether the same keys make the same line in both.
    pub fn edits_like(self, other: Self) -> bool {
        let [own, other] = [self, other].map(|it| Self { output: 0, ..it.without(libc::ECHO | libc::ECHONL) });
        own == other
    }

    fn without(self, local: u32) -> Self {
        Self { local: self.local & !local, ..self }
    }

    pub fn adds_returns(self) -> bool {
        self.output & (libc::OPOST | libc::ONLCR) == libc::OPOST | libc::ONLCR
    }

    pub fn end_of_file(self) -> u8 {
        self.keys[libc::VEOF]
    }
}

pub fn has_extproc(terminal: impl AsFd) -> io::Result<bool> {
    Modes::all_of(terminal).map(|all| all.local & libc::EXTPROC != 0)
}

/// Its device's number, even if it was opened as `/dev/tty`.
pub fn device(terminal: impl AsFd) -> io::Result<u32> {
    // SAFETY: the request writes one such number.
    unsafe { ioctl(terminal, libc::TIOCGDEV, 0u32) }
}

/// Whether this process is in the foreground. It fails unless that is its controlling terminal.
pub fn is_in_front(terminal: impl AsFd) -> io::Result<bool> {
    // SAFETY: the request writes one PID.
    unsafe { ioctl(terminal, libc::TIOCGPGRP, 0).map(|group: i32| group == own_group()) }
}

/// It is 0 for a group of another PID namespace.
pub fn own_group() -> i32 {
    // SAFETY: it takes nothing.
    unsafe { libc::getpgrp() }
}

/// `tcsetpgrp`, with the kernel's own check that this process still has the foreground, which a blocked SIGTTOU turns off.
pub fn pass_foreground(terminal: BorrowedFd, group: Pid) -> rustix::io::Result<()> {
    let outcome = crate::inherit::interrupted_by(libc::SIGTTOU, || rustix::termios::tcsetpgrp(terminal, group));
    outcome.map_err(|error| if error == Errno::INTR { Errno::PERM } else { error })
}

/// The terminal under its own name, even if it was opened as `/dev/tty`, which all terminals have in common.
pub fn open_device(terminal: impl AsFd) -> io::Result<OwnedFd> {
    let device = u64::from(device(terminal)?);
    let path = match (major(device), minor(device)) {
        (PSEUDO_TERMINALS, number) => format!("/dev/pts/{number}"),
        (major, minor) => format!("/dev/char/{major}:{minor}"),
    };
    Ok(rustix::fs::open(path, OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?)
}

/// Whether some process waits in a `read`. It holds a lock meanwhile, which a read of nothing tries for if it must not block.
pub fn has_reader(terminal: impl AsFd) -> bool {
    rustix::io::read(terminal, &mut [0u8; 0]) == Err(Errno::AGAIN)
}

/// Puts a line that was read from the controlling terminal back in front of what has been typed since. Many kernels refuse that.
/// After an error the input may be garbled, and has to be thrown away.
pub fn put_back(terminal: BorrowedFd, line: &[u8]) -> io::Result<()> {
    let modes = Modes::of(terminal)?;
    let outcome = retype(terminal, modes.without(libc::ECHO | libc::ECHONL), line);
    modes.set(terminal, false).and(outcome)
}

fn retype(terminal: BorrowedFd, silent: Modes, line: &[u8]) -> io::Result<()> {
    // Only so can a line be read that is not finished.
    silent.without(libc::ICANON).set(terminal, false)?;
    let mut later = vec![0; ioctl_fionread(terminal)? as usize];
    let count = if later.is_empty() { 0 } else { rustix::io::read(terminal, &mut later)? };
    let text = [line, &later[..count]].concat();
    // A key that was quoted would now edit the line.
    let has_controls = text.iter().any(|byte| byte.is_ascii_control() && !b"\t\n".contains(byte));
    if has_controls || !line.ends_with(b"\n") || text.len() > MOST_RETYPED_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    silent.set(terminal, false)?;
    for byte in &text {
        // SAFETY: the request reads one byte.
        unsafe { ioctl(terminal, libc::TIOCSTI, *byte) }?;
    }
    // The kernel counts only whole lines. Keys that have come in between, as of a long paste, change the count.
    let whole = text.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
    if ioctl_fionread(terminal)? == whole as u64 { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

/// The master of a new pseudo-terminal, and its slave's number. Each read of it begins with a byte of `TIOCPKT` flags.
pub fn open_master() -> io::Result<(OwnedFd, u32)> {
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let master = rustix::fs::open("/dev/ptmx", flags, Mode::empty())?;
    // SAFETY: each request reads or writes one such number.
    let number = unsafe {
        ioctl(&master, libc::TIOCSPTLCK, 0i32)?;
        ioctl(&master, libc::TIOCPKT, 1i32)?;
        ioctl(&master, libc::TIOCGPTN, 0u32)?
    };
    Ok((master, number))
}

pub fn open_slave(master: impl AsFd, flags: OFlags) -> io::Result<OwnedFd> {
    let flags = (flags | OFlags::NOCTTY | OFlags::CLOEXEC).bits();
    // SAFETY: the request takes no pointer, and its result is a new descriptor.
    unsafe {
        let slave = crate::check(libc::ioctl(master.as_fd().as_raw_fd(), libc::TIOCGPTPEER, flags).into())?;
        Ok(OwnedFd::from_raw_fd(slave as i32))
    }
}

/// # Safety
/// The request must read or write one `T` at most.
unsafe fn ioctl<T>(terminal: impl AsFd, request: libc::Ioctl, mut value: T) -> io::Result<T> {
    // SAFETY: the caller has seen to it that `value` is large enough.
    crate::check(unsafe { libc::ioctl(terminal.as_fd().as_raw_fd(), request, &raw mut value) }.into()).map(|_| value)
}

/// Returns the flags of the master's packets, and their output. That does not end between a return and its newline.
pub fn read_master(master: BorrowedFd) -> io::Result<(u8, Vec<u8>)> {
    const PACKET_BYTES: usize = 1 + 4096;
    let (mut packet, mut flags, mut output) = ([0; PACKET_BYTES], 0, Vec::new());
    for room in std::iter::once(PACKET_BYTES).chain([2; 16]) {
        match rustix::io::read(master, &mut packet[..room]) {
            Ok(0) | Err(Errno::AGAIN) => break,
            Err(_) if !output.is_empty() => break,
            count => output.extend(&packet[1..count?]),
        }
        flags |= packet[0];
        if output.last() != Some(&b'\r') {
            break;
        }
        // The kernel may have passed on a return while its writer has yet to queue the newline. This request waits for the
        // writer's lock, and the next read for the queue. A job that keeps the slave to itself only spoils its own output.
        let _ = open_slave(master, OFlags::RDONLY | OFlags::NONBLOCK).map(ioctl_fionread);
    }
    Ok((flags, output))
}
