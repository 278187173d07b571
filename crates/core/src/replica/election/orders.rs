//! Obeys an operator's order to recover a span, if the span is as the operator saw it.

use std::sync::Arc;
use std::time::Duration;

use super::Election;
use crate::context::pace::RealTime;
use crate::replica::env::Env;
use crate::replica::owner::{Owner, recovered};
use crate::rules::{Electorate, Holding, Slot};
use crate::types::{Notice, RecoveryOrder, RosterInfo, Span, kept, secs};

/// From when this node was seen. A span that nobody held may have come back since, and left no trace here.
const ORDER_LIFE: Duration = secs(90);

/// The first order that is obeyed raises the epoch, so a late or repeated one fails this.
fn is_current(env: &Env, order: &RecoveryOrder) -> bool {
    let (plan, (boot, seen_at)) = (&order.plan, order.plan.seen);
    let is_as_seen = |(part, slot): &(Span, Option<Slot>)| match slot {
        Some(Slot::Held(held)) => held.route(*part).roster.epoch <= plan.epoch,
        Some(Slot::Fence(epoch)) => plan.members.is_empty() && *epoch < order.epoch_min,
        None => plan.members.is_empty(),
    };
    let is_unchanged = env.disk.slots.parts(order.span).iter().all(is_as_seen)
        && env.announced.within(order.span, env.cx.now).all(|(_, roster)| roster.epoch <= plan.epoch);
    boot == env.cx.me.boot
        && (env.cx.pace.real_now() - RealTime::from_micros(seen_at) < ORDER_LIFE || !kept("an-order-expires"))
        && plan.epoch < order.epoch_min
        && order.epoch_min < RecoveryOrder::EPOCH_MAX
        && env.archive.lineage().is_some()
        && (is_unchanged || !kept("an-order-names-its-epoch"))
}

impl Election {
    /// Returns whether it took the order. A member then calls the roll, and goes on only if it finds no quorum.
    pub(super) fn obey(&mut self, env: &mut Env, owner: &mut Owner, order: Arc<RecoveryOrder>) -> bool {
        if !is_current(env, &order) {
            return false;
        } else if !order.plan.members.is_empty() {
            owner.recover_records(env, &order);
            self.raise_doubts(env, owner);
            // A doubt carries out one order, and the rest of its span may get others.
            let rest =
                Vec::from_iter(self.doubts.iter_mut().flat_map(|it| it.split_off_outside(env, order.span)));
            self.doubts.extend(rest);
            for doubt in self.doubts.iter_mut().filter(|doubt| doubt.span().overlap(order.span).is_some()) {
                doubt.begin_recovery(env, order.clone());
            }
            self.is_stirred = true;
        } else if !order.is_intact {
            self.start_alone(env, owner, order);
        }
        true
    }

    /// Starts the span again with the records on this disk. If other nodes have some, it is hollow until it has read them.
    fn start_alone(&mut self, env: &mut Env, owner: &mut Owner, order: Arc<RecoveryOrder>) {
        let (me, span) = (env.cx.me.clone(), order.span);
        let alone = RosterInfo {
            epoch: order.plan.epoch,
            nonce: env.cx.rng.u64(..),
            anchor: me.id(),
            serving: false,
            ..RosterInfo::first(vec![me.clone()])
        };
        let has_lenders = order.plan.lenders.iter().any(|lender| lender.id() != me.id());
        let holding = Holding::new(recovered(env, alone, order.epoch_min), has_lenders);
        env.disk.slots.set(span, Slot::Held(holding.clone()));
        self.follow_disturbances(env, owner);
        if has_lenders {
            let survivors = Electorate::Survivors(holding.vote(&me).into_iter().collect());
            owner.recover(env, holding.route(span), survivors, order);
        } else {
            env.cx.notify(Notice::Recovered(span));
        }
    }
}
