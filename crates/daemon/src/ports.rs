//! The node's TCP and UDP ports, which are never left free for a user to take.
//!
//! A reload passes the sockets on across its `exec`. For a restart or a crash, systemd keeps copies of them.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::{Result, anyhow};
use rustix::io::{FdFlags, fcntl_setfd, ioctl_fionbio};
use rustix::net::{AddressFamily, SocketFlags, SocketType, getsockname, listen, socket_with, sockopt};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{Settings, systemd, trouble};

pub struct Ports {
    peers: OwnedFd,
    /// By this the node reaches itself, if `peers` is bound to one address, which it may lose.
    loopback: Option<OwnedFd>,
    gossip: OwnedFd,
    metrics: Option<OwnedFd>,
}

type Port = (SocketType, SocketAddr);

impl Ports {
    /// Binds those that are not among the `inherited` descriptors, and closes the rest of these.
    pub fn open(settings: &Settings, inherited: Vec<OwnedFd>) -> Result<Ports> {
        let address = settings.listening_address();
        let (peers, gossip) = ((SocketType::STREAM, address), (SocketType::DGRAM, address));
        let metrics = settings.metrics().map(|address| (SocketType::STREAM, address));
        let is_bound = !address.ip().is_unspecified() && !address.ip().is_loopback();
        let loopback = is_bound.then(|| (SocketType::STREAM, (Ipv4Addr::LOCALHOST, address.port()).into()));
        let mut kept = Vec::new();
        for socket in inherited {
            match port_of(&socket) {
                Some(port) if [Some(peers), Some(gossip), loopback, metrics].contains(&Some(port)) => {
                    kept.push((port, socket))
                }
                Some(port) => systemd::forget_socket(&name(port)),
                None => {}
            }
        }
        let mut open = |port: Port, key| {
            let inherited = kept.extract_if(.., |(other, _)| *other == port).next();
            let socket = inherited.map_or_else(|| bind(port), |(_, socket)| Ok(socket));
            let socket = socket.and_then(|socket| Ok(ioctl_fionbio(&socket, true).map(|()| socket)?));
            let socket = socket.map_err(|error| anyhow!(trouble::listening(transport(port), port.1, key, &error)))?;
            systemd::store_socket(&name(port), socket.as_fd());
            anyhow::Ok(socket)
        };
        Ok(Ports {
            peers: open(peers, "port")?,
            gossip: open(gossip, "port")?,
            loopback: loopback.and_then(|port| open(port, "port").inspect_err(|error| tracing::warn!("{error}")).ok()),
            // A node that cannot be watched is still of use, so the daemon goes on without.
            metrics: metrics.and_then(|port| {
                open(port, "metrics").inspect_err(|error| tracing::error!("there are no metrics: {error}")).ok()
            }),
        })
    }

    pub fn peers(&self) -> io::Result<tokio::net::TcpListener> {
        listener(&self.peers)
    }

    pub fn loopback(&self) -> io::Result<Option<tokio::net::TcpListener>> {
        self.loopback.as_ref().map(listener).transpose()
    }

    pub fn gossip(&self) -> io::Result<tokio::net::UdpSocket> {
        tokio::net::UdpSocket::from_std(self.gossip.try_clone()?.into())
    }

    pub fn metrics(&self) -> io::Result<Option<tokio::net::TcpListener>> {
        self.metrics.as_ref().map(listener).transpose()
    }

    /// To be called just before the `exec`, since any child would inherit them too.
    pub fn pass_on(&self) -> io::Result<()> {
        let sockets =
            [&self.peers, &self.gossip].into_iter().chain(&self.loopback).chain(&self.metrics).map(AsFd::as_fd);
        sockets.into_iter().try_for_each(|socket: BorrowedFd| Ok(fcntl_setfd(socket, FdFlags::empty())?))
    }
}

/// The ports of the daemon that listens on this local socket.
pub fn of_daemon(socket: &Path) -> io::Result<Vec<u16>> {
    let pid = sockopt::socket_peercred(UnixStream::connect(socket)?)?.pid;
    let (daemon, mut ports) = (pidfd_open(pid, PidfdFlags::empty())?, Vec::new());
    for entry in std::fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero()))?.flatten() {
        if entry.path().read_link().is_ok_and(|target| target.to_string_lossy().starts_with("socket:"))
            && let Ok(number) = entry.file_name().to_string_lossy().parse()
            && let Ok(socket) = pidfd_getfd(&daemon, number, PidfdGetfdFlags::empty())
        {
            ports.extend(port_of(&socket).map(|(_, address)| address.port()));
        }
    }
    if ports.is_empty() { Err(io::Error::other("the daemon's sockets cannot be seen")) } else { Ok(ports) }
}

fn bind((kind, address): Port) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
    if address.is_ipv6() {
        // Whatever net.ipv6.bindv6only says.
        sockopt::set_ipv6_v6only(&socket, false)?;
    }
    sockopt::set_socket_reuseaddr(&socket, kind == SocketType::STREAM)?;
    rustix::net::bind(&socket, &address)?;
    if kind == SocketType::STREAM {
        // The longest queue that the kernel allows: a connection that finds it full tries again only after a second.
        listen(&socket, i32::MAX)?;
    }
    Ok(socket)
}

fn listener(socket: &OwnedFd) -> io::Result<tokio::net::TcpListener> {
    tokio::net::TcpListener::from_std(socket.try_clone()?.into())
}

fn port_of(socket: &OwnedFd) -> Option<Port> {
    Some((sockopt::socket_type(socket).ok()?, getsockname(socket).ok()?.try_into().ok()?))
}

fn transport((kind, _): Port) -> &'static str {
    if kind == SocketType::DGRAM { "UDP" } else { "TCP" }
}

/// systemd allows no colon in it.
fn name(port: Port) -> String {
    format!("{}-{}", transport(port), port.1).replace(':', "-")
}
