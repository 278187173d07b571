//! The operating system's side: one port number, for UDP and TCP.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::udp::Udp;
use crate::session::DATAGRAM_LEN_MAX;
use crate::wire::canonical;

/// The system may grant less.
const UDP_BUFFER_LEN: usize = 4 << 20;
/// Holds a fifth of a second of a busy gateway's replies, since the kernel counts about a kilobyte for each.
pub const GATEWAY_RECEIVE_BUFFER_LEN: usize = 32 << 20;
/// Fits 1,280 bytes under IPv6, so that a narrow path needs no ICMP.
const SEGMENT_LEN_MAX: u32 = 1220;
/// macOS refuses longer ones by default.
const LOOPBACK_DATAGRAM_LEN_MAX: usize = if cfg!(target_os = "linux") { 60_000 } else { 9000 };

pub struct Sockets {
    pub udp: Udp,
    pub local: SocketAddr,
    pub loopback_datagram_len_max: usize,
}

/// Peers learn a node's address from what it sends. A temporary one (RFC 8981) changes daily, and no firewall is open to it.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no socket library wraps this option")]
fn prefer_stable_address(socket: &impl AsRawFd) -> io::Result<()> {
    let (option, value) = (libc::IPV6_ADDR_PREFERENCES, libc::IPV6_PREFER_SRC_PUBLIC);
    let (pointer, len) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IPV6, option, pointer, len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn prefer_stable_address(_: &impl AsRawFd) -> io::Result<()> {
    Ok(())
}

fn unbound(addr: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(addr), kind, None)?;
    if addr.is_ipv6() {
        socket.set_only_v6(false)?;
        prefer_stable_address(&socket)?;
    }
    socket.set_reuse_address(kind == Type::STREAM)?;
    if kind == Type::STREAM {
        socket.set_tcp_mss(SEGMENT_LEN_MAX)?;
    }
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn bound(addr: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = unbound(addr, kind)?;
    socket.bind(&addr.into())?;
    Ok(socket)
}

impl Sockets {
    pub fn bind(listen: SocketAddr, is_gateway: bool) -> io::Result<(Sockets, TcpListener)> {
        // A port that is free for TCP may be taken for UDP.
        let mut tries_left = if listen.port() == 0 { 32 } else { 0 };
        loop {
            match Sockets::bind_once(listen, is_gateway) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && tries_left > 0 => tries_left -= 1,
                result => return result,
            }
        }
    }

    fn bind_once(listen: SocketAddr, is_gateway: bool) -> io::Result<(Sockets, TcpListener)> {
        let tcp = bound(listen, Type::STREAM)?;
        tcp.listen(1024)?;
        let listener = TcpListener::from_std(tcp.into())?;
        let local = listener.local_addr()?;
        let udp = bound(local, Type::DGRAM)?;
        udp.set_recv_buffer_size(if is_gateway { GATEWAY_RECEIVE_BUFFER_LEN } else { UDP_BUFFER_LEN })?;
        udp.set_send_buffer_size(UDP_BUFFER_LEN)?;
        // Peers on this machine get the same buffer, and it should hold a burst of the longest datagrams.
        let loopback_datagram_len_max =
            (udp.recv_buffer_size()? / 32).clamp(DATAGRAM_LEN_MAX, LOOPBACK_DATAGRAM_LEN_MAX);
        let udp = Udp::new(udp.into())?;
        Ok((Sockets { udp, local: canonical(local), loopback_datagram_len_max }, listener))
    }

    /// So many sockets on the UDP port, for a busy gateway. On one, its threads would contend for each datagram.
    ///
    /// The port was bound before it was offered for sharing, so it is this node's alone, and another node's bind still fails.
    pub fn share_udp(&self, count: usize) -> io::Result<Vec<Udp>> {
        let (own, addr) = (&self.udp.socket, self.udp.socket.local_addr()?);
        SockRef::from(own).set_reuse_port(true)?;
        let another = |_| {
            let socket = unbound(addr, Type::DGRAM)?;
            socket.set_reuse_port(true)?;
            socket.set_recv_buffer_size(GATEWAY_RECEIVE_BUFFER_LEN)?;
            socket.set_send_buffer_size(UDP_BUFFER_LEN)?;
            socket.bind(&addr.into())?;
            Udp::new(socket.into())
        };
        [Udp::new(own.try_clone()?)].into_iter().chain((1..count).map(another)).collect()
    }

    /// Whether datagrams can pass between this node and that family of addresses.
    pub fn speaks(&self, ip: IpAddr) -> bool {
        self.local.is_ipv4() == ip.is_ipv4() || self.local.ip() == Ipv6Addr::UNSPECIFIED
    }

    /// Whether the node listens on every address of this machine, and that is one of them.
    pub fn may_send_from(&self, ip: IpAddr) -> bool {
        self.local.ip().is_unspecified() && self.speaks(ip) && UdpSocket::bind((ip, 0)).is_ok()
    }

    /// A socket on a port that nobody has called.
    pub fn spare_udp(&self, to: SocketAddr) -> io::Result<UdpSocket> {
        let any: IpAddr =
            if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        UdpSocket::bind((if self.local.ip().is_unspecified() { any } else { self.local.ip() }, 0))
    }

    /// Dials from the listening address, or else `from`, so that peers see streams and datagrams come from one place.
    pub async fn connect(&self, to: SocketAddr, from: Option<IpAddr>) -> io::Result<TcpStream> {
        let socket = if to.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        SockRef::from(&socket).set_tcp_mss(SEGMENT_LEN_MAX)?;
        if to.is_ipv6() {
            prefer_stable_address(&socket)?;
        }
        // The machine may have lost that address, and only a call from its new one can tell the node so.
        let from = from.filter(|ip| self.may_send_from(*ip));
        if let Some(from) = Some(self.local.ip()).filter(|ip| !ip.is_unspecified()).or(from) {
            // Lets a node that starts meanwhile listen on the port that this happens to draw.
            socket.set_reuseaddr(true)?;
            socket.bind(SocketAddr::new(from, 0))?;
        }
        let stream = socket.connect(to).await?;
        tune(&stream)?;
        Ok(stream)
    }
}

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    // Otherwise TCP's backoff keeps a connection silent for minutes after a cut has healed.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(std::time::Duration::from_secs(10)))?;
    socket.set_tcp_nodelay(true)
}
