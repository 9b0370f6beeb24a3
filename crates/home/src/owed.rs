//! What a thread is still owed by a call that was cut short for a reason it must not notice: a move, or a signal that
//! would have been ignored had nobody been tracing it.
//!
//! The thread is wound back to make the call again. Only on the way in and out are the arguments and the result changed,
//! so that the timeout is the time that is left and a transfer goes on where it stopped.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use roam_abi::cpu::{Registers, words_of};
use roam_abi::errno::{ERESTARTNOHAND, ERESTARTNOINTR};
use roam_abi::waits::{self, Form};
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::clock::monotonic_ns;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;
use rustix::net::sockopt::{self, Timeout};

const NS_PER_S: u64 = 1_000_000_000;
const NS_PER_MS: u64 = 1_000_000;
const NS_PER_US: u64 = 1_000;
/// The major number of /dev/zero and /dev/urandom, whose long reads look out for signals.
const MEMORY_DEVICES: u32 = 1;

#[derive(Clone, Copy, Debug, Default)]
pub struct Owed {
    pub deadline_ns: Option<u64>,
    /// Bytes already transferred.
    pub done: u64,
    /// When the timeout of the socket that it waits on ends.
    pub expiry_ns: Option<u64>,
}

/// What is known of the time at which a thread entered its call.
#[derive(Clone, Copy, Default)]
pub struct Entry {
    /// Of the latest call whose arguments held a timeout. The job's filter shows every such call.
    pub deadline_ns: Option<u64>,
    /// Of the present call. For one made natively, this is only when it was first interrupted.
    pub began_ns: Option<u64>,
    /// What the latest sleep found where it is to put the time left.
    time_left: [u8; 16],
}

impl Entry {
    /// For a thread that is entering a call.
    pub fn note(&mut self, thread: &Tracee, nr: u64, args: &[u64; 6]) {
        self.deadline_ns = deadline_ns(thread, nr, args);
        if let Some(address) = waits::time_left(nr, args) {
            thread.read_some(address, &mut self.time_left);
        }
    }

    /// A sleep that runs its course writes nothing, and programs that pass one structure twice rely on it.
    pub fn unwrite_time_left(&self, thread: &Tracee, nr: u64, args: &[u64; 6]) {
        if let Some(address) = waits::time_left(nr, args) {
            thread.write_some(address, &self.time_left);
        }
    }
}

/// A call that is running with changed arguments.
pub struct Resumed {
    nr: u64,
    args: [u64; 6],
    done: u64,
    /// For a transfer, the bytes that this go asked for.
    asked: u64,
    pub expiry_ns: Option<u64>,
    pub is_expired: bool,
}

/// When the relative timeout of the call that a thread is entering ends.
fn deadline_ns(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Option<u64> {
    let timeout = waits::timeout(nr, args)?;
    let span_ns = match (timeout.form, args[timeout.arg]) {
        (Form::Millis, ms) => u64::from(ms as u32) * NS_PER_MS,
        (form, address) => {
            let [seconds, fraction] = thread.read_words(address).ok()?;
            let unit_ns = if form == Form::UpdatedTimeval { NS_PER_US } else { 1 };
            seconds.saturating_mul(NS_PER_S).saturating_add(fraction.saturating_mul(unit_ns))
        }
    };
    Some(monotonic_ns().saturating_add(span_ns))
}

impl Owed {
    /// What a stopped thread is owed, if anything.
    pub fn of(thread: &Tracee, registers: &Registers, entry: Entry) -> Option<Self> {
        let (nr, args, result) = (registers.call()?, registers.args(), registers.result());
        let expiry_ns = || Some(entry.began_ns?.saturating_add(socket_timeout_ns(thread, nr, &args)?));
        if result > 0 {
            let is_short =
                rest_of_transfer(thread, nr, args, result as u64).is_some() && waits_for_all(thread, nr, &args);
            return is_short.then(|| Self { deadline_ns: None, done: result as u64, expiry_ns: expiry_ns() });
        }
        // Only an interruption makes a sleep find out that it has nowhere to put the time left.
        let is_sleep_cut = || waits::time_left(nr, &args).is_some() && deadline_ns(thread, nr, &args).is_some();
        let is_interrupted = is_restart(result) && result != -ERESTARTNOINTR
            || result == EINTR && nr != libc::SYS_close as u64
            || result == -i64::from(libc::EFAULT) && is_sleep_cut();
        is_interrupted.then(|| {
            let deadline_ns = waits::timeout(nr, &args).and_then(|timeout| match timeout.form {
                Form::Millis | Form::Timespec => entry.deadline_ns,
                Form::UpdatedTimespec | Form::UpdatedTimeval => deadline_ns(thread, nr, &args),
            });
            Self { deadline_ns, done: 0, expiry_ns: expiry_ns() }
        })
    }

    /// The result of call `nr`, if its socket's timeout has ended.
    pub fn expired(&self, nr: u64) -> Option<i64> {
        let error = if nr == libc::SYS_connect as u64 { libc::EINPROGRESS } else { libc::EAGAIN };
        let result = if self.done > 0 { self.done as i64 } else { -i64::from(error) };
        (self.expiry_ns? <= monotonic_ns()).then_some(result)
    }

    /// Changes the call that the thread is entering into what is left of it.
    pub fn enter(self, thread: &Tracee) -> io::Result<Resumed> {
        let mut registers = thread.registers()?;
        let (nr, mut args) = (registers.orig_rax, registers.args());
        let mut resumed = Resumed { nr, args, done: self.done, asked: 0, expiry_ns: self.expiry_ns, is_expired: false };
        if let (Some(deadline_ns), Some(timeout)) = (self.deadline_ns, waits::timeout(nr, &args)) {
            let (left_ns, arg) = (deadline_ns.saturating_sub(monotonic_ns()), &mut args[timeout.arg]);
            let (seconds, ns) = (left_ns / NS_PER_S, left_ns % NS_PER_S);
            // If the program's memory refuses the new value, the old timeout is late but never early.
            let put = |address, fraction| thread.write_words(address, &[seconds, fraction]).is_ok();
            match timeout.form {
                Form::Millis => *arg = left_ns.div_ceil(NS_PER_MS),
                Form::Timespec if put(registers.spare_stack(16), ns) => *arg = registers.spare_stack(16),
                Form::Timespec => {}
                Form::UpdatedTimespec => drop(put(*arg, ns)),
                Form::UpdatedTimeval => drop(put(*arg, ns.div_ceil(NS_PER_US))),
            }
        } else if self.done > 0 {
            let nothing = Rest { nr: libc::SYS_sched_yield, args, len: u64::MAX };
            let rest = rest_of_transfer(thread, nr, args, self.done).unwrap_or(nothing);
            (registers.orig_rax, args, resumed.asked) = (rest.nr as u64, rest.args, rest.len);
        }
        registers.set_args(args);
        thread.set_registers(registers)?;
        Ok(resumed)
    }
}

impl Resumed {
    /// Shows the thread that is leaving the call its own arguments, and the whole result.
    /// Returns true if there is another buffer to go on with.
    pub fn leave(self, thread: &Tracee) -> io::Result<bool> {
        let mut registers = thread.registers()?;
        let result = registers.result();
        if registers.call().is_none() || self.done == 0 && registers.orig_rax != self.nr {
            return Ok(false);
        }
        registers.orig_rax = self.nr;
        registers.set_args(self.args);
        if self.done > 0 {
            registers.rax = self.done + result.max(0) as u64;
            if result <= 0 && !is_restart(result) && result != EINTR {
                // The transfer has ended by itself, so later stops must not take it up again.
                registers = registers.outside_call();
            }
        } else if result == EINTR {
            // If another thread takes the signal that woke this one, there is no further stop at which to hide it.
            registers.rax = -ERESTARTNOHAND as u64;
        }
        thread.set_registers(registers)?;
        Ok(self.done > 0 && result as u64 == self.asked && Owed::of(thread, &registers, Entry::default()).is_some())
    }
}

/// What is owed, on its way between a process and its deputy, who make the same call with different buffers.
pub struct Remainder {
    owed: Owed,
    /// What the call has written so far.
    received: Vec<u8>,
}

impl Remainder {
    /// From a thread that is wound back to before the call.
    pub fn take(owed: Owed, thread: &Tracee) -> io::Result<Self> {
        let received = output(&thread.registers()?, owed).map(|(address, len)| thread.read(address, len));
        Ok(Self { owed, received: received.transpose()?.unwrap_or_default() })
    }

    /// To a thread that is about to make the call.
    pub fn give(self, thread: &Tracee) -> io::Result<Owed> {
        output(&thread.registers()?, self.owed).inspect(|(address, _)| drop(thread.write(*address, &self.received)));
        Ok(self.owed)
    }
}

/// The address and length of what a transfer has written to memory.
fn output(before_call: &Registers, owed: Owed) -> Option<(u64, usize)> {
    match before_call.rax as i64 {
        _ if owed.done == 0 => None,
        libc::SYS_read | libc::SYS_recvfrom | libc::SYS_getdents64 => Some((before_call.rsi, owed.done as usize)),
        libc::SYS_sendfile if before_call.rdx != 0 => Some((before_call.rdx, size_of::<libc::off_t>())),
        _ => None,
    }
}

struct Rest {
    nr: i64,
    args: [u64; 6],
    len: u64,
}

/// A call that transfers the rest of the buffer in which byte `done` lies.
fn rest_of_transfer(thread: &Tracee, nr: u64, mut args: [u64; 6], done: u64) -> Option<Rest> {
    let (nr, buffer) = match nr as i64 {
        nr @ (libc::SYS_write | libc::SYS_read | libc::SYS_sendto | libc::SYS_recvfrom) => (nr, 1),
        libc::SYS_getdents64 => (libc::SYS_getdents64, 1),
        libc::SYS_getrandom => (libc::SYS_getrandom, 0),
        libc::SYS_sendfile => {
            // The kernel has moved the offset on by itself.
            args[3] = args[3].checked_sub(done).filter(|len| *len > 0)?;
            return Some(Rest { nr: libc::SYS_sendfile, args, len: args[3] });
        }
        nr @ (libc::SYS_writev | libc::SYS_sendmsg) => {
            let [_, _, vector, count] =
                if nr == libc::SYS_writev { [0, 0, args[1], args[2]] } else { thread.read_words(args[1]).ok()? };
            let vector = thread.read(vector, count.min(libc::UIO_MAXIOV as u64) as usize * 16).ok()?;
            let (mut words, mut skipped) = (words_of(&vector), 0u64);
            let (start, len) = std::iter::from_fn(|| words.next().zip(words.next())).find_map(|(start, len)| {
                let into = done - skipped;
                skipped = skipped.saturating_add(len);
                (into < len).then(|| (start.wrapping_add(into), len - into))
            })?;
            let nr = if nr == libc::SYS_writev { libc::SYS_write } else { libc::SYS_sendto };
            return Some(Rest { nr, args: [args[0], start, len, args[2], 0, 0], len });
        }
        _ => return None,
    };
    let len = args[buffer + 1].checked_sub(done).filter(|len| *len > 0)?;
    (args[buffer], args[buffer + 1]) = (args[buffer].wrapping_add(done), len);
    Some(Rest { nr, args, len })
}

/// Whether this transfer, left alone, returns only when it is complete.
fn waits_for_all(thread: &Tracee, nr: u64, args: &[u64; 6]) -> bool {
    let (tid, descriptor) = (thread.tid(), args[0] as i32);
    let flags = match nr as i64 {
        libc::SYS_getrandom | libc::SYS_getdents64 => return true,
        libc::SYS_sendto | libc::SYS_recvfrom => args[3] as i32,
        libc::SYS_sendmsg => args[2] as i32,
        _ => 0,
    };
    let Ok(file) = fs::metadata(format!("/proc/{tid}/fd/{descriptor}")) else { return false };
    let blocks = || {
        let open_flags =
            Fields::of(tid, &format!("fdinfo/{descriptor}")).map_or(u64::MAX, |info| info.number("flags", 8));
        open_flags as i32 & libc::O_NONBLOCK == 0 && flags & libc::MSG_DONTWAIT == 0
    };
    let kind = file.file_type();
    match nr as i64 {
        libc::SYS_read => kind.is_char_device() && libc::major(file.rdev()) == MEMORY_DEVICES,
        libc::SYS_sendfile => kind.is_file() || kind.is_socket() && blocks(),
        libc::SYS_recvfrom => {
            flags & (libc::MSG_WAITALL | libc::MSG_PEEK) == libc::MSG_WAITALL && blocks() && is_stream(tid, descriptor)
        }
        _ => (kind.is_fifo() || kind.is_socket() || kind.is_char_device()) && blocks(),
    }
}

fn is_stream(tid: i32, descriptor: i32) -> bool {
    socket(tid, descriptor).is_some_and(|socket| sockopt::socket_type(socket) == Ok(rustix::net::SocketType::STREAM))
}

fn socket_timeout_ns(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Option<u64> {
    let direction = match nr as i64 {
        libc::SYS_read | libc::SYS_readv | libc::SYS_accept | libc::SYS_accept4 => Timeout::Recv,
        libc::SYS_recvfrom | libc::SYS_recvmsg | libc::SYS_recvmmsg => Timeout::Recv,
        libc::SYS_write | libc::SYS_writev | libc::SYS_connect | libc::SYS_sendfile => Timeout::Send,
        libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg => Timeout::Send,
        _ => return None,
    };
    sockopt::socket_timeout(socket(thread.tid(), args[0] as i32)?, direction).ok()??.as_nanos().try_into().ok()
}

/// A duplicate of the descriptor, if it is a socket.
fn socket(tid: i32, descriptor: i32) -> Option<OwnedFd> {
    fs::metadata(format!("/proc/{tid}/fd/{descriptor}")).ok().filter(|file| file.file_type().is_socket())?;
    roam_os::sandbox::borrow_descriptor(Fields::of(tid, "status").ok()?.number("Tgid", 10) as i32, descriptor).ok()
}
