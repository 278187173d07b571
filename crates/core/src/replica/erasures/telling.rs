//! Passes [orders](super::orders) on. Every node and gateway asks a member the time every few seconds, and a member
//! that has orders adds their digest to its answer. So a ring that erases nothing sends nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::{Erasures, REPLAYED_IDS_MAX};
use crate::context::Context;
use crate::replica::disk::Disk;
use crate::types::{Contact, Sender, Time, secs};
use crate::wire::ErasureNews;

const ASK_GAP: Duration = secs(1);
const SPENT_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Asking {
    ask_at: Time,
    /// Digests that differ from this node's, and had nothing new for it.
    spent: VecDeque<u64>,
}

impl Erasures {
    pub fn show_digest(&self, cx: &mut Context, to: &Contact) {
        let digest = self.orders.digest(cx.mark());
        if digest != 0 && cx.config.requires_0_5_1 {
            cx.send(to, ErasureNews::Digest(digest));
        }
    }

    pub fn handle_news(&mut self, cx: &mut Context, disk: &mut Disk, from: &Sender, news: ErasureNews) {
        let now = cx.mark();
        match news {
            ErasureNews::Known(numbers) => {
                let known = BTreeSet::from_iter(numbers);
                let mut orders =
                    Vec::from_iter(self.orders.told(now).filter(|it| !known.contains(&it.number)));
                orders.sort_by_key(|order| std::cmp::Reverse(order.at));
                let orders = super::first_of(orders, REPLAYED_IDS_MAX).cloned().collect();
                cx.send(&from.contact, ErasureNews::Orders { digest: self.orders.digest(now), orders });
            }
            _ if from.is_read_only => {}
            ErasureNews::Digest(digest) => {
                let is_new = digest != self.orders.digest(now) && !self.asking.spent.contains(&digest);
                if is_new && cx.now >= self.asking.ask_at {
                    self.ask(cx, &from.contact);
                }
            }
            ErasureNews::Orders { digest, orders } => {
                let new =
                    Vec::from_iter(orders.into_iter().filter(|it| self.orders.add(disk, it.clone(), now)));
                if new.is_empty() {
                    self.asking.spent.truncate(SPENT_MAX - 1);
                    return self.asking.spent.push_front(digest);
                }
                self.forgotten.extend(new.into_iter().map(|order| order.ids.into()));
                self.replay_at = cx.now + super::REPLAY_WAIT;
                if digest != self.orders.digest(now) {
                    self.ask(cx, &from.contact);
                }
            }
            ErasureNews::Gone(_) | ErasureNews::Left { .. } => {}
        }
    }

    fn ask(&mut self, cx: &mut Context, peer: &Contact) {
        self.asking.ask_at = cx.now + ASK_GAP;
        cx.send(peer, ErasureNews::Known(self.orders.numbers().collect()));
    }
}
