//! Datagrams of wire version 1, for peers that are not known to read version 2.
//!
//! Each session has its own AES-GCM key, from a salt that its sender draws. A repeated counter would
//! give that key away, so the transport has all salts drawn anew whenever the process may have been restored.

use std::net::SocketAddr;

use ringkeep_core::{Boot, Contact, NodeKey, Sender};

use super::datagram::{SessionId, name_of};
use super::open::{Authentic, Unsealed};
use super::{Recent, ReplayWindow, Sessions, TICKS_A_SECOND, Tick};
use crate::crypto::{Cipher, MAC_LEN, Mac, Purpose, Secret, TAG_LEN, prefix, random};
use crate::wire::{Introduction, Salt, SaltMark, addr_bytes, ip_bytes, take};

const WARM: u8 = 0x10;
const FIRST: u8 = 0x11;
/// A first datagram that also returns a challenge's cookie.
const PROOF: u8 = 0x12;

/// Sealed ahead of the payload: the session acknowledged, the digest of notices and the frame's kind.
const PREAMBLE_LEN: usize = 8 + 4 + 1;
const WARM_OVERHEAD: usize = 1 + 4 + 8 + PREAMBLE_LEN + TAG_LEN;
const FIRST_OVERHEAD: usize = 1 + 4 + Introduction::LEN + MAC_LEN + PREAMBLE_LEN + TAG_LEN;
/// A session is of use for a minute, in which a node meets up to 3,000 peers.
const SESSIONS_MAX: usize = 4096;
/// After this long a peer may have forgotten us, and introductions are cheaper than a round trip.
pub const WARM_FOR: Tick = 60 * TICKS_A_SECOND;
/// Well within AES-GCM's limit for one key.
const DATAGRAMS_A_SESSION: u32 = 1 << 22;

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

struct Outbound {
    salt: Salt,
    counter: u32,
    /// When the peer last showed that it holds this session.
    acknowledged: Tick,
}

impl Outbound {
    fn is_warm(&self, now: Tick) -> bool {
        self.acknowledged != 0 && self.acknowledged + WARM_FOR >= now
    }
}

#[derive(Clone, Copy)]
struct Inbound {
    from: NodeKey,
    key: Secret,
    boot: Boot,
    window: ReplayWindow,
    announced: SocketAddr,
    /// One that the sender named itself, or proved.
    ip: [u8; 16],
    is_upgraded: bool,
}

pub struct Tables {
    /// By the peer's name.
    outbound: Recent<Outbound>,
    inbound: Recent<Inbound>,
    /// Each peer's latest session, by its name.
    latest: Recent<SessionId>,
    /// Mixed into salts, since a restored kernel may repeat its random bytes.
    stir: u64,
}

impl Tables {
    pub fn new() -> Tables {
        Tables {
            outbound: Recent::new(SESSIONS_MAX),
            inbound: Recent::new(2 * SESSIONS_MAX),
            latest: Recent::new(SESSIONS_MAX),
            stir: 0,
        }
    }

    pub fn draw_salt(&self, mark: SaltMark) -> Salt {
        let mut salt: Salt = random();
        let stirred = session_id(&salt) ^ self.stir;
        salt[..8].copy_from_slice(&stirred.to_be_bytes());
        mark.put_on(salt)
    }

    /// Returns the overhead of a datagram to that peer.
    pub fn prepare(&mut self, peer: u64, has_moved: bool, now: Tick) -> usize {
        match self.outbound.touch(peer, now) {
            Some(outbound) if outbound.counter < DATAGRAMS_A_SESSION => {
                outbound.acknowledged *= Tick::from(!has_moved);
                if outbound.is_warm(now) { WARM_OVERHEAD } else { FIRST_OVERHEAD }
            }
            _ => {
                let salt = self.draw_salt(SaltMark::Upgraded);
                self.outbound.insert(peer, Outbound { salt, counter: 0, acknowledged: 0 }, now);
                FIRST_OVERHEAD
            }
        }
    }

    /// A peer that has not been answered for a minute introduces itself anyway.
    pub fn tidy(&mut self, now: Tick) {
        let since = now.saturating_sub(5 * WARM_FOR);
        self.outbound.keep_since(since);
        self.inbound.keep_since(since);
        self.latest.keep_since(since);
    }

    /// Returns whether `session` is ours to that peer. If so, it is introduced again.
    pub fn doubt(&mut self, peer: u64, session: SessionId, now: Tick) -> bool {
        let outbound = self.outbound.touch(peer, now).filter(|it| session_id(&it.salt) == session);
        outbound.map(|outbound| outbound.acknowledged = 0).is_some()
    }
}

impl Sessions {
    /// Never seals again under a key of version 1 that is in use. `stir` should differ between calls, even
    /// by two copies of one process.
    pub fn drop_version1_keys(&mut self, stir: u64) {
        self.version1.outbound.clear();
        self.version1.stir = stir;
    }

    pub(super) fn seal_version1(
        &mut self,
        to: &NodeKey,
        cookie: Option<Mac>,
        head: &[u8],
        body: &[u8],
        now: Tick,
    ) -> Option<&[u8]> {
        let secret = self.known(to)?.secret;
        let Tables { outbound, inbound, latest, .. } = &mut self.version1;
        let held =
            latest.peek(name_of(to)).map(|(session, _)| *session).filter(|it| inbound.peek(*it).is_some());
        let outbound = outbound.touch(name_of(to), now)?;
        let (salt, counter) = (outbound.salt, outbound.counter);
        outbound.counter += 1;

        let out = &mut self.scratch;
        out.clear();
        if outbound.is_warm(now) {
            out.push(WARM);
            out.extend(counter.to_be_bytes());
            out.extend(session_id(&salt).to_be_bytes());
        } else {
            out.push(if cookie.is_some() { PROOF } else { FIRST });
            out.extend(counter.to_be_bytes());
            let credential = self.membership.credential();
            Introduction { salt, credential, boot: self.boot, addr: self.me.addr }.write(out);
            out.extend(cookie.iter().flatten());
            let mac = self.membership.ring_mac()?.mac(Purpose::Datagrams, &[&to.0, out]);
            out.extend(mac);
        }
        let header_len = out.len();
        out.extend(held.unwrap_or(0).to_be_bytes());
        out.extend(self.membership.digest().to_be_bytes());
        out.extend_from_slice(head);
        out.extend_from_slice(body);
        Cipher::gcm(&secret.derive(Purpose::Datagrams, &self.me.key, to, &salt)).seal(
            (0, counter),
            out,
            header_len,
        );
        Some(out)
    }

    pub(super) fn unseal_version1<'a>(
        &mut self,
        header: &Header,
        source: SocketAddr,
        datagram: &'a mut [u8],
        now: Tick,
    ) -> Option<Unsealed<'a>> {
        let (session, ip, me) = (header.session, ip_bytes(source.ip()), self.me.key);
        let held = self.version1.inbound.peek(session).map(|(inbound, _)| *inbound);
        let was_proven = held.is_some_and(|inbound| inbound.ip == ip);
        held.is_none_or(|inbound| inbound.window.is_fresh(header.counter)).then_some(())?;
        let (clear, sealed) = datagram.split_at_mut(header.len);
        let bound = [&session.to_be_bytes()[..], &ip];
        let mut is_proven = was_proven;
        if let Some(introduction) = &header.introduction {
            self.check_addressee(clear, &introduction.credential, introduction.boot)?;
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
                let (window, is_upgraded) = (ReplayWindow::default(), SaltMark::on(salt).is_some());
                Inbound { from, key, boot: *boot, window, announced: *addr, ip, is_upgraded }
            }
        };
        let mut plain = Cipher::gcm(&inbound.key).open((0, header.counter), clear, sealed)?;
        let acknowledged = u64::from_be_bytes(take(&mut plain)?);
        inbound.window.mark(header.counter);
        self.version1.inbound.insert(session, Inbound { ip, ..inbound }, now);

        let Inbound { from: key, boot, .. } = inbound;
        self.version1.latest.insert(name_of(&key), session, now);
        if let Some(outbound) = self.version1.outbound.touch(name_of(&key), now) {
            outbound.acknowledged = if acknowledged == session_id(&outbound.salt) { now } else { 0 };
        }
        self.peer(&key, now)?;
        let peer = self.peers.touch(name_of(&key), now)?;
        if std::mem::replace(&mut peer.boot, boot) != boot {
            self.retired.insert(std::mem::take(&mut peer.inbound), (), now);
            peer.is_acknowledged = false;
        }
        peer.is_upgraded = inbound.is_upgraded;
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
            is_path_suspect: false,
            plain,
        }))
    }
}
