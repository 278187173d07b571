//! The receiving half of [`Sessions`].
//!
//! A datagram is accepted only from an IP address that its sender named, or proved by returning a
//! cookie. Any other, like one whose session is unknown, is parked and answered with a challenge.

use std::net::SocketAddr;

use ringkeep_core::{Contact, Sender, codec};

use super::datagram::{Challenge, Header, SessionId, session_id};
use super::{Inbound, ReplayWindow, Sessions, Tick, slot};
use crate::crypto::{Cipher, MAC_LEN, Purpose};
use crate::wire::{Control, Introduction, addr_bytes, addr_from, frame, ip_bytes, take};

/// What comes of a datagram.
pub enum Output<'a> {
    Frame {
        from: Sender,
        kind: u8,
        payload: &'a [u8],
        /// Of the sender's notices.
        digest: u32,
    },
    Datagram {
        to: SocketAddr,
        bytes: &'a [u8],
    },
}

impl Sessions {
    /// `None` means that the datagram was forged, replayed, or meant for another node.
    pub fn open(
        &mut self,
        source: SocketAddr,
        datagram: &mut [u8],
        now: Tick,
        out: &mut impl FnMut(Output),
    ) -> Option<()> {
        if let Some(challenge) = Challenge::read(datagram) {
            return self.answer(&challenge, datagram, now, out);
        }
        let header = Header::read(datagram)?;
        let ip = ip_bytes(source.ip());
        let held = self.inbound.peek(header.session).map(|(inbound, _)| inbound);
        let was_proven = held.is_some_and(|inbound| inbound.addr[..16] == ip);
        if held.is_some_and(|inbound| !inbound.window.is_fresh(header.counter)) {
            return None;
        }
        let mut is_proven = was_proven;
        if let Some(introduction) = &header.introduction {
            let (covered, mac) = datagram[..header.len].split_at(header.len - MAC_LEN);
            let is_mine = introduction.credential.node() == self.me.key;
            let is_for_me =
                self.membership.ring_mac()?.matches(Purpose::Datagrams, &[&self.me.key.0, covered], mac);
            if !is_for_me || (is_mine && introduction.boot == self.boot) {
                return None;
            }
            // A twin of this node must prove that it is alive, or a recording could pose as one.
            is_proven |= !is_mine && introduction.addr.ip() == source.ip();
            let bound = [&header.session.to_be_bytes()[..], &ip];
            is_proven |=
                header.cookie.is_some_and(|cookie| self.cookies.matches(Purpose::Cookie, &bound, &cookie));
        }
        if !is_proven {
            return self.challenge(header.session, source, datagram, now, out);
        }

        let (clear, sealed) = datagram.split_at_mut(header.len);
        let mut plain = match held {
            Some(inbound) if self.membership.is_shut_out(&inbound.from, Some(inbound.invitation)) => {
                return None;
            }
            Some(inbound) => Cipher::new(&inbound.key).open(header.counter, clear, sealed)?,
            None => {
                let inbound = self.introduce(header.introduction.as_ref()?, now)?;
                let plain = Cipher::new(&inbound.key).open(header.counter, clear, sealed)?;
                self.inbound.insert(header.session, inbound, now);
                plain
            }
        };
        let acknowledged = u64::from_be_bytes(take(&mut plain)?);
        let digest = u32::from_be_bytes(take(&mut plain)?);
        let [kind] = take(&mut plain)?;
        let from = self.record(&header, source, acknowledged, now)?;

        if !was_proven {
            for mut parked in self.parked.release(header.session, source, now) {
                self.open(parked.source, &mut parked.bytes, now, out);
            }
            if header.cookie.is_some() {
                let seen = codec::encode(&Control::Seen(source.ip()));
                let emit = |bytes: &[u8]| out(Output::Datagram { to: source, bytes });
                self.seal(&from.contact, (frame::CONTROL, &seen), super::DATAGRAM_LEN_MAX, now, emit);
            }
        }
        if kind != frame::FRAGMENT {
            out(Output::Frame { from, kind, payload: plain, digest });
        } else if let Some((kind, whole)) = self.fragments.add(header.session, header.counter, plain, now) {
            out(Output::Frame { from, kind, payload: &whole, digest });
        }
        Some(())
    }

    fn introduce(&mut self, introduction: &Introduction, now: Tick) -> Option<Inbound> {
        Some(Inbound {
            key: self.session_key(Purpose::Datagrams, introduction, now)?,
            from: introduction.credential.node(),
            boot: introduction.boot,
            invitation: introduction.credential.invitation(),
            window: ReplayWindow::default(),
            listen_port: introduction.addr.port(),
            addr: addr_bytes(introduction.addr),
        })
    }

    /// Notes an authentic datagram.
    fn record(
        &mut self,
        header: &Header,
        source: SocketAddr,
        acknowledged: SessionId,
        now: Tick,
    ) -> Option<Sender> {
        let inbound = self.inbound.touch(header.session, now)?;
        inbound.window.mark(header.counter);
        inbound.addr = addr_bytes(source);
        let (key, boot, invitation) = (inbound.from, inbound.boot, inbound.invitation);
        let pair = self.pair(&key, now)?;
        pair.inbound = header.session;
        pair.invitation = Some(invitation);
        pair.acknowledged = if acknowledged == session_id(&pair.salt) { now } else { 0 };
        Some(Sender { contact: Contact { key, addr: source }, boot })
    }

    fn challenge(
        &mut self,
        session: SessionId,
        source: SocketAddr,
        datagram: &[u8],
        now: Tick,
        out: &mut impl FnMut(Output),
    ) -> Option<()> {
        let cookie = self.cookies.mac(Purpose::Cookie, &[&session.to_be_bytes(), &ip_bytes(source.ip())]);
        let mut bytes = Challenge { from: slot(&self.me.key), session, cookie }.to_bytes();
        let mac = self.membership.ring_mac()?.mac(Purpose::Challenge, &[&bytes]);
        bytes.extend(mac);
        self.parked.park(session, source, datagram, now);
        out(Output::Datagram { to: source, bytes: &bytes });
        Some(())
    }

    /// The proof goes to where we were sending, not to the challenge's source, and at most once a tick.
    fn answer(
        &mut self,
        challenge: &Challenge,
        bytes: &[u8],
        now: Tick,
        out: &mut impl FnMut(Output),
    ) -> Option<()> {
        let (covered, mac) = bytes.split_at(Challenge::LEN);
        self.membership.ring_mac()?.matches(Purpose::Challenge, &[covered], mac).then_some(())?;
        let pair = self
            .pairs
            .touch(challenge.from, now)
            .filter(|pair| session_id(&pair.salt) == challenge.session)?;
        pair.acknowledged = 0;
        if std::mem::replace(&mut pair.proved, now) != now {
            let to = Contact { key: pair.key, addr: addr_from(pair.addr) };
            self.renew(&to.key, now)?;
            let ping = codec::encode(&Control::Ping);
            let bytes = self.seal_one(&to, Some(challenge.cookie), &[frame::CONTROL], &ping, now)?;
            out(Output::Datagram { to: to.addr, bytes });
        }
        Some(())
    }
}
