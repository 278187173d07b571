//! The UDP socket: reads in batches, and sends many datagrams in one call.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::wire::canonical;

pub const BATCH_LEN: usize = 8;
/// The kernel may hand over a run of datagrams as one. Pages that none has reached take no memory.
/// With a power of two, all buffers would begin in the same few lines of the processor's cache.
const BUFFER_LEN: usize = (1 << 16) + 320;
const RUN_BYTES_MAX: usize = 60_000;

pub struct Udp {
    /// The runtime watches it only for a caller that waits there, or each datagram would wake two threads.
    watched: OnceLock<AsyncFd<UdpSocket>>,
    pub socket: UdpSocket,
    state: UdpSocketState,
    is_ipv6: bool,
}

/// Where a datagram goes, and from which of this machine's addresses if the system is not to choose.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Route {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
}

pub struct Received<'a> {
    pub source: SocketAddr,
    pub local_ip: Option<IpAddr>,
    /// How long it lay in the socket.
    pub age: Duration,
    pub bytes: &'a mut [u8],
}

#[derive(Default)]
pub struct Batch {
    buffers: Vec<u8>,
    metas: [RecvMeta; BATCH_LEN],
    len: usize,
}

/// Datagrams for one route that are equally long, but for the last.
#[derive(Default)]
pub struct Run {
    /// Unless it is, each datagram is sent by itself, at once.
    pub is_open: bool,
    /// Gathers those, for a caller that sends them once it has let go of the lock.
    pub put_off: Option<Vec<(Route, Vec<u8>)>>,
    route: Option<Route>,
    bytes: Vec<u8>,
    stride: usize,
}

impl Batch {
    /// If not, the socket was empty when it had been read.
    pub fn is_full(&self) -> bool {
        self.len == BATCH_LEN
    }

    pub fn datagrams(&mut self) -> impl Iterator<Item = Received<'_>> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        self.buffers.chunks_mut(BUFFER_LEN).zip(&self.metas[..self.len]).flat_map(move |(buffer, meta)| {
            // A longer wait is more likely a step of the wall clock.
            let age = meta.timestamp.and_then(|stamp| now.checked_sub(stamp)).filter(|age| age.as_secs() < 2);
            let (source, local_ip) = (canonical(meta.addr), meta.dst_ip.map(|ip| ip.to_canonical()));
            let received = move |bytes| Received { source, local_ip, age: age.unwrap_or_default(), bytes };
            // An empty datagram is rejected like any other that is too short.
            buffer[..meta.len.max(1)].chunks_mut(meta.stride.max(1)).map(received)
        })
    }
}

impl Udp {
    pub fn new(socket: UdpSocket) -> io::Result<Udp> {
        let (state, is_ipv6) = (UdpSocketState::new((&socket).into())?, socket.local_addr()?.is_ipv6());
        // QUIC forbids fragments. Here they are better than a loss, on a link of under 1,280 bytes.
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_ip_mtu_discover(&socket, rustix::net::sockopt::Ipv4PathMtuDiscovery::WANT)?;
        Ok(Udp { watched: OnceLock::new(), socket, state, is_ipv6 })
    }

    /// For reading alone: being told after every send that it is writable would double the wakeups.
    #[expect(deprecated, reason = "it is sound for a socket that owns its descriptor")]
    pub fn watch(&self) -> io::Result<AsyncFd<UdpSocket>> {
        AsyncFd::with_interest(self.socket.try_clone()?, Interest::READABLE)
    }

    pub fn watched(&self) -> &AsyncFd<UdpSocket> {
        self.watched.get_or_init(|| self.watch().expect("the process has a descriptor to spare"))
    }

    pub fn read(&self, batch: &mut Batch) -> io::Result<()> {
        if batch.buffers.is_empty() {
            batch.buffers = vec![0; BATCH_LEN * BUFFER_LEN];
        }
        let mut buffers = batch.buffers.chunks_mut(BUFFER_LEN).map(IoSliceMut::new);
        let mut buffers: [_; BATCH_LEN] = std::array::from_fn(|_| buffers.next().expect("one for each"));
        batch.len = 0;
        batch.len = self.state.recv((&self.socket).into(), &mut buffers, &mut batch.metas)?;
        Ok(())
    }

    fn for_socket(&self, ip: IpAddr) -> IpAddr {
        match ip {
            IpAddr::V4(ip) if self.is_ipv6 => ip.to_ipv6_mapped().into(),
            ip => ip,
        }
    }

    pub fn send(&self, Route { mut to, from }: Route, contents: &[u8], stride: usize) -> io::Result<()> {
        let for_socket = |ip| self.for_socket(ip);
        to.set_ip(for_socket(to.ip()));
        let send = |src_ip| {
            let transmit =
                Transmit { destination: to, ecn: None, contents, segment_size: Some(stride), src_ip };
            self.state.try_send((&self.socket).into(), &transmit)
        };
        // The machine may have lost that address.
        send(from.map(for_socket)).or_else(|error| if from.is_some() { send(None) } else { Err(error) })
    }

    /// To any peers. One that fails is tried again by itself, and holds up no other.
    pub fn send_many(&self, datagrams: &[(Route, Vec<u8>)], mut fail: impl FnMut(io::Error)) {
        for mut rest in datagrams.chunk_by(|(one, _), (next, _)| one.from == next.from) {
            while let Some((Route { from, .. }, _)) = rest.first() {
                rest = &rest[self.send_from(*from, rest).unwrap_or(0)..];
                if let Some((route, bytes)) = rest.split_off_first() {
                    self.send(*route, bytes, bytes.len()).unwrap_or_else(&mut fail);
                }
            }
        }
    }

    /// Returns how many have gone.
    fn send_from(&self, from: Option<IpAddr>, datagrams: &[(Route, Vec<u8>)]) -> nix::Result<usize> {
        let address = |mut to: SocketAddr| {
            to.set_ip(self.for_socket(to.ip()));
            Some(SockaddrStorage::from(to))
        };
        let addresses = Vec::from_iter(datagrams.iter().map(|(route, _)| address(route.to)));
        let contents = Vec::from_iter(datagrams.iter().map(|(_, bytes)| [IoSlice::new(bytes)]));
        let (of_v4, of_v6);
        let (source, room) = match from.map(|ip| self.for_socket(ip)) {
            None => (None, None),
            Some(IpAddr::V4(ip)) => {
                let ip = libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
                of_v4 = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: ip, ipi_addr: ip };
                (Some(ControlMessage::Ipv4PacketInfo(&of_v4)), Some(nix::cmsg_space!(libc::in_pktinfo)))
            }
            Some(IpAddr::V6(ip)) => {
                of_v6 =
                    libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: libc::in6_addr { s6_addr: ip.octets() } };
                (Some(ControlMessage::Ipv6PacketInfo(&of_v6)), Some(nix::cmsg_space!(libc::in6_pktinfo)))
            }
        };
        let (socket, headers) =
            (self.socket.as_raw_fd(), &mut MultiHeaders::preallocate(datagrams.len(), room));
        sendmmsg(socket, headers, &contents, addresses, source.as_slice(), MsgFlags::empty())
            .map(Iterator::count)
    }

    /// Adds a datagram to the run, which is sent first if it can't take that one.
    pub fn push(&self, run: &mut Run, route: Route, datagram: &[u8]) -> io::Result<()> {
        if !run.is_open {
            return self.send(route, datagram, datagram.len());
        }
        let joins = run.route == Some(route)
            && datagram.len() <= run.stride
            && run.bytes.len().is_multiple_of(run.stride)
            && run.bytes.len() / run.stride < self.state.max_gso_segments()
            && run.bytes.len() + datagram.len() <= RUN_BYTES_MAX;
        let sent = if joins { Ok(()) } else { self.flush(run) };
        if !joins {
            (run.route, run.stride) = (Some(route), datagram.len());
        }
        run.bytes.extend_from_slice(datagram);
        sent
    }

    pub fn flush(&self, run: &mut Run) -> io::Result<()> {
        let sent = run.route.take().map_or(Ok(()), |route| self.send(route, &run.bytes, run.stride));
        run.bytes.clear();
        sent
    }
}

#[test]
fn many_datagrams_leave_from_their_own_addresses_and_pass_one_that_fails() {
    let ip = |last| IpAddr::from([127, 0, 0, last]);
    let peer = UdpSocket::bind((ip(1), 0)).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    // A machine may have no IPv6.
    for socket in ["0.0.0.0:0", "[::]:0"].into_iter().flat_map(UdpSocket::bind) {
        let (udp, to, mut failures) = (Udp::new(socket).unwrap(), peer.local_addr().unwrap(), 0);
        let (nowhere, lost) = (SocketAddr::new(ip(1), 0), IpAddr::from([192, 0, 2, 1]));
        let routes =
            [(to, None), (to, Some(ip(2))), (nowhere, Some(ip(2))), (to, Some(ip(2))), (to, Some(lost))];
        let datagrams = routes.into_iter().zip(0..).map(|((to, from), n)| (Route { to, from }, vec![n]));
        udp.send_many(&Vec::from_iter(datagrams), |_| failures += 1);
        let heard = [(); 4].map(|()| {
            let mut byte = [0];
            let (_, source) = peer.recv_from(&mut byte).unwrap();
            (byte[0], source.ip())
        });
        assert_eq!((heard, failures), ([(0, ip(1)), (1, ip(2)), (3, ip(2)), (4, ip(1))], 1));
    }
}
