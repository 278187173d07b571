//! The end of a story: faults stop, and the ring must mend itself in time and still hold every key.

use ringkeep_core::{Id, Intake, Request, Response, Risk, Span, Table};

use crate::audit::{Audit, covers};
use crate::violation::demand;
use crate::world::{Ledger, trace};
use crate::{Checked, Line, MS, Machine, Micros, Noise, Ring, SECOND, Violation};

const STUCK: &str = "a script waits on a paused node";
/// From promises 7 and 8.
const HEAL: Micros = 30 * SECOND;
/// More than a key and the start of a value.
const WRITE_OVERHEAD: usize = 100;
const LOOK_EVERY: Micros = 500 * MS;
/// How long an operator waits before doing what the promises leave to one.
const PATIENCE: Micros = 15 * SECOND;
const PULSES_GO_ROUND: Micros = 20 * SECOND;
const CACHE_DELETION: Micros = 3 * SECOND;
const CLEAR_AWAY: Micros = 120 * SECOND;

impl Ring {
    /// Ends every fault, starts every node that is down, and adds hosts if too few are left.
    pub fn stop_faults(&mut self) {
        trace!(self.world, "FAULTS STOP");
        self.world.noise = Noise::default();
        self.world.cuts.clear();
        self.world.lift_snares();
        (self.world.tripwire, self.world.tripped) = (None, None);
        for m in self.present() {
            let machine = &mut self.world.machines[m];
            (machine.stalled_until, machine.sync_extra, machine.line) = (0, 0, Line::Good);
            machine.disk.set_damaged(false);
            self.world.set_clock_rate(m, 100);
            self.world.resume(m);
            self.world.end_quarantine(m);
            self.world.stop_sharing_address(m);
            self.world.tell_replicas(m);
            self.world.tell_of_port(m);
            self.world.set_intake(m, Intake::Open);
            self.restart_if_stopped(m);
        }
        self.world.settings.hidden_share = 0.0;
        while self.count_hosts(Machine::is_staying) < self.hosts_needed()
            || self.world.lacks_relays(|_| false)
        {
            self.join();
        }
    }

    pub(crate) fn restart_if_stopped(&mut self, m: usize) {
        if self.world.machines[m].process.as_ref().is_some_and(|process| process.shutting_down) {
            self.world.crash(m);
        }
        self.world.start(m);
    }

    fn heal_time(&self) -> Micros {
        HEAL - self.margin
    }

    /// Demands promise 7 in its time, counted from now.
    pub fn find_one_ring(&mut self) -> Checked {
        self.insist(self.world.now + self.heal_time(), Ring::check_routing)
    }

    /// Demands promises 7 and 8 in their time, counted from now.
    pub fn settle(&mut self) -> Checked {
        let began = self.world.now;
        self.find_one_ring()?;
        let deadline = began + self.heal_time() + self.copying_time();
        self.insist(deadline, Ring::check_replicas)?;
        self.insist_on_the_rest(deadline)
    }

    /// Promise 8, but for the ranges that may be waiting for a node that shut down.
    fn check_replicas(&mut self) -> Checked<Checked> {
        Ok(self.audit().check_replicas(&self.world.waiting_spans()))
    }

    /// Those ranges too, once the wait is over, and then the best places.
    fn insist_on_the_rest(&mut self, deadline: Micros) -> Checked {
        let deadline = deadline.max(self.world.end_of_waits() + self.heal_time() + self.copying_time());
        self.insist(deadline, |ring| Ok(ring.audit().check_replicas(&[])))?;
        self.insist_on_best_places(deadline)
    }

    /// A node that publishes a position changes which places are best, as a join does, and the time begins anew.
    fn insist_on_best_places(&mut self, deadline: Micros) -> Checked {
        loop {
            let verdict = self.audit().check_placement();
            let due = (self.repositioned_at + self.heal_time() + self.copying_time())
                .clamp(deadline, deadline + CLEAR_AWAY);
            if verdict.is_ok() || self.world.now >= due {
                return verdict;
            }
            self.run_until(due.min(self.world.now + LOOK_EVERY))?;
        }
    }

    fn audit(&mut self) -> Audit {
        let audit = Audit::take(&mut self.world);
        for (m, status) in &audit.nodes {
            if self.positions.insert(*m, status.me.position()).flatten() != status.me.position() {
                self.repositioned_at = self.world.now;
            }
        }
        audit
    }

    /// As [`Ring::settle`], with an operator who does only what the promises' limits leave to one.
    pub(crate) fn settle_with_operator(&mut self, may_be_strangers: bool) -> Checked {
        let (stopped_at, mut began) = (self.world.now, self.world.now);
        if may_be_strangers && self.wait_until(began + PATIENCE, Ring::check_routing)?.is_err() {
            self.introduce_all();
            self.world.totals.introductions += 1;
            began = self.world.now;
        }
        self.insist(began + self.heal_time(), Ring::check_routing)?;
        // Slow survivors may install a roster that has no quorum only after the first look.
        for look in [began + PATIENCE, began + self.heal_time()] {
            if self.wait_until(look, Ring::check_replicas)?.is_err() && self.recover_lost_ranges()? {
                began = self.world.now;
            }
        }
        let deadline = began + self.heal_time() + self.copying_time();
        self.insist(deadline, Ring::check_replicas)?;
        self.world.totals.healing += self.world.now - began;
        if self.world.has_had_wrong_clocks() {
            // A node whose clock ran slow has lost time, and starts a new run when its fellows next tell it so.
            self.run_until(stopped_at + PULSES_GO_ROUND)?;
            self.insist(deadline, Ring::check_routing)?;
            self.insist(deadline, Ring::check_replicas)?;
        }
        self.insist_on_the_rest(deadline)
    }

    /// The seed has no twin, since one of a pair is about to stop.
    fn introduce_all(&mut self) {
        let seeds = self.world.select(|seed| seed.is_staying() && !seed.is_hidden());
        if let Some(seed) = seeds.into_iter().find(|&seed| !self.world.has_twin(seed)) {
            self.present().into_iter().filter(|&m| m != seed).for_each(|m| self.world.offer_seed(m, seed));
        }
    }

    fn stop_and_drain(&mut self) -> Checked {
        self.workload = None;
        let give_up = self.world.now + HEAL;
        while self.clients.open > 0 {
            demand!(self.world.now < give_up, STUCK, "{} requests", self.clients.open);
            self.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    /// Stops the clients, reads and writes every key, and judges every history.
    pub fn read_back(&mut self) -> Checked {
        self.stop_and_drain()?;
        for writes in [false, true] {
            self.let_followers_catch_up()?;
            // Writes come all at once, unless that would pass this seed's cap on the bytes that a node holds.
            let cap = self.world.settings.tuning.entry_held_len_max;
            let burst =
                if writes { cap / (self.clients.value_len_max + WRITE_OVERHEAD) + 1 } else { usize::MAX };
            for keys in Vec::from_iter(0..self.clients.key_count()).chunks(burst) {
                let tags: Vec<u64> =
                    keys.iter().map(|key| self.touch(*key, writes)).collect::<Checked<_>>()?;
                for (tag, answer) in tags.iter().zip(self.wait_for(&tags)?) {
                    demand!(answer.is_ok(), "promise 9: a healed ring fails a request", "#{tag}: {answer:?}");
                }
            }
        }
        self.let_followers_catch_up()?;
        self.stop_followers();
        if let Some(&entry) = self.world.select(Machine::is_ready).first() {
            let reads = self.clients.read_edits(&mut self.world, entry);
            for answer in self.wait_for(&reads)? {
                demand!(answer.is_ok(), "promise 9: a healed ring fails a request", "{answer:?}");
            }
        }
        self.clients.check_histories(&self.world)
    }

    /// Whatever else has broken once the open requests have ended, or else that violation.
    pub(crate) fn judge_after_miss(&mut self, miss: Violation) -> Violation {
        self.forbid_failures(false);
        self.stop_followers();
        // No time passes while a tripped wire waits for its fault.
        (self.world.tripwire, self.world.tripped) = (None, None);
        if !(7..=9).any(|number| miss.kind.contains(&format!("promise {number}"))) {
            return miss;
        }
        let verdict = self.stop_and_drain().and_then(|()| self.clients.check_histories(&self.world));
        verdict.err().filter(|it| it.kind != STUCK).unwrap_or(miss)
    }

    fn touch(&mut self, key: usize, writes: bool) -> Checked<u64> {
        let entry = self.random_entry()?;
        Ok(match writes {
            true => self.clients.write(&mut self.world, entry, key, !key.is_multiple_of(3), &[]),
            false => self.clients.get(&mut self.world, entry, key),
        })
    }

    /// Leaves the ring idle until tombstones, moved records and split pieces are gone.
    pub fn clear_away(&mut self) -> Checked {
        self.insist(self.world.now + CLEAR_AWAY, |ring| {
            ring.run_for(4 * SECOND)?;
            let audit = Audit::take(&mut ring.world);
            Ok(audit.check_placement().and_then(|()| audit.check_disks(&ring.world)))
        })?;
        self.await_caches_end()?;
        self.check_last_copies()
    }

    /// What is cached now must go in its time. A range may still move meanwhile, and be cached anew.
    fn await_caches_end(&mut self) -> Checked {
        let life = self.world.settings.tuning.cache_life.as_micros() as Micros;
        let (deadline, machines) = (self.world.now + life + CACHE_DELETION, self.running());
        let cached = |ring: &Ring| {
            let rows =
                |&m: &usize| ring.world.machines[m].disk.ids(Table::Cache).into_iter().map(move |id| (m, id));
            Vec::from_iter(machines.iter().flat_map(rows))
        };
        let mut left = cached(self);
        // A cache of real length has a scenario of its own.
        while !left.is_empty() && life < CLEAR_AWAY {
            demand!(self.world.now < deadline, "promise 8: a cache outstays its time", "{left:?}");
            self.run_for(LOOK_EVERY)?;
            let now = cached(self);
            left.retain(|row| now.contains(row));
        }
        Ok(())
    }

    /// The outer error ends the run at once. The inner is what was still wrong at the deadline.
    fn wait_until(
        &mut self,
        deadline: Micros,
        check: impl Fn(&mut Ring) -> Checked<Checked>,
    ) -> Checked<Checked> {
        loop {
            let verdict = check(self)?;
            if verdict.is_ok() || self.world.now >= deadline {
                return Ok(verdict);
            }
            self.run_until(deadline.min(self.world.now + LOOK_EVERY))?;
        }
    }

    fn insist(&mut self, deadline: Micros, check: impl Fn(&mut Ring) -> Checked<Checked>) -> Checked {
        self.wait_until(deadline, check)?
    }

    /// Enough to send every record to every replica once.
    fn copying_time(&mut self) -> Micros {
        let bytes: u64 = Audit::take(&mut self.world).ranges().map(|r| r.bytes + 64 * r.keys).sum();
        self.world.settings.copy_rate.map_or(0, |rate| bytes * SECOND / rate)
    }

    fn check_routing(&mut self) -> Checked<Checked> {
        let audit = self.audit();
        if let Err(violation) = audit.check_ring() {
            return Ok(Err(violation));
        }
        let (mut tags, mut lookups) = (Vec::new(), Vec::new());
        for entry in self.world.select(|machine| machine.is_running() && !machine.is_leaving()) {
            let node = audit.successor(Id(self.world.rng.u128(..)));
            for id in [Id(self.world.rng.u128(..)), node, node.next()] {
                tags.push(self.clients.ask(&mut self.world, entry, Request::Locate { id, by_fingers: true }));
                lookups.push((self.world.machines[entry].id(), id));
            }
        }
        // A lookup here is judged by where it ends, and is tried again until the deadline.
        let must_succeed = std::mem::take(&mut self.clients.must_succeed);
        let answers = self.wait_for(&tags)?;
        self.clients.must_succeed = must_succeed;
        for ((entry, id), answer) in lookups.into_iter().zip(answers) {
            let owner = audit.successor(id);
            if !matches!(&answer, Ok(Response::Located(found)) if found.owner.id() == owner) {
                let detail = format!("{id:?} from {entry:?} belongs to {owner:?}: {answer:?}");
                return Ok(Err(Violation::new("promise 7: a lookup misses the true owner", detail)));
            }
        }
        Ok(Ok(()))
    }

    /// Lets the operator recover each range whose newest roster can never again have a quorum, and says if there was
    /// one. The truth only says where that is allowed, and what may be lost. The operator goes by statuses.
    fn recover_lost_ranges(&mut self) -> Checked<bool> {
        let audit = Audit::take(&mut self.world);
        let mut bounds: Vec<Id> = audit.ranges().flat_map(|range| [range.start, range.end]).collect();
        bounds.extend(self.world.ledger.iter().flat_map(Ledger::bounds));
        bounds.sort_unstable();
        bounds.dedup();
        let mut lost = Vec::new();
        for (place, &end) in bounds.iter().enumerate() {
            // A roster that only lost disks have seen installed can be installed again by the one before it.
            let held = audit.ranges().filter(|range| covers(range, end)).max_by_key(|range| range.epoch);
            let newest = self.world.newest_roster(end).and_then(|roster| self.lost_quorum(&roster.seats));
            // Members that are all hollow are no quorum, if most disks of the roster before are lost too.
            let newest = newest.max(self.lost_first_state(end).then_some(true));
            let Some(lossy) = held.and_then(|range| self.lost_quorum(&range.members)).max(newest) else {
                continue;
            };
            for span in Span::of_arc(bounds[(place + bounds.len() - 1) % bounds.len()], end) {
                if lossy {
                    self.clients.forfeit(span);
                }
                lost.push(span);
            }
        }
        if lost.is_empty() {
            return Ok(false);
        }
        let entry = self.random_entry()?;
        // A recovery that loses nothing may finish a change of members, and leave a range that needs another.
        let is_recovered = self.recover_up_to(entry, &lost, Risk::AllRecords)?
            || self.recover_up_to(entry, &lost, Risk::AllRecords)?;
        demand!(is_recovered, "a recovery fails", "{lost:?}");
        self.clients.judge_again();
        self.world.totals.recoveries += 1;
        Ok(true)
    }
}

#[test]
fn a_miss_hides_no_later_breach() -> Checked {
    for (miss, breach) in [
        ("promise 7: a node is not ready", "promise 8: a range serves with under three copies"),
        ("after a crush, promise 9: a request failed", "promise 1"),
    ] {
        let mut ring = Ring::formed(1, crate::Settings::default(), 0..3)?;
        ring.begin_write(0, "open", true);
        ring.world.fail(breach, String::new());
        assert_eq!(ring.judge_after_miss(Violation::new(miss, "")).kind, breach);
    }
    Ok(())
}

#[test]
fn a_miss_is_judged_though_a_wire_has_just_been_tripped() -> Checked {
    let mut ring = Ring::formed(1, crate::Settings::default(), 0..3)?;
    ring.begin_write(0, "open", true);
    ring.world.tripped = Some(0);
    assert_eq!(ring.judge_after_miss(Violation::new("promise 9", "")).kind, "promise 9");
    Ok(())
}
