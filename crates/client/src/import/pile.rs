//! A stretch of the input, and the order in which its records are sent.
//!
//! The ring is cut into *arcs* of about a range each. In each *round*, every arc has a *turn*: a bundle's worth of its
//! records, by ID. Arcs go in the order of their reversed bits. So however the input is ordered, the bundles under way
//! are full and far apart.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::Context;
use ringkeep_core::{Id, codec};
use serde::{Deserialize, Serialize};

use super::Mode;
use super::feed::Row;
use super::ledger::Mark;
use crate::export::{Piece, Shelf, Spool};

/// What a pile keeps in memory. A hand, which is read back whole, is no longer.
const MEMORY_MAX: u64 = 24 << 20;
/// What a record costs there beside its own bytes.
pub const RECORD_LEN: u64 = 200;
const HAND_BITS: u32 = 6;
/// The piles of small rings fit the memory.
const ARC_BITS_MIN: u32 = 8;
const ARC_BITS_MAX: u32 = ARC_BITS_MIN + HAND_BITS;
/// An orderer's home line takes a fifth of a second for its copies.
pub const TURN_LEN: u64 = 64 << 10;
/// What a full pile has for each arc. So keys in no order take one round.
const ARC_LEN: u64 = TURN_LEN * 3 / 4;
/// A pile is not full until it has so many arcs, or half of all. An orderer's line carries a few hundred records a second.
const ARCS_WANTED: usize = 2048;
/// Fewer records are all under way at once, whatever their order.
const SORTED_RECORDS_MIN: u64 = 8192;

/// A pile that was sorted. An import that resumes must sort the same records in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sorted {
    pub start: u64,
    pub end: Mark,
    /// Under a new name, so that a build which knows no turns refuses the checkpoint.
    #[serde(rename = "log_arcs", alias = "arc_bits")]
    pub arc_bits: u32,
    pub turn_len: Option<u64>,
}

#[derive(Clone, Copy)]
pub enum Plan {
    /// It ends when it is full, or wanted.
    Free { arc_bits: u32 },
    /// As an interrupted run had it.
    Again(Sorted),
    /// The records before `end` keep their order, as an interrupted run may have sent them so.
    InOrder { end: u64 },
}

impl Plan {
    pub fn for_ring_of(nodes: usize) -> Plan {
        Plan::Free { arc_bits: nodes.max(1).ilog2().clamp(ARC_BITS_MIN, ARC_BITS_MAX) }
    }
}

/// The turns of some arcs in one round, in the input's order.
#[derive(Default)]
struct Hand {
    spooled: Vec<Piece>,
    fresh: Vec<Row>,
    len: u64,
}

pub struct Pile {
    plan: Plan,
    arc_bits: u32,
    turn_len: Option<u64>,
    start: u64,
    end: Mark,
    /// By round, and then by the first bits of their arcs' rank.
    hands: BTreeMap<(u64, u8), Hand>,
    /// By rank.
    arc_lens: HashMap<u128, u64>,
    /// The round of each key that is still in memory. Its later rows join it there, where they can replace it.
    rounds: HashMap<Id, u64>,
    spool: Arc<Spool>,
    shelf: Arc<Shelf>,
    len: u64,
    fresh_len: u64,
    pub is_complete: bool,
}

/// Checkpoints rest on this order, so it can't change between releases.
fn rank(key: &[u8], arc_bits: u32) -> (u128, Id) {
    let id = Id::of_key(key);
    (id.0.checked_shr(u128::BITS.saturating_sub(arc_bits)).unwrap_or(0).reverse_bits(), id)
}

/// For each of the sorted rows, whether its key has a later one that applies whatever it finds.
fn replaced(rows: &[Row], mode: Mode) -> Vec<bool> {
    let replaces = |row: &Row| matches!(mode, Mode::Overwrite | Mode::Delete) && row.seen.is_none();
    let of_one_key = |rows: &[Row]| {
        let first_kept = rows.iter().rposition(replaces).unwrap_or(0);
        (0..rows.len()).map(move |at| at < first_kept)
    };
    rows.chunk_by(|one, next| one.key == next.key).flat_map(of_one_key).collect()
}

impl Pile {
    pub fn new(plan: Plan, start: Mark, spool: &Arc<Spool>) -> Pile {
        let (arc_bits, turn_len) = match plan {
            Plan::Free { arc_bits } => (arc_bits, Some(TURN_LEN)),
            Plan::Again(Sorted { arc_bits, turn_len, .. }) => (arc_bits, turn_len),
            Plan::InOrder { .. } => (ARC_BITS_MIN, None),
        };
        Pile {
            plan,
            arc_bits,
            turn_len,
            start: start.records,
            end: start,
            hands: BTreeMap::new(),
            arc_lens: HashMap::new(),
            rounds: HashMap::new(),
            spool: Arc::clone(spool),
            shelf: spool.shelf(),
            len: 0,
            fresh_len: 0,
            is_complete: false,
        }
    }

    /// `after` is the place after the record.
    pub fn add(&mut self, row: Row, after: Mark) -> anyhow::Result<()> {
        if self.fresh_len >= MEMORY_MAX {
            self.spill()?;
        }
        let len = RECORD_LEN + (row.key.len() + row.value.as_ref().map_or(0, Vec::len)) as u64;
        let (arc, id) = rank(&row.key, self.arc_bits);
        let round = *self.rounds.entry(id).or_insert_with(|| {
            let arc_len = self.arc_lens.entry(arc).or_default();
            let before = std::mem::replace(arc_len, *arc_len + len);
            self.turn_len.and_then(|turn_len| before.checked_div(turn_len)).unwrap_or(0)
        });
        let hand = self.hands.entry((round, (arc >> (u128::BITS - HAND_BITS)) as u8)).or_default();
        hand.fresh.push(row);
        (hand.len, self.len, self.fresh_len) = (hand.len + len, self.len + len, self.fresh_len + len);
        self.end = after;
        self.is_complete = match self.plan {
            Plan::Again(sorted) => after.records >= sorted.end.records,
            Plan::InOrder { end } => after.records >= end || self.len >= MEMORY_MAX,
            Plan::Free { arc_bits } => {
                let is_full = self.len >= MEMORY_MAX.max(ARC_LEN << arc_bits)
                    && self.arc_lens.len() >= ARCS_WANTED.min(1 << (arc_bits - 1));
                // The pile before it may still be in the spool.
                is_full || self.len >= self.spool.capacity / 2 || hand.len >= MEMORY_MAX
            }
        };
        Ok(())
    }

    /// After a failure the pile is still whole, as it must be: it is sent, and a checkpoint counts its places.
    fn spill(&mut self) -> anyhow::Result<()> {
        for hand in self.hands.values_mut().filter(|hand| !hand.fresh.is_empty()) {
            hand.spooled.push(self.shelf.put(codec::encode(&hand.fresh))?);
            hand.fresh = Vec::new();
        }
        self.rounds.clear();
        self.fresh_len = 0;
        Ok(())
    }

    pub fn may_be_sent(&self) -> bool {
        self.is_complete || !matches!(self.plan, Plan::Again(_))
    }

    /// Whether its turns are long enough that an arc's messages serve many records.
    pub fn has_long_turns(&self) -> bool {
        2 * self.len >= ARC_LEN * self.arc_lens.len() as u64
    }

    /// `None` if it keeps the input's order.
    pub fn sorted(&self) -> Option<Sorted> {
        let is_sorted = match self.plan {
            Plan::Free { .. } => {
                self.end.records - self.start >= SORTED_RECORDS_MIN || self.len >= MEMORY_MAX
            }
            Plan::Again(_) => true,
            Plan::InOrder { .. } => false,
        };
        let Pile { start, end, arc_bits, turn_len, .. } = *self;
        is_sorted.then_some(Sorted { start, end, arc_bits, turn_len })
    }

    /// Gives each record with its place in the order of sending, and the place after it. One key's keep their order.
    ///
    /// A sorted pile holds back those that a later one replaces. As neighbours, they would be in doubt together after a
    /// kill, and the earlier one's value would then pass for somebody's edit.
    pub fn give_out(
        self,
        mode: Mode,
        mut take: impl FnMut(Row, Mark, Mark) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if self.sorted().is_none() {
            let mut rows = Vec::from_iter(self.hands.into_values().flat_map(|hand| hand.fresh));
            rows.sort_by_key(|row| row.mark);
            let ends = Vec::from_iter(rows.iter().skip(1).map(|row| row.mark).chain([self.end]));
            return rows.into_iter().zip(ends).try_for_each(|(row, after)| {
                let mark = row.mark;
                take(row, mark, after)
            });
        }
        // Within the pile a place is no place in the input, and has no hash. An earlier release then refuses the checkpoint.
        let place = |records| if records == self.end.records { self.end } else { Mark { records, hash: 0 } };
        let mut next = self.start;
        for Hand { spooled, fresh, .. } in self.hands.into_values() {
            let mut rows = Vec::new();
            for piece in spooled {
                rows.extend(
                    codec::decode::<Vec<Row>>(&piece.take()?).context("a temporary file is damaged")?,
                );
            }
            rows.extend(fresh);
            rows.sort_by_cached_key(|row| rank(&row.key, self.arc_bits));
            for (is_replaced, row) in replaced(&rows, mode).into_iter().zip(rows) {
                if !is_replaced {
                    take(row, place(next), place(next + 1))?;
                }
                next += 1;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::backup::Seen;

    /// Fills a pile with lines whose keys repeat, and returns them as they are sent.
    fn sent(plan: Plan, count: u64, key_of: impl Fn(u64) -> u64) -> (Option<Sorted>, Vec<Row>) {
        sent_through(Spool::temporary(), plan, count, key_of)
    }

    fn sent_through(
        spool: Spool,
        plan: Plan,
        count: u64,
        key_of: impl Fn(u64) -> u64,
    ) -> (Option<Sorted>, Vec<Row>) {
        let (mut pile, mut rows) = (Pile::new(plan, Mark::default(), &spool.into()), Vec::new());
        for line in 0..count {
            let (key, value) = (key_of(line).to_string().into(), Some(vec![line as u8; 1000]));
            let [mark, after] = [line, line + 1].map(|records| Mark { records, hash: records });
            if pile.add(Row { key, value, line, mark, ..Row::default() }, after).is_err() || pile.is_complete
            {
                break;
            }
        }
        let sorted = pile.sorted();
        let take = |row, mark: Mark, after: Mark| {
            assert_eq!([mark.records, after.records - 1], [rows.len() as u64; 2]);
            rows.push(row);
            Ok(())
        };
        pile.give_out(Mode::Collect, take).unwrap();
        (sorted, rows)
    }

    fn lines(rows: &[Row]) -> Vec<u64> {
        rows.iter().map(|row| row.line).collect()
    }

    #[test]
    fn a_pile_that_outgrows_the_memory_keeps_each_keys_order_and_can_be_made_again() {
        let (sorted, rows) = sent(Plan::for_ring_of(2048), 70_000, |line| line % 9000);
        assert_eq!(BTreeSet::from_iter(lines(&rows)), (0..70_000).collect());
        let mut latest = BTreeMap::new();
        for row in &rows {
            assert!(latest.insert(&row.key, row.line) < Some(row.line));
            assert_eq!(row.value, Some(vec![row.line as u8; 1000]));
        }
        let (_, again) = sent(Plan::Again(sorted.unwrap()), u64::MAX, |line| line % 9000);
        assert_eq!(lines(&again), lines(&rows));
    }

    #[test]
    fn a_pile_whose_spill_has_failed_is_sent_as_the_next_run_makes_it() {
        let folder = tempfile::tempdir().unwrap();
        let spool = Spool::within(folder.path().into());
        folder.close().unwrap();
        let (sorted, rows) = sent_through(spool, Plan::for_ring_of(2048), 70_000, |line| line);
        assert!(rows.len() < 70_000, "nothing failed");
        let (_, again) = sent(Plan::Again(sorted.unwrap()), u64::MAX, |line| line);
        assert!(lines(&again) == lines(&rows));
    }

    #[test]
    fn an_arcs_records_are_together_and_the_first_arcs_are_all_round_the_ring() {
        let (_, rows) = sent(Plan::for_ring_of(3), 8500, |line| line);
        let arcs = Vec::from_iter(arcs_and_runs(&rows).into_iter().map(|(arc, _)| arc));
        assert_eq!((arcs.len(), &arcs[..5]), (256, &[0, 128, 64, 192, 32][..]));
    }

    fn arcs_and_runs(rows: &[Row]) -> Vec<(u128, usize)> {
        let arc = |row: &Row| Id::of_key(&row.key).0 >> 120;
        rows.chunk_by(|one, next| arc(one) == arc(next)).map(|run| (arc(&run[0]), run.len())).collect()
    }

    #[test]
    fn an_export_fills_a_pile_until_it_has_half_the_ring_and_each_arc_has_its_turn() {
        let mut keys = Vec::from_iter(0..80_000);
        keys.sort_by_cached_key(|key: &u64| Id::of_key(key.to_string().as_bytes()));
        let (sorted, rows) = sent(Plan::for_ring_of(3), 80_000, |line| keys[line as usize]);
        let first_round = &arcs_and_runs(&rows)[..127];
        assert_eq!(BTreeSet::from_iter(first_round.iter().map(|(arc, _)| *arc)), (0..127).collect());
        assert!(first_round.iter().all(|(_, run)| *run == 55), "{first_round:?}");
        let (_, again) = sent(Plan::Again(sorted.unwrap()), 80_000, |line| keys[line as usize]);
        assert_eq!(lines(&again), lines(&rows));
    }

    #[test]
    #[should_panic(expected = "it has few arcs")]
    fn known_issue_an_export_with_no_manifest_spreads_only_as_far_as_its_spool() {
        let mut keys = Vec::from_iter((0..20_000).map(|key: u64| key.to_string().into_bytes()));
        keys.sort_by_cached_key(|key| Id::of_key(key));
        let mut pile = Pile::new(Plan::for_ring_of(3), Mark::default(), &Spool::in_memory().into());
        for key in keys {
            pile.add(Row { key, value: Some(vec![0; 8000]), ..Row::default() }, Mark::default()).unwrap();
            assert!(!pile.is_complete || pile.arc_lens.len() >= 128, "it has few arcs");
            if pile.is_complete {
                break;
            }
        }
    }

    #[test]
    fn a_checkpoint_from_before_turns_keeps_its_order() {
        let noted = r#"{"start":0,"end":{"records":30000,"hash":30000},"arc_bits":8}"#;
        let (_, rows) = sent(Plan::Again(serde_json::from_str(noted).unwrap()), 30_000, |line| line);
        assert!(rows.len() == 30_000 && rows.is_sorted_by_key(|row| rank(&row.key, 8)));
    }

    #[test]
    fn a_keys_rows_in_memory_share_a_turn() {
        let (_, rows) = sent(Plan::for_ring_of(3), 20_000, |line| line % 15_000);
        assert_eq!(rows.chunk_by(|one, next| one.key == next.key).count(), 15_000);
    }

    #[test]
    fn one_key_on_every_line_fills_no_more_than_the_memory() {
        let (_, rows) = sent(Plan::for_ring_of(20_000), u64::MAX, |_| 0);
        assert!(rows.len() as u64 * 1000 < MEMORY_MAX);
    }

    #[test]
    fn only_a_row_with_no_condition_replaces_those_before_it() {
        let row = |(key, has_condition): (&str, bool)| Row {
            key: key.into(),
            seen: has_condition.then_some(Seen::AbsentSince(1)),
            ..Row::default()
        };
        let rows =
            [("a", true), ("a", false), ("a", false), ("a", true), ("b", false), ("c", false)].map(row);
        assert_eq!(replaced(&rows, Mode::Overwrite), [true, true, false, false, false, false]);
        assert_eq!(replaced(&rows, Mode::IfAbsent), [false; 6]);
    }

    #[test]
    fn a_few_records_keep_their_order() {
        let (sorted, rows) = sent(Plan::for_ring_of(3), 2000, |line| line);
        assert_eq!((sorted, lines(&rows)), (None, (0..2000).collect()));
    }
}
