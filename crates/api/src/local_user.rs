//! Which of this machine's users is at the other end of a loopback connection.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::fs::fchown;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const ROOT: u32 = 0;
const NOBODY: u32 = 65534;
/// The state of a socket whose closing has yet to be acknowledged, which on loopback takes about 40 ms.
const FIN_WAIT1: u8 = 4;
const TABLES: [&str; 2] = ["/proc/net/tcp", "/proc/net/tcp6"];
const ANY_COOKIE: [u8; 8] = [0xff; 8];

/// A line to the kernel's table of sockets, the one that `ss` reads.
pub(crate) struct LocalUsers {
    /// `None` where it doesn't work, as under emulators and in some sandboxes. `/proc` then lists the table, slowly.
    kernel: Option<OwnedFd>,
    own: u32,
    /// The ID that the kernel shows for every account outside the node's user namespace, if there are any.
    stranger: Option<u32>,
    /// Older kernels show a socket as root's from the moment that its program closes it.
    remembers_closers: bool,
}

impl LocalUsers {
    pub fn open() -> io::Result<LocalUsers> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let kernel =
            net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG));
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        let stranger = stranger(&read("/proc/self/uid_map"), &read("/proc/sys/kernel/overflowuid"));
        let own = rustix::process::geteuid().as_raw();
        let mut users = LocalUsers { kernel: kernel.ok(), own, stranger, remembers_closers: true };
        users.remembers_closers = users.knows_a_closer().unwrap_or(false);
        if users.knows_itself().unwrap_or(false) {
            return Ok(users);
        }
        std::fs::File::open(TABLES[0])?;
        Ok(LocalUsers { kernel: None, ..users })
    }

    fn knows_itself(&self) -> io::Result<bool> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let client = TcpStream::connect(listener.local_addr()?)?;
        Ok(self.user_of(client.local_addr()?, listener.local_addr()?) == Some(self.own))
    }

    fn knows_a_closer(&self) -> io::Result<bool> {
        let user = if self.own == ROOT { ROOT + 1 } else { self.own };
        let (listener, from) = close_unacknowledged(user)?;
        Ok(self.user_of(from, listener.local_addr()?) == Some(user))
    }

    /// Whether the client is known to be root or the node's own user.
    pub fn is_owner(&self, client: SocketAddr, port: SocketAddr) -> bool {
        let known = self.user_of(client, port).filter(|&user| Some(user) != self.stranger);
        known.is_some_and(|user| user == ROOT || user == self.own)
    }

    fn user_of(&self, client: SocketAddr, port: SocketAddr) -> Option<u32> {
        let Some(kernel) = &self.kernel else { return listed_user_of(client, port) };
        let socket_id = SocketId {
            source_address: client.ip().to_canonical(),
            source_port: client.port(),
            destination_address: port.ip().to_canonical(),
            destination_port: port.port(),
            interface_id: 0,
            cookie: ANY_COOKIE,
        };
        let mut question = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: if socket_id.source_address.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::empty(),
            states: StateFlags::all(),
            socket_id,
        }));
        question.header.flags = NLM_F_REQUEST;
        question.finalize();
        let mut buffer = [0; 1024];
        question.serialize(&mut buffer);
        // The kernel has answered by the time that `send` returns.
        net::send(kernel, &buffer[..question.buffer_len()], SendFlags::empty()).ok()?;
        let (len, _) = net::recv(kernel, &mut buffer, RecvFlags::empty()).ok()?;
        let NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(answer)) =
            NetlinkMessage::deserialize(&buffer[..len]).ok()?.payload
        else {
            return None;
        };
        // A socket that its program has closed has no inode, and is soon shown as root's. With no such connection at
        // all, the kernel describes whatever listens on the client's port.
        let found = answer.header;
        let has_user = found.inode != 0 || self.remembers_closers && found.state == FIN_WAIT1;
        (has_user && found.socket_id.destination_port == port.port()).then_some(found.uid)
    }
}

/// Closes a connection of `user`'s with bytes that nobody reads, so that its end is not acknowledged.
fn close_unacknowledged(user: u32) -> io::Result<(TcpListener, SocketAddr)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    fchown(&client, Some(user), None)?;
    net::sockopt::set_socket_send_buffer_size(&client, 0)?;
    client.set_nonblocking(true)?;
    while client.write(&[0; 16 << 10]).is_ok() {}
    Ok((listener, client.local_addr()?))
}

/// Each line of the map ends in the number of IDs that it covers. See user_namespaces(7).
fn stranger(uid_map: &str, overflow_uid: &str) -> Option<u32> {
    let mapped: u64 =
        uid_map.lines().filter_map(|line| line.split_whitespace().last()?.parse::<u64>().ok()).sum();
    (mapped < u64::from(u32::MAX)).then(|| overflow_uid.trim().parse().unwrap_or(NOBODY))
}

fn listed_user_of(client: SocketAddr, port: SocketAddr) -> Option<u32> {
    let ends = [client, port].map(|end| Some(SocketAddr::new(end.ip().to_canonical(), end.port())));
    let user_in = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, remote, _, _, _, _, user, _, inode, ..]
            if inode != "0" && [local, remote].map(listed_address) == ends =>
        {
            user.parse().ok()
        }
        _ => None,
    };
    TABLES.iter().find_map(|table| std::fs::read_to_string(table).ok()?.lines().find_map(user_in))
}

/// The address is listed as 32-bit words in the machine's own byte order.
fn listed_address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let word = |at: usize| Some(u32::from_str_radix(words.get(8 * at..8 * at + 8)?, 16).ok()?.to_ne_bytes());
    let ip = match words.len() {
        8 => IpAddr::from(word(0)?),
        _ => {
            IpAddr::from(<[u8; 16]>::try_from([word(0)?, word(1)?, word(2)?, word(3)?].as_flattened()).ok()?)
        }
    };
    Some(SocketAddr::new(ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_that_stands_for_many_accounts_is_nobodys_own() {
        assert_eq!(stranger("         0          0 4294967295\n", "65534\n"), None);
        assert_eq!(stranger("0 1000 1\n1 100000 65536\n", "1234\n"), Some(1234));
        assert_eq!(stranger("", ""), Some(NOBODY));

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap();
        let client = TcpStream::connect(port).unwrap();
        let mut users = LocalUsers { stranger: None, ..LocalUsers::open().unwrap() };
        assert!(users.is_owner(client.local_addr().unwrap(), port));
        users.stranger = Some(users.own);
        assert!(!users.is_owner(client.local_addr().unwrap(), port));
    }

    #[test]
    fn a_client_that_has_just_closed_is_never_taken_for_another_user() {
        let users = LocalUsers::open().unwrap();
        let user = if users.own == ROOT { 1234 } else { users.own };
        let (listener, from) = close_unacknowledged(user).unwrap();
        assert_eq!(
            users.user_of(from, listener.local_addr().unwrap()),
            users.remembers_closers.then_some(user)
        );
    }

    #[test]
    fn a_client_has_no_user_once_its_closing_is_acknowledged() {
        let asking = LocalUsers::open().unwrap();
        for users in [LocalUsers { kernel: None, ..asking }, asking] {
            for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
                let port = listener.local_addr().unwrap();
                let client = TcpStream::connect(port).unwrap();
                let (mut accepted, from) = listener.accept().unwrap();
                assert_eq!(users.user_of(from, port), Some(users.own));
                drop(client);
                assert_eq!(io::Read::read(&mut accepted, &mut [0]).unwrap(), 0);
                accepted.shutdown(std::net::Shutdown::Write).unwrap();
                assert_eq!(users.user_of(from, port), None);
                assert_eq!(users.user_of(port, SocketAddr::new(port.ip(), 1)), None);
            }
        }
    }
}
