//! Which of this machine's users is at the other end of a loopback connection.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const ROOT: u32 = 0;
const ANY_COOKIE: [u8; 8] = [0xff; 8];

/// A line to the kernel's table of sockets, the one that `ss` reads.
pub(crate) struct LocalUsers {
    kernel: OwnedFd,
    own: u32,
}

impl LocalUsers {
    pub fn open() -> io::Result<LocalUsers> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let kernel =
            net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))?;
        Ok(LocalUsers { kernel, own: rustix::process::geteuid().as_raw() })
    }

    /// Whether the client is known to be root or the node's own user.
    pub fn is_owner(&self, client: SocketAddr, port: SocketAddr) -> bool {
        self.user_of(client, port).is_some_and(|user| user == ROOT || user == self.own)
    }

    fn user_of(&self, client: SocketAddr, port: SocketAddr) -> Option<u32> {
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
        net::send(&self.kernel, &buffer[..question.buffer_len()], SendFlags::empty()).ok()?;
        let (len, _) = net::recv(&self.kernel, &mut buffer, RecvFlags::empty()).ok()?;
        let NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(answer)) =
            NetlinkMessage::deserialize(&buffer[..len]).ok()?.payload
        else {
            return None;
        };
        // A socket that its program has closed is shown as root's, with no inode. With no such connection at all,
        // the kernel describes whatever listens on the client's port.
        let found = answer.header;
        (found.inode != 0 && found.socket_id.destination_port == port.port()).then_some(found.uid)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_client_has_a_user_only_while_it_keeps_its_socket() {
        let (users, listener) = (LocalUsers::open().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let port = listener.local_addr().unwrap();
        let client = TcpStream::connect(port).unwrap();
        let (_accepted, from) = listener.accept().unwrap();
        assert_eq!(users.user_of(from, port), Some(users.own));
        drop(client);
        assert_eq!(users.user_of(from, port), None);
        assert_eq!(users.user_of(port, "127.0.0.1:1".parse().unwrap()), None);
    }
}
