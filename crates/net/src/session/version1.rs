//! Reads datagrams of wire version 1, in which release 0.2.0 opens to a peer that its table lacks.
//!
//! None is sent, and none is believed but a probe. The answer, in version 2, moves the sender on.
//! Release 0.1.0 knows no other, and is refused.

use std::net::SocketAddr;

use ringkeep_core::{Boot, Contact, NodeKey, Sender};

use super::datagram::{SessionId, name_of};
use super::open::{Authentic, Unsealed};
use super::{ReplayWindow, Sessions, TICKS_A_SECOND, Tick};
use crate::crypto::{Cipher, MAC_LEN, Mac, Purpose, Secret, TAG_LEN, prefix};
use crate::wire::{Introduction, Salt, SaltMark, addr_bytes, ip_bytes, take};

const WARM: u8 = 0x10;
const FIRST: u8 = 0x11;
/// A first datagram that also returns a challenge's cookie.
const PROOF: u8 = 0x12;

/// Sealed ahead of the payload: the session acknowledged, the digest of notices and the frame's kind.
const PREAMBLE_LEN: usize = 8 + 4 + 1;
/// A session is of use for a round trip, or for as long as the answers are lost.
pub const SESSIONS_MAX: usize = 4096;
pub const SESSION_LIFE: Tick = 300 * TICKS_A_SECOND;

fn session_id(salt: &Salt) -> SessionId {
    u64::from_be_bytes(prefix(salt))
}

pub struct Header {
    counter: u32,
    session: SessionId,
    introduction: Option<Introduction>,
    cookie: Option<Mac>,
    len: usize,
}

impl Header {
    pub fn read(datagram: &[u8]) -> Option<Header> {
        let bytes = &mut &*datagram;
        let [form] = take(bytes)?;
        let counter = u32::from_be_bytes(take(bytes)?);
        let (session, introduction, cookie) = match form {
            WARM => (u64::from_be_bytes(take(bytes)?), None, None),
            FIRST | PROOF => {
                let introduction = Introduction::read(bytes)?;
                let cookie = if form == PROOF { Some(take(bytes)?) } else { None };
                take::<MAC_LEN>(bytes)?;
                (session_id(&introduction.salt), Some(introduction), cookie)
            }
            _ => return None,
        };
        let len = datagram.len() - bytes.len();
        (bytes.len() >= PREAMBLE_LEN + TAG_LEN).then_some(Header {
            counter,
            session,
            introduction,
            cookie,
            len,
        })
    }
}

#[derive(Clone, Copy)]
pub struct Inbound {
    from: NodeKey,
    key: Secret,
    boot: Boot,
    window: ReplayWindow,
    announced: SocketAddr,
    /// One that the sender named itself, or proved.
    ip: [u8; 16],
}

impl Sessions {
    /// For an introduction that bears the ring's MAC.
    pub(super) fn refuse_if_outdated(&mut self, introduction: &Introduction, now: Tick) -> Option<()> {
        if SaltMark::on(&introduction.salt).is_none() {
            self.outdated = Some((introduction.addr, now));
            return None;
        }
        Some(())
    }

    pub(super) fn unseal_version1<'a>(
        &mut self,
        header: &Header,
        source: SocketAddr,
        datagram: &'a mut [u8],
        now: Tick,
    ) -> Option<Unsealed<'a>> {
        let (session, ip, me) = (header.session, ip_bytes(source.ip()), self.me.key);
        let held = self.version1.peek(session).map(|(inbound, _)| *inbound);
        let was_proven = held.is_some_and(|inbound| inbound.ip == ip);
        held.is_none_or(|inbound| inbound.window.is_fresh(header.counter)).then_some(())?;
        let (clear, sealed) = datagram.split_at_mut(header.len);
        let bound = [&session.to_be_bytes()[..], &ip];
        let mut is_proven = was_proven;
        if let Some(introduction) = &header.introduction {
            self.check_addressee(clear, &introduction.credential, introduction.boot)?;
            self.refuse_if_outdated(introduction, now)?;
            is_proven |= introduction.credential.node() != me && introduction.addr.ip() == source.ip();
            is_proven |= header.cookie.is_some_and(|it| self.cookies.matches(Purpose::Cookie, &bound, &it));
        }
        if !is_proven {
            return Some(Unsealed::Doubtful {
                subject: session,
                cookie: self.cookies.mac(Purpose::Cookie, &bound),
            });
        }

        let mut inbound = match (held, &header.introduction) {
            (Some(inbound), _) => inbound,
            (None, introduction) => {
                let Introduction { salt, credential, boot, addr } = introduction.as_ref()?;
                let from = credential.node();
                let key = self.admit(credential, now)?.secret.derive(Purpose::Datagrams, &from, &me, salt);
                let window = ReplayWindow::default();
                Inbound { from, key, boot: *boot, window, announced: *addr, ip }
            }
        };
        let mut plain = Cipher::gcm(&inbound.key).open((0, header.counter), clear, sealed)?;
        take::<{ size_of::<SessionId>() }>(&mut plain)?;
        inbound.window.mark(header.counter);
        self.version1.insert(session, Inbound { ip, ..inbound }, now);

        let Inbound { from: key, boot, .. } = inbound;
        self.peer(&key, now)?;
        let peer = self.peers.touch(name_of(&key), now)?;
        if std::mem::replace(&mut peer.boot, boot) != boot {
            self.retired.insert(std::mem::take(&mut peer.inbound), (), now);
            peer.is_acknowledged = false;
        }
        peer.note_announced(inbound.announced, self.me.addr);
        (peer.heard, peer.heard_from) = (now, addr_bytes(source));
        Some(Unsealed::Authentic(Authentic {
            from: Sender { contact: Contact { key, addr: source }, boot, is_read_only: peer.is_read_only },
            shared_ip_port: peer.shares_ip.then_some(peer.listen_port),
            subject: session,
            session,
            counter: header.counter,
            ends_doubt: !was_proven,
            is_proof: header.cookie.is_some(),
            is_forgeable: true,
            plain,
        }))
    }
}
