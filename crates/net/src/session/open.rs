//! The receiving half of [`Sessions`].
//!
//! A datagram is accepted only from an IP address that its sender named, or proved by returning a
//! cookie. Any other, like one whose session is unknown, is parked and answered with a challenge.

use std::net::SocketAddr;

use ringkeep_core::{Boot, Contact, Sender, codec};

use super::datagram::{Challenge, Form, Header, SessionId, name_of};
use super::peers::{MAPPING_LIFE_MAX, Peer};
use super::width::kind_in;
use super::{DATAGRAM_LEN_MAX, Decrypted, Outdated, ReplayWindow, Sessions, Tick};
use crate::crypto::{Cipher, MAC_LEN, Mac, Purpose};
use crate::keys::Credential;
use crate::wire::{Control, addr_bytes, addr_from, frame, ip_bytes, take};

const GAP_COUNTED_MAX: i64 = 4;

/// What comes of a datagram.
pub enum Output<'a> {
    Frame {
        from: Sender,
        /// The port that the sender announces, if it does so at this node's IP address.
        shared_ip_port: Option<u16>,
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

/// What comes of a datagram that is not rejected outright.
enum Unsealed<'a> {
    Doubtful { subject: u64, cookie: Mac },
    Unwelcome { subject: u64 },
    Authentic(Authentic<'a>),
}

struct Authentic<'a> {
    from: Sender,
    shared_ip_port: Option<u16>,
    /// As in a [`Challenge`].
    subject: u64,
    session: SessionId,
    counter: u32,
    /// Whether datagrams from its source may be parked, waiting for this one.
    ends_doubt: bool,
    is_proof: bool,
    /// The digest of notices, the frame's kind and the payload.
    plain: &'a [u8],
}

impl Sessions {
    /// `None` means that the datagram was forged, replayed, or meant for another node.
    pub fn open(
        &mut self,
        source: SocketAddr,
        datagram: &[u8],
        now: Tick,
        out: &mut dyn FnMut(Output),
    ) -> Option<()> {
        self.open_decrypted(source, (datagram, None), now, out)
    }

    /// The same for a datagram that may have been [decrypted](super::ahead).
    pub fn open_decrypted(
        &mut self,
        source: SocketAddr,
        (datagram, decrypted): (&[u8], Option<&Decrypted>),
        now: Tick,
        out: &mut dyn FnMut(Output),
    ) -> Option<()> {
        if let Some(challenge) = Challenge::read(datagram) {
            return self.answer(&challenge, datagram, now, out);
        }
        // A failed opening wipes its bytes, and the datagram may still have to be parked.
        let mut copy = std::mem::take(&mut self.opened);
        copy.clear();
        copy.extend_from_slice(datagram);
        let unsealed = Header::read(datagram)
            .and_then(|header| self.unseal(&header, source, (&mut copy, decrypted), now));
        let result = unsealed.and_then(|unsealed| match unsealed {
            Unsealed::Authentic(authentic) => self.deliver(authentic, now, out),
            Unsealed::Doubtful { subject, cookie } => {
                let bytes = self.challenge(subject, Some(cookie))?;
                self.parked.park(subject, source, datagram, now);
                out(Output::Datagram { to: source, bytes: &bytes });
                Some(())
            }
            Unsealed::Unwelcome { subject } => {
                out(Output::Datagram { to: source, bytes: &self.challenge(subject, None)? });
                None
            }
        });
        self.opened = copy;
        result
    }

    fn challenge(&self, subject: u64, cookie: Option<Mac>) -> Option<Vec<u8>> {
        self.challenge_as(name_of(&self.me.key), subject, cookie)
    }

    pub fn challenge_as(&self, from: u64, subject: u64, cookie: Option<Mac>) -> Option<Vec<u8>> {
        let mut bytes = Challenge { from, subject, cookie }.to_bytes();
        bytes.extend(self.membership.ring_mac()?.mac(Purpose::Challenge, &[&bytes]));
        Some(bytes)
    }

    fn unseal<'a>(
        &mut self,
        header: &Header,
        source: SocketAddr,
        (datagram, decrypted): (&'a mut [u8], Option<&'a Decrypted<'a>>),
        now: Tick,
    ) -> Option<Unsealed<'a>> {
        let (subject, ip) = (header.sender, ip_bytes(source.ip()));
        let len = datagram.len();
        let (clear, sealed) = datagram.split_at_mut(header.len());
        let known = self.peers.peek(subject).map(|(peer, _)| peer);
        let is_stranger = self.peers.peek(subject).is_none_or(|(_, used)| now > used + MAPPING_LIFE_MAX);
        let may_vouch =
            !self.membership.demands_credentials() && known.is_none_or(|peer| !peer.owes_credential);
        if let Some(peer) = known.filter(|peer| self.membership.is_shut_out(&peer.key, peer.invitation)) {
            self.outdated =
                self.outdated_outcast(Contact { key: peer.key, addr: source }, header, (clear, sealed));
            return Some(Unsealed::Unwelcome { subject });
        }
        let held = known.filter(|peer| peer.inbound != 0);
        let held_session = held.map_or(0, |peer| peer.inbound);
        let session = header.opening.as_ref().map_or(held_session, |opening| opening.session);
        let is_replay = |peer: &Peer| session == peer.inbound && !peer.window.is_fresh(header.counter);
        if header.opening.is_some() && held.is_some_and(is_replay) {
            return None;
        }
        let was_proven = held.is_some_and(|peer| session == peer.inbound && peer.heard_from[..16] == ip);
        // The cookie covers the session that it replaces, so a recorded proof is soon worthless.
        let bound = [&subject.to_be_bytes()[..], &held_session.to_be_bytes(), &ip];
        let doubt = |this: &Sessions| Unsealed::Doubtful {
            subject,
            cookie: this.cookies.mac(Purpose::Cookie, &bound),
        };

        let is_plausible = |this: &Sessions, addr: SocketAddr| {
            addr.ip() == source.ip() && this.retired.peek(session).is_none()
        };
        let listed = |this: &Sessions| {
            let listed = this.directory.find(subject)?.contact;
            (may_vouch && listed.key != this.me.key && is_plausible(this, listed.addr)).then_some(listed)
        };
        let mut announced = None;
        let key = if let (Some((credential, addr)), Some(opening)) = (&header.credential, header.opening) {
            self.check_addressee(clear, credential, opening.boot)?;
            // A twin of this node must prove that it is alive, or a recording could pose as one.
            let is_plausible = credential.node() != self.me.key && is_plausible(self, *addr);
            let has_cookie =
                header.cookie.is_some_and(|it| self.cookies.matches(Purpose::Cookie, &bound, &it));
            if !(was_proven || is_plausible || has_cookie) {
                return Some(doubt(self));
            }
            announced = Some(*addr);
            // It is then trusted no more than if it had left the credential out.
            let is_spared = self.expects_members
                && !credential.is_read_only()
                && listed(self).is_some_and(|listed| listed.key == credential.node());
            let peer =
                if is_spared { self.peer(&credential.node(), now) } else { self.admit(credential, now) };
            let Some(peer) = peer else {
                self.unverified = Some(SocketAddr::new(source.ip(), addr.port()));
                self.membership.puts_out(credential).then_some(())?;
                let contact = Contact { key: credential.node(), addr: source };
                self.outdated = self.outdated_outcast(contact, header, (clear, sealed));
                return Some(Unsealed::Unwelcome { subject });
            };
            peer.key
        } else if let Some(peer) = held.filter(|peer| was_proven && (may_vouch || peer.invitation.is_some()))
        {
            let key = peer.key;
            self.peer(&key, now)?.key
        } else if header.form == Form::Brief
            && let Some(listed) = listed(self)
        {
            announced = Some(listed.addr);
            self.peer(&listed.key, now)?.key
        } else {
            return Some(doubt(self));
        };

        let peer = self.peers.touch(subject, now)?;
        let plain = match decrypted.and_then(|it| it.if_under(&peer.datagram_key, session)) {
            None => Cipher::siv(&peer.datagram_key).open((session, header.counter), clear, sealed),
            plain => plain,
        };
        let Some(plain) = plain else {
            // A short datagram may belong to a session whose opening was lost.
            return header.opening.is_none().then(|| doubt(self));
        };
        if session != peer.inbound {
            self.retired.insert(peer.inbound, (), now);
            (peer.inbound, peer.window) = (session, ReplayWindow::default());
        }
        peer.window.is_fresh(header.counter).then_some(())?;
        let skipped = peer.window.mark(header.counter);
        // A long gap is an outage, or a session that began elsewhere.
        self.missed += if was_proven { skipped.min(GAP_COUNTED_MAX) } else { 0 };
        announced.into_iter().for_each(|addr| peer.note_announced(addr, self.me.addr));
        if let Some(opening) = header.opening {
            peer.note_run(opening.boot, &mut self.former_runs, now);
            peer.is_acknowledged = opening.acknowledged == peer.session;
        }
        // Only a peer that has heard us sends short datagrams.
        peer.is_acknowledged |= header.form == Form::Short;
        let finding = peer.width.note_received(len, *plain.get(size_of::<u32>())?, now);
        finding.into_iter().for_each(|finding| self.own_link.note(finding, source, peer.shares_ip, now));
        (peer.heard, peer.heard_from) = (now, addr_bytes(source));
        if is_stranger && !peer.shares_ip {
            self.stranger_called_at = Some(now);
        }
        Some(Unsealed::Authentic(Authentic {
            from: Sender {
                contact: Contact { key, addr: source },
                boot: peer.boot,
                is_read_only: peer.is_read_only,
            },
            shared_ip_port: peer.shares_ip.then_some(peer.listen_port),
            subject,
            session,
            counter: header.counter,
            ends_doubt: !was_proven || header.credential.is_some(),
            is_proof: header.cookie.is_some(),
            plain,
        }))
    }

    /// Turns away outsiders, datagrams for other nodes, and this run's own, for the price of a hash.
    fn check_addressee(&self, header: &[u8], credential: &Credential, boot: Boot) -> Option<()> {
        let (covered, mac) = header.split_at(header.len() - MAC_LEN);
        let is_for_me =
            self.membership.ring_mac()?.matches(Purpose::Datagrams, &[&self.me.key.0, covered], mac);
        (is_for_me && (credential.node(), boot) != (self.me.key, self.boot)).then_some(())
    }

    fn deliver(&mut self, authentic: Authentic, now: Tick, out: &mut dyn FnMut(Output)) -> Option<()> {
        let Authentic { from, shared_ip_port, mut plain, .. } = authentic;
        let (digest, [kind]) = (u32::from_be_bytes(take(&mut plain)?), take(&mut plain)?);
        let (kind, source) = (kind_in(kind), from.contact.addr);
        if self.known(&from.contact.key).is_some_and(|peer| self.is_outdated(peer)) {
            self.outdated = Some(Outdated { contact: from.contact, digest, is_put_out: false });
            return None;
        }
        if authentic.ends_doubt {
            for parked in self.parked.release(authentic.subject, source, now) {
                // One that is still in doubt is dropped, or it would earn challenges without end.
                let mut frames_only = |output: Output| {
                    if matches!(output, Output::Frame { .. }) {
                        out(output);
                    }
                };
                self.open(parked.source, &parked.bytes, now, &mut frames_only);
            }
            if authentic.is_proof {
                self.tell(&from.contact, &Control::Seen(source.ip()), now, out)?;
            }
        }
        self.peers.touch(name_of(&from.contact.key), now)?.digest = Some(digest.to_be_bytes());
        if kind == frame::ACK {
            self.hear_sounding(&from.contact, plain, now);
        }
        self.sound_if_suspect(&from.contact, now, out);
        if kind != frame::FRAGMENT {
            out(Output::Frame { from, shared_ip_port, kind, payload: plain, digest });
        } else if let Some((kind, whole)) =
            self.fragments.add(authentic.session, authentic.counter, plain, now)
        {
            out(Output::Frame { from, shared_ip_port, kind, payload: &whole, digest });
        }
        Some(())
    }

    fn tell(
        &mut self,
        to: &Contact,
        control: &Control,
        now: Tick,
        out: &mut dyn FnMut(Output),
    ) -> Option<()> {
        let room = self.prepare(to, DATAGRAM_LEN_MAX, now)?;
        let emit = |bytes: &[u8]| out(Output::Datagram { to: to.addr, bytes });
        self.seal(to, (frame::CONTROL, &codec::encode(control)), room, now, emit)
    }

    /// The proof goes to where we were sending, not to the challenge's source, and at most once a tick.
    fn answer(
        &mut self,
        challenge: &Challenge,
        bytes: &[u8],
        now: Tick,
        out: &mut dyn FnMut(Output),
    ) -> Option<()> {
        let (covered, mac) = bytes.split_at(Challenge::LEN);
        self.membership.ring_mac()?.matches(Purpose::Challenge, &[covered], mac).then_some(())?;
        (challenge.subject == name_of(&self.me.key)).then_some(())?;
        let peer = self.peers.touch(challenge.from, now)?;
        if challenge.cookie.is_none() {
            self.dismissed_by = Some(addr_from(peer.sent_to)).filter(|addr| addr.port() != 0);
            return Some(());
        }
        peer.is_acknowledged = false;
        peer.wants_credential = true;
        if std::mem::replace(&mut peer.proved, now) != now {
            let to = Contact { key: peer.key, addr: addr_from(peer.sent_to) };
            let (cookie, ping) = (challenge.cookie, codec::encode(&Control::Ping));
            self.prepare(&to, DATAGRAM_LEN_MAX, now)?;
            let bytes = self.seal_one(&to, cookie, &[frame::CONTROL], &ping, now)?;
            out(Output::Datagram { to: to.addr, bytes });
        }
        Some(())
    }
}
