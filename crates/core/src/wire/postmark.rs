//! The head of a packet, which shows a node that it may have been put back before it acts on the rest.

use minicbor::{Decode, Decoder, Encode};

use super::{Message, RingTime, TimelineName, ToEntry, ToParcels};
use crate::types::kept;

/// A postmark's unit of time is 2^16 microseconds, so it wraps after nine years.
const UNIT_BITS: u32 = 16;
/// About half a second. Ring clocks are kept within a fifth of that.
const LEAD_MAX: i32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Postmark {
    #[n(0)] time: Option<u32>,
    /// How many the sender's disk has synced. Only fellows are told.
    #[n(1)] pub batches: Option<u64>,
    /// Rises with each packet in which a node of 0.4.1 votes for an orderer.
    #[n(2)] pub vote_number: Option<u64>,
    /// How long before `time` its timeline was named, for as long as that fits: about 70 minutes.
    #[n(3)] age: Option<u16>,
    /// The part of a [`ProgressSum`](crate::ProgressSum) that covers `batches`.
    #[n(4)] pub batches_sum: Option<u32>,
}

/// A member asks an orderer whose postmark was late whether it has lost time. One that has lost any never answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub enum Challenge {
    #[n(0)] Question(#[n(0)] u32),
    #[n(1)] Answer(#[n(0)] u32),
}

/// How far a postmark is in its reader's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lag(i32);

impl Lag {
    /// Delay on the way looks the same.
    pub fn may_be_lost_time(self, usual: Lag) -> bool {
        self.0 - usual.0 > LEAD_MAX && kept("a-late-postmark-draws-a-challenge")
    }
}

/// How far a postmark is ahead of its reader's steady clock, which no peer sets.
#[derive(Clone, Copy, Debug)]
pub struct Lead(u32);

impl Lead {
    /// Whether the reader may have lost time between the two.
    pub fn exceeds(self, earlier: Lead) -> bool {
        self.0.wrapping_sub(earlier.0) as i32 > LEAD_MAX && kept("a-greater-lead-opens-another-inquiry")
    }
}

fn in_units(time: RingTime) -> u32 {
    (time.0 >> UNIT_BITS) as u32
}

impl Postmark {
    pub fn new(time: Option<RingTime>, batches: Option<u64>) -> Postmark {
        Postmark {
            time: time.map(in_units),
            batches: batches.filter(|_| kept("a-vote-tells-its-progress")),
            vote_number: None,
            age: None,
            batches_sum: None,
        }
    }

    pub fn on(self, timeline: Option<TimelineName>) -> Postmark {
        let age = |(time, name): (u32, TimelineName)| time.wrapping_sub(in_units(RingTime(name.0))) as i32;
        Postmark { age: self.time.zip(timeline).and_then(|it| age(it).max(0).try_into().ok()), ..self }
    }

    /// Whether its time was set after that one. No node leaves an earlier time for it, so it shows nothing of their past.
    pub fn is_of_later_timeline(self, own: TimelineName) -> bool {
        let named_at = self.time.zip(self.age).map(|(time, age)| time.wrapping_sub(age.into()));
        named_at.is_some_and(|at| at.wrapping_sub(in_units(RingTime(own.0))) as i32 > 0)
            && kept("a-later-timeline-shows-no-lost-time")
    }

    pub fn lead(self, steady_micros: u64) -> Option<Lead> {
        Some(Lead(self.time?.wrapping_sub(in_units(RingTime(steady_micros)))))
    }

    pub fn lag(self, now: RingTime) -> Option<Lag> {
        Some(Lag((in_units(now).wrapping_sub(self.time?) as i32).max(0)))
    }

    /// How far it is in the future of a clock that shows `now`.
    pub fn micros_after(self, now: RingTime) -> u64 {
        self.time.map_or(0, |time| ((time.wrapping_sub(in_units(now)) as i32).max(0) as u64) << UNIT_BITS)
    }

    pub fn is_in_time(self, now: RingTime) -> bool {
        self.lag(now).is_some_and(|lag| lag.0 < LEAD_MAX)
    }

    /// Whether it was sent in the future of a clock that shows `now`. Delay on the way only hides that.
    pub fn is_after(self, now: RingTime) -> bool {
        self.time.is_some_and(|time| time.wrapping_sub(in_units(now)) as i32 > LEAD_MAX)
            && kept("a-later-postmark-opens-an-inquiry")
    }
}

impl Message {
    /// Word of the time counts, and so does a pulse. Either would set a clock of the receiver's right, and hide the loss.
    pub(crate) fn needs_postmark(&self) -> bool {
        matches!(
            self,
            Message::Member(_)
                | Message::Orderer(_)
                | Message::Election(_)
                | Message::Time(_)
                | Message::Pulse(_)
                | Message::Challenge(_)
                | Message::Entry(ToEntry::Peek(_) | ToEntry::Peeked(_))
                | Message::Relayed { .. }
                | Message::Parcel(ToParcels::Cover { .. })
        ) || self.is_vote_for_entry()
    }

    pub(crate) fn is_vote_for_entry(&self) -> bool {
        matches!(self, Message::Entry(ToEntry::Report(_) | ToEntry::Receipt { .. }))
    }

    /// What a go-between has passed on, with its postmark and tidings first. They travel last, where earlier releases don't look.
    pub fn relayed_in(bytes: &[u8]) -> impl Iterator<Item = Message> + use<> {
        let mut decoder = Decoder::new(bytes);
        let message = decoder.decode().ok();
        let is_head =
            |it: &Message| message.is_some() && matches!(it, Message::Postmark(_) | Message::Tidings(_));
        let heads = Vec::from_iter(std::iter::from_fn(|| decoder.decode().ok().filter(is_head)));
        heads.into_iter().chain(message)
    }
}

#[test]
fn every_datagram_of_a_packet_has_its_postmark() {
    use super::Packet;
    let postmark = Message::Postmark(Postmark::new(Some(RingTime(1 << 40)), Some(7)));
    let rest = Vec::from_iter((0..100).map(|nonce| Message::Challenge(Challenge::Question(nonce))));
    let packet = Packet { lineage: None, messages: [vec![postmark.clone()], rest.clone()].concat() };
    let mut carried = Vec::new();
    for datagram in packet.encode(100) {
        let mut messages = Packet::decode(&datagram).unwrap().messages;
        assert!(datagram.len() <= 100 && messages.remove(0) == postmark);
        carried.extend(messages);
    }
    assert_eq!(carried, rest);
}

#[test]
fn only_a_timeline_that_was_named_later_passes_for_one() {
    let own = TimelineName(9_000_000_000);
    let is_later = |name, time| {
        Postmark::new(Some(RingTime(time)), None).on(Some(TimelineName(name))).is_of_later_timeline(own)
    };
    for time in [own.0 - 900_000, own.0, own.0 + 60_000_000, own.0 + (1 << 40)] {
        assert!(!is_later(own.0, time) && !is_later(own.0 - 5_000_000, time));
    }
    assert!(is_later(own.0 + 100_000, own.0 + 60_000_000) && is_later(own.0 + 900_000, own.0 + 200_000));
}
