//! What the promises' limits make of members that are away, by the simulator's own record of who was.

use ringkeep_core::{Id, Intake, Peer, Roster, Span, majority};

use crate::world::Ledger;
use crate::{Fate, Line, Machine, Micros, Ring, SECOND, World};

/// From the promises' limits.
const SHUTDOWN_WAIT: Micros = 180 * SECOND;
const LONG_DEAD: Micros = 30 * SECOND;
/// No peer can tell a member that has been out of touch for this long from one that will soon be long dead.
const AS_IF_DEAD: Micros = 19 * SECOND;
/// How long after a node is well again its peers may not count on it.
const NEWS_TRAVELS: Micros = 10 * SECOND;

#[derive(Default)]
pub(crate) struct Absences {
    /// How long each machine has been out of touch, in all.
    lengths: Vec<Micros>,
    /// The one machine that is down while nothing else is wrong, and since when.
    only: Option<(usize, Micros)>,
    /// Rosters that had a member dead for that long while the rest could serve, each with that member.
    long_dead: Vec<(Roster, usize)>,
}

impl World {
    fn is_in_touch(&self, m: usize) -> bool {
        let (machine, mut others) = (&self.machines[m], 0..self.machines.len());
        let is_cut = |other| self.cuts.iter().any(|cut| cut.blocks(m, other) || cut.blocks(other, m));
        let is_well = machine.is_running() && !machine.is_paused() && machine.stalled_until <= self.now;
        is_well && machine.line == Line::Good && !self.is_hidden(m) && !others.any(is_cut)
    }

    fn note_unwell(&mut self) {
        for m in 0..self.machines.len() {
            let is_open = self.machines[m].process.as_ref().is_some_and(|process| {
                process.intake == Intake::Open
                    && !process.shutting_down
                    && (process.leaving || process.node.is_ready())
            });
            if !is_open || !self.is_in_touch(m) {
                self.machines[m].unwell_at = self.now;
            }
        }
    }

    /// Whether enough other hosts have been well for a leaver to know it. Of several leavers, the higher IDs stay.
    pub(crate) fn can_spare(&mut self, leaver: usize) -> bool {
        self.note_unwell();
        let id = self.machines[leaver].id();
        let stays = |it: &&Machine| it.id() != id && (it.is_staying() || it.is_leaving() && it.id() > id);
        let is_well = |it: &&Machine| !it.gateway && it.unwell_at + NEWS_TRAVELS < self.now;
        let hosts = self.machines.iter().filter(stays).filter(is_well).map(|it| it.host);
        hosts.collect::<rustc_hash::FxHashSet<_>>().len() >= usize::from(self.settings.replicas).min(3)
    }

    fn machines_of(&self, seat: &Peer) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.id() == seat.id())
    }

    /// Whether the run that a seat names is still going.
    fn is_fresh(&self, seat: &Peer) -> bool {
        self.machines_of(seat).flat_map(|machine| &machine.process).any(|process| process.boot == seat.boot)
    }

    /// Whether a seat's disk still has what it had in that seat. A node whose copy has run further passes for one with an old disk.
    fn remembers(&self, seat: &Peer) -> bool {
        let seat =
            if self.is_voteless(seat) { self.last_voting_seat(seat.id()).unwrap_or(seat) } else { seat };
        let machines: Vec<&Machine> = self.machines_of(seat).collect();
        let is_on_disk = matches!(machines[..], [it] if it.fate != Fate::Destroyed && it.boots_on_disk.contains(&seat.boot));
        is_on_disk || self.is_fresh(seat)
    }

    /// Whether a seat names a run that there never was, and so can have no vote.
    pub(crate) fn is_voteless(&self, seat: &Peer) -> bool {
        self.machines_of(seat).all(|machine| !machine.runs.contains(&seat.boot))
    }

    /// Until when a node that shut down, and has not run since, may be waited for.
    fn end_of_wait(&self, machine: &Machine) -> Option<Micros> {
        machine.shut_down_at.map(|at| at + SHUTDOWN_WAIT).filter(|end| *end > self.now)
    }

    /// Until when any node may be.
    pub(crate) fn end_of_waits(&self) -> Micros {
        let replicas = usize::from(self.settings.replicas);
        let ends = self.machines.iter().filter_map(|machine| self.end_of_wait(machine));
        ends.max().filter(|_| can_lose_two(replicas - 1, replicas)).unwrap_or(0)
    }

    /// The spans in which only the copy for such a node's substitute is missing. Every seat votes, and the full copies
    /// could lose two more and still serve.
    pub(crate) fn waiting_spans(&self) -> Vec<Span> {
        let is_awaited = |seat: &Peer| self.machines_of(seat).any(|it| self.end_of_wait(it).is_some());
        let waits = |(span, roster): &(Span, &Roster)| {
            let is_full = |machine: &Machine| {
                let held = machine.disk.holdings();
                held.iter().any(|(part, it)| part.contains(span.last) && it.roster == **roster && !it.hollow)
            };
            let is_substitute = |seat: &Peer| {
                let before = self.rosters_since(span.last, 0).find(|it| it.seat_of(seat.id()).is_none());
                before.is_some_and(|it| it.seats.iter().any(is_awaited))
            };
            let hollow =
                Vec::from_iter(roster.seats.iter().filter(|seat| !self.machines_of(seat).any(is_full)));
            roster.seats.iter().all(|seat| self.is_fresh(seat))
                && matches!(hollow[..], [seat] if is_substitute(seat))
                && can_lose_two(roster.seats.len() - 1, roster.seats.len())
        };
        if self.end_of_waits() == 0 {
            return Vec::new();
        }
        self.ledger.iter().flat_map(Ledger::spans).filter(waits).map(|(span, _)| span).collect()
    }
}

fn can_lose_two(sound: usize, seats: usize) -> bool {
    sound >= majority(seats) + 2
}

impl Ring {
    pub(crate) fn note_absences(&mut self, elapsed: Micros) {
        self.world.note_unwell();
        let (world, absences) = (&self.world, &mut self.absences);
        let away: Vec<usize> = (0..world.machines.len()).filter(|&m| !world.is_in_touch(m)).collect();
        absences.lengths.resize(world.machines.len(), 0);
        away.iter().for_each(|&m| absences.lengths[m] += elapsed);
        let is_calm = !world.has_had_wrong_clocks();
        match (&away[..], absences.only) {
            (&[m], Some((dead, since))) if m == dead && !world.machines[m].is_running() => {
                // A copy that gave way has left its node running.
                let is_dead = is_calm && world.machines[m].fate != Fate::Duplicate;
                if is_dead && (since + LONG_DEAD..since + LONG_DEAD + elapsed).contains(&world.now) {
                    let serves = |roster: &&Roster| {
                        let fresh = roster.seats.iter().filter(|seat| world.is_fresh(seat)).count();
                        roster.serving && fresh >= majority(roster.seats.len())
                    };
                    let rosters = world.ledger.iter().flat_map(Ledger::newest).filter(serves);
                    absences.long_dead.extend(rosters.map(|roster| (roster.clone(), m)));
                }
            }
            (&[m], _) => absences.only = Some((m, world.now)),
            _ => absences.only = None,
        }
    }

    /// Whether a span's records were lost on their way to its newest roster, with a majority of the one before.
    pub(crate) fn lost_first_state(&self, id: Id) -> bool {
        let mut rosters = self.world.rosters_since(id, 0);
        let (Some(newest), Some(last)) = (rosters.next(), rosters.next()) else { return false };
        let mut present = self.world.machines.iter().filter(|machine| machine.fate == Fate::Present);
        let is_kept = present.any(|machine| {
            // Promise 5: a member whose disk was in fact replaced, and has been found out, may not answer.
            let is_replaced =
                newest.seats.iter().any(|seat| seat.id() == machine.id() && !self.world.remembers(seat));
            machine.disk.holdings().iter().any(|(span, held)| {
                let is_filled =
                    held.roster.epoch == newest.epoch && !held.hollow && !(held.blank && is_replaced);
                span.contains(id) && (is_filled || held.is_sealed_into(newest.nonce))
            })
        });
        let intact = last.seats.iter().filter(|seat| self.world.remembers(seat)).count();
        let is_left =
            |seat: &Peer| self.world.machines_of(seat).all(|machine| machine.fate != Fate::Destroyed);
        let is_whole_pair = last.seats.len() <= 2 && last.seats.iter().all(is_left) && intact > 0;
        !is_kept && intact < majority(last.seats.len()) && !is_whole_pair
    }

    /// If lost disks may have left a roster with no quorum, whether acknowledged writes may be gone too.
    ///
    /// A member that lost its vote without having been away counts as if it had kept it, and one that kept it
    /// though it was long dead holds nobody back, though it then stands in for nobody either.
    pub(crate) fn lost_quorum(&self, seats: &[Peer]) -> Option<bool> {
        let world = &self.world;
        let (mut voters, mut intact, mut fresh) = (0, 0, 0);
        let (mut long_dead, mut intact_long_dead) = (0, 0);
        for seat in seats {
            let machines = world.select(|machine| machine.id() == seat.id());
            let is_voteless = world.is_voteless(seat);
            let was_away = |&m: &usize| self.absences.lengths.get(m).is_some_and(|it| *it >= AS_IF_DEAD);
            if is_voteless && (machines.iter().any(was_away) || world.has_had_wrong_clocks()) {
                continue;
            }
            let was_long_dead = |(roster, m): &(Roster, usize)| roster.seats == seats && machines.contains(m);
            let was_long_dead = self.absences.long_dead.iter().any(was_long_dead);
            voters += 1;
            long_dead += usize::from(was_long_dead);
            if machines.iter().any(|&m| world.machines[m].fate == Fate::Destroyed) {
                continue;
            }
            let seat = if is_voteless { world.last_voting_seat(seat.id()).unwrap_or(seat) } else { seat };
            let is_intact = world.remembers(seat);
            intact += usize::from(is_intact);
            intact_long_dead += usize::from(is_intact && was_long_dead);
            fresh += usize::from(world.is_fresh(seat));
        }
        let majority = majority(seats.len());
        let share_two = |intact: usize, voters: usize| intact >= majority && intact + majority >= voters + 2;
        let has_quorum = fresh >= majority
            || share_two(intact, voters)
            || share_two(intact - intact_long_dead, voters - long_dead)
            || seats.len() == 2 && intact == 2
            || seats.len() == 1 && intact == 1 && world.settings.replicas == 1;
        let had_old_disk = seats.iter().any(|seat| world.given_old_disks.contains(&seat.id()));
        // Each of two members has every write, so a fresh one makes up for whatever befell the other.
        let has_every_write = intact >= majority && !had_old_disk || seats.len() == 2 && fresh > 0;
        (!has_quorum).then_some(!has_every_write)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Checked, Rows, Settings, is};

    /// Only machines 1 and 3 take the seal that gives machine 3's seat to a newcomer.
    fn seal_by_two() -> Checked<(Ring, Id)> {
        let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
        let (key, start) = (ring.keys_of(1).next().unwrap(), ring.world.machines[0].id().next());
        let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
        ring.world.snare([2, newcomer], is!(Member(Sweep(it)) if it.order.span.first == start));
        ring.wait(|ring| ring.range_at(newcomer, &key).is_some())?;
        ring.run_for(SECOND / 10)?;
        Ok((ring, start))
    }

    #[test]
    fn an_operator_comes_when_the_only_first_state_is_on_a_disk_that_was_found_to_be_old() -> Checked {
        let (mut ring, start) = seal_by_two()?;
        let old = ring.world.machines[1].disk.copy();
        for _ in 0..12 {
            ring.fill(10)?;
            ring.run_for(SECOND / 2)?;
        }
        ring.world.replace_disk(3, Rows::new());
        assert!(!ring.lost_first_state(start));
        ring.world.replace_disk(1, old);
        [1, 3].into_iter().for_each(|m| ring.world.start(m));
        ring.world.offer_seed(3, 0);
        ring.run_for(5 * SECOND)?;
        assert!(ring.lost_first_state(start));
        ring.world.lift_snares();
        ring.stop_faults();
        ring.settle_with_operator(false)
    }

    #[test]
    fn a_leave_may_be_called_off_only_if_the_ring_cannot_spare_the_leaver() -> Checked {
        let mut ring = Ring::formed(1, Settings::default(), 0..4)?;
        ring.run_for(15 * SECOND)?;
        [1, 2].into_iter().for_each(|m| ring.world.leave(m));
        assert_eq!([1, 2].map(|m| ring.world.can_spare(m)), [true, false]);
        ring.world.pause(3);
        assert!(!ring.world.can_spare(1));
        Ok(())
    }

    #[test]
    fn a_first_state_is_lost_only_with_a_majority_of_the_roster_before() -> Checked {
        let (mut ring, start) = seal_by_two()?;
        // As if some other node had had an old disk.
        ring.world.given_old_disks.push(ring.world.machines[5].id());
        ring.world.crash(2);
        for (wiped, is_lost) in [(1, false), (3, true)] {
            ring.world.replace_disk(wiped, Rows::new());
            assert_eq!(ring.lost_first_state(start), is_lost);
        }
        Ok(())
    }
}
