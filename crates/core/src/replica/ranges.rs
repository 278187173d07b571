//! The ranges that a node holds, as people see them: one for each orderer, across zero too.

use rangemap::RangeInclusiveSet;

use crate::replica::disk::Room;
use crate::replica::election::Election;
use crate::replica::env::Env;
use crate::replica::orderer::Orderer;
use crate::replica::recovery::{Recovery, is_under_way};
use crate::rules::recovery::may_have_written;
use crate::types::{Id, Intake, Peer, RangePhase, RangeStatus, Roster, Span, Stall, Standing, Stock};

const ABSENCES_MAX: usize = 8;

pub(crate) fn report(env: &mut Env, orderer: &Orderer, election: &Election) -> Vec<RangeStatus> {
    let mut ranges: Vec<(Roster, RangeStatus)> = Vec::new();
    for (span, holding) in env.disk.slots.pieces(Span::ALL) {
        let is_fresh = holding.roster.vote_of(&env.cx.me).is_some_and(|vote| vote.fresh);
        // It serves nothing and can't grow, though every member answers.
        let outgrown = env.cx.config.has_outgrown(&holding.roster).then(|| {
            let restarted = Vec::from_iter((!is_fresh).then(|| env.cx.me.clone()));
            (Vec::new(), Stall { restarted, has_every_write: !holding.blank, ..Stall::default() })
        });
        let (waiting_for, mut stall) = election.explain_stall(span, env.cx.now).or(outgrown).unzip();
        let is_sealed = env.disk.slots.held(span).any(|(_, part)| part.seal_state.seal.is_some());
        let is_half_recovered = (env.disk.slots.held(span)).any(|(at, part)| {
            (part.seal_state.is_under_recovery() || env.disk.drafts.is_pledged(at)) && !part.blank
        });
        let summary = env.disk.summary(span);
        if let (Some(absent), Some(stall)) = (&waiting_for, &mut stall) {
            let is_intact = |id: Id| {
                holding.roster.seat_of(id).is_some()
                    && absent.iter().chain(&stall.blank).all(|it| it.id() != id)
            };
            let mut seals = env.disk.slots.held(span).flat_map(|(_, part)| &part.seal_state.seal);
            stall.has_every_write &=
                !is_half_recovered && !seals.any(|next| may_have_written(next, is_intact));
            stall.lacks_records = env.disk.slots.held(span).any(|(_, part)| part.hollow || part.blank);
        }
        let phase = match () {
            _ if holding.superseded.is_some() => RangePhase::HandingOver,
            _ if waiting_for.is_some() || orderer.lacks_records(span) => RangePhase::NoQuorum,
            _ if !holding.roster.serving => RangePhase::Founding,
            _ if holding.hollow => RangePhase::Copying,
            _ if is_sealed || !is_fresh || summary.is_none() || !election.is_settled(span) => {
                RangePhase::Moving
            }
            _ => RangePhase::Settled,
        };
        let summary = summary.unwrap_or_else(|| env.disk.rough_summary(span));
        let reserved = env.disk.reserved(span);
        let parts = || env.disk.slots.held(span).map(|(_, part)| part);
        let standing = Standing {
            is_hollow: holding.hollow,
            is_blank: parts().any(|part| part.blank),
            sealed_into: parts().map(|part| Some(part.seal_state.seal.as_ref()?.epoch)).min().flatten(),
            superseded_by: holding.superseded.clone(),
            is_recovering: env
                .disk
                .drafts
                .within(span)
                .any(|draft| is_under_way(env, draft) && draft.is_led_by(env.cx.me.id())),
            lacks_hosts: holding.roster.serving && orderer.lacks_hosts(env, span),
            is_half_recovered,
            keeps_trails: holding.roster.keeps_trails(),
            recoveries: holding.roster.sure_recoveries(span),
        };
        let range = RangeStatus {
            start: span.first.previous(),
            end: span.last,
            keys: summary.live().saturating_sub(reserved.live()),
            bytes: summary.live_bytes().saturating_sub(reserved.live_bytes()),
            tombstones: env.disk.tombstones(span).count() as u64,
            digest: summary.digest.wrapping_add(summary.sum),
            settled: phase == RangePhase::Settled,
            phase,
            epoch: holding.roster.epoch,
            members: holding.roster.seats.clone(),
            ordering: orderer.claimed(span).next().is_some(),
            waiting_for: waiting_for.unwrap_or_default(),
            stall,
            standing,
            grave_bytes: if env.cx.config.requires_0_5 { Room::taken_by_graves(summary) } else { 0 },
        };
        let next = (holding.roster, range);
        match ranges.last_mut().filter(|last| continues(last, &next)) {
            Some((_, last)) => extend(last, next.1),
            None => ranges.push(next),
        }
    }
    if let [first, .., last] = &ranges[..]
        && continues(last, first)
    {
        let (_, first) = ranges.remove(0);
        ranges.last_mut().into_iter().for_each(|(_, last)| extend(last, first.clone()));
    }
    if let [(roster, whole)] = &mut ranges[..]
        && (whole.start, whole.end) == (Id::MAX, Id::MAX)
    {
        (whole.start, whole.end) = (roster.anchor, roster.anchor);
    }
    ranges.into_iter().map(|(_, range)| range).collect()
}

/// The runs of a span in which salvage has shown which keys were absent, joined into a few, each with its latest epoch.
fn absences(env: &Env, span: Span) -> Vec<(Span, u64)> {
    let parts =
        Vec::from_iter(env.disk.provable(span).into_iter().map(|(part, stamp)| (part, stamp.ballot.epoch)));
    let join = |run: &[(Span, u64)]| {
        let epoch = run.iter().map(|(_, epoch)| *epoch).max().unwrap_or(0);
        (Span::new(run[0].0.first, run.iter().map(|(part, _)| part.last).fold(Id::MIN, Id::max)), epoch)
    };
    let runs = Vec::from_iter(parts.chunk_by(|(one, _), (next, _)| one.abuts(*next)).map(join));
    runs.chunks(runs.len() / ABSENCES_MAX + 1).map(join).collect()
}

/// Call it after [`report`], which cuts the digest index where the ranges end.
pub(crate) fn take_stock(env: &Env, recovery: &Recovery, cached: Vec<Span>) -> Stock {
    let held: RangeInclusiveSet<Id> = env.disk.slots.held(Span::ALL).map(|(span, _)| span.range()).collect();
    let loose = held.gaps(&Span::ALL.range()).flat_map(|gap| env.disk.stretches((&gap).into())).collect();
    let unslotted =
        env.disk.slots.parts(Span::ALL).into_iter().filter(|(_, slot)| slot.is_none()).map(|(part, _)| part);
    let pledges = env.disk.drafts.all.iter().filter(|draft| draft.is_pledged);
    Stock {
        clock: env.cx.pace.real_now().as_micros(),
        epoch_max: pledges
            .map(|draft| draft.motion.roster.epoch)
            .chain([env.herald.lore.epoch_max()])
            .fold(env.disk.slots.epoch_max(Span::ALL), u64::max),
        recovering: env.disk.drafts.all.iter().filter(|it| is_under_way(env, it)).map(|it| it.span).collect(),
        ordered: recovery.ordered(),
        wall_clock: Some(env.cx.mark().0 / 1_000_000),
        progress: Some(env.disk.history.progress()),
        loose,
        cached: Some(cached),
        salvaged: unslotted.clone().flat_map(|part| env.disk.stretches(part)).collect(),
        salvaged_absences: unslotted.flat_map(|part| absences(env, part)).collect(),
        awaits_room: env.disk.awaits_room && env.cx.me.intake == Intake::Spent,
    }
}

/// A range shows one list of members, and a census judges all of its quorum by the runs there.
fn seats_same_runs(roster: &Roster, other: &Roster) -> bool {
    let is_seated = |seat: &Peer| other.vote_of(seat).is_some_and(|vote| vote.fresh);
    roster.size() == other.size() && roster.seats.iter().all(is_seated)
}

fn continues((roster, range): &(Roster, RangeStatus), (next_roster, next): &(Roster, RangeStatus)) -> bool {
    let is_apart = |phase| matches!(phase, RangePhase::HandingOver | RangePhase::NoQuorum);
    let heir = |range: &RangeStatus| Some(range.standing.superseded_by.as_ref()?.epoch);
    range.end == next.start
        && heir(range) == heir(next)
        && range.end != roster.anchor
        && roster.anchor == next_roster.anchor
        && seats_same_runs(roster, next_roster)
        && (range.phase == next.phase || !is_apart(range.phase) && !is_apart(next.phase))
}

fn extend(range: &mut RangeStatus, next: RangeStatus) {
    range.end = next.end;
    // After a failed read the index is wrong, for the moment until the node stops.
    range.keys = range.keys.saturating_add(next.keys);
    range.bytes = range.bytes.saturating_add(next.bytes);
    range.tombstones += next.tombstones;
    range.grave_bytes = range.grave_bytes.saturating_add(next.grave_bytes);
    range.digest = range.digest.wrapping_add(next.digest);
    range.settled &= next.settled;
    range.phase = range.phase.max(next.phase);
    range.epoch = range.epoch.max(next.epoch);
    range.ordering |= next.ordering;
    let (standing, more) = (&mut range.standing, next.standing);
    standing.is_hollow |= more.is_hollow;
    standing.is_blank |= more.is_blank;
    standing.sealed_into = standing.sealed_into.min(more.sealed_into);
    standing.is_recovering |= more.is_recovering;
    standing.lacks_hosts |= more.lacks_hosts;
    standing.is_half_recovered |= more.is_half_recovered;
    standing.keeps_trails &= more.keeps_trails;
    standing.recoveries.extend(more.recoveries);
    if let Some(stall) = &mut range.stall {
        let next = next.stall.unwrap_or_default();
        stall.has_every_write &= next.has_every_write;
        stall.lacks_records |= next.lacks_records;
    }
}
