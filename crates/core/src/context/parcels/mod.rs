//! Carries a long value to all of a key's members, with about one copy on each uplink.
//!
//! The entry node cuts the value into pieces and sends them down a chain: the orderer, and then the other members.
//! Each passes a piece on as it arrives, so all have the value soon after the first. `Submit` and `Accept` then go
//! without it, as short covers, and only those are ever sent again. A node that has a cover and still lacks pieces
//! asks the cover's sender, from the last piece backwards, so that little comes twice if the chain is only slow.
//!
//! To the roles a covered message is just a late one, so no rule of the protocol depends on any of this.

#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Context;
use super::links::backoff;
use crate::types::{Contact, Fitness, Id, Mode, NodeKey, Peer, Sender, Time, secs};
use crate::wire::{Chains, Label, Letter, Message, PIECES_MAX, ToParcels};

/// A value of up to this many pieces is light. It goes down as many chains as come to that, which is quicker, and
/// in pieces of half the length, which the transport sends ahead of a heavy value's.
const LIGHT_PIECES: u32 = 8;
/// Each piece that was asked for, and proves to be news, earns this many more requests.
const PULL_GROWTH: usize = 4;
const LIFE: Duration = secs(12);
/// For a parcel's next piece, while room is short. Its chain may be broken, or its sender have dropped the value.
const STALL_MAX: Duration = secs(1);

/// A value that is worth sending in pieces.
#[derive(Clone, Debug)]
pub(crate) struct Parcel {
    label: Label,
    value: Bytes,
}

#[derive(Default)]
pub(crate) struct Parcels(FxHashMap<Label, Held>);

struct Held {
    contents: Contents,
    /// The nodes that have it, or that it is on its way to.
    reached: Vec<NodeKey>,
    used_at: Time,
}

enum Contents {
    Arriving(Arriving),
    Whole(Bytes),
}

struct Arriving {
    buffer: Vec<u8>,
    missing: u64,
    grown_at: Time,
    /// The latest from each sender, with when it arrived.
    letters: Vec<(Sender, Letter)>,
    asked: u64,
    ask_at: Time,
    tries: u32,
}

fn indices(pieces: u64) -> impl DoubleEndedIterator<Item = u32> {
    (0..PIECES_MAX).filter(move |index| pieces >> index & 1 == 1)
}

impl Parcel {
    pub fn new(cx: &Context, key: Id, value: &Bytes) -> Option<Parcel> {
        let (len, piece_len) = (value.len() as u32, Parcel::piece_len(cx, value.len())?);
        Some(Parcel { label: Label { key, digest: Id::of_key(value), len, piece_len }, value: value.clone() })
    }

    /// Whether that many bytes leave without waiting for heavy values.
    pub fn is_light(cx: &Context, len: usize) -> bool {
        len <= (LIGHT_PIECES * cx.config.tuning.piece_len) as usize
    }

    pub fn len(&self) -> usize {
        self.value.len()
    }

    /// About the length of each message that carries a value of that length.
    pub fn message_len(cx: &Context, len: usize) -> usize {
        Parcel::piece_len(cx, len).map_or(len, |piece_len| piece_len as usize)
    }

    fn piece_len(cx: &Context, len: usize) -> Option<u32> {
        let piece_len = cx.config.tuning.piece_len;
        (len > piece_len as usize && cx.links.policy().sends_parcels).then(|| {
            match Parcel::is_light(cx, len) {
                true => piece_len.div_ceil(2),
                false => piece_len.max((len as u32).div_ceil(PIECES_MAX)),
            }
        })
    }

    /// Sends it to those of the recipients that it hasn't reached, the first of them first, and returns how long
    /// that should take.
    pub fn spread(&self, cx: &mut Context, recipients: &[Peer]) -> Duration {
        let (label, me) = (self.label, cx.me.contact);
        cx.parcels.make_room(label, cx.now, cx.config.tuning.parcels_len_max);
        let held =
            cx.parcels.0.entry(label).or_insert_with(|| Held::new(Contents::Whole(self.value.clone())));
        (held.contents, held.used_at) = (Contents::Whole(self.value.clone()), cx.now);
        let mut nodes = vec![me];
        // A slow line would hold up all that come after it in a chain.
        let (good, slow): (Vec<_>, Vec<_>) =
            recipients.iter().partition(|peer| peer.fitness() == Fitness::Good);
        for peer in good.into_iter().chain(slow) {
            if peer.contact.key != me.key && held.reach(peer.contact.key) {
                nodes.push(peer.contact);
            }
        }
        let count =
            (LIGHT_PIECES * cx.config.tuning.piece_len / label.len).max(1).min(nodes.len() as u32 - 1);
        let chains = Chains { nodes, count: count as u8 };
        for first in &chains.nodes[1..=count as usize] {
            cx.modes.note(Mode::Parcel);
            send_pieces(cx, first, label, &self.value, label.all_pieces(), Some(&chains));
        }
        cx.budget.transfer_time(self.value.len()) * count
    }

    /// The letter as it should travel to a node that [`Parcel::spread`] has been given.
    pub fn wrap(parcel: Option<&Parcel>, mut letter: Letter) -> Message {
        match parcel {
            Some(parcel) => {
                letter.set_value(Bytes::new());
                ToParcels::Cover { label: parcel.label, letter: letter.into() }.into()
            }
            None => letter.into(),
        }
    }
}

fn send_pieces(
    cx: &mut Context,
    to: &Contact,
    label: Label,
    value: &Bytes,
    pieces: u64,
    chains: Option<&Chains>,
) {
    for index in indices(pieces & label.all_pieces()) {
        let bytes = value.slice(label.bytes_of(index));
        cx.send_value(to, bytes.len(), ToParcels::Piece { label, index, bytes, chains: chains.cloned() });
    }
}

impl Held {
    fn new(contents: Contents) -> Held {
        Held { contents, reached: Vec::new(), used_at: Time::default() }
    }

    fn may_make_room(&self, now: Time) -> bool {
        match &self.contents {
            Contents::Whole(_) => true,
            Contents::Arriving(it) => now - it.grown_at >= STALL_MAX,
        }
    }

    /// Returns whether that is news.
    fn reach(&mut self, node: NodeKey) -> bool {
        let is_new = !self.reached.contains(&node) && self.reached.len() < usize::from(u8::MAX);
        self.reached.extend(is_new.then_some(node));
        is_new
    }
}

impl Arriving {
    /// The last few pieces that are neither here nor asked for.
    fn ask(&mut self, count: usize) -> u64 {
        let pieces = indices(self.missing & !self.asked).rev().take(count).map(|index| 1 << index).sum();
        self.asked |= pieces;
        pieces
    }
}

impl Parcels {
    pub fn tidy(&mut self, now: Time) {
        self.0.retain(|_, held| now - held.used_at < LIFE);
    }

    /// Whole and stalled parcels make room for a new one, the oldest first. `None` if that is not enough.
    fn make_room(&mut self, label: Label, now: Time, len_max: usize) -> Option<()> {
        if !self.0.contains_key(&label) {
            self.tidy(now);
            let cost = |label: &Label| (label.len as usize).max(len_max / 1024);
            while self.0.keys().map(cost).sum::<usize>() >= len_max {
                let spare = self.0.iter().filter(|(_, held)| held.may_make_room(now));
                let oldest = *spare.min_by_key(|(_, held)| held.used_at)?.0;
                self.0.remove(&oldest);
            }
        }
        Some(())
    }

    /// The parcel with that label, begun if need be.
    fn open(&mut self, label: Label, now: Time, len_max: usize) -> Option<&mut Held> {
        label.is_well_formed().then_some(())?;
        self.make_room(label, now, len_max)?;
        let held = self.0.entry(label).or_insert_with(|| {
            let (buffer, missing) = (vec![0; label.len as usize], label.all_pieces());
            let letters = Vec::new();
            Held::new(Contents::Arriving(Arriving {
                buffer,
                missing,
                grown_at: now,
                letters,
                asked: 0,
                ask_at: Time::NEVER,
                tries: 0,
            }))
        });
        held.used_at = now;
        Some(held)
    }
}

/// Returns the letters that are now complete, each with its sender.
pub(crate) fn handle(cx: &mut Context, from: &Sender, message: ToParcels) -> Vec<(Sender, Message)> {
    let complete = match message {
        ToParcels::Piece { label, index, bytes, chains } => {
            take_piece(cx, from, label, index, bytes, chains).and_then(|()| finish(cx, label))
        }
        ToParcels::Cover { label, letter } => {
            take_cover(cx, from, label, *letter).map(|whole| vec![(*from, whole)])
        }
        ToParcels::Want { label, pieces } => {
            if let Some(Held { contents: Contents::Whole(value), used_at, .. }) = cx.parcels.0.get_mut(&label)
            {
                let value = value.clone();
                *used_at = cx.now;
                send_pieces(cx, &from.contact, label, &value, pieces, None);
            }
            None
        }
    };
    complete.unwrap_or_default()
}

fn take_cover(cx: &mut Context, from: &Sender, label: Label, mut letter: Letter) -> Option<Message> {
    let (now, timeout) = (cx.now, cx.links.timeout(from.id()));
    let held = cx.parcels.open(label, now, cx.config.tuning.parcels_len_max)?;
    held.reach(from.contact.key);
    let arriving = match &mut held.contents {
        Contents::Arriving(arriving) => arriving,
        Contents::Whole(value) => {
            letter.set_value(value.clone());
            return Some(letter.into());
        }
    };
    arriving.letters.retain(|(sender, ..)| sender.contact.key != from.contact.key);
    arriving.letters.push((*from, letter));
    // One piece shows whether the rest are merely queued, as it has to wait behind them.
    let mut pieces = 0;
    if now >= arriving.ask_at {
        (arriving.asked, arriving.tries) = (0, arriving.tries + 1);
        arriving.ask_at = now + backoff(timeout, arriving.tries - 1);
        pieces = arriving.ask(1);
        cx.modes.note(Mode::ParcelPulled);
    } else if arriving.ask_at == Time::NEVER {
        arriving.ask_at = now + timeout / 2;
    }
    cx.send(&from.contact, ToParcels::Want { label, pieces });
    None
}

fn take_piece(
    cx: &mut Context,
    from: &Sender,
    label: Label,
    index: u32,
    bytes: Bytes,
    chains: Option<Chains>,
) -> Option<()> {
    let (now, timeout) = (cx.now, cx.links.timeout(from.id()));
    let held = cx.parcels.open(label, now, cx.config.tuning.parcels_len_max)?;
    chains.iter().flat_map(|chains| &chains.nodes).for_each(|node| _ = held.reach(node.key));
    let Contents::Arriving(arriving) = &mut held.contents else { return None };
    let piece = 1u64.checked_shl(index).filter(|piece| arriving.missing & piece != 0)?;
    let place = arriving.buffer.get_mut(label.bytes_of(index)).filter(|place| place.len() == bytes.len())?;
    place.copy_from_slice(&bytes);
    (arriving.missing, arriving.grown_at) = (arriving.missing & !piece, now);
    match chains {
        Some(chains) => {
            // Asking gains nothing from a node whose own stream is under way.
            if arriving.letters.iter().any(|(sender, ..)| sender == from) {
                arriving.ask_at = now + timeout;
            }
            let own = chains.nodes.iter().position(|node| node.key == cx.me.contact.key);
            if let Some(&next) = own.and_then(|own| chains.nodes.get(own + usize::from(chains.count.max(1))))
            {
                cx.send_value(
                    &next,
                    bytes.len(),
                    ToParcels::Piece { label, index, bytes, chains: Some(chains) },
                );
            }
        }
        None => {
            (arriving.ask_at, arriving.tries) = (now + timeout, 0);
            let pieces = arriving.ask(PULL_GROWTH);
            if pieces != 0 {
                cx.send(&from.contact, ToParcels::Want { label, pieces });
            }
        }
    }
    Some(())
}

/// Opens the letters, if that was the last piece. A value that isn't what its label says is dropped.
fn finish(cx: &mut Context, label: Label) -> Option<Vec<(Sender, Message)>> {
    let held = cx.parcels.0.get_mut(&label)?;
    let Contents::Arriving(Arriving { missing: 0, buffer, letters, .. }) = &mut held.contents else {
        return None;
    };
    let (value, letters) = (Bytes::from(std::mem::take(buffer)), std::mem::take(letters));
    if Id::of_key(&value) != label.digest {
        cx.parcels.0.remove(&label);
        return None;
    }
    held.contents = Contents::Whole(value.clone());
    let open = |(sender, mut letter): (Sender, Letter)| {
        letter.set_value(value.clone());
        (sender, letter.into())
    };
    Some(letters.into_iter().map(open).collect())
}
