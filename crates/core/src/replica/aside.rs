//! Which records are set aside before they are replaced.
//!
//! A record may be destroyed once its span is known to have it, or a later state of its key, elsewhere. Paxos shows
//! that for whatever descends from the roster that wrote the record. A recovery breaks the descent.

use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{Id, Intake, Notice, Record, Span, Stamp, kept};
use crate::wire::Unproven;

/// How many full buckets of records are moved in one step.
const STEP_BUCKETS: usize = 32;
const STEP_LEN: usize = 8 << 20;

fn is_unproven(env: &Env, unproven: Option<Unproven>, id: Id, stamp: Stamp) -> bool {
    let holding = env.disk.slots.holding(id).map(|(_, holding)| holding);
    let is_recovered = holding.is_some_and(|holding| holding.roster.recovered_at != 0);
    match unproven.or(is_recovered.then_some(Unproven::Salvaged)) {
        None => false,
        Some(Unproven::Salvaged) => stamp == Stamp::salvaged() && holding.is_none_or(|held| held.hollow),
        Some(Unproven::Uncounted) => holding.is_none_or(|held| held.hollow || held.blank),
        Some(Unproven::All) => true,
    }
}

/// The epoch of an ID's latest recovery, if that never took this node's spare copies into account, and the node has had
/// no part in the range since.
pub(super) fn unheeding_recovery(env: &Env, id: Id) -> Option<u64> {
    let (held, fence) = match env.disk.slots.get(id) {
        Some((_, Slot::Held(held))) => (held.roster.sure_recoveries(Span::point(id)), 0),
        Some((_, Slot::Fence(fence))) => (Vec::new(), *fence),
        None => (Vec::new(), 0),
    };
    let known = env.herald.lore.known.within(Span::point(id)).chain(held);
    env.disk
        .spares
        .unheeding(id, known)
        .filter(|epoch| *epoch > fence && kept("an-unread-spare-is-set-aside"))
}

/// Whether a spare record of that date may have been lost in such a recovery.
pub(super) fn is_passed_over(env: &Env, id: Id, date: Option<Stamp>) -> bool {
    unheeding_recovery(env, id).is_some_and(|epoch| date.is_none_or(|date| date.ballot.epoch < epoch))
}

fn is_passed_over_spare(env: &mut Env, id: Id) -> bool {
    let is_spare = env.disk.slots.holding(id).is_none_or(|(_, held)| held.hollow);
    is_spare && unheeding_recovery(env, id).is_some() && {
        let date = env.disk.dates(Span::point(id)).and_then(|dates| *dates.first()?);
        is_passed_over(env, id, date)
    }
}

/// Call it before a key's record gives way to `new`.
pub(super) fn keep_if_unproven(
    env: &mut Env,
    unproven: Option<Unproven>,
    (id, stamp): (Id, Stamp),
    old: Option<&Record>,
    new: Option<&Record>,
) {
    let mut is_forgotten = false;
    if let Some(((orderer, boot), old)) = env.disk.end_fork(id, old, new).zip(old) {
        // An orderer that knows the write for its own ends its run.
        is_forgotten = env.latest(&orderer).boot != boot && kept("an-orderer-that-owns-up-clears-its-member");
        if !is_forgotten && kept("a-made-up-write-names-its-member") {
            env.disk.keep_made_up(id, old.clone());
        }
    }
    if let Some(old) = old.filter(|old| !old.is_grave() && new.is_none_or(|new| new.version != old.version))
        && (is_forgotten || is_unproven(env, unproven, id, stamp) || is_passed_over_spare(env, id))
    {
        keep(env, (id, stamp), old.clone());
    }
}

pub(super) fn keep(env: &mut Env, (id, stamp): (Id, Stamp), record: Record) {
    if !env.disk.has_set_aside {
        env.cx.notify(Notice::SetAside(Span::point(id)));
    }
    env.disk.set_aside(id, stamp, record);
}

/// Sets the unproven ones of a span's first records aside, a batch's worth at a time. Returns the part that is done.
/// They are moved, so that it takes no more room, unless they are `needed` where they are.
pub(super) fn take(env: &mut Env, unproven: Unproven, span: Span, needed: bool) -> Option<Span> {
    if env.disk.is_congested() {
        return None;
    }
    let limit = STEP_BUCKETS * env.cx.config.tuning.bucket_records_max as usize;
    let (total, mut records) =
        (env.disk.summary(span)?.count, env.disk.records_up_to(span, limit, STEP_LEN)?);
    let last = records.last().filter(|_| (records.len() as u64) < total).map_or(span.last, |(id, ..)| *id);
    let done = Span::new(span.first, last);
    records.retain(|(id, stamp, _)| is_unproven(env, Some(unproven), *id, *stamp));
    // A member that the recovery did without may have acknowledged deletes since.
    let is_kept = |record: &Record| !record.is_grave() || matches!(unproven, Unproven::All);
    if records.iter().any(|(.., record)| is_kept(record)) {
        // Until the store has merged, a moved record takes room twice.
        env.disk.awaits_room = env.cx.me.intake == Intake::Spent;
        if env.disk.awaits_room {
            return None;
        }
        env.cx.notify(Notice::SetAside(done));
    }
    for (id, stamp, record) in records {
        if !needed {
            env.disk.replace_record(id, Some(&record), None);
        }
        if is_kept(&record) {
            env.disk.set_aside(id, stamp, record);
        }
    }
    Some(done)
}
