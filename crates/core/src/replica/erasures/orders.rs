//! The orders of the last days, which nodes pass on, so that one which was away carries them out too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::replica::disk::Disk;
use crate::types::{ERASED_KEYS_MAX, Id, Mark, PastErasure, secs};

/// A node that is away for longer is due for a cleaning.
const TOLD_LIFE: Duration = secs(48 * 3600);
/// Longer, so that no node with a later date for an order has it carried out again.
const KEPT_LIFE: Duration = secs(72 * 3600);
const ORDERS_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
enum Debt {
    #[n(0)] Owed,
    /// The node was behind then, so it tries once more when it has been in step.
    #[n(1)] OwedInStep(#[n(0)] Mark),
    #[n(2)] Paid,
}

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct Kept {
    #[n(0)] order: PastErasure,
    #[n(1)] debt: Debt,
}

#[derive(Default)]
pub(super) struct Orders(BTreeMap<u64, Kept>);

fn age(order: &PastErasure, now: Mark) -> Duration {
    Duration::from_micros(now.0.abs_diff(order.at.0))
}

impl Orders {
    pub fn load(disk: &mut Disk) -> Orders {
        Orders(disk.saved_orders().into_iter().map(|it: Kept| (it.order.number, it)).collect())
    }

    pub fn ids(&self) -> impl Iterator<Item = Arc<[Id]>> {
        self.0.values().map(|it| it.order.ids[..].into())
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    /// Those that it passes on.
    pub fn told(&self, now: Mark) -> impl Iterator<Item = &PastErasure> {
        self.0.values().map(|it| &it.order).filter(move |order| age(order, now) < TOLD_LIFE)
    }

    pub fn digest(&self, now: Mark) -> u64 {
        self.told(now).fold(0, |digest, order| digest ^ order.number)
    }

    /// Returns whether it is new, and recent enough to be kept.
    pub fn add(&mut self, disk: &mut Disk, order: PastErasure, now: Mark) -> bool {
        let order = PastErasure { at: order.at.min(now), ..order };
        let oldest = self.0.values().map(|it| (it.order.at, it.order.number)).min();
        let evicted = oldest.filter(|_| self.0.len() >= ORDERS_MAX);
        if self.0.contains_key(&order.number)
            || !(1..=ERASED_KEYS_MAX).contains(&order.ids.len())
            || age(&order, now) >= TOLD_LIFE
            || evicted.is_some_and(|(at, _)| order.at <= at)
        {
            return false;
        }
        if let Some((_, number)) = evicted {
            self.0.remove(&number);
            disk.remove_order(number);
        }
        let kept = Kept { order, debt: Debt::Owed };
        disk.save_order(kept.order.number, &kept);
        self.0.insert(kept.order.number, kept);
        true
    }

    pub fn owed(&self, disk: &Disk) -> impl Iterator<Item = &PastErasure> {
        let is_due = |it: &&Kept| match it.debt {
            Debt::Owed => true,
            Debt::OwedInStep(since) => disk.in_step.has_been_since(since),
            Debt::Paid => false,
        };
        self.0.values().filter(is_due).map(|it| &it.order)
    }

    pub fn note_done(&mut self, disk: &mut Disk, number: u64, was_behind: bool, began: Mark) {
        let Some(kept) = self.0.get_mut(&number) else { return };
        // A node that is in step and still has a record has one that was written since.
        kept.debt = if was_behind && kept.debt == Debt::Owed { Debt::OwedInStep(began) } else { Debt::Paid };
        disk.save_order(number, kept);
    }

    pub fn tidy(&mut self, disk: &mut Disk, now: Mark) {
        for (number, _) in self.0.extract_if(.., |_, it| age(&it.order, now) >= KEPT_LIFE) {
            disk.remove_order(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;

    const HOUR: u64 = 3_600_000_000;

    fn order(number: u64, at: u64) -> PastErasure {
        PastErasure { number, at: Mark(at), ids: vec![Id(1)] }
    }

    #[test]
    fn only_the_latest_are_kept_and_they_outlast_a_restart() {
        let (mut bench, mut orders, count) = (Bench::new(), Orders::default(), ORDERS_MAX as u64);
        let disk = bench.env().disk;
        assert!((0..2 * count).all(|number| orders.add(disk, order(number, number), Mark(HOUR))));
        assert!(!orders.add(disk, order(5, 5), Mark(HOUR)));
        assert!(Orders::load(disk).numbers().eq(count..2 * count));
    }

    #[test]
    fn an_order_is_carried_out_once_whatever_date_a_peer_gives_it() {
        let (mut bench, mut orders) = (Bench::new(), Orders::default());
        let disk = bench.env().disk;
        assert!(orders.add(disk, order(1, 0), Mark(0)));
        for hour in 0..200 {
            orders.tidy(disk, Mark(hour * HOUR));
            assert!(!orders.add(disk, order(1, 20 * HOUR), Mark(hour * HOUR)));
        }
        assert_eq!(Orders::load(disk).numbers().count(), 0);
    }
}
