//! How the nodes that have pledged learn what the seats decided, with or without the agent, and act on it.

use std::time::Duration;

use rangemap::RangeInclusiveSet;

use super::party::live_draft;
use crate::replica::disk::DISK_BACKLOG_MAX;
use crate::replica::disk::Draft;
use crate::replica::env::Env;
use crate::replica::transfer::mark_as_spare;
use crate::replica::{aside, member};
use crate::rules::recovery::{Decision, Motion};
use crate::rules::{self, Holding, Slot};
use crate::types::{Contact, Notice, Roster, Span, Stamp, ms, secs};
use crate::wire::{ToMember, ToRecovery};

const TELL_INTERVAL: Duration = ms(250);
/// Once the agent is silent. The wait may be for a seat that is off.
const RETELL_INTERVAL: Duration = secs(2);

/// Gives this node's seal, unless its draft has lapsed. Returns whether the draft was there.
pub(super) fn seal(env: &mut Env, span: Span, nonce: u64) -> bool {
    let (me, is_live) = (env.cx.me.id(), live_draft(env, span, nonce).is_some_and(|draft| draft.is_pledged));
    if is_live {
        amend(env, nonce, |motion| motion.seal(me));
    }
    is_live
}

/// Saves any change to a motion that this node has pledged to, and has the seats told of it.
fn amend(env: &mut Env, nonce: u64, change: impl Fn(&mut Motion)) {
    let mut has_changed = false;
    for draft in env.disk.drafts.all.iter_mut().filter(|draft| draft.is_pledged && draft.nonce() == nonce) {
        let before = draft.motion.clone();
        change(&mut draft.motion);
        if draft.motion != before {
            (has_changed, draft.tell_at) = (true, env.cx.wake_after(Duration::ZERO));
        }
    }
    if has_changed {
        env.disk.save_pledges();
    }
}

pub(super) fn handle_tally(env: &mut Env, from: &Contact, span: Span, heard: Motion) {
    if !heard.roster.is_well_formed() {
        return;
    }
    let nonce = heard.roster.nonce;
    amend(env, nonce, |motion| motion.hear(&heard));
    if heard.sealed != 0 {
        seal(env, span, nonce);
    }
    let barrier = env.disk.full_barrier();
    let own = env.disk.drafts.within(span).find(|draft| draft.nonce() == nonce).map(|it| it.motion.clone());
    if let Some(motion) = own {
        // The seats are told unasked.
        if heard.roster.seat_of(from.id()).is_none() {
            env.send_synced(barrier, from, ToRecovery::Tally { span, motion });
        }
        return;
    }
    for (part, held) in env.disk.slots.pieces(span) {
        if heard.yields_to(held.newest_roster()) {
            env.send_synced(
                barrier,
                from,
                ToMember::Installed { span: part, roster: held.newest_roster().clone() },
            );
        }
    }
    let mut motion = heard.clone();
    motion.decline_unpledged(env.cx.me.id(), env.disk.history.boots(), env.disk.slots.epoch_max(span));
    if motion != heard && !env.disk.drafts.stands_still(span) {
        env.send_synced(barrier, from, ToRecovery::Tally { span, motion });
    }
}

/// A member that announces its own roster may be about to serve. It is told of a draft that is chosen, and any other
/// gets no more seals here.
pub(crate) fn note_return(env: &mut Env, member: &Contact, span: Span) {
    for place in 0..env.disk.drafts.all.len() {
        let draft = &mut env.disk.drafts.all[place];
        let Some(span) = draft.span.overlap(span).filter(|_| draft.is_pledged) else { continue };
        draft.lapses_at = env.cx.pace.real_now();
        if draft.is_chosen() {
            let installed = ToMember::Installed { span, roster: draft.motion.roster.clone() };
            env.send_synced(env.disk.full_barrier(), member, installed);
        }
    }
}

/// The parts of a span in which this node may take in an installed roster. One that descends from a draft here shows
/// that the draft was chosen. A chosen draft must be adopted first.
pub(crate) fn parts_open_to(env: &mut Env, span: Span, roster: &Roster) -> Vec<Span> {
    let mut open = vec![span];
    for draft in Vec::from_iter(env.disk.drafts.within(span).cloned()) {
        let is_descendant = roster.recovered_at == draft.motion.roster.epoch;
        if is_descendant {
            amend(env, draft.nonce(), Motion::note_installed);
        }
        if is_descendant || draft.is_chosen() || !draft.motion.yields_to(roster) {
            open = open.into_iter().flat_map(|part| part.without(draft.span)).collect();
        } else if draft.is_pledged && roster.seat_of(env.cx.me.id()).is_none() {
            draft.span.overlap(span).into_iter().for_each(|part| fence_off(env, part, roster.epoch));
        }
    }
    open
}

/// A node that holds nothing has only a fence to show why its pledge ended. Salvaged records must be retired first.
fn fence_off(env: &mut Env, span: Span, epoch: u64) {
    mark_as_spare(env, span);
    for (part, slot) in env.disk.slots.parts(span) {
        if matches!(slot, Some(Slot::Fence(fence)) if fence < epoch) {
            env.disk.slots.set(part, Slot::Fence(epoch));
        }
    }
}

/// Rule R4: frees the parts for which this node has taken in a later roster.
pub(super) fn end_overtaken(env: &mut Env) {
    for draft in env.disk.drafts.all.clone() {
        for (part, _) in env.disk.slots.parts(draft.span) {
            if env.disk.slots.epoch_max(part) > draft.motion.epoch_read {
                env.disk.end_drafts(part);
            }
        }
    }
}

pub(super) fn pursue(env: &mut Env) {
    let me = env.cx.me.id();
    for draft in env.disk.drafts.all.clone() {
        match env.cx.has_passed(draft.lapses_at) && env.cx.pace.real_now() >= draft.lapses_at {
            true if draft.is_pledged => amend(env, draft.nonce(), |motion| motion.decline(me)),
            true => env.disk.end_drafts(draft.span),
            false => {}
        }
    }
    tell_seats(env);
    for draft in env.disk.drafts.all.clone() {
        match draft.motion.decision() {
            // This node's own seal may be among those that were counted.
            Some(Decision::Chosen) if env.disk.has_synced_pledges() => adopt(env, &draft),
            Some(Decision::Abandoned) => env.disk.end_drafts(draft.span),
            _ => {}
        }
    }
    clear_litter(env);
}

fn tell_seats(env: &mut Env) {
    for place in 0..env.disk.drafts.all.len() {
        let draft = &mut env.disk.drafts.all[place];
        if draft.is_pledged && env.cx.is_due(draft.tell_at) {
            let is_live = env.cx.pace.real_now() < draft.lapses_at;
            draft.tell_at = env.cx.wake_after(if is_live { TELL_INTERVAL } else { RETELL_INTERVAL });
            let (span, motion, me) = (draft.span, draft.motion.clone(), env.cx.me.id());
            for seat in motion.roster.seats.iter().filter(|seat| seat.id() != me) {
                let tally = ToRecovery::Tally { span, motion: motion.clone() };
                env.send_synced(env.disk.full_barrier(), &env.latest_contact(seat), tally);
            }
        }
    }
}

/// Moves a batch of a chosen draft's rows among the records. After the last, they are the new roster's first state.
fn adopt(env: &mut Env, draft: &Draft) {
    let (span, roster) = (draft.span, &draft.motion.roster);
    let Some(moved) = move_rows(env, draft) else { return };
    if moved.last < span.last {
        let own = env.disk.drafts.all.iter_mut().filter(|own| own.span == span);
        return own.for_each(|own| own.adopted_until = Some(moved.last.next()));
    }
    env.disk.end_drafts(span);
    let old_seats = env.disk.slots.held(span).flat_map(|(_, held)| &held.roster.seats);
    let mut told = Vec::from_iter(old_seats.chain(&roster.seats).map(|seat| env.latest_contact(seat)));
    told.sort_by_key(Contact::id);
    told.dedup();
    for (part, slot) in env.disk.slots.parts(span) {
        if let Some(new) = rules::adopt(slot.as_ref(), roster, &env.cx.me, env.disk.history.boots()) {
            env.disk.slots.set(part, Slot::Held(Holding { hollow: false, ..new }));
        }
    }
    member::learn_roster(env, span, roster);
    draft.mandate.iter().for_each(|mandate| super::herald::proclaim(env, mandate));
    told.iter().for_each(|node| env.cx.send(node, ToMember::Installed { span, roster: roster.clone() }));
    if draft.is_led_by(env.cx.me.id()) {
        env.cx.notify(Notice::Recovered(span));
    }
}

/// Returns the part that is done. `None` while the disk is waited for.
fn move_rows(env: &mut Env, draft: &Draft) -> Option<Span> {
    let rest = Span::new(draft.adopted_until.unwrap_or(draft.span.first), draft.span.last);
    let (covered, rows) =
        (env.disk.backlog() < DISK_BACKLOG_MAX).then(|| env.disk.first_draft_rows(rest))??;
    // Until the store has merged, a moved record takes room twice.
    env.disk.has_room_for(rows.iter().flat_map(|(_, (_, record))| record)).then_some(())?;
    let mut is_done = true;
    for (id, (nonce, new)) in rows {
        if nonce == draft.nonce() {
            let Some(old) = env.disk.cell(id) else {
                is_done = false;
                continue;
            };
            aside::keep_if_unproven(
                env,
                Some(draft.unproven),
                (id, old.stamp),
                old.record.as_ref(),
                new.as_ref(),
            );
            env.disk.copy_record(id, old.record.as_ref(), new, Stamp::first(draft.motion.roster.epoch));
        }
        env.disk.remove_draft_row(id);
    }
    is_done.then_some(covered)
}

/// Removes a batch of the rows that abandoned drafts have left.
fn clear_litter(env: &mut Env) {
    let mut litter: RangeInclusiveSet<_> = env.disk.drafts.litter.clone();
    env.disk.drafts.all.iter().for_each(|draft| litter.remove(draft.span.range()));
    if let Some(first) = litter.first().filter(|_| env.disk.backlog() < DISK_BACKLOG_MAX)
        && let Some((covered, rows)) = env.disk.first_draft_rows(first.into())
    {
        rows.into_iter().for_each(|(id, _)| env.disk.remove_draft_row(id));
        env.disk.drafts.litter.remove(covered.range());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::{Boot, Id, Lineage, Record, RosterInfo, Time, Version, test_peer};
    use crate::wire::Unproven;

    fn recovered(epoch: u64, seats: [u8; 3]) -> Roster {
        let seats = seats.map(|key| test_peer(key, &key.to_string())).to_vec();
        Roster::new(RosterInfo { epoch, nonce: epoch, recovered_at: epoch, ..RosterInfo::first(seats) })
    }

    /// A seat's draft rests on one salvaged record. It hears that the draft is chosen, and is retired by the orderer of an
    /// earlier recovery. Returns whether it then counts as full, and whether it has the record.
    fn chosen_and_retired(is_chosen_first: bool) -> (bool, bool) {
        let (mut bench, span, id) = (Bench::new(), Span::ALL, Id::of_key(b"k"));
        let (env, from) = (&mut bench.env(), Bench::contact(2));
        env.archive.join(env.disk, Lineage(1));
        let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
        env.disk.replace_record(id, None, Some((Stamp::salvaged(), record)));
        let motion = Motion::new(recovered(9, [1, 2, 3]), 0);
        env.disk.drafts.all.push(Draft {
            span,
            motion: motion.clone(),
            unproven: Unproven::All,
            is_pledged: true,
            mandate: None,
            lapses_at: env.cx.pace.real_now() + secs(10),
            tell_at: Time(0),
            adopted_until: None,
            needed_len: 0,
        });
        for is_chosen in [is_chosen_first, !is_chosen_first] {
            match is_chosen {
                true => handle_tally(env, &from, span, Motion { sealed: 0b11, ..motion.clone() }),
                false => {
                    member::handle(env, &from, ToMember::Retire { span, roster: recovered(5, [4, 5, 6]) })
                }
            }
            end_overtaken(env);
        }
        env.disk.take_batch();
        env.disk.note_synced();
        pursue(env);
        let is_full = env.disk.slots.holding(id).is_some_and(|(_, held)| !held.hollow);
        (is_full, env.disk.rough_summary(span).count == 1)
    }

    #[test]
    fn a_draft_ends_with_the_salvaged_records_that_it_rests_on() {
        assert_eq!(chosen_and_retired(false), (false, false));
    }

    #[test]
    fn a_chosen_draft_is_adopted_before_another_roster_is_taken_in() {
        assert_eq!(chosen_and_retired(true), (true, true));
    }
}
