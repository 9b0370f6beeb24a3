//! The addresses of the peers that the settings name, through which a node first finds the cluster.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

pub async fn look_up(seed: String) -> Option<SocketAddr> {
    match parse_address(&seed) {
        Some(address) => Some(address),
        None => tokio::task::spawn_blocking(move || resolve(&seed)).await.ok().flatten(),
    }
}

fn parse_address(seed: &str) -> Option<SocketAddr> {
    seed.parse().or_else(|_| seed.parse().map(|ip| SocketAddr::new(ip, roam_net::PORT))).ok()
}

/// May block, to look up a name.
pub fn resolve(seed: &str) -> Option<SocketAddr> {
    let look_up = || seed.to_socket_addrs().or_else(|_| (seed, roam_net::PORT).to_socket_addrs());
    let unfitness = |address: &SocketAddr| (source_towards(*address).is_none(), address.is_ipv6());
    parse_address(seed).or_else(|| look_up().ok()?.min_by_key(unfitness))
}

/// The address that packets to `peer` would come from. Nothing is sent.
pub fn source_towards(peer: SocketAddr) -> Option<IpAddr> {
    let socket = std::net::UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(peer).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
