//! The words that a scripted scenario is told in.

use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::{
    Failure, Id, RangePhase, RangeStatus, Response, Risk, Roster, RosterInfo, Span, Version, codec,
};

use crate::audit::{Audit, covers};
use crate::disk::holding_in;
use crate::violation::demand;
use crate::{Checked, MS, Machine, Ring, Rows, SECOND, Settings, Snared, Violation, Workload};

impl Ring {
    /// A settled ring of evenly spaced nodes. Machine `n` is the `n`th clockwise, and is on `hosts[n]`.
    pub fn formed(seed: u64, settings: Settings, hosts: impl IntoIterator<Item = usize>) -> Checked<Ring> {
        let mut ring = Ring::new(seed, settings);
        let hosts: Vec<usize> = hosts.into_iter().collect();
        let spacing = u128::MAX / hosts.len() as u128;
        for (n, host) in hosts.into_iter().enumerate() {
            ring.join_at(Id(spacing / 2 + spacing * n as u128), host);
        }
        ring.settle()?;
        Ok(ring)
    }

    /// Starts about 50 random requests a second, on the keys `k0`, `k1` and so on.
    pub fn start_clients(&mut self, keys: usize) {
        self.workload = Some(Workload {
            keys,
            hot_keys: keys.min(2),
            gap: 40 * MS,
            burst_max: 3,
            write_percent: 50,
            open_max: 64,
        });
    }

    /// Writes the keys `k0`, `k1` and so on, all at once.
    pub fn fill(&mut self, keys: usize) -> Checked {
        let entry = self.random_entry()?;
        let tags: Vec<u64> = (0..keys).map(|n| self.begin_write(entry, &format!("k{n}"), true)).collect();
        let failure = self.wait_for(&tags)?.into_iter().find_map(Result::err);
        failure
            .map_or(Ok(()), |failure| Err(Violation::new("a ring could not be filled", failure.to_string())))
    }

    /// Writes keys of its own. From then on, no new roster may have fewer copies of them than the last.
    pub(crate) fn write_and_watch(&mut self, keys: usize) -> Checked {
        let (entry, names) = (self.random_entry()?, (0..keys).map(|n| format!("w{n}")));
        let tags: Vec<u64> = names.clone().map(|name| self.begin_write(entry, &name, true)).collect();
        self.wait_for(&tags)?;
        // A copy lacks what was written while it was made, and stands for 10 s more.
        self.run_for(12 * SECOND)?;
        if let Some(ledger) = &mut self.world.ledger {
            ledger.watched = names.map(|name| Id::of_key(name.as_bytes())).collect();
        }
        Ok(())
    }

    /// The endless series of `k0`, `k1` and so on, less the keys that another machine succeeds.
    pub fn keys_of(&mut self, m: usize) -> impl Iterator<Item = String> + use<> {
        let (audit, id) = (Audit::take(&mut self.world), self.world.machines[m].id());
        (0..).map(|n| format!("k{n}")).filter(move |key| audit.successor(Id::of_key(key.as_bytes())) == id)
    }

    /// What a machine says of the range that a key is in.
    pub fn range_at(&mut self, m: usize, key: &str) -> Option<RangeStatus> {
        let ranges = self.world.machines[m].status()?.ranges;
        ranges.into_iter().find(|range| covers(range, Id::of_key(key.as_bytes())))
    }

    /// The version that a get finds. A get that fails ends the scenario.
    pub fn version(&mut self, entry: usize, key: &str) -> Checked<Option<Version>> {
        match self.get(entry, key)? {
            Ok(Response::Value(record)) => Ok(record.map(|record| record.version)),
            other => Err(Violation::new("a scripted get failed", format!("{key}: {other:?}"))),
        }
    }

    /// Runs until a message to a machine is snared. Then it lifts every snare, and returns what was for that machine.
    pub fn await_snared(&mut self, to: usize) -> Checked<Vec<Snared>> {
        let give_up = self.world.now + 60 * SECOND;
        while self.world.has_unfired_snare() || self.world.snared.iter().all(|snared| snared.to != to) {
            demand!(self.world.now < give_up, "a scripted message never came", "to machine {to}");
            self.run_for(MS)?;
        }
        Ok(self.world.lift_snares().into_iter().filter(|snared| snared.to == to).collect())
    }

    /// Runs until something holds, which it must within a minute.
    #[track_caller]
    pub fn wait(&mut self, mut holds: impl FnMut(&mut Ring) -> bool) -> Checked {
        let (give_up, place) = (self.world.now + 60 * SECOND, std::panic::Location::caller());
        while !holds(self) {
            demand!(self.world.now < give_up, "a scripted moment never came", "at {place}");
            self.run_for(10 * MS)?;
        }
        Ok(())
    }

    /// Stops faults, and demands that some ranges then refuse gets and puts until an operator recovers them.
    /// The recovery may lose nothing.
    pub fn refuse_until_recovered(&mut self) -> Checked {
        self.refuse_until(Risk::AllRecords)
    }

    /// The same, with a recovery that goes ahead only on an intact majority.
    pub fn refuse_until_recovered_intact(&mut self) -> Checked {
        self.refuse_until(Risk::NoneUnlessRestored)
    }

    fn refuse_until(&mut self, risk: Risk) -> Checked {
        self.stop_faults();
        self.run_for(30 * SECOND)?;
        let audit = Audit::take(&mut self.world);
        let stuck: Vec<&RangeStatus> = audit.ranges().filter(|it| it.phase == RangePhase::NoQuorum).collect();
        demand!(!stuck.is_empty(), "promise 5: a bare majority serves", "no range waits for an operator");
        let is_stuck = |key: &String| stuck.iter().any(|range| covers(range, Id::of_key(key.as_bytes())));
        let key = (0..).map(|n| format!("stuck{n}")).find(is_stuck).expect("the series is endless");
        let entry = self.random_entry()?;
        let (get, put) = (self.get(entry, &key)?, self.put(entry, &key)?);
        let is_refused = get == Err(Failure::Unavailable) && put.is_err();
        demand!(is_refused, "promise 5: a bare majority serves", "{key}: {get:?}, {put:?}");
        demand!(self.recover_up_to(entry, &[Span::ALL], risk)?, "a recovery fails", "up to {risk:?}");
        Ok(())
    }

    /// A machine's disk as release 0.3.0 would have left it, had it recovered the machine's ranges with no other host.
    pub fn disk_of_lone_survivor(&self, m: usize) -> Rows {
        let (mut rows, id) = (self.world.machines[m].disk.copy(), self.world.machines[m].id());
        for (row, value) in &mut rows {
            let Some((span, Holding { roster, .. })) = holding_in(row, value) else { continue };
            let seats = roster.seats.iter().filter(|seat| seat.id() == id).cloned().collect();
            let epoch = roster.recovered_at - 1;
            let alone = RosterInfo {
                epoch,
                recovered_at: epoch,
                serving: false,
                anchor: id,
                ..RosterInfo::first(seats)
            };
            *value = codec::encode(&(span.last, Slot::Held(Holding::new(Roster::new(alone), false)))).into();
        }
        rows
    }

    /// Tells the checks that a recovery may lose any write.
    pub fn allow_loss(&mut self) {
        self.clients.forfeit(Span::ALL);
    }

    /// Tells them that it is over, so that every later write must hold.
    pub fn allow_no_more_loss(&mut self) {
        self.clients.judge_again();
    }

    pub fn running(&self) -> Vec<usize> {
        self.world.select(Machine::is_running)
    }

    /// Stops faults and clients, and checks every promise.
    pub fn finish(&mut self) -> Checked {
        self.stop_faults();
        self.workload = None;
        self.settle()?;
        self.read_back()?;
        self.world.check_alterations()?;
        self.clear_away()
    }
}
