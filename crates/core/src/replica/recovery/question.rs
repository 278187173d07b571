//! The keys in doubt for which an order was given up. They answer that order when it comes again.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Doubts, RecoveryOrder, Time, secs};

/// From when it was last read.
const LIFE: Duration = secs(60);
const PAGE_LEN: usize = 32 << 10;

pub(super) struct Question {
    order: RecoveryOrder,
    doubts: Doubts,
    pub ends_at: Time,
}

impl Question {
    pub fn new(env: &mut Env, (order, doubts): (RecoveryOrder, Doubts)) -> Question {
        Question { order, doubts, ends_at: env.cx.wake_after(LIFE) }
    }

    /// `None` unless the order would read the same copies, and stop again.
    pub fn page_for(&mut self, env: &mut Env, order: &RecoveryOrder) -> Option<Doubts> {
        let terms = |RecoveryOrder { span, plan, is_intact, doubtful, .. }: &RecoveryOrder| {
            (*span, *is_intact, *doubtful, plan.epoch, BTreeSet::from_iter(plan.copies()))
        };
        if terms(order) != terms(&self.order) {
            return None;
        }
        self.ends_at = env.cx.wake_after(LIFE);
        let mut len = 0;
        let rest = self.doubts.keys.iter().skip(order.names_had as usize);
        let keys = rest.take_while(|key| (len < PAGE_LEN, len += key.len() + 2).0).cloned().collect();
        Some(Doubts { keys, ..self.doubts })
    }
}
