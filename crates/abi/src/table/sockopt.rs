//! The socket options that the deputy sets and gets.
//!
//! Nearly every option is a flat buffer, but a few hold pointers (filters, firewall tables, zero-copy receive) or count
//! their length in other units. So the flat ones are listed, and the rest go home.

use linux_raw_sys::net::*;

use super::words::*;

const SOL_TCP: u32 = 6;
const SOL_ICMPV6: u32 = 58;
const UDP_CORK: u32 = 1;
const UDP_NO_CHECK6_TX: u32 = 101;
const UDP_NO_CHECK6_RX: u32 = 102;
const UDP_SEGMENT: u32 = 103;
const UDP_GRO: u32 = 104;
const SOL_UDPLITE: u32 = 136;

/// `sock_fprog`: a count of 8-byte instructions and a pointer to them.
const PROGRAM: Record = Record::of::<[u64; 2]>(&[(8, In(field(0, Width::Short).items::<u64>()))]);

macro_rules! flat_options {
    ($flat:expr) => {
        cases! {
            is!(1: SOL_SOCKET) => cases! {
                is!(2: SO_DEBUG, SO_REUSEADDR, SO_TYPE, SO_ERROR, SO_DONTROUTE, SO_BROADCAST, SO_SNDBUF, SO_RCVBUF,
                    SO_SNDBUFFORCE, SO_RCVBUFFORCE, SO_KEEPALIVE, SO_OOBINLINE, SO_NO_CHECK, SO_PRIORITY, SO_LINGER,
                    SO_BSDCOMPAT, SO_REUSEPORT, SO_PASSCRED, SO_PEERCRED, SO_RCVLOWAT, SO_SNDLOWAT, SO_RCVTIMEO_OLD,
                    SO_SNDTIMEO_OLD, SO_RCVTIMEO_NEW, SO_SNDTIMEO_NEW, SO_BINDTODEVICE, SO_BINDTOIFINDEX,
                    SO_DETACH_FILTER, SO_LOCK_FILTER, SO_PEERNAME, SO_ACCEPTCONN, SO_PEERSEC, SO_PASSSEC, SO_MARK,
                    SO_PROTOCOL, SO_DOMAIN, SO_RXQ_OVFL, SO_PEEK_OFF, SO_BUSY_POLL, SO_MAX_PACING_RATE,
                    SO_INCOMING_CPU, SO_MEMINFO, SO_COOKIE, SO_PEERGROUPS, SO_ZEROCOPY, SO_TIMESTAMP_OLD,
                    SO_TIMESTAMPNS_OLD, SO_TIMESTAMPING_OLD, SO_TIMESTAMP_NEW, SO_TIMESTAMPNS_NEW,
                    SO_TIMESTAMPING_NEW, SO_RESERVE_MEM, SO_PASSPIDFD, SO_PEERPIDFD) => $flat,
                else UNKNOWN_REQUEST,
            },
            is!(1: SOL_TCP) => cases! {
                is!(2: TCP_NODELAY, TCP_MAXSEG, TCP_CORK, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT, TCP_SYNCNT,
                    TCP_LINGER2, TCP_DEFER_ACCEPT, TCP_WINDOW_CLAMP, TCP_INFO, TCP_QUICKACK, TCP_CONGESTION,
                    TCP_THIN_LINEAR_TIMEOUTS, TCP_USER_TIMEOUT, TCP_FASTOPEN, TCP_FASTOPEN_CONNECT, TCP_NOTSENT_LOWAT,
                    TCP_INQ, TCP_ULP) => $flat,
                else UNKNOWN_REQUEST,
            },
            is!(1: SOL_IP) => cases! {
                is!(2: IP_TOS, IP_TTL, IP_HDRINCL, IP_OPTIONS, IP_RECVOPTS, IP_RETOPTS, IP_PKTINFO, IP_MTU_DISCOVER,
                    IP_RECVERR, IP_RECVTTL, IP_RECVTOS, IP_MTU, IP_FREEBIND, IP_TRANSPARENT, IP_RECVORIGDSTADDR,
                    IP_MINTTL, IP_BIND_ADDRESS_NO_PORT, IP_MULTICAST_IF, IP_MULTICAST_TTL, IP_MULTICAST_LOOP,
                    IP_MULTICAST_ALL, IP_ADD_MEMBERSHIP, IP_DROP_MEMBERSHIP, IP_ADD_SOURCE_MEMBERSHIP,
                    IP_DROP_SOURCE_MEMBERSHIP, MCAST_JOIN_GROUP, MCAST_LEAVE_GROUP) => $flat,
                else UNKNOWN_REQUEST,
            },
            is!(1: SOL_IPV6) => cases! {
                is!(2: IPV6_V6ONLY, IPV6_CHECKSUM, IPV6_UNICAST_HOPS, IPV6_MULTICAST_IF, IPV6_MULTICAST_HOPS,
                    IPV6_MULTICAST_LOOP, IPV6_MULTICAST_ALL, IPV6_ADD_MEMBERSHIP, IPV6_DROP_MEMBERSHIP, IPV6_MTU,
                    IPV6_MTU_DISCOVER, IPV6_RECVERR, IPV6_RECVPKTINFO, IPV6_PKTINFO, IPV6_RECVHOPLIMIT,
                    IPV6_RECVHOPOPTS, IPV6_RECVRTHDR, IPV6_RECVDSTOPTS, IPV6_RECVPATHMTU, IPV6_DONTFRAG,
                    IPV6_RECVTCLASS, IPV6_TCLASS, IPV6_FLOWINFO_SEND, MCAST_JOIN_GROUP, MCAST_LEAVE_GROUP) => $flat,
                else UNKNOWN_REQUEST,
            },
            is!(1: SOL_UDP) => cases! {
                is!(2: UDP_CORK, UDP_NO_CHECK6_TX, UDP_NO_CHECK6_RX, UDP_SEGMENT, UDP_GRO) => $flat,
                else UNKNOWN_REQUEST,
            },
            is!(1: SOL_UDPLITE, SOL_ICMPV6, SOL_NETLINK) => $flat,
            else UNKNOWN_REQUEST,
        }
    };
}

const SET_FLAT: Rule<Entry> = flat_options!(deputy(&[Fd, Int, Int, In(int(4)), Int]));

pub(super) const SETSOCKOPT: Rule<Entry> = cases! {
    is!(2: SO_ATTACH_FILTER, SO_ATTACH_REUSEPORT_CBPF) => cases! {
        is!(1: SOL_SOCKET) => deputy(&[Fd, Int, Int, one(&PROGRAM), Int]),
        // At other levels these two numbers are other options.
        is!(1: SOL_IPV6) => deputy(&[Fd, Int, Int, In(int(4)), Int]),
        else UNKNOWN_REQUEST,
    },
    else SET_FLAT,
};

pub(super) const GETSOCKOPT: Rule<Entry> =
    flat_options!(deputy(&[Fd, Int, Int, Overwrite(int_at(4), Written::Counted), updates::<i32>()]));
