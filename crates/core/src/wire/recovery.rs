//! The messages of a recovery. Its *agent* sends errands to its *parties*: the nodes that it reads, or would seat.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use crate::rules::Slot;
use crate::rules::recovery::doubts::Blindness;
use crate::rules::recovery::shortfall::Shortfall;
use crate::rules::recovery::{Motion, Trace};
use crate::types::{Boot, Id, Peer, Record, RecoveryOrder, Span, Stamp, Summary};
use crate::wire::Unproven;

/// `nonce` names one attempt, and is that of the roster which it draws up.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum ToRecovery {
    #[n(0)] Errand { #[n(0)] span: Span, #[n(1)] nonce: u64, #[n(2)] errand: Errand },
    #[n(1)] Done { #[n(0)] span: Span, #[n(1)] nonce: u64, #[n(2)] done: Done },
    /// What the sender knows of the seats' votes. A node that has pledged repeats it until they have decided.
    #[n(2)] Tally { #[n(0)] span: Span, #[n(1)] motion: Motion },
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum Errand {
    /// Calls the roll. A party also takes it as word that the agent is still at work.
    /// It names the recovery's epoch, if that reads the receiver's spare copies or has no need of them, and then also
    /// the recoveries that the span has had before.
    #[n(0)] Call(#[n(0)] Option<u64>, #[cbor(n(1), default, skip_if = "Vec::is_empty")] Vec<(Span, u64)>),
    #[n(1)] Hold(#[n(0)] Box<Hold>),
    #[n(2)] List,
    #[n(3)] Lend(#[n(0)] Vec<Id>),
    /// The keys in which the draft differs from the receiver's own records, and the records in doubt to set aside.
    #[n(4)] Draft(#[n(0)] Vec<(Id, Option<Record>)>, #[cbor(n(1), default, skip_if = "Vec::is_empty")] Vec<Record>),
    /// Asks a party to stand still until the seats have decided, through restarts too.
    #[n(5)] Pledge,
    /// The agent has not sealed, and never will.
    #[n(6)] CallOff,
}

/// Asks a party to stand still for as long as it hears the agent.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Hold {
    /// The run that answered the roll call, and its clock then.
    #[n(0)] pub seen: (Boot, u64),
    #[n(1)] pub motion: Motion,
    #[n(2)] pub is_intact: bool,
    #[n(3)] pub unproven: Unproven,
    /// The room that it should have, if another node could take its seat.
    #[n(4)] pub needed_len: u64,
    /// The operator's, if it has a mandate.
    #[n(5)] pub order: Option<RecoveryOrder>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum Done {
    #[n(0)] Present(#[n(0)] Presence),
    #[n(1)] Held(#[n(0)] Presence),
    /// Only a short span has its keys listed, the stamps that they are as new as, and all of its unmatched digests
    /// and blind spots.
    #[n(2)] Listed(
        #[n(0)] Summary,
        #[n(1)] Option<BTreeMap<Id, Trace>>,
        #[cbor(n(2), default)] Vec<(Span, Stamp)>,
        #[cbor(n(3), default)] Vec<Shortfall>,
        #[cbor(n(4), default, skip_if = "Vec::is_empty")] Vec<(Span, Blindness)>,
        #[n(5)] Option<CacheListing>,
    ),
    #[n(3)] Lent(#[n(0)] Vec<Record>),
    #[n(4)] Drafted,
    #[n(5)] Pledged,
}

/// What a node has cached in a span, if anything.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct CacheListing {
    /// If the span's keys are listed: those that the node has no other record of.
    #[n(0)] pub keys: BTreeMap<Id, Trace>,
    #[n(1)] pub bytes: u64,
    /// Whether there are too many to list.
    #[n(2)] pub is_long: bool,
}

/// A node, and what it holds of a span.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Presence {
    #[n(0)] pub peer: Peer,
    /// In microseconds from any origin.
    #[n(1)] pub clock: u64,
    #[n(2)] pub slots: Vec<(Span, Slot)>,
    /// It may be off by a bucket at each end.
    #[n(3)] pub summary: Summary,
    /// The latest epoch that its records there are known to be of. Salvage leaves no slot to show it.
    #[cbor(n(4), default)] pub epoch_as_of: u64,
    /// The latest stamp, likewise.
    #[n(5)] pub as_of: Option<Stamp>,
    /// How many batches its disk had synced when this run last purged records there.
    #[n(6)] pub purged_at: Option<u64>,
    /// Whether it has found rows of its disk altered. Only from the switch on.
    #[n(7)] pub is_altered: Option<bool>,
}
