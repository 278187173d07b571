//! What travels between nodes.

mod bundle;
mod erasing;
mod feed;
mod kind;
mod lies;
mod omission;
mod parcel;
mod postmark;
mod pulse;
mod recovery;
mod relaying;
mod replica;
pub mod ring;
mod sounding;
#[cfg(test)]
mod tests;
mod tidings;
mod time;
mod transfer;
mod vouch;

use minicbor::{Decode, Decoder, Encode};
use smallvec::SmallVec;

pub use self::bundle::*;
pub use self::erasing::ErasureNews;
pub use self::feed::*;
pub use self::kind::*;
pub use self::lies::Lie;
pub use self::omission::Omission;
pub use self::parcel::*;
pub use self::postmark::*;
pub use self::pulse::*;
pub use self::recovery::*;
pub use self::relaying::*;
pub use self::replica::*;
pub use self::sounding::*;
pub use self::tidings::Tidings;
pub use self::time::*;
pub use self::transfer::*;
pub use self::vouch::*;
use crate::types::{Contact, Lineage, Sender, Vitals};
use crate::wire::ring::OverlayMessage;

/// Room for this much a message spares most packets from being copied as they grow.
const MESSAGE_LEN_USUAL: usize = 768;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum Message {
    #[n(0)]
    Overlay(#[n(0)] OverlayMessage),
    /// Asks the receiver to pass an encoded message on, when the direct path is cut.
    #[n(1)]
    Relay {
        #[n(0)]
        to: Contact,
        #[cbor(n(1), with = "minicbor::bytes")]
        message: Vec<u8>,
    },
    #[n(2)]
    Relayed {
        #[n(0)]
        from: Sender,
        #[cbor(n(1), with = "minicbor::bytes")]
        message: Vec<u8>,
    },
    #[n(3)]
    Member(#[n(0)] ToMember),
    #[n(4)]
    Election(#[n(0)] ToElection),
    #[n(5)]
    Orderer(#[n(0)] ToOrderer),
    #[n(6)]
    Entry(#[n(0)] ToEntry),
    /// The sender hears the receiver directly. It is never relayed, so its arrival shows that both ways work.
    #[n(7)]
    DirectPathWorks,
    /// The sender hears the receiver only by relay. It goes back the same way.
    #[n(16)]
    DirectPathFails,
    #[n(10)]
    Transfer(#[n(0)] ToTransfer),
    #[n(8)]
    Pulse(#[n(0)] Pulse),
    #[n(11)]
    Parcel(#[n(0)] ToParcels),
    #[n(20)]
    Sounding(#[n(0)] Sounding),
    #[n(25)]
    Recovery(#[n(0)] ToRecovery),
    #[n(21)]
    Time(#[n(0)] TimeCheck),
    #[n(22)]
    Relaying(#[n(0)] Relaying),
    #[n(23)]
    Postmark(#[n(0)] Postmark),
    #[n(29)]
    Challenge(#[n(0)] Challenge),
    #[n(30)]
    Tidings(#[n(0)] Tidings),
    #[n(35)]
    Erasures(#[n(0)] ErasureNews),
}

macro_rules! message_from {
    ($($variant:ident($kind:ty)),*) => {$(
        impl From<$kind> for Message {
            fn from(message: $kind) -> Message {
                Message::$variant(message)
            }
        }
    )*};
}

message_from!(
    Overlay(OverlayMessage),
    Member(ToMember),
    Parcel(ToParcels),
    Election(ToElection),
    Orderer(ToOrderer),
    Entry(ToEntry),
    Erasures(ErasureNews),
    Recovery(ToRecovery),
    Relaying(Relaying),
    Sounding(Sounding),
    Tidings(Tidings),
    Time(TimeCheck),
    Transfer(ToTransfer)
);

impl From<Read> for Message {
    fn from(read: Read) -> Message {
        ToMember::Read(read).into()
    }
}

/// Messages for one node. Each stands alone, so a transport may spread them over several packets,
/// and may lose, repeat or reorder them. It should keep them in order when it can.
#[derive(Clone, Debug, PartialEq)]
pub struct Packet {
    pub lineage: Option<Lineage>,
    pub messages: Vec<Message>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Transmit {
    pub to: Contact,
    pub packet: Packet,
    /// Range copying, which may wait behind requests.
    pub bulk: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("malformed packet: {0}")]
pub struct Malformed(#[from] minicbor::decode::Error);

/// Far above any epoch. See [`Packet::dismissal`].
pub const DISMISSAL_FENCE: u64 = u64::MAX;

impl Packet {
    /// Releases up to 0.5.0 give up every vote on this, and keep their records. That is only the truth, as a switch
    /// waits until they have no seat. Later releases pass it over, since it may be meant for a run before their upgrade.
    pub fn dismissal(lineage: Lineage) -> Packet {
        let word = ToElection::Recovered { span: crate::Span::ALL, fence: DISMISSAL_FENCE };
        Packet { lineage: Some(lineage), messages: vec![word.into()] }
    }

    /// Those of its statuses.
    pub fn vitals_mut(&mut self) -> impl Iterator<Item = &mut Vitals> {
        self.messages.iter_mut().filter_map(|message| match message {
            Message::Entry(ToEntry::Inspected { status, .. }) => status.vitals.as_mut(),
            _ => None,
        })
    }

    /// Encodes the messages, in order, into as few packets of at most `len_max` bytes as hold them.
    /// A message that is longer gets a packet to itself. Each repeats the postmark and any preface, as the first may be lost, and a
    /// message that needs one has it even if that makes its packet too long.
    pub fn encode(&self, len_max: usize) -> Vec<Vec<u8>> {
        let mut room = [0; 16];
        let header = crate::types::codec::encode_within(&self.lineage, &mut room).expect("it is one number");
        let mut packets = Vec::new();
        let begin = |first: &[u8]| {
            let mut packet =
                Vec::with_capacity(len_max.min(self.messages.len() * MESSAGE_LEN_USUAL) + MESSAGE_LEN_USUAL);
            packet.extend_from_slice(header);
            packet.extend_from_slice(first);
            packet
        };
        let (mut current, mut postmark) = (begin(&[]), SmallVec::<[u8; 32]>::new());
        for message in &self.messages {
            let start = current.len();
            minicbor::encode(message, &mut current).expect("writing to memory cannot fail");
            let len = current.len() - start;
            let needs_postmark =
                message.needs_postmark() && crate::types::kept("a-long-message-keeps-its-postmark");
            let is_first = start == header.len()
                || message.is_head()
                || needs_postmark && current[header.len()..start] == postmark[..];
            if current.len() > len_max && !is_first {
                let has_room = header.len() + postmark.len() + len <= len_max;
                let mut next = begin(if has_room || needs_postmark { &postmark } else { &[] });
                next.extend_from_slice(&current[start..]);
                current.truncate(start);
                packets.push(std::mem::replace(&mut current, next));
            }
            if matches!(message, Message::Postmark(_)) {
                postmark.clear();
            }
            if message.is_head() {
                postmark.extend_from_slice(&current[current.len() - len..]);
            }
        }
        packets.push(current);
        packets
    }

    /// Skips the messages that this version doesn't know.
    pub fn decode(bytes: &[u8]) -> Result<Packet, Malformed> {
        let mut decoder = Decoder::new(bytes);
        let messages = Vec::with_capacity(2 + bytes.len() / MESSAGE_LEN_USUAL);
        let mut packet = Packet { lineage: decoder.decode()?, messages };
        while decoder.position() < bytes.len() {
            let start = decoder.position();
            match decoder.decode() {
                Ok(message) => packet.messages.push(message),
                Err(error) if error.is_unknown_variant() => {
                    decoder.set_position(start);
                    decoder.skip()?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(packet)
    }

    pub fn encoded_len(&self) -> usize {
        crate::types::codec::encoded_len(&self.lineage)
            + self.messages.iter().map(crate::types::codec::encoded_len).sum::<usize>()
    }
}
