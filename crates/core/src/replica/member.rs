//! A member's side of the protocol: a Paxos acceptor for every key of the spans that it holds.
//!
//! Each handler's effect goes into one atomic batch, and no reply leaves before what it shows is synced.

use std::collections::BTreeMap;

use crate::replica::disk::{Cell, Holding, Slot};
use crate::replica::env::Env;
use crate::types::{Ballot, Contact, Id, Notice, Record, Roster, Span, Stamp, Version, Vote, kept};
use crate::wire::{
    Accept, Content, Contents, Order, Refusal, Reply, SealState, Surveyed, Sweep, ToEntry, ToMember, ToOwner,
};

/// How many full buckets of records are set aside in one step.
const SET_ASIDE_BUCKETS: usize = 32;

pub(super) fn handle(env: &mut Env, from: &Contact, message: ToMember) {
    match message {
        ToMember::Accept(_) | ToMember::Sweep(_) if env.disk.is_congested() => {}
        ToMember::Accept(request) => accept(env, from, *request),
        ToMember::Sweep(request) => sweep(env, from, request),
        ToMember::Installed { span, roster } => learn_roster(env, span, &roster),
        ToMember::Read(_) | ToMember::Invite => {}
        ToMember::Prepare { order, roster } => prepare(env, from, order, &roster),
        ToMember::Fetch { order, nonce, have } => fetch(env, from, order, nonce, have),
        ToMember::Survey { order, nonce, list } => survey(env, from, order, nonce, list),
        ToMember::Retire { span, roster } => retire(env, span, &roster),
    }
}

/// A key's state: its cell if that is above the floor, and otherwise the cell's value at the floor's stamp.
pub(super) fn state_of(cell: &Cell, floor: Stamp, hollow: bool) -> (Stamp, Content) {
    let content = match &cell.record {
        _ if hollow && cell.stamp <= floor && kept("a-newcomer-starts-hollow") => Content::Unknown,
        Some(record) => Content::Present { version: record.version, len: record.len() as u32 },
        None => Content::Absent,
    };
    let has_floor = cell.record.is_some() || kept("an-absent-key-has-the-floor");
    (if has_floor { cell.stamp.max(floor) } else { cell.stamp }, content)
}

pub(super) fn record_unless_had(cell: Cell, content: Content, have: Option<Version>) -> Option<Record> {
    cell.record.filter(|record| content != Content::Unknown && Some(record.version) != have)
}

/// This node's vote on a span under a ballot. If some part rules the ballot out, the sender is told why.
pub(crate) fn check(env: &mut Env, from: &Contact, span: Span, ballot: Ballot) -> Option<Vote> {
    let mut vote = None;
    let mut refused = false;
    for (part, slot) in env.disk.slots.parts(span) {
        let reason = match slot {
            Some(Slot::Fence(epoch)) if epoch >= ballot.epoch => Refusal::Fenced(epoch),
            None | Some(Slot::Fence(_)) => Refusal::Behind,
            Some(Slot::Held(holding)) => match holding.route(part).roster {
                newest if newest.epoch > ballot.epoch => Refusal::Superseded(newest),
                _ if holding.roster.epoch < ballot.epoch && kept("votes-need-the-same-epoch") => {
                    Refusal::Behind
                }
                _ if holding.promised > ballot && kept("a-promise-is-kept") => {
                    Refusal::Outbid(holding.promised)
                }
                _ => {
                    vote = holding.roster.vote_of(&env.cx.me);
                    continue;
                }
            },
        };
        refused = true;
        let refusal = ToOwner::Refused { span: part, epoch: ballot.epoch, reason };
        env.send_synced(env.disk.slots_barrier(), from, refusal);
    }
    vote.filter(|_| !refused)
}

/// As [`check`], and promises to take nothing lower.
pub(crate) fn admit(env: &mut Env, from: &Contact, span: Span, ballot: Ballot) -> Option<Vote> {
    let vote = check(env, from, span, ballot)?;
    promise(env, span, ballot);
    Some(vote)
}

pub(crate) fn promise(env: &mut Env, span: Span, ballot: Ballot) {
    env.disk.slots.update(span, |holding| {
        if holding.roster.epoch == ballot.epoch {
            holding.promised = holding.promised.max(ballot);
        }
    });
}

fn prepare(env: &mut Env, from: &Contact, order: Order, roster: &Roster) {
    learn_roster(env, order.span, roster);
    let Some(vote) = admit(env, from, order.span, order.ballot) else { return };
    let seal_states: rangemap::RangeInclusiveMap<Id, SealState> = env
        .disk
        .slots
        .held(order.span)
        .map(|(part, holding)| (part.range(), holding.seal_state.clone()))
        .collect();
    let seal_states =
        seal_states.into_iter().map(|(part, seal_state)| ((&part).into(), seal_state)).collect();
    let last_writer = env.marks.testify(&env.disk.slots, &env.cx.me, order.span);
    let reply = Reply::Promised { vote, seal_states, last_writer };
    env.send_synced(env.disk.slots_barrier(), from, order.answer(reply));
}

pub(crate) fn accept(env: &mut Env, from: &Contact, accept: Accept) {
    let Accept { order, id, record, receipts, .. } = accept;
    let Some((vote, size)) = store_cell(env, from, order, id, record) else { return };
    let barrier = env.disk.key_barrier(id);
    for asked in receipts {
        let receipt = ToEntry::Receipt { serial: asked.serial, size, vote, written: asked.written };
        env.send_synced(barrier, &asked.entry, receipt);
    }
    env.send_synced(barrier, from, ToOwner::Accepted { seq: order.tag, vote });
}

/// Returns the vote and the roster's size. A write that a later one has overtaken gets a vote too.
pub(crate) fn store_cell(
    env: &mut Env,
    from: &Contact,
    order: Order,
    id: Id,
    record: Option<Record>,
) -> Option<(Vote, u8)> {
    let vote = check(env, from, Span::point(id), order.ballot)?;
    let (slot_span, holding) = env.disk.slots.holding(id)?;
    let (floor, size) = (holding.floor, holding.roster.size());
    if holding.seal_state.ballot < order.ballot {
        // This owner found no chosen seal, so one that an earlier ballot left here is void.
        env.disk.slots.update(slot_span.overlap(order.span).filter(|span| span.contains(id))?, |holding| {
            holding.promised = order.ballot;
            holding.seal_state = SealState { ballot: order.ballot, seal: None };
        });
    }
    let old = env.disk.cell(id);
    let is_above_cell = order.stamp() > old.stamp || !kept("a-late-write-keeps-the-higher-stamp");
    let is_above_floor = order.stamp() > floor || !kept("a-late-write-stays-under-the-floor");
    if is_above_cell && is_above_floor {
        env.disk.put_cell(id, old.record.as_ref(), Cell { stamp: order.stamp(), record });
    }
    (order.stamp() >= old.stamp.max(floor) || kept("an-overtaken-write-is-acknowledged"))
        .then_some((vote, size))
}

pub(crate) fn sweep(env: &mut Env, from: &Contact, sweep: Sweep) {
    let Sweep { order, contents, seal, .. } = sweep;
    if seal.as_ref().is_some_and(|roster| !roster.is_well_formed()) {
        return;
    }
    let Some(vote) = admit(env, from, order.span, order.ballot) else { return };
    let stamp = order.stamp();
    let matched = match contents {
        Contents::Digest(theirs) => match env.disk.summary(order.span) {
            own if own == theirs || !kept("digests-must-match") && own.count == theirs.count => Ok(()),
            own => Err(Reply::Differs(own)),
        },
        Contents::Records { named, full } => match_records(env, order, named, full).map_err(Reply::Lacks),
    };
    if let Err(reply) = matched {
        return env.cx.send(from, order.answer(reply));
    }
    env.disk.remove_tombstones(order.span, |own| {
        (own < stamp || !kept("a-sweep-keeps-newer-tombstones")) && kept("a-sweep-removes-tombstones")
    });
    env.disk.slots.update(order.span, |holding| {
        if holding.floor < stamp {
            holding.floor = stamp;
            holding.hollow = false;
            holding.seal_state = SealState { ballot: stamp.ballot, seal: seal.clone() };
        }
    });
    env.send_synced(env.disk.full_barrier(), from, order.answer(Reply::Swept(vote)));
}

/// Makes the keys whose state is older than a sweep match it, or changes nothing and lists what is lacking.
fn match_records(
    env: &mut Env,
    order: Order,
    named: Vec<(Id, Version)>,
    full: Vec<Record>,
) -> Result<(), Vec<Id>> {
    let stamp = order.stamp();
    env.cx.counters.copied_bytes_received += full.iter().map(Record::len).sum::<usize>() as u64;
    let mut own: BTreeMap<Id, (Stamp, Option<Record>)> =
        env.disk.tombstones(order.span).map(|(id, stamp)| (id, (stamp, None))).collect();
    own.extend(
        env.disk.records(order.span).into_iter().map(|(id, stamp, record)| (id, (stamp, Some(record)))),
    );
    let mut wanted: BTreeMap<Id, (Version, Option<Record>)> =
        named.into_iter().map(|(id, version)| (id, (version, None))).collect();
    wanted.extend(full.into_iter().map(|record| (Id::of_key(&record.key), (record.version, Some(record)))));

    let is_older = |id: Id| {
        order.span.contains(id)
            && env.disk.slots.holding(id).is_some_and(|(_, holding)| holding.floor < stamp)
            && own
                .get(&id)
                .is_none_or(|(own_stamp, _)| *own_stamp < stamp || !kept("a-sweep-keeps-newer-cells"))
    };
    let own_record = |id: Id| own.get(&id).and_then(|(_, record)| record.as_ref());
    let mut changes: Vec<(Id, Option<Record>)> =
        own.keys().filter(|id| !wanted.contains_key(id) && is_older(**id)).map(|id| (*id, None)).collect();
    let mut lacking = Vec::new();
    for (id, (version, record)) in wanted {
        if is_older(id) && own_record(id).is_none_or(|record| record.version != version) {
            match record {
                Some(record) => changes.push((id, Some(record))),
                None => lacking.push(id),
            }
        }
    }
    if !lacking.is_empty() {
        return Err(lacking);
    }
    for (id, record) in changes {
        env.disk.replace_record(id, own_record(id), record.map(|record| (Stamp::default(), record)));
    }
    Ok(())
}

/// The parts of a span where this node was sealed into a roster and left out of it. It is then a witness:
/// it has no vote there, but it has the first state, which hollow members lack.
fn witnessed(env: &Env, span: Span, nonce: u64) -> Vec<Span> {
    let parts =
        env.disk.slots.held(span).filter(|(_, held)| held.superseded.is_some() && held.is_sealed_into(nonce));
    parts.map(|(part, _)| part).collect()
}

fn fetch(env: &mut Env, from: &Contact, order: Order, nonce: u64, have: Option<Version>) {
    let id = order.span.first;
    let cell = env.disk.cell(id);
    let (vote, (stamp, content)) = if witnessed(env, Span::point(id), nonce).is_empty() {
        let Some(vote) = check(env, from, Span::point(id), order.ballot) else { return };
        let Some((slot_span, holding)) = env.disk.slots.holding(id) else { return };
        let state = state_of(&cell, holding.floor, holding.hollow);
        // The span of a fetch runs from its key to the end of the claim, so one promise serves many keys.
        promise(env, Span::new(id, slot_span.last.min(order.span.last)), order.ballot);
        (Some(vote), state)
    } else {
        (None, (Stamp::first(order.ballot.epoch), state_of(&cell, Stamp::default(), false).1))
    };
    let reply = Reply::Fetched { vote, stamp, content, record: record_unless_had(cell, content, have) };
    env.send_synced(env.disk.key_barrier(id), from, order.answer(reply));
}

fn survey(env: &mut Env, from: &Contact, order: Order, nonce: u64, list: bool) {
    let mut full = witnessed(env, order.span, nonce);
    let mut vote = None;
    if full.is_empty() {
        vote = admit(env, from, order.span, order.ballot);
        if vote.is_none() {
            return;
        }
        let filled: rangemap::RangeInclusiveSet<Id> = env
            .disk
            .slots
            .held(order.span)
            .filter(|(_, held)| !held.hollow)
            .map(|(part, _)| part.range())
            .collect();
        full = filled.iter().map(Span::from).collect();
    }
    let mut listing = Vec::new();
    if list {
        let is_of_epoch = |stamp: Stamp| vote.is_some() && stamp.ballot.epoch == order.ballot.epoch;
        for (id, stamp, record) in env.disk.records(order.span) {
            if is_of_epoch(stamp) || full.iter().any(|part| part.contains(id)) {
                listing.push((id, Some(record.version)));
            }
        }
        listing.extend(
            env.disk
                .tombstones(order.span)
                .filter(|(_, stamp)| is_of_epoch(*stamp))
                .map(|(id, _)| (id, None)),
        );
    }
    let surveyed = Surveyed { vote, summary: env.disk.summary(order.span), full, listing };
    env.send_synced(env.disk.full_barrier(), from, order.answer(Reply::Surveyed(surveyed)));
}

/// Takes in that a roster is installed. A member that was sealed into it has its first state already;
/// any other starts hollow, and votes at once.
pub(crate) fn learn_roster(env: &mut Env, span: Span, roster: &Roster) {
    if !roster.is_well_formed() || env.archive.lineage().is_none() {
        return;
    }
    if roster.seat_of(env.cx.me.id()).is_none() {
        return env.disk.slots.update(span, |holding| {
            if holding.route(span).roster.epoch < roster.epoch {
                holding.superseded = Some(roster.clone());
            }
        });
    }
    for (part, slot) in env.disk.slots.parts(span) {
        let (part, hollow) = match slot {
            Some(Slot::Fence(epoch)) if epoch >= roster.epoch => continue,
            Some(Slot::Held(old)) if old.route(part).roster.epoch >= roster.epoch => continue,
            Some(Slot::Held(old)) => {
                let Some(part) = vacate(env, part, &old, roster) else { continue };
                (part, !old.is_sealed_into(roster.nonce) && kept("only-the-sealed-keep-their-records"))
            }
            _ => (part, true),
        };
        env.disk.slots.set(part, Slot::Held(Holding::new(roster.clone(), hollow)));
    }
}

fn retire(env: &mut Env, span: Span, roster: &Roster) {
    if roster.seat_of(env.cx.me.id()).is_some() {
        return;
    }
    for (part, slot) in env.disk.slots.parts(span) {
        if let Some(Slot::Held(old)) = slot
            && old.roster.epoch < roster.epoch
            && let Some(part) = vacate(env, part, &old, roster)
        {
            env.disk
                .slots
                .set(part, Slot::Fence(if kept("a-retired-node-keeps-a-fence") { roster.epoch } else { 0 }));
        }
    }
}

/// The part of a span that may pass to a new roster now. A recovery that went ahead without this node may
/// have lost writes that only this node has, so the records are first set aside, a batch's worth at a time.
/// The rest stays as it was, and its roster is sent again.
fn vacate(env: &mut Env, span: Span, old: &Holding, new: &Roster) -> Option<Span> {
    let took_part =
        old.seal_state.seal.iter().chain([&old.roster]).any(|known| known.recovered_at == new.recovered_at);
    if took_part {
        return Some(span);
    } else if env.disk.is_congested() {
        return None;
    }
    let limit = SET_ASIDE_BUCKETS * env.cx.config.tuning.bucket_records_max as usize;
    let (span, records) = env.disk.set_aside(span, limit);
    if records > 0 {
        env.cx.notify(Notice::SetAside { span, records });
    }
    Some(span)
}
