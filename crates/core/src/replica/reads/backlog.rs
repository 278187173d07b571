//! Gets' reads that wait for room on a full line.
//!
//! Reports that queued instead would be sent once for each time that their reader had asked, and mostly to readers
//! that other members have served meanwhile. A read waits once, and moves ahead as its reader shows that it needs it.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::heat::Admitted;
use crate::types::{Contact, Id, Time, ms};
use crate::wire::Read;

/// A reader that has not asked again for so long has likely had its answer.
const WAIT_MAX: Duration = ms(1200);
const WAITING_MAX: usize = 4096;

/// The greatest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The gets that it is for, each counted as often as it has asked.
    gets: u32,
    /// The newest is the likeliest to be still of use.
    arrival: u64,
}

pub(super) struct Waiting {
    pub reader: Contact,
    pub read: Read,
    pub admitted: Admitted,
    asked_at: Time,
}

#[derive(Default)]
pub(super) struct Backlog {
    queue: BTreeMap<Turn, Waiting>,
    /// By reader and key.
    turns: FxHashMap<(Id, Id), Turn>,
    arrivals: u64,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn add(&mut self, reader: Contact, mut read: Read, admitted: Admitted, now: Time) {
        self.arrivals += 1;
        let mut turn = Turn { gets: read.readers.unwrap_or(1).into(), arrival: self.arrivals };
        let known = self.turns.get(&(reader.id(), read.id)).and_then(|turn| self.queue.remove_entry(turn));
        if let Some((earlier, other)) = known.filter(|(_, other)| now - other.asked_at <= WAIT_MAX) {
            turn.gets = turn.gets.saturating_add(earlier.gets);
            // A report for a reader's latest get of a key serves its earlier ones too.
            let len_max = read.len_max.max(other.read.len_max);
            read = Read { len_max, ..if other.read.tag > read.tag { other.read } else { read } };
        }
        self.turns.insert((reader.id(), read.id), turn);
        self.queue.insert(turn, Waiting { reader, read, admitted, asked_at: now });
        while let Some((_, last)) = self.queue.first_key_value()
            && (self.queue.len() > WAITING_MAX || now - last.asked_at > WAIT_MAX)
        {
            self.turns.remove(&(last.reader.id(), last.read.id));
            self.queue.pop_first();
        }
    }

    pub fn pop(&mut self, now: Time) -> Option<Waiting> {
        loop {
            let (_, next) = self.queue.pop_last()?;
            self.turns.remove(&(next.reader.id(), next.read.id));
            if now - next.asked_at <= WAIT_MAX {
                return Some(next);
            }
        }
    }
}

#[test]
fn a_read_waits_once_and_the_one_that_most_gets_have_asked_for_goes_first() {
    use super::heat::Treatment;
    use crate::replica::env::Bench;

    let mut backlog = Backlog::default();
    let mut add = |reader, tag, readers, len_max, at_ms: u64| {
        let read = Read { readers, len_max, ..Read::of_route(tag, Id(1), false) };
        backlog.add(Bench::contact(reader), read, (Treatment::Answer, None), Time(0) + ms(at_ms));
    };
    add(1, 10, Some(9), 0, 0);
    add(2, 21, None, 0, 900);
    add(3, 30, Some(5), 0, 900);
    add(2, 20, None, 500, 1000);
    add(4, 40, None, 0, 1000);
    add(5, 50, None, 0, 1100);
    let order =
        std::iter::from_fn(|| backlog.pop(Time(0) + ms(1300))).map(|it| (it.read.tag, it.read.len_max));
    assert_eq!(Vec::from_iter(order), [(30, 0), (21, 500), (50, 0), (40, 0)]);
    assert!(backlog.turns.is_empty());
}
