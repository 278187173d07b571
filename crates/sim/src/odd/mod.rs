//! A ring with one odd node, whose disk is edited in any row or whose program lies in any message.
//!
//! Nothing holds it back. What came of it is judged key by key, and excused only where a stated limit's condition held.

mod disk;
mod garble;
mod program;

use std::collections::BTreeSet;

use bytes::Bytes;
use ringkeep_core::{Answer, Change, Failure, Id, Request, Response, Stop, Write, placement};

pub(crate) use self::program::Program;
use crate::faults::draw_place;
use crate::violation::demand;
use crate::world::trace;
use crate::{Checked, Cut, MS, Machine, Micros, Plan, Ring, SECOND, Twist, Violation, pick};

const KEYS: usize = 24;
const STEP: Micros = 250 * MS;
/// Promise 8's time.
const HEAL: Micros = 30 * SECOND;
/// Each key must be written and read within this, after that.
const LAST_CHANCE: Micros = 20 * SECOND;

/// One client writes and reads it in turn.
#[derive(Default)]
struct Key {
    name: Bytes,
    /// The request that is open, and the value if it is a put.
    open: Option<(u64, Option<Bytes>)>,
    puts: usize,
    /// What the last acknowledged put or served get showed.
    value: Option<Bytes>,
    /// Those of puts with unknown outcomes.
    doubtful: BTreeSet<Bytes>,
    put_at: Micros,
    got_at: Micros,
    wrong_answer: Option<String>,
    /// Whether the odd node has had a seat.
    is_seated: bool,
    /// Whether it has been among the hosts that the seats are chosen from.
    is_near: bool,
}

impl Key {
    fn take(&mut self, now: Micros, put: Option<Bytes>, answer: Answer) {
        match (put, answer) {
            (Some(value), Ok(Response::Written(it))) if it.applied => {
                (self.value, self.put_at) = (Some(value), now)
            }
            (Some(value), Err(Failure::OutcomeUnknown)) => _ = self.doubtful.insert(value),
            (_, Err(_)) => {}
            (None, Ok(Response::Value(record))) => {
                let got = record.map(|it| it.value);
                if got != self.value && !got.as_ref().is_some_and(|it| self.doubtful.remove(it)) {
                    self.note_wrong(now, format!("{got:?} for {:?}", self.value));
                }
                (self.value, self.got_at) = (got, now);
            }
            (_, Ok(other)) => self.note_wrong(now, format!("{other:?}")),
        }
    }

    fn note_wrong(&mut self, now: Micros, what: String) {
        self.wrong_answer.get_or_insert(format!("{what} by {:.2}", crate::seconds(now)));
    }
}

struct Story<'a> {
    ring: &'a mut Ring,
    twist: Twist,
    odd: usize,
    keys: Vec<Key>,
    /// The one sound machine that is down or cut off.
    absent: Option<usize>,
    /// Those that have ever been.
    absentees: BTreeSet<usize>,
    /// Those that have shared a roster with the odd node.
    fellows: BTreeSet<Id>,
}

pub(crate) fn tell(ring: &mut Ring, plan: &Plan, twist: Twist) -> Checked {
    for _ in 0..plan.nodes {
        let (id, host) = draw_place(ring, plan);
        ring.join_at(id, host);
        ring.run_for(50 * MS)?;
    }
    ring.settle()?;
    // Far tellers are asked about only among hosts that have been there for so long.
    ring.run_for(30 * SECOND)?;
    // The rosters on the odd disk may be false.
    ring.world.ledger = None;
    let odd =
        if ring.world.rng.u8(..5) == 0 { add_gateway(ring)? } else { ring.world.rng.usize(..plan.nodes) };
    let keys = (0..KEYS).map(|nth| Key { name: format!("k{nth}").into(), ..Key::default() }).collect();
    let mut story =
        Story { ring, twist, odd, keys, absent: None, absentees: BTreeSet::new(), fellows: BTreeSet::new() };
    story.run_for(3 * SECOND)?;
    story.suffer(plan)?;
    story.judge()
}

fn add_gateway(ring: &mut Ring) -> Checked<usize> {
    let id = Id(ring.world.rng.u128(..));
    let gateway = ring.world.add(id, ring.hosts);
    (ring.world.machines[gateway].gateway, ring.hosts) = (true, ring.hosts + 1);
    ring.world.start(gateway);
    ring.introduce(gateway);
    ring.run_for(5 * SECOND).map(|()| gateway)
}

impl Story<'_> {
    fn suffer(&mut self, plan: &Plan) -> Checked {
        let world = &mut self.ring.world;
        trace!(world, "{:?} IS ODD", world.machines[self.odd].id());
        world.odd_program = Some(Program::new(self.odd, self.twist, &mut world.rng));
        let (end, has_faults) = (world.now + plan.length.min(HEAL), world.rng.u8(..4) > 0);
        while self.ring.world.now < end {
            if self.twist == Twist::EditedDisk && self.ring.world.rng.u8(..3) == 0 {
                self.edit_disk()?;
            }
            if has_faults {
                self.strike();
            }
            self.run_for(2 * SECOND)?;
        }
        self.end_absence();
        Ok(())
    }

    fn edit_disk(&mut self) -> Checked {
        self.ring.world.crash(self.odd);
        let pause = pick(&mut self.ring.world.rng, &[0, 0, STEP, 5 * SECOND]);
        self.run_for(pause)?;
        (0..self.ring.world.rng.u8(1..4)).for_each(|_| self.ring.world.edit_any_row(self.odd));
        self.ring.world.start(self.odd);
        Ok(())
    }

    fn end_absence(&mut self) {
        self.ring.world.cuts.clear();
        self.absent.take().into_iter().for_each(|m| self.ring.restart_if_stopped(m));
    }

    /// With the odd node, a minority of each roster is out of action. So three copies meet only joins.
    fn strike(&mut self) {
        let sound = self.sound();
        let world = &mut self.ring.world;
        let m = pick(&mut world.rng, &sound);
        match world.rng.u8(..6) {
            0 => _ = self.ring.join(),
            _ if self.absent.is_some() => self.end_absence(),
            kind @ 1..=3 if world.settings.replicas > 3 => {
                if kind == 1 {
                    world.cuts.push(Cut::Apart(vec![m]))
                } else {
                    world.crash(m)
                }
                self.absent = Some(m);
                self.absentees.insert(m);
            }
            _ => {}
        }
    }

    fn sound(&self) -> Vec<usize> {
        let ready = self.ring.world.select(Machine::is_ready).into_iter();
        ready.filter(|m| *m != self.odd && Some(*m) != self.absent).collect()
    }

    fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.ring.world.now + time;
        while self.ring.world.now < end {
            self.send_requests()?;
            if self.twist == Twist::Mimic {
                self.ring.world.mimic();
            }
            self.ring.run_for(STEP).or_else(|violation| self.bear(violation))?;
            self.note_places();
        }
        Ok(())
    }

    /// The odd node may stop, or misjudge itself, in any way. A program can end its orderers' runs, which start again.
    fn bear(&mut self, violation: Violation) -> Checked {
        let world = &mut self.ring.world;
        let odd = world.machines[self.odd].contact;
        let is_about = |id: Id| violation.detail.starts_with(&format!("{id:?}"));
        if is_about(odd.id()) || violation.detail.contains(&format!("refused {}:", odd.addr)) {
            return Ok(());
        }
        let is_ended =
            self.twist != Twist::EditedDisk && violation.detail.ends_with(&Stop::LostTime.to_string());
        let fellow =
            world.select(|it| is_ended && is_about(it.id()) && self.fellows.contains(&it.id())).pop();
        world.start(fellow.ok_or(violation)?);
        Ok(())
    }

    fn send_requests(&mut self) -> Checked {
        let entries = self.sound();
        demand!(!entries.is_empty(), "an odd node has left no other ready", "at {}", self.ring.world.now);
        for key in &mut self.keys {
            if let Some((tag, put)) = key.open.clone() {
                let Some(answer) = self.ring.take_watched(tag) else { continue };
                key.take(self.ring.world.now, put, answer);
                key.open = None;
            } else if let kind @ 0..2 = self.ring.world.rng.u8(..4) {
                key.puts += usize::from(kind == 0);
                let put = (kind == 0).then(|| Bytes::from(format!("{:?} {}", key.name, key.puts)));
                let request = match put.clone() {
                    Some(value) => {
                        Request::Write(Write::new(key.name.clone(), Change::Put(value), Vec::new()))
                    }
                    None => Request::Get { key: key.name.clone() },
                };
                let entry = pick(&mut self.ring.world.rng, &entries);
                let tag = self.ring.begin(entry, request);
                self.ring.watch(tag);
                key.open = Some((tag, put));
            }
        }
        Ok(())
    }

    fn note_places(&mut self) {
        let (world, odd) = (&self.ring.world, &self.ring.world.machines[self.odd]);
        let is_steady = |m: &usize| !self.absentees.contains(m) && !world.machines[*m].gateway;
        let steady = Vec::from_iter(self.sound().into_iter().filter(is_steady).map(|m| &world.machines[m]));
        let mut seats = Vec::from_iter(steady.iter().flat_map(|it| it.disk.holdings()));
        seats.retain(|(_, held)| held.roster.seat_of(odd.id()).is_some());
        self.fellows.extend(seats.iter().flat_map(|(_, held)| &held.roster.seats).map(|seat| seat.id()));
        for key in &mut self.keys {
            let id = Id::of_key(&key.name);
            let before = steady.iter().filter(|it| id.distance_to(it.id()) < id.distance_to(odd.id()));
            let hosts = BTreeSet::from_iter(before.map(|it| it.host).filter(|host| *host != odd.host));
            // A table does not list its own node.
            key.is_near |= hosts.len() <= placement::window(world.settings.replicas.into());
            key.is_seated |= key.is_near && seats.iter().any(|(span, _)| span.contains(id));
        }
    }

    /// The odd node goes on as it was.
    fn judge(&mut self) -> Checked {
        trace!(self.ring.world, "FAULTS STOP");
        self.run_for(HEAL)?;
        let healed_at = self.ring.world.now;
        let is_served = |key: &Key| key.put_at.min(key.got_at) > healed_at;
        while self.ring.world.now < healed_at + LAST_CHANCE && !self.keys.iter().all(is_served) {
            self.run_for(SECOND)?;
        }
        let (odd, program) = (self.ring.world.machines[self.odd].id(), self.ring.world.odd_program.as_ref());
        // The first failure is reported, so the worst come first.
        self.keys.sort_by_key(|key| (key.wrong_answer.is_none(), key.is_seated));
        for key in &self.keys {
            let id = Id::of_key(&key.name);
            let has_ordered = key.is_seated && program.is_some_and(|it| it.ordered.contains(&id));
            let was_hub = program.is_some_and(|it| it.asked_as_hub.contains(&id));
            let (may_stop, may_be_wrong) = match self.twist {
                Twist::EditedDisk => (has_ordered, false),
                // It has claimed to order all of them.
                Twist::Mimic => (key.is_near, key.is_near || was_hub),
                _ => (has_ordered, has_ordered || was_hub),
            };
            let place = if key.is_seated { "a seat" } else { "no seat" };
            let detail = format!("{:?} ({id:?}), beside {odd:?}", key.name);
            if let Some(wrong) = key.wrong_answer.as_ref().filter(|_| !may_be_wrong) {
                demand!(false, format!("a wrong answer where the odd node has {place}"), "{detail}: {wrong}");
            }
            demand!(
                may_stop || is_served(key),
                format!("a range stops where the odd node has {place}"),
                "{detail}"
            );
        }
        Ok(())
    }
}
