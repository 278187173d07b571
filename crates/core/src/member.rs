//! A member's side of the protocol: a Paxos acceptor for every key of the spans that it holds.
//!
//! Each handler's effect goes into one atomic batch, and no reply leaves before what it shows is synced.

use std::collections::BTreeMap;

use crate::disk::{Cell, Holding, Slot};
use crate::event::Notice;
use crate::heat::Level;
use crate::id::{Id, Span};
use crate::local::Local;
use crate::message::{
    Accept, Content, Contents, KeyState, Order, Read, Refusal, Reply, Report, Surveyed, Sweep, ToEntry,
    ToMember, ToOwner, Verdict,
};
use crate::peer::Contact;
use crate::request::{Record, Version};
use crate::roster::{Ballot, Roster, Stamp, Vote, fingerprint};

/// How many full buckets of records are set aside in one step.
const SET_ASIDE_BUCKETS: usize = 32;

pub(crate) fn handle(local: &mut Local, from: &Contact, message: ToMember) {
    match message {
        ToMember::Read(request) => read(local, from, request),
        ToMember::Accept(_) | ToMember::Sweep(_) if local.disk.is_congested() => {}
        ToMember::Accept(request) => accept(local, from, *request),
        ToMember::Sweep(request) => sweep(local, from, request),
        ToMember::Installed { span, roster } => {
            if roster.seat_of(local.cx.me.id()).is_some() {
                local.offers.note_installed(from.id());
            }
            learn_roster(local, span, &roster);
        }
        ToMember::Prepare { order, roster } => prepare(local, from, order, &roster),
        ToMember::Fetch { order, nonce, have } => fetch(local, from, order, nonce, have),
        ToMember::Survey { order, nonce, list } => survey(local, from, order, nonce, list),
        ToMember::Retire { span, roster } => retire(local, span, &roster),
        ToMember::Invite => {
            local.offers.note_invite(from.id(), local.cx.me.intake, local.cx.now);
            local.cx.send(from, ToOwner::Volunteer(local.cx.me.clone()));
        }
    }
}

/// A key's state: its cell if that is above the floor, and otherwise the cell's value at the floor's stamp.
fn state_of(cell: &Cell, floor: Stamp, hollow: bool) -> (Stamp, Content) {
    let content = match &cell.record {
        _ if hollow && cell.stamp <= floor => Content::Unknown,
        Some(record) => Content::Present { version: record.version, len: record.len() as u32 },
        None => Content::Absent,
    };
    (cell.stamp.max(floor), content)
}

fn record_unless_had(cell: Cell, content: Content, have: Option<Version>) -> Option<Record> {
    cell.record.filter(|record| content != Content::Unknown && Some(record.version) != have)
}

/// Answers again the reads that came while their spans were changing hands. Returns whether there were any.
pub(crate) fn reread(local: &mut Local) -> bool {
    let due = local.rereads.take_due(&local.disk.slots, local.cx.now);
    due.iter().for_each(|(reader, request)| read(local, reader, *request));
    !due.is_empty()
}

fn read(local: &mut Local, from: &Contact, read: Read) {
    let heat = match local.cx.links.is_on_one_network() {
        true => Level::Calm,
        false => local.heat.note_read(read.id, local.cx.now, local.overlay.known_peer_count()),
    };
    if heat == Level::Spent && read.has_hub {
        return;
    }
    let is_hot = heat >= Level::Hot;
    if !is_hot && !local.cx.links.is_on_one_network() {
        local.rereads.note(&local.disk.slots, from, read, local.cx.now);
    }
    // Each reader asks one member for the record whatever its length, and that is enough.
    let len_max = if heat == Level::Flooded && read.has_hub && read.len_max < u32::MAX {
        0
    } else {
        read.len_max as usize
    };
    let estate = read.owner_silent.then(|| local.estates.latest(read.id)).flatten();
    let mut report = Report { tag: read.tag, state: None, record: None, route: None, is_hot, estate };
    let mut is_assumed_right = false;
    if let Some((_, holding)) = local.disk.slots.holding(read.id)
        && holding.verdict.seal.is_none()
        && holding.superseded.is_none()
        && holding.roster.serving
        && let Some(vote) = holding.roster.vote_of(&local.cx.me)
    {
        is_assumed_right = read.assumed == fingerprint(holding.roster.seats.iter().map(|seat| seat.id()));
        let (size, floor, hollow) = (holding.roster.size(), holding.floor, holding.hollow);
        let cell = local.disk.cell(read.id);
        let (stamp, content) = state_of(&cell, floor, hollow);
        report.state = Some(KeyState { size, vote, stamp, content });
        report.record = record_unless_had(cell, content, read.have).filter(|record| record.len() <= len_max);
    }
    if !is_assumed_right {
        report.route = local.known_route(read.id);
    }
    local.send_synced(local.disk.key_barrier(read.id), from, ToEntry::Report(report));
}

/// This node's vote on a span under a ballot. If some part rules the ballot out, the sender is told why.
pub(crate) fn check(local: &mut Local, from: &Contact, span: Span, ballot: Ballot) -> Option<Vote> {
    let mut vote = None;
    let mut refused = false;
    for (part, slot) in local.disk.slots.parts(span) {
        let reason = match slot {
            Some(Slot::Fence(epoch)) if epoch >= ballot.epoch => Refusal::Fenced(epoch),
            None | Some(Slot::Fence(_)) => Refusal::Behind,
            Some(Slot::Held(holding)) => match holding.route(part).roster {
                newest if newest.epoch > ballot.epoch => Refusal::Superseded(newest),
                _ if holding.roster.epoch < ballot.epoch => Refusal::Behind,
                _ if holding.promised > ballot => Refusal::Outbid(holding.promised),
                _ => {
                    vote = holding.roster.vote_of(&local.cx.me);
                    continue;
                }
            },
        };
        refused = true;
        let refusal = ToOwner::Refused { span: part, epoch: ballot.epoch, reason };
        local.send_synced(local.disk.slots_barrier(), from, refusal);
    }
    vote.filter(|_| !refused)
}

/// As [`check`], and promises to take nothing lower.
pub(crate) fn admit(local: &mut Local, from: &Contact, span: Span, ballot: Ballot) -> Option<Vote> {
    let vote = check(local, from, span, ballot)?;
    promise(local, span, ballot);
    Some(vote)
}

pub(crate) fn promise(local: &mut Local, span: Span, ballot: Ballot) {
    local.disk.slots.update(span, |holding| {
        if holding.roster.epoch == ballot.epoch {
            holding.promised = holding.promised.max(ballot);
        }
    });
}

fn prepare(local: &mut Local, from: &Contact, order: Order, roster: &Roster) {
    learn_roster(local, order.span, roster);
    let Some(vote) = admit(local, from, order.span, order.ballot) else { return };
    let verdicts: rangemap::RangeInclusiveMap<Id, Verdict> = local
        .disk
        .slots
        .held(order.span)
        .map(|(part, holding)| (part.range(), holding.verdict.clone()))
        .collect();
    let verdicts = verdicts.into_iter().map(|(part, verdict)| ((&part).into(), verdict)).collect();
    let testimony = local.estates.testify(&local.disk.slots, &local.cx.me, order.span);
    let reply = Reply::Promised { vote, verdicts, testimony };
    local.send_synced(local.disk.slots_barrier(), from, order.answer(reply));
}

pub(crate) fn accept(local: &mut Local, from: &Contact, accept: Accept) {
    let Accept { order, id, record, receipts, .. } = accept;
    let Some((vote, size)) = store_cell(local, from, order, id, record) else { return };
    let barrier = local.disk.key_barrier(id);
    for asked in receipts {
        let receipt = ToEntry::Receipt { serial: asked.serial, size, vote, written: asked.written };
        local.send_synced(barrier, &asked.entry, receipt);
    }
    local.send_synced(barrier, from, ToOwner::Accepted { seq: order.tag, vote });
}

/// Returns the vote and the roster's size. A write that a later one has overtaken gets a vote too.
pub(crate) fn store_cell(
    local: &mut Local,
    from: &Contact,
    order: Order,
    id: Id,
    record: Option<Record>,
) -> Option<(Vote, u8)> {
    let vote = check(local, from, Span::point(id), order.ballot)?;
    let (slot_span, holding) = local.disk.slots.holding(id)?;
    let (floor, size) = (holding.floor, holding.roster.size());
    if holding.verdict.ballot < order.ballot {
        // This owner found no chosen seal, so one that an earlier ballot left here is void.
        local.disk.slots.update(slot_span.overlap(order.span).filter(|span| span.contains(id))?, |holding| {
            holding.promised = order.ballot;
            holding.verdict = Verdict { ballot: order.ballot, seal: None };
        });
    }
    let old = local.disk.cell(id);
    if order.stamp() > old.stamp.max(floor) {
        local.disk.put_cell(id, old.record.as_ref(), Cell { stamp: order.stamp(), record });
    }
    Some((vote, size))
}

pub(crate) fn sweep(local: &mut Local, from: &Contact, sweep: Sweep) {
    let Sweep { order, contents, seal, .. } = sweep;
    if seal.as_ref().is_some_and(|roster| !roster.is_well_formed()) {
        return;
    }
    let Some(vote) = admit(local, from, order.span, order.ballot) else { return };
    let stamp = order.stamp();
    let matched = match contents {
        Contents::Digest(theirs) => match local.disk.summary(order.span) {
            own if own == theirs => Ok(()),
            own => Err(Reply::Differs(own)),
        },
        Contents::Records { named, full } => match_records(local, order, named, full).map_err(Reply::Lacks),
    };
    if let Err(reply) = matched {
        return local.cx.send(from, order.answer(reply));
    }
    local.disk.remove_tombstones(order.span, |own| own < stamp);
    local.disk.slots.update(order.span, |holding| {
        if holding.floor < stamp {
            holding.floor = stamp;
            holding.hollow = false;
            holding.verdict = Verdict { ballot: stamp.ballot, seal: seal.clone() };
        }
    });
    local.send_synced(local.disk.full_barrier(), from, order.answer(Reply::Swept(vote)));
}

/// Makes the keys whose state is older than a sweep match it, or changes nothing and lists what is lacking.
fn match_records(
    local: &mut Local,
    order: Order,
    named: Vec<(Id, Version)>,
    full: Vec<Record>,
) -> Result<(), Vec<Id>> {
    let stamp = order.stamp();
    local.cx.counters.copied_bytes_received += full.iter().map(Record::len).sum::<usize>() as u64;
    let mut own: BTreeMap<Id, (Stamp, Option<Record>)> =
        local.disk.tombstones(order.span).map(|(id, stamp)| (id, (stamp, None))).collect();
    own.extend(
        local.disk.records(order.span).into_iter().map(|(id, stamp, record)| (id, (stamp, Some(record)))),
    );
    let mut wanted: BTreeMap<Id, (Version, Option<Record>)> =
        named.into_iter().map(|(id, version)| (id, (version, None))).collect();
    wanted.extend(full.into_iter().map(|record| (Id::of_key(&record.key), (record.version, Some(record)))));

    let is_older = |id: Id| {
        order.span.contains(id)
            && local.disk.slots.holding(id).is_some_and(|(_, holding)| holding.floor < stamp)
            && own.get(&id).is_none_or(|(own_stamp, _)| *own_stamp < stamp)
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
        local.disk.replace_record(id, own_record(id), record.map(|record| (Stamp::default(), record)));
    }
    Ok(())
}

/// The parts of a span where this node was sealed into a roster and left out of it. It is then a witness:
/// it has no vote there, but it has the first state, which hollow members lack.
fn witnessed(local: &Local, span: Span, nonce: u64) -> Vec<Span> {
    let parts = local
        .disk
        .slots
        .held(span)
        .filter(|(_, held)| held.superseded.is_some() && held.is_sealed_into(nonce));
    parts.map(|(part, _)| part).collect()
}

fn fetch(local: &mut Local, from: &Contact, order: Order, nonce: u64, have: Option<Version>) {
    let id = order.span.first;
    let cell = local.disk.cell(id);
    let (vote, (stamp, content)) = if witnessed(local, Span::point(id), nonce).is_empty() {
        let Some(vote) = check(local, from, Span::point(id), order.ballot) else { return };
        let Some((slot_span, holding)) = local.disk.slots.holding(id) else { return };
        let state = state_of(&cell, holding.floor, holding.hollow);
        // The span of a fetch runs from its key to the end of the claim, so one promise serves many keys.
        promise(local, Span::new(id, slot_span.last.min(order.span.last)), order.ballot);
        (Some(vote), state)
    } else {
        (None, (Stamp::first(order.ballot.epoch), state_of(&cell, Stamp::default(), false).1))
    };
    let reply = Reply::Fetched { vote, stamp, content, record: record_unless_had(cell, content, have) };
    local.send_synced(local.disk.key_barrier(id), from, order.answer(reply));
}

fn survey(local: &mut Local, from: &Contact, order: Order, nonce: u64, list: bool) {
    let mut full = witnessed(local, order.span, nonce);
    let mut vote = None;
    if full.is_empty() {
        vote = admit(local, from, order.span, order.ballot);
        if vote.is_none() {
            return;
        }
        let filled: rangemap::RangeInclusiveSet<Id> = local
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
        for (id, stamp, record) in local.disk.records(order.span) {
            if is_of_epoch(stamp) || full.iter().any(|part| part.contains(id)) {
                listing.push((id, Some(record.version)));
            }
        }
        listing.extend(
            local
                .disk
                .tombstones(order.span)
                .filter(|(_, stamp)| is_of_epoch(*stamp))
                .map(|(id, _)| (id, None)),
        );
    }
    let surveyed = Surveyed { vote, summary: local.disk.summary(order.span), full, listing };
    local.send_synced(local.disk.full_barrier(), from, order.answer(Reply::Surveyed(surveyed)));
}

/// Takes in that a roster is installed. A member that was sealed into it has its first state already;
/// any other starts hollow, and votes at once.
pub(crate) fn learn_roster(local: &mut Local, span: Span, roster: &Roster) {
    if !roster.is_well_formed() || local.lineage().is_none() {
        return;
    }
    if roster.seat_of(local.cx.me.id()).is_none() {
        return local.disk.slots.update(span, |holding| {
            if holding.route(span).roster.epoch < roster.epoch {
                holding.superseded = Some(roster.clone());
            }
        });
    }
    for (part, slot) in local.disk.slots.parts(span) {
        let (part, hollow) = match slot {
            Some(Slot::Fence(epoch)) if epoch >= roster.epoch => continue,
            Some(Slot::Held(old)) if old.route(part).roster.epoch >= roster.epoch => continue,
            Some(Slot::Held(old)) => {
                let Some(part) = vacate(local, part, &old, roster) else { continue };
                (part, !old.is_sealed_into(roster.nonce))
            }
            _ => (part, true),
        };
        local.disk.slots.set(part, Slot::Held(Holding::new(roster.clone(), hollow)));
    }
}

fn retire(local: &mut Local, span: Span, roster: &Roster) {
    if roster.seat_of(local.cx.me.id()).is_some() {
        return;
    }
    for (part, slot) in local.disk.slots.parts(span) {
        if let Some(Slot::Held(old)) = slot
            && old.roster.epoch < roster.epoch
            && let Some(part) = vacate(local, part, &old, roster)
        {
            local.disk.slots.set(part, Slot::Fence(roster.epoch));
        }
    }
}

/// The part of a span that may pass to a new roster now. A recovery that went ahead without this node may
/// have lost writes that only this node has, so the records are first set aside, a batch's worth at a time.
/// The rest stays as it was, and its roster is sent again.
fn vacate(local: &mut Local, span: Span, old: &Holding, new: &Roster) -> Option<Span> {
    let took_part =
        old.verdict.seal.iter().chain([&old.roster]).any(|known| known.recovered_at == new.recovered_at);
    if took_part {
        return Some(span);
    } else if local.disk.is_congested() {
        return None;
    }
    let limit = SET_ASIDE_BUCKETS * local.cx.config.bucket_records_max as usize;
    let (span, records) = local.disk.set_aside(span, limit);
    if records > 0 {
        local.notify(Notice::SetAside { span, records });
    }
    Some(span)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;
    use crate::context::Context;
    use crate::disk::Disk;
    use crate::founding::EmptyStore;
    use crate::peer::{Boot, Intake, NodeKey, PeerInfo};
    use crate::time::Time;

    #[test]
    fn a_swamped_member_ignores_the_crowd_and_answers_hubs() {
        let contact =
            |key: u8| Contact { key: NodeKey([key; 32]), addr: ([127, 0, 0, 1], key.into()).into() };
        let (boot, host, intake) = (Boot(1), "a".into(), Intake::Open);
        let me = PeerInfo { contact: contact(1), boot, incarnation: 1, host, machine: None, intake };
        let config = Config::new(me, 3, 0);
        let disk = Disk::open(Box::new(EmptyStore), &config);
        let mut local = Local::new(Context::new(config, Time(0)), disk);
        let mut is_answered = |has_hub| {
            read(&mut local, &contact(2), Read { has_hub, ..Read::of_route(1, Id(7), false) });
            local.cx.outbox.drain().count() > 0
        };
        assert_eq!((0..5_000).filter(|_| is_answered(true)).count(), 1_600);
        assert!(is_answered(false));
    }
}
