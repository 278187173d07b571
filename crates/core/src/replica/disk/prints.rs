//! An ordered map from IDs to prints, in about 22 bytes for each. A tree of them would take 35.

use std::collections::BTreeMap;

use crate::types::{Id, Span, prefetch};

const RUN_LEN_MAX: usize = 128;
const GROWTH: usize = 8;

/// An ID as bytes needs no padding.
type Entry = ([u8; 16], u32);

/// Sorted runs, each under an ID that is above the runs before it, and at or below its own entries.
#[derive(Default)]
pub(super) struct Prints(BTreeMap<Id, Vec<Entry>>);

fn place(run: &[Entry], id: Id) -> Result<usize, usize> {
    // Each step of the search would otherwise wait for memory in turn.
    prefetch(run);
    run.binary_search_by_key(&id.0, |(id, _)| u128::from_be_bytes(*id))
}

impl Prints {
    pub fn get(&self, id: Id) -> Option<u32> {
        let (_, run) = self.0.range(..=id).next_back()?;
        Some(run[place(run, id).ok()?].1)
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = (Id, u32)> {
        let before = self.0.range(..span.first).next_back();
        let first = before.map_or(&[][..], |(_, run)| &run[place(run, span.first).unwrap_or_else(|at| at)..]);
        let entries = first.iter().chain(self.0.range(span.range()).flat_map(|(_, run)| run));
        let entries = entries.map(|(id, print)| (Id(u128::from_be_bytes(*id)), *print));
        entries.take_while(move |(id, _)| *id <= span.last)
    }

    pub fn set(&mut self, id: Id, print: Option<u32>) {
        let (first, run) = match self.0.range_mut(..=id).next_back() {
            Some((first, run)) => (*first, run),
            None => (Id::MIN, self.0.entry(Id::MIN).or_default()),
        };
        match (place(run, id), print) {
            (Ok(at), Some(print)) => run[at].1 = print,
            (Ok(at), None) => _ = run.remove(at),
            (Err(at), Some(print)) => {
                run.reserve_exact(if run.len() == run.capacity() { GROWTH } else { 0 });
                run.insert(at, (id.0.to_be_bytes(), print));
            }
            (Err(_), None) => {}
        }
        if run.is_empty() {
            self.0.remove(&first);
        } else if run.len() > RUN_LEN_MAX {
            let later = run.split_off(RUN_LEN_MAX / 2);
            run.shrink_to_fit();
            self.0.insert(Id(u128::from_be_bytes(later[0].0)), later);
        }
    }
}

#[test]
fn prints_are_kept_as_a_tree_would_keep_them() {
    let (mut rng, mut prints, mut tree) = (fastrand::Rng::with_seed(1), Prints::default(), BTreeMap::new());
    for step in 0..60_000 {
        let (id, is_filling) = (Id(rng.u128(..1000)), step / 10_000 % 2 == 0);
        let print = (is_filling && rng.u8(..4) > 0).then(|| rng.u32(..));
        prints.set(id, print);
        match print {
            Some(print) => tree.insert(id, print),
            None => tree.remove(&id),
        };
        let first = Id(rng.u128(..1000));
        let span = Span::new(first, Id(first.0 + rng.u128(..300)));
        assert_eq!(prints.get(first), tree.get(&first).copied());
        assert!(prints.within(span).eq(tree.range(span.range()).map(|(id, print)| (*id, *print))));
    }
}
