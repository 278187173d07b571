//! Datagrams that can't be delivered yet: those that await a proof, and fragments that await the rest.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::datagram::SessionId;
use super::{TICKS_A_SECOND, Tick};

const LIFE: Tick = 3 * TICKS_A_SECOND;
const PARKED_MAX: usize = 512;
const PARKED_BYTES_MAX: usize = 512 << 10;
const PARTIALS_MAX: usize = 256;

pub const FRAGMENTS_MAX: usize = 6;
/// The kind of the whole, the fragment's index, and the count of fragments.
pub const FRAGMENT_HEADER_LEN: usize = 3;

pub struct ParkedDatagram {
    pub source: SocketAddr,
    pub bytes: Vec<u8>,
    subject: u64,
    since: Tick,
}

#[derive(Default)]
pub struct Parked {
    datagrams: VecDeque<ParkedDatagram>,
    bytes: usize,
}

impl Parked {
    pub fn park(&mut self, subject: u64, source: SocketAddr, bytes: &[u8], now: Tick) {
        self.bytes += bytes.len();
        self.datagrams.push_back(ParkedDatagram { source, bytes: bytes.to_vec(), subject, since: now });
        while let Some(oldest) = self.datagrams.front()
            && (self.bytes > PARKED_BYTES_MAX
                || self.datagrams.len() > PARKED_MAX
                || oldest.since + LIFE < now)
        {
            self.bytes -= oldest.bytes.len();
            self.datagrams.pop_front();
        }
    }

    pub fn release(&mut self, subject: u64, source: SocketAddr, now: Tick) -> VecDeque<ParkedDatagram> {
        let live = self.datagrams.drain(..).filter(|parked| parked.since + LIFE >= now);
        let (released, kept) = live.partition(|parked| parked.subject == subject && parked.source == source);
        self.datagrams = kept;
        self.bytes = self.datagrams.iter().map(|parked| parked.bytes.len()).sum();
        released
    }
}

struct Partial {
    /// A message's fragments have consecutive counters, so the first one names it.
    name: (SessionId, u32),
    since: Tick,
    pieces: Vec<Option<Vec<u8>>>,
}

#[derive(Default)]
pub struct Fragments(VecDeque<Partial>);

impl Fragments {
    /// Returns the kind and bytes of the whole, once its last fragment is in.
    pub fn add(
        &mut self,
        session: SessionId,
        counter: u32,
        fragment: &[u8],
        now: Tick,
    ) -> Option<(u8, Vec<u8>)> {
        let (&[kind, index, count], piece) = fragment.split_first_chunk()?;
        if index >= count || usize::from(count) > FRAGMENTS_MAX || piece.len() > super::DATAGRAM_LEN_MAX {
            return None;
        }
        while self.0.len() > PARTIALS_MAX || self.0.front().is_some_and(|oldest| oldest.since + LIFE < now) {
            self.0.pop_front();
        }
        let name = (session, counter.checked_sub(index.into())?);
        let at = self.0.iter().rposition(|partial| partial.name == name).unwrap_or_else(|| {
            self.0.push_back(Partial { name, since: now, pieces: vec![None; count.into()] });
            self.0.len() - 1
        });
        *self.0[at].pieces.get_mut(usize::from(index))? = Some(piece.to_vec());
        if self.0[at].pieces.contains(&None) {
            return None;
        }
        let pieces: Vec<Vec<u8>> = self.0.remove(at)?.pieces.into_iter().flatten().collect();
        Some((kind, pieces.concat()))
    }
}

#[test]
fn a_flood_that_is_never_proved_or_finished_holds_bounded_memory() {
    let (mut parked, mut fragments) = (Parked::default(), Fragments::default());
    for number in 0..20_000 {
        let len = if number < 10_000 { 34 } else { 60_000 };
        parked.park(number, ([192, 0, 2, 1], 1).into(), &vec![0; len], 1);
        assert_eq!(fragments.add(number, 0, &[0, 0, 6, 9], 1), None);
        let bytes: usize = parked.datagrams.iter().map(|it| it.bytes.len()).sum();
        assert!(parked.datagrams.len() <= 512 && bytes <= 512 << 10 && fragments.0.len() <= 257);
    }
}
