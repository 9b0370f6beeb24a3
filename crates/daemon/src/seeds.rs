//! The addresses of the peers that the settings name, through which a node first finds the cluster.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

/// How long a daemon that starts waits for the name server.
const PATIENCE: Duration = Duration::from_secs(2);

/// The address that leads to the first seed with a route. Names are passed over if their server is slow.
pub async fn source_towards_any(seeds: &[String]) -> Option<IpAddr> {
    let in_order = async {
        for seed in seeds {
            if let Some(source) = look_up(seed.clone()).await.and_then(source_towards) {
                return Some(source);
            }
        }
        None
    };
    let without_names = |_| seeds.iter().filter_map(|seed| parse_address(seed)).find_map(source_towards);
    tokio::time::timeout(PATIENCE, in_order).await.unwrap_or_else(without_names)
}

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
fn resolve(seed: &str) -> Option<SocketAddr> {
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
