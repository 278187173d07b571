//! For a rig that plays many members in one process: their identities, and their sessions without sockets.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ringkeep_core::{Contact, Lineage, Packet, PeerInfo, Release, Sender};

use crate::crypto::Secret;
use crate::flow::{Header, Receiver, Shape};
use crate::keys::{Authority, Candidate, Decree, Identity, Invitation, Ledger, Membership, Terms};
use crate::session::{DATAGRAM_LEN_MAX, Output, Sessions, tick_at};
use crate::wire::frame;

/// Makes the members of a new ring, as if a seed had admitted each.
pub struct Cast {
    pub invitation: Invitation,
    path: PathBuf,
    ring_secret: Secret,
    ledger: Ledger,
}

impl Cast {
    pub fn new(folder: &Path, replicas: u8, lineage: Lineage, required: Release) -> Cast {
        let authority = Authority::found(replicas);
        let mut ledger = Ledger::new(authority.ring());
        let switch = (required >= Release::SWITCH).then_some(Decree::ShutOutBefore(required));
        for decree in
            [Decree::RaiseReplicas(replicas), Decree::RequireRelease(required)].into_iter().chain(switch)
        {
            ledger.insert(authority.sign_decree(decree)).expect("a ring trusts the key that founds it");
        }
        let invitation = authority.invite(Terms { replicas, lineage: Some(lineage), expires: None });
        Cast { invitation, path: folder.join(Identity::FILE), ring_secret: Secret::random(), ledger }
    }

    pub fn admit(&self) -> Identity {
        let mut identity = Identity::draft(&self.path, &self.invitation, Candidate::new());
        (identity.ring_secret, identity.ledger) = (Some(self.ring_secret), self.ledger.clone());
        identity
    }
}

/// One member's end of the transport. Times are counted from any one origin.
pub struct Puppet {
    sessions: Sessions,
    flows: u32,
    receiver: Receiver,
}

impl Puppet {
    pub fn new(identity: Identity, me: &PeerInfo) -> Puppet {
        Puppet {
            sessions: Sessions::new(Membership::new(identity), me.boot, me.contact.addr),
            flows: 0,
            receiver: Receiver::default(),
        }
    }

    /// Does the work of a first contact ahead of it, if a datagram for another puppet has a credential.
    pub fn overhear(&mut self, datagram: &[u8], now: Duration) -> bool {
        self.sessions.overhear(datagram, tick_at(now)).is_some()
    }

    /// Gives the packets in a datagram. `reply` takes what the session or a flow itself answers.
    pub fn open(
        &mut self,
        (source, datagram): (SocketAddr, &[u8]),
        now: Duration,
        mut reply: impl FnMut(&[u8]),
    ) -> Vec<(Sender, Packet)> {
        let (mut packets, mut acks) = (Vec::new(), Vec::new());
        self.sessions.open(source, datagram, tick_at(now), &mut |output| match output {
            Output::Datagram { bytes, .. } => reply(bytes),
            Output::Frame { from, kind: frame::PACKET, payload, .. } => {
                packets.extend(Packet::decode(payload).map(|packet| (from, packet)))
            }
            Output::Frame { from, kind: frame::PIECE, payload, .. } => {
                let receipt =
                    self.receiver.take(from.contact.key, payload, now.as_secs_f64()).unwrap_or_default();
                acks.extend(receipt.ack.map(|ack| (from.contact, ack.to_bytes())));
                let whole = receipt.message.filter(|(kind, _)| *kind == frame::PACKET);
                packets.extend(whole.and_then(|(_, bytes)| Some((from, Packet::decode(&bytes).ok()?))));
            }
            Output::Frame { .. } => {}
        });
        for (to, ack) in acks {
            if let Some(room) = self.sessions.prepare(&to, DATAGRAM_LEN_MAX, tick_at(now)) {
                self.sessions.seal(&to, (frame::ACK, &ack), room, tick_at(now), &mut reply);
            }
        }
        packets
    }

    /// `emit` is told whether a datagram is a piece of a flow. Those are sent only once, so it must not lose them.
    pub fn seal(
        &mut self,
        to: &Contact,
        packet: &Packet,
        now: Duration,
        mut emit: impl FnMut(&[u8], bool),
    ) -> Option<()> {
        let (sessions, now) = (&mut self.sessions, tick_at(now));
        let room = sessions.prepare(to, DATAGRAM_LEN_MAX, now)?;
        for payload in packet.encode(room) {
            if Sessions::fits(payload.len(), room) {
                sessions.seal(to, (frame::PACKET, &payload), room, now, |it| emit(it, false))?;
                continue;
            }
            let shape = Shape { len: payload.len() };
            self.flows += 1;
            for index in 0..shape.pieces() {
                let mut piece = Vec::new();
                Header { flow: self.flows, serial: index as u32, shape, index, ..Header::default() }
                    .write(&mut piece);
                piece.extend_from_slice(&payload[shape.bytes_of(index)]);
                let room = sessions.prepare(to, DATAGRAM_LEN_MAX, now)?;
                sessions.seal(to, (frame::PIECE, &piece), room, now, |it| emit(it, true))?;
            }
        }
        Some(())
    }
}
