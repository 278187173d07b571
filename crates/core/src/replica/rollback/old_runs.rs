//! Which rosters may have been ended by old disks, behind this node's back.
//!
//! Their successors lack whatever those disks forgot, and this node may have the last copy. So a member that
//! missed the seal asks its fellows before it gives way. For those that have gone, the successor's own
//! [`Restarts`](crate::types::Restarts) speak.

use rustc_hash::FxHashMap;

use super::fellow::{Farthest, Fellow, run_of};
use super::inquiry::INQUIRY_TIME_MAX;
use super::{INQUIRY_RESEND, Rollback};
use crate::replica::disk::{Disk, Meta};
use crate::replica::env::Env;
use crate::rules::Holding;
use crate::types::{Boot, Id, Opening, Peer, Progress, Roster, Sender, Span, Time, kept};
use crate::wire::{Message, Pulse, ToMember};

/// Any more are left to be sent again.
const SUCCESSORS_MAX: usize = 16;

pub(crate) struct OldRuns {
    /// The fellows' runs that this node has seen on an old disk, and that have yet to own up. Each with that disk's life.
    seen: FxHashMap<Id, (Boot, u32)>,
    /// Each such fellow, with the nonce of a roster that it may have helped to end. This is kept on disk.
    doubted: Vec<(Id, u64)>,
    /// That of each fellow's last pulse.
    openings: FxHashMap<Id, Opening>,
    partings: Vec<Parting>,
}

/// A roster that this node holds has ended without it.
struct Parting {
    nonce: u64,
    /// The fellows that are still asked.
    unheard: Vec<Peer>,
    /// How far this node has seen the runs come that the roster seats.
    seated: Vec<Farthest>,
    successors: Vec<(Span, Roster)>,
    ask_at: Time,
    end_at: Time,
}

/// One old disk is survived, so it takes two fellows whose runs have lost their seats.
fn may_be_old_disks_work(env: &Env, old: &Holding, new: &Roster) -> bool {
    let stays = |seat: &Peer| new.seats.iter().any(|it| it.id() == seat.id() && it.boot == seat.boot);
    let unseated = old.roster.seats.iter().filter(|seat| !env.cx.is_me(seat) && !stays(seat));
    !old.hollow && !old.is_sealed_into(new.nonce) && unseated.count() > 1
}

pub(crate) fn opening_of(env: &Env, member: &Peer) -> Option<Opening> {
    match env.cx.is_me(member) {
        true => Some((run_of(env.cx.me.boot), env.disk.history.progress_at_open())),
        false => env.old_runs.openings.get(&member.id()).copied().filter(|it| it.0 == run_of(member.boot)),
    }
}

/// Whether a run that has sealed the span since may have begun on less than this node saw its forerunner sync.
fn names_an_old_disk(env: &Env, span: Span, old: &Holding, new: &Roster) -> bool {
    let Some(parting) = env.old_runs.partings.iter().find(|it| it.nonce == old.roster.nonce) else {
        return false;
    };
    let is_old = |(run, at_open)| parting.seated.iter().any(|farthest| farthest.shows_old(run, at_open));
    // No fellow can speak for a seal that is forgotten: its disk may since have been emptied, or have made up its count.
    let nobody_can_say = new.restarts.may_have_lost_some_since(old.roster.epoch, span);
    (nobody_can_say || new.restarts.since(&old.roster.restarts, span).any(is_old))
        && kept("a-roster-names-its-restarted-sealers")
}

/// Whether an old disk is known that may have drawn up the new roster, or an ancestor that this node missed.
pub(crate) fn casts_doubt(env: &Env, span: Span, old: &Holding, new: &Roster) -> bool {
    let OldRuns { seen, doubted, .. } = &*env.old_runs;
    let is_on_old_disk = |seat: &Peer| seen.get(&seat.id()).is_some_and(|old| old.0 == seat.boot);
    let seats_old_disk =
        new.seats.iter().any(|seat| is_on_old_disk(seat) && !old.roster.seats.contains(seat));
    let is_doubted = doubted.iter().any(|(_, nonce)| *nonce == old.roster.nonce);
    seats_old_disk && !old.is_sealed_into(new.nonce) && !old.hollow
        || (is_doubted || names_an_old_disk(env, span, old, new)) && may_be_old_disks_work(env, old, new)
}

/// Whether the fellows must first be heard. If so, the new roster is taken in again afterwards.
pub(crate) fn awaits_fellows(env: &mut Env, span: Span, old: &Holding, new: &Roster) -> bool {
    if !may_be_old_disks_work(env, old, new) || !kept("a-member-asks-before-it-gives-way") {
        return false;
    }
    let (nonce, partings) = (old.roster.nonce, &mut env.old_runs.partings);
    let place = partings.iter().position(|it| it.nonce == nonce).unwrap_or_else(|| {
        let unheard = old.roster.seats.iter().filter(|seat| !env.cx.is_me(seat)).cloned().collect();
        let (ask_at, end_at) = (env.cx.now, env.cx.wake_after(INQUIRY_TIME_MAX));
        partings.push(Parting { nonce, unheard, seated: Vec::new(), successors: Vec::new(), ask_at, end_at });
        partings.len() - 1
    });
    let Parting { unheard, successors, .. } = &mut partings[place];
    if !unheard.is_empty() && successors.len() < SUCCESSORS_MAX && !successors.contains(&(span, new.clone()))
    {
        successors.push((span, new.clone()));
    }
    !unheard.is_empty()
}

impl OldRuns {
    pub fn load(disk: &mut Disk) -> OldRuns {
        let doubted = disk.meta(Meta::DoubtedRosters).unwrap_or_default();
        OldRuns { seen: FxHashMap::default(), doubted, openings: FxHashMap::default(), partings: Vec::new() }
    }

    /// Call it before the fellow notes the pulse.
    pub(super) fn weigh(&mut self, disk: &mut Disk, from: &Sender, fellow: &Fellow, pulse: &Pulse) {
        let (id, life) = (from.id(), pulse.mine.progress.life);
        self.openings.insert(id, (run_of(from.boot), Progress { life, batches: pulse.batches_at_open }));
        if fellow.is_on_old_disk(from.boot, pulse) {
            self.seen.insert(id, (from.boot, life));
            // It is asked on, as it may yet own up.
            return self.doubt(disk, from, run_of(from.boot));
        } else if self.seen.get(&id).is_some_and(|old| old.0 == from.boot && old.1 != life) {
            self.seen.remove(&id);
            self.drop_doubts(disk, |_, (fellow, _)| fellow == id);
        }
        if let Some((run, at_open)) = pulse.old_run
            && fellow.is_given_away_by(run, at_open)
            && kept("an-old-disk-that-voted-says-so")
        {
            self.doubt(disk, from, run);
        }
        for parting in &mut self.partings {
            parting.unheard.retain(|seat| seat.id() != id);
        }
    }

    fn doubt(&mut self, disk: &mut Disk, from: &Sender, old_run: u32) {
        let is_earlier =
            |it: &Peer| it.id() == from.id() && it.boot != from.boot && run_of(it.boot) != old_run;
        let len = self.doubted.len();
        for (_, Holding { roster, .. }) in disk.slots.held(Span::ALL) {
            if roster.seats.iter().any(is_earlier) && !self.doubted.contains(&(from.id(), roster.nonce)) {
                self.doubted.push((from.id(), roster.nonce));
            }
        }
        if self.doubted.len() > len {
            disk.set_meta(Meta::DoubtedRosters, &self.doubted);
        }
    }

    fn drop_doubts(&mut self, disk: &mut Disk, is_void: impl Fn(&Disk, (Id, u64)) -> bool) {
        if self.doubted.extract_if(.., |it| is_void(disk, *it)).count() > 0 {
            disk.set_meta(Meta::DoubtedRosters, &self.doubted);
        }
    }

    pub(super) fn tidy(&mut self, disk: &mut Disk, is_fellow: impl Fn(&Id) -> bool) {
        let is_held = |disk: &Disk, nonce| disk.slots.held(Span::ALL).any(|(_, it)| it.roster.nonce == nonce);
        self.seen.retain(|id, _| is_fellow(id));
        self.openings.retain(|id, _| is_fellow(id));
        self.partings.retain(|it| is_held(disk, it.nonce));
        self.drop_doubts(disk, |disk, (_, nonce)| !is_held(disk, nonce));
    }
}

impl Rollback {
    fn farthest_of(&self, run: &Peer) -> Option<Farthest> {
        self.fellows.get(&run.id())?.lives.iter().copied().find(|it| it.is_of(run.boot))
    }

    /// Sends the questions that are due. Returns word of the rosters that need wait no longer.
    pub(super) fn pursue_partings(&self, env: &mut Env) -> Option<Vec<(Sender, Message)>> {
        let (mut partings, mut released) = (std::mem::take(&mut env.old_runs.partings), Vec::new());
        for parting in partings.iter_mut().filter(|it| !it.successors.is_empty()) {
            if parting.seated.is_empty() {
                parting.seated.extend(parting.unheard.iter().filter_map(|seat| self.farthest_of(seat)));
            }
            if parting.unheard.is_empty() || env.cx.is_due(parting.end_at) {
                parting.unheard.clear();
                released.append(&mut parting.successors);
            } else if env.cx.is_due(parting.ask_at) {
                parting.ask_at = env.cx.wake_after(INQUIRY_RESEND);
                for seat in &parting.unheard {
                    let question = Pulse { is_question: true, ..self.pulse(env, seat.id(), None) };
                    env.cx.send(&env.latest_contact(seat), Message::Pulse(question));
                }
            }
        }
        env.old_runs.partings = partings;
        let word = |(span, roster): (Span, Roster)| {
            let message = match roster.seat_of(env.cx.me.id()) {
                Some(_) => ToMember::Installed { span, roster },
                None => ToMember::Retire { span, roster },
            };
            (Sender::new(env.cx.me.contact, env.cx.me.boot), message.into())
        };
        (!released.is_empty()).then(|| released.into_iter().map(word).collect())
    }
}
