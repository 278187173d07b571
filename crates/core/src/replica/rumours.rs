//! Rule 25, for rosters: what a restarted node says of one may be made up.
//!
//! A run that a roster seats has learned of it since it began. Anyone else may have read it from a disk, so a second
//! node must say the same, unless the roster is attested. A message that fails this is dropped, as the network might have done.

use std::collections::VecDeque;
use std::time::Duration;

use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use crate::context::config::REPLICAS_MIN;
use crate::replica::env::Env;
use crate::replica::{aside, member};
use crate::rules::{Holding, Slot};
use crate::types::{Id, Roster, Sender, Span, Time, Vote, kept, majority, ms};
use crate::wire::{Message, Order, Route, ToElection, ToMember, Unproven};

/// Of each kind. Those that are forgotten are said again.
const WORDS_MAX: usize = 256;
const ASK_INTERVAL: Duration = ms(250);

/// That a node has called a roster installed.
struct Word {
    from: Id,
    span: Span,
    roster: Roster,
    ask_at: Time,
}

/// That a fresh member of `standing` had no seal, after this run had called the roster with that nonce installed.
#[derive(PartialEq)]
struct Denial {
    from: Id,
    span: Span,
    denied: u64,
    standing: Roster,
}

#[derive(Default)]
pub(crate) struct Rumours {
    words: VecDeque<Word>,
    denials: VecDeque<Denial>,
}

/// The parts of a span where the roster would change nothing, or where this node helped to choose it.
fn known_parts(env: &Env, span: Span, roster: &Roster) -> RangeInclusiveSet<Id> {
    let is_known = |slot: &Slot| match slot {
        Slot::Held(held) => {
            held.newest_roster().epoch >= roster.epoch || held.seal_state.seal.as_ref() == Some(roster)
        }
        Slot::Fence(epoch) => *epoch >= roster.epoch,
    };
    let slots =
        env.disk.slots.parts(span).into_iter().filter(|(_, slot)| slot.as_ref().is_some_and(is_known));
    let drafts = env.disk.drafts.within(span).filter(|draft| draft.motion.roster == *roster);
    slots.map(|(part, _)| part).chain(drafts.map(|draft| draft.span)).map(Span::range).collect()
}

/// Whether this seat shows that its roster has not been sealed. It is no evidence against a recovery.
fn denies(env: &Env, held: &Holding, told: &Roster) -> bool {
    let is_fresh = held.vote(&env.cx.me).is_some_and(|vote| vote.fresh && !vote.blank);
    let is_unsealed = held.seal_state.seal.is_none() && held.superseded.is_none();
    let is_successor = held.roster.epoch < told.epoch && held.roster.recovered_at == told.recovered_at;
    is_fresh && is_unsealed && (is_successor || held.rules_out(told))
}

/// Such a roster is a lone node's as it grows, or an earlier release's. It may have no second seat to ask.
pub(super) fn is_small(roster: &Roster) -> bool {
    roster.size() < REPLICAS_MIN
}

fn push<T>(latest: &mut VecDeque<T>, item: T) {
    latest.truncate(WORDS_MAX - 1);
    latest.push_front(item);
}

impl Rumours {
    /// If the word is not enough yet, the roster's seats are asked for theirs.
    pub fn believes(&mut self, env: &mut Env, from: &Sender, span: Span, roster: &Roster) -> bool {
        let is_exempt =
            !env.cx.config.requires_0_5 || from.id() == env.cx.me.id() || !roster.is_well_formed();
        // Release 0.3.0 recovered a range by a seal into its few survivors, which may yet be finished.
        let is_sealed = |held: &Holding| held.seal_state.seal.as_ref() == Some(roster);
        if is_exempt || !kept("a-restarted-nodes-roster-needs-a-second-word") {
            return true;
        } else if env.disk.slots.held(span).any(|(_, held)| held.rules_out(roster) && !is_sealed(held)) {
            deny(env, from, span, roster);
            return false;
        } else if is_small(roster) {
            // A node that holds nothing of the span could not refute it, and would be grown onto.
            return !env.cx.config.has_outgrown(roster)
                || known_parts(env, span, roster).gaps(&span.range()).next().is_none();
        }
        let others = self.words.iter().filter(|word| word.from != from.id() && word.roster == *roster);
        let others = Vec::from_iter(others.map(|word| word.span.range()));
        let is_backed = || {
            let mut backed = known_parts(env, span, roster);
            backed.extend(others.iter().cloned());
            backed.gaps(&span.range()).next().is_none()
        };
        let is_believed = roster.vote_of_run(from.id(), from.boot).is_some_and(|vote| vote.fresh)
            || is_backed()
            || roster.is_attested_to(env.cx.me.id(), || env.cx.config.secret.attesting_key(), span);
        // A node that takes no seat has nothing else to show for a second word, when the first is said again.
        let is_own = |word: &Word| word.from == from.id() && word.span == span && word.roster == *roster;
        if (!is_believed || !others.is_empty()) && !self.words.iter().any(is_own) {
            push(&mut self.words, Word { from: from.id(), span, roster: roster.clone(), ask_at: env.cx.now });
        }
        if is_believed {
            return true;
        }
        if let Some(word) = self.words.iter_mut().find(|word| is_own(word) && word.ask_at <= env.cx.now) {
            word.ask_at = env.cx.now + ASK_INTERVAL;
            ask_seats(env, from, span, roster);
            deny(env, from, span, roster);
        }
        false
    }

    pub fn handle_doubt(
        &mut self,
        env: &mut Env,
        from: &Sender,
        span: Span,
        told: &Roster,
        standing: Option<Roster>,
    ) {
        let Some(standing) = standing else { return confirm(env, from, span, told) };
        if !standing.vote_of_run(from.id(), from.boot).is_some_and(|vote| vote.fresh) {
            return;
        }
        let denial = Denial { from: from.id(), span, denied: told.nonce, standing: standing.clone() };
        if !self.denials.contains(&denial) {
            push(&mut self.denials, denial);
        }
        let alike = Vec::from_iter(
            self.denials.iter().filter(|it| it.denied == told.nonce && it.standing == standing),
        );
        let overlapping = alike.iter().filter(|it| it.span.overlap(span) == Some(span));
        let mut deniers = Vec::from_iter(overlapping.map(|it| it.from));
        deniers.sort_unstable();
        deniers.dedup();
        // Any later roster took the seal of one of these. A smaller roster may be an old disk's.
        if deniers.len() >= majority(standing.seats.len()) && !is_small(&standing) {
            give_way(env, span, told, &standing);
        }
    }
}

/// Doubt keeps a roster from being taken up, but not from being answered.
pub(super) fn answer_unbelieved(env: &mut Env, from: &Sender, message: &Message) {
    match message {
        Message::Election(ToElection::Probe { order, roster, .. }) => {
            admit_lost_seat(env, from, *order, roster)
        }
        Message::Election(ToElection::Announce { route, .. }) if kept("a-doubted-roster-is-answered") => {
            tell_what_followed(env, from, route)
        }
        _ => {}
    }
}

/// A ring successor that is no member may be the only node that a forgotten holder still talks to.
pub(super) fn tell_what_followed(env: &mut Env, holder: &Sender, route: &Route) {
    for (span, roster) in env.known_rosters(route.span) {
        if roster.epoch > route.roster.epoch {
            env.send_synced(env.disk.slots_barrier(), &holder.contact, ToMember::Installed { span, roster });
        }
    }
    member::tell_of_recovery(env, &holder.contact, route.span, route.roster.epoch);
}

/// A seat that this disk has lost is blank whether or not its roster is true, and `check` should say so.
fn admit_lost_seat(env: &mut Env, from: &Sender, Order { span, tag, .. }: Order, roster: &Roster) {
    if let Some(vote) = roster.vote_of(&env.cx.me)
        && !env.disk.history.boots_in(span, roster.epoch).contains(&roster.seats[usize::from(vote.seat)].boot)
    {
        let vote = Vote { blank: true, ..vote };
        env.cx.send(&from.contact, ToElection::Opinion { tag, vote, vacant: true });
    }
}

fn ask_seats(env: &mut Env, teller: &Sender, span: Span, told: &Roster) {
    for seat in &told.seats {
        if !env.cx.is_me(seat) && seat.id() != teller.id() {
            let to = env.latest_contact(seat);
            env.cx.send(&to, ToMember::Doubt { span, told: told.clone(), standing: None });
        }
    }
}

fn deny(env: &mut Env, teller: &Sender, span: Span, told: &Roster) {
    let standing: RangeInclusiveMap<Id, Roster> = (env.disk.slots.held(span))
        .filter(|(_, held)| denies(env, held, told))
        .map(|(part, held)| (part.range(), held.roster.clone()))
        .collect();
    for (part, roster) in standing {
        let doubt = ToMember::Doubt { span: (&part).into(), told: told.clone(), standing: Some(roster) };
        env.cx.send(&teller.contact, doubt);
    }
}

fn confirm(env: &mut Env, asker: &Sender, span: Span, told: &Roster) {
    for (span, held) in env.disk.slots.pieces(span) {
        let roster = held.newest_roster().clone();
        if roster.epoch >= told.epoch {
            env.send_synced(env.disk.slots_barrier(), &asker.contact, ToMember::Installed { span, roster });
        }
    }
}

/// The disk had a roster that never was. Its records are set aside, and whatever it promised is lost.
fn give_way(env: &mut Env, span: Span, made_up: &Roster, standing: &Roster) {
    let slot = match standing.seat_of(env.cx.me.id()) {
        Some(_) => Slot::Held(Holding { blank: true, ..Holding::new(standing.clone(), true) }),
        None => Slot::Fence(standing.epoch),
    };
    for (part, held) in env.disk.slots.pieces(span) {
        let is_firsthand = !is_small(made_up) && made_up.vote_of(&env.cx.me).is_some_and(|vote| vote.fresh);
        if held.newest_roster() == made_up
            && !is_firsthand
            && let Some(done) = aside::take(env, Unproven::All, part, false)
        {
            env.disk.keep_altered_slot(done, held);
            env.disk.slots.set(done, slot.clone());
        }
    }
}
