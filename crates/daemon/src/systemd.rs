//! The little that the daemon and `roam join` have to say to systemd. None of it is needed without.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

const UNIT: &str = "roam.service";
const PATIENCE: Timespec = Timespec { tv_sec: 5, tv_nsec: 0 };

/// Lets `systemctl start` return, which it otherwise does with the daemon's failure.
pub fn say_ready() {
    notify("READY=1", None);
}

/// systemd keeps a copy until the unit is stopped, and starts each later daemon with it.
pub fn store_socket(name: &str, socket: BorrowedFd) {
    notify(&format!("FDSTORE=1\nFDPOLL=0\nFDNAME={name}"), Some(socket));
}

/// Waits until systemd has closed its copy, which might be in the way of a new socket.
pub fn forget_socket(name: &str) {
    notify(&format!("FDSTOREREMOVE=1\nFDNAME={name}"), None);
    let Ok((closed, barrier)) = io::pipe() else { return };
    notify("BARRIER=1", Some(barrier.as_fd()));
    drop(barrier);
    let _ = poll(&mut [PollFd::new(&closed, PollFlags::IN)], Some(&PATIENCE));
}

fn notify(message: &str, descriptor: Option<BorrowedFd>) {
    let Ok(name) = std::env::var("NOTIFY_SOCKET") else { return };
    let send = || {
        let socket = UnixDatagram::unbound()?;
        let address =
            name.strip_prefix('@').map_or_else(|| SocketAddr::from_pathname(&name), SocketAddr::from_abstract_name);
        socket.connect_addr(&address?)?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if descriptor.is_some() {
            control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
        }
        io::Result::Ok(sendmsg(&socket, &[IoSlice::new(message.as_bytes())], &mut control, SendFlags::empty())?)
    };
    if let Err(error) = send() {
        tracing::warn!(%error, "telling systemd {message:?}");
    }
}

/// Starts the daemon anew if it is systemd's to run, and then says whether that went well.
pub fn start_daemon() -> Option<bool> {
    let systemctl =
        |words: &[&str]| Command::new("systemctl").args(words).arg(UNIT).status().is_ok_and(|end| end.success());
    (is_running() && systemctl(&["--quiet", "is-enabled"])).then(|| systemctl(&["restart"]))
}

pub fn is_running() -> bool {
    Path::new("/run/systemd/system").exists()
}
