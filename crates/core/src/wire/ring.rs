//! What the ring's nodes say to each other.

use minicbor::{Decode, Encode};

use crate::types::codec::Shared;
use crate::types::{Boot, Contact, Id, Neighbourhood, Peer};

/// The asker's clock, echoed in the reply, so that every reply measures a round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Echo(#[n(0)] pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Role {
    #[n(0)]
    Member,
    #[n(1)]
    Joining,
    #[n(2)]
    Gateway,
}

/// The heartbeat to a successor, which is also Chord's "notify".
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Stabilize {
    #[n(0)]
    pub echo: Echo,
    /// Of the receiver's [`State`], as the sender holds it.
    #[n(1)]
    pub version: u32,
    /// The sender knows of no ring beyond the receiver.
    #[n(2)]
    pub lonely: bool,
    /// The sender is a gateway, and wants no place.
    #[n(3)]
    pub guest: bool,
    /// Left out once the receiver has the sender as its predecessor.
    #[n(4)]
    pub me: Option<Peer>,
}

/// A node's place on the ring, in answer to [`Stabilize`] or pushed when it changes.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct State {
    #[n(0)]
    pub echo: Option<Echo>,
    #[n(1)]
    pub version: u32,
    #[n(2)]
    pub me: Peer,
    #[n(3)]
    pub predecessor: Option<Peer>,
    #[n(4)]
    pub successors: Vec<Peer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Want {
    #[n(0)]
    Neighbourhood,
    /// The owner's record alone.
    #[n(1)]
    Owner,
    /// The asker's own place, so no hop may go to the asker.
    #[n(2)]
    Place,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Query {
    #[n(0)]
    pub serial: u32,
    #[n(1)]
    pub target: Id,
    #[n(2)]
    pub want: Want,
    #[n(3)]
    pub hops: u32,
    /// It has passed the target, and from here on only walks back.
    #[n(4)]
    pub past: bool,
    /// Left out on the first hop, where it is the sender.
    #[n(5)]
    pub asker: Option<Contact>,
    /// Set after a silence: the answer also goes through this node, in case the direct path is cut.
    #[n(6)]
    pub via: Option<Contact>,
    #[n(7)]
    pub attempt: u32,
    /// Whether hops may go by the peer table.
    #[n(8)]
    pub by_table: bool,
    /// A hash of the answer that the asker expects.
    #[n(9)]
    pub expected: Option<u32>,
}

/// A change to who is on the ring.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum News {
    #[n(0)]
    Alive(#[n(0)] Peer),
    #[n(1)]
    Dead {
        #[n(0)]
        id: Id,
        #[n(1)]
        incarnation: u64,
        /// On its own word.
        #[n(2)]
        departed: bool,
        /// And for good.
        #[n(3)]
        has_left: Option<bool>,
    },
    /// Only in a [`Spread`], and only to a node that reads it.
    #[n(2)]
    Brief(#[n(0)] Brief),
}

/// From the top: 32 bits of a node's ID, whether it is alive, the last byte of its incarnation, and a hash of the news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Brief(#[n(0)] pub u64);

/// News for every node whose ID starts as the receiver's does.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Spread {
    /// A hash of the news, which picks the tree.
    #[n(0)]
    pub salt: u32,
    /// The length of the prefix, in hexadecimal digits.
    #[n(1)]
    pub digits: u8,
    /// The receiver may not refuse on the ground that its table isn't whole.
    #[n(2)]
    pub must: bool,
    #[n(3)]
    pub news: Shared<Vec<News>>,
}

/// Asks for the records that the sender lacks in a run of the table's shards.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Pull {
    #[n(0)]
    pub serial: u32,
    #[n(1)]
    pub first: u8,
    #[n(2)]
    pub last: u8,
    /// Shards that aren't whole will do.
    #[n(3)]
    pub is_desperate: bool,
    /// Short hashes of the records that the sender has.
    #[n(4)]
    pub hashes: Vec<u32>,
}

/// Ends the answer to a [`Pull`].
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Pulled {
    #[n(0)]
    pub serial: u32,
    /// The last shard served, if any was.
    #[n(1)]
    pub last: Option<u8>,
    #[n(2)]
    pub records: u32,
    /// The hashes that match no record here.
    #[n(3)]
    pub unknown: Vec<u32>,
    /// The first shard lies beyond the sender's cap.
    #[n(4)]
    pub is_beyond: bool,
}

/// Between two processes that have one key.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum TwinMessage {
    #[n(0)]
    Challenge(#[n(0)] u64),
    #[n(1)]
    Response {
        #[n(0)]
        challenge: u64,
        #[n(1)]
        uptime_ms: u64,
    },
    /// The run with this boot must stop.
    #[n(2)]
    Yield(#[n(0)] Boot),
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum OverlayMessage {
    #[n(0)]
    Ping(#[n(0)] Echo),
    #[n(1)]
    Pong(#[n(0)] Echo, #[n(1)] Peer, #[n(2)] Role),
    #[n(2)]
    Stabilize(#[n(0)] Stabilize),
    /// Answers [`Stabilize`] when nothing has changed.
    #[n(3)]
    Steady(#[n(0)] Echo),
    #[n(4)]
    State(#[n(0)] State),
    /// One hop of a lookup, with the number that [`OverlayMessage::Taken`] echoes.
    #[n(5)]
    Lookup(#[n(0)] u32, #[n(1)] Query),
    /// Whether the receiver of a hop will carry it on.
    #[n(6)]
    Taken(#[n(0)] u32, #[n(1)] bool),
    #[n(7)]
    Found {
        #[n(0)]
        serial: u32,
        #[n(1)]
        hops: u32,
        /// `None` if the lookup met a dead end.
        #[n(2)]
        result: Option<Neighbourhood>,
    },
    /// Asks a witness to ping a silent node.
    #[n(8)]
    Check(#[n(0)] Echo, #[n(1)] Peer),
    /// The witness's answer: the node's record if it answered.
    #[n(9)]
    Report(#[n(0)] Echo, #[n(1)] Id, #[n(2)] Option<Peer>),
    /// What the sender holds about the receiver seems out of date.
    #[n(10)]
    Correct {
        #[n(0)]
        record: Option<Peer>,
        /// The incarnation that it holds dead.
        #[n(1)]
        held_dead: Option<u64>,
    },
    /// For the receiver alone.
    #[n(11)]
    Tell(#[n(0)] News),
    /// A node that its predecessor may not know of, to be passed on toward that predecessor.
    #[n(12)]
    Introduce(#[n(0)] Peer),
    /// A node of what may be another ring.
    #[n(13)]
    Meet(#[n(0)] Contact),
    #[n(14)]
    Twin(#[n(0)] TwinMessage),
    /// With the number that [`OverlayMessage::Spreading`] echoes.
    #[n(15)]
    Spread(#[n(0)] u32, #[n(1)] Spread),
    /// Whether the receiver of news will pass it on.
    #[n(16)]
    Spreading(#[n(0)] u32, #[n(1)] bool),
    /// A sum for each group of the table's shards.
    #[n(17)]
    Compare(#[n(0)] Vec<u32>),
    /// A sum for each shard of a group that differs.
    #[n(18)]
    Sums(#[n(0)] u8, #[n(1)] Vec<u32>),
    #[n(19)]
    Pull(#[n(0)] Pull),
    /// Some of the `records` that answer a [`Pull`].
    #[n(20)]
    Part {
        #[n(0)]
        serial: u32,
        #[n(1)]
        records: u32,
        #[n(2)]
        peers: Vec<Peer>,
    },
    #[n(21)]
    Pulled(#[n(0)] Pulled),
    /// Asks for news in full, as the sender lacks the records that it refers to.
    #[n(22)]
    Explain(#[n(0)] Vec<Brief>),
    /// In place of [`OverlayMessage::Found`], if the answer is the one expected.
    #[n(23)]
    Confirmed {
        #[n(0)]
        serial: u32,
        #[n(1)]
        hops: u32,
    },
}
