//! A recovery that doesn't end changes nothing, and one that is decided is finished by whoever is left.

use ringkeep_core::rules::Slot;
use ringkeep_core::wire::{Errand, ToRecovery};
use ringkeep_core::{
    Ballot, Id, Intake, RecoveryOrder, Risk, Roster, RosterInfo, Span, Stamp, Table, Version, codec,
    decode_set_aside,
};
use ringkeep_sim::{Checked, Latency, MS, Micros, Ring, SECOND, Settings, is};

/// The last two of a range's members lose power in turn, and so miss writes. Then the rest do, and the two return.
struct Outage {
    ring: Ring,
    span: Span,
    keys: Vec<String>,
    /// The keys' last versions, which only the missing members have.
    written: Vec<Option<Version>>,
    /// The first survivor. Those before it are missing.
    stale: usize,
}

impl Outage {
    /// Of the range that `orderer` succeeds.
    fn of(replicas: u8, orderer: usize) -> Checked<Outage> {
        let settings = Settings { replicas, latency: Latency::Flat(40 * MS), ..Settings::default() };
        let mut ring = Ring::formed(1, settings, 0..replicas.into())?;
        let (keys, stale): (Vec<String>, _) =
            (ring.keys_of(orderer).take(4).collect(), usize::from(replicas) - 2);
        let span = Span::new(ring.world.machines[orderer - 1].id().next(), ring.world.machines[orderer].id());
        let mut it = Outage { ring, span, keys, written: Vec::new(), stale };
        for m in [stale + 1, stale] {
            it.ring.world.crash(m);
            // The put that finds an orderer dead may end unknown.
            it.ring.put(0, &it.keys[0])?.ok();
            it.write()?;
        }
        (0..stale).for_each(|m| it.ring.world.crash(m));
        it.start(stale..stale + 2, 0)?;
        // It divides another range.
        let third_host = it.ring.join_at(it.ring.world.machines[stale + 1].id().next(), stale + 2);
        it.ring.world.offer_seed(third_host, stale);
        it.ring.run_for(15 * SECOND)?;
        it.ring.allow_loss();
        Ok(it)
    }

    fn write(&mut self) -> Checked {
        for key in &self.keys {
            assert!(self.ring.put(0, key)?.is_ok(), "the range refuses");
        }
        self.written = self.versions()?;
        self.ring.run_for(SECOND)
    }

    fn versions(&mut self) -> Checked<Vec<Option<Version>>> {
        self.keys.iter().map(|key| self.ring.version(0, key)).collect()
    }

    fn start(&mut self, machines: impl IntoIterator<Item = usize>, seconds: u64) -> Checked {
        machines.into_iter().for_each(|m| self.ring.world.start(m));
        self.ring.run_for(seconds * SECOND)
    }

    /// Gives the order once. Returns the three seats, the agent first.
    fn begin(&mut self) -> Checked<[usize; 3]> {
        let orders = self.orders(self.stale)?;
        assert_eq!(self.ring.give_orders(self.stale, &orders)?, 1);
        let is_second = orders[0].plan.agent.id() != self.ring.world.machines[self.stale].id();
        Ok([usize::from(is_second), usize::from(!is_second), 2].map(|n| self.stale + n))
    }

    fn orders(&mut self, entry: usize) -> Checked<Vec<RecoveryOrder>> {
        self.ring.draft_orders(entry, &[self.span])
    }

    fn rows(&self, table: Table) -> usize {
        self.ring.world.machines.iter().map(|machine| machine.disk.ids(table).len()).sum()
    }

    fn set_aside(&self) -> Vec<Vec<Id>> {
        self.ring.world.machines.iter().map(|machine| machine.disk.ids(Table::SetAside)).collect()
    }

    /// Of the last writes.
    fn count_served_and_set_aside(&mut self) -> Checked<[usize; 2]> {
        let served = self.versions()?;
        let rows = self.ring.world.machines.iter().flat_map(|machine| machine.disk.copy());
        let rows = rows.filter(|(row, _)| row.table == Table::SetAside);
        let aside: Vec<_> = rows.map(|(_, row)| Some(decode_set_aside(&row).unwrap().1.version)).collect();
        Ok([served, aside].map(|found| self.written.iter().filter(|version| found.contains(version)).count()))
    }

    /// Starts every machine, and counts those. Later writes must all hold.
    fn end(mut self) -> Checked<[usize; 2]> {
        self.start(self.ring.world.select(|machine| !machine.is_running()), 30)?;
        let end = self.count_served_and_set_aside()?;
        assert_eq!(self.rows(Table::Drafts), 0);
        self.ring.settle()?;
        self.ring.allow_no_more_loss();
        self.write()?;
        self.ring.finish()?;
        Ok(end)
    }
}

/// From the end of the roll call until after the decision.
fn steps() -> impl Iterator<Item = Micros> {
    (2900 * MS..4100 * MS).step_by(40_000).chain((4100 * MS..4700 * MS).step_by(30_000))
}

fn assert_decided_at_one_step(story: impl Fn(Micros) -> Checked<[usize; 2]>) -> Checked {
    let mut ends = steps().map(story).collect::<Checked<Vec<_>>>()?;
    ends.dedup();
    assert_eq!(ends, [[4, 0], [0, 4]]);
    Ok(())
}

#[test]
fn whichever_seat_goes_off_at_any_step_the_members_that_return_serve_and_nothing_is_undone_later() -> Checked
{
    let story = |seat: usize, wait, time| {
        let mut it = Outage::of(5, 1)?;
        let gone = it.begin()?[seat];
        it.ring.run_for(time)?;
        it.ring.world.crash(gone);
        it.ring.run_for(wait * SECOND)?;
        it.start(0..3, 30)?;
        it.ring.allow_no_more_loss();
        let end = it.count_served_and_set_aside()?;
        it.write()?;
        assert_eq!(it.end()?, [4, 0], "seat {seat} went off after {time}");
        Ok(end)
    };
    // The members return at once, before the agent gives up, and after.
    [(0, 1), (1, 0), (1, 1), (1, 15), (2, 1)]
        .into_iter()
        .try_for_each(|(seat, wait)| assert_decided_at_one_step(|time| story(seat, wait, time)))
}

#[test]
fn a_power_cut_at_any_step_leaves_each_write_served_or_set_aside() -> Checked {
    assert_decided_at_one_step(|time| {
        let mut it = Outage::of(5, 3)?;
        let seats = it.begin()?;
        it.ring.run_for(time)?;
        seats.into_iter().for_each(|m| it.ring.world.crash(m));
        it.end()
    })
}

#[test]
fn an_orderer_whose_quorum_needs_the_survivors_of_a_recovery_cut_short_at_any_step_destroys_no_write()
-> Checked {
    assert_decided_at_one_step(|time| {
        let mut it = Outage::of(5, 1)?;
        let seats = it.begin()?;
        it.ring.run_for(time)?;
        seats.into_iter().for_each(|m| it.ring.world.crash(m));
        it.ring.run_for(15 * SECOND)?;
        it.start([4, 3, 1, 0], 15)?;
        it.start([2], 15)?;
        it.end()
    })
}

/// The other survivor and the newcomer go off, and two members that have the writes return.
#[test]
fn a_second_recovery_at_any_step_of_the_first_leaves_each_write_served_or_set_aside() -> Checked {
    for time in steps() {
        let mut it = Outage::of(7, 1)?;
        let [_, gone @ ..] = it.begin()?;
        it.ring.run_for(time)?;
        gone.into_iter().for_each(|m| it.ring.world.crash(m));
        it.start([0, 1], 15)?;
        assert!(it.ring.recover(0, it.span)?);
        let [served, aside] = it.end()?;
        assert!(served == 4 || aside == 4, "after {time}: {served} are served, and {aside} set aside");
    }
    Ok(())
}

#[test]
fn a_recovery_of_intact_ranges_finishes_no_other_at_any_step() -> Checked {
    assert_decided_at_one_step(|time| {
        let mut it = Outage::of(5, 1)?;
        let seats = it.begin()?;
        it.ring.run_for(time)?;
        seats.into_iter().for_each(|m| it.ring.world.crash(m));
        it.start([0, 3, 4], 15)?;
        let is_chosen = it.ring.world.machines[0]
            .disk
            .holdings()
            .iter()
            .any(|(_, held)| held.newest_roster().recovered_at > 0);
        let mut expected = it.set_aside();
        assert!(is_chosen || it.rows(Table::SetAside) == 0, "after {time}: writes are replaced undecided");
        let is_recovered = it.ring.recover_intact(0, it.span)?;
        it.ring.run_for(15 * SECOND)?;
        // What the first recovery passed over is set aside once its roster serves.
        if is_chosen {
            let row = |(key, version): (&String, &Option<Version>)| {
                Id(Id::of_key(key.as_bytes()).0 ^ version.unwrap().bits())
            };
            expected[0] = it.keys.iter().zip(&it.written).map(row).collect();
            expected[0].sort();
        }
        assert_eq!(it.set_aside(), expected, "after {time}: it has replaced writes");
        let [served, aside] = it.end()?;
        assert!(served == 4 || is_chosen || !is_recovered, "after {time}");
        // Members that miss the second recovery set aside their copies of what it serves.
        Ok([served, if served == 4 { 0 } else { aside }])
    })
}

#[test]
fn members_that_return_during_the_draft_call_it_off() -> Checked {
    let mut it = Outage::of(5, 1)?;
    it.ring.world.snare([5], is!(Recovery(ToRecovery::Errand { errand: Errand::Draft(..), .. })));
    it.begin()?;
    it.ring.run_for(5 * SECOND)?;
    assert_eq!(it.rows(Table::Drafts), 4);
    it.start(0..3, 1)?;
    let draft = it.ring.world.lift_snares();
    it.ring.world.deliver(draft);
    assert_eq!(it.end()?, [4, 0]);
    Ok(())
}

/// Nobody hears of its seal before it goes off.
fn seal_at_the_agent_alone(replicas: u8) -> Checked<(Outage, [usize; 3])> {
    let mut it = Outage::of(replicas, 1)?;
    let seats = it.begin()?;
    it.ring.world.snare(seats, is!(Recovery(ToRecovery::Tally { motion, .. }) if motion.sealed != 0));
    it.ring.await_snared(seats[2])?;
    it.ring.world.screen(seats, is!(Recovery(_)));
    it.ring.world.crash(seats[0]);
    it.ring.run_for(SECOND)?;
    it.ring.world.lift_snares();
    Ok((it, seats))
}

#[test]
fn an_agent_that_sealed_alone_and_returns_much_later_undoes_nothing() -> Checked {
    let (mut it, _) = seal_at_the_agent_alone(5)?;
    it.start(0..3, 120)?;
    assert_eq!(it.end()?, [4, 0]);
    Ok(())
}

/// The two may have sealed, so the third must wait for them.
#[test]
fn a_recovery_that_loses_most_of_its_seats_as_they_decide_shows_as_lost_and_gives_way_to_another() -> Checked
{
    let (mut it, [_, survivor, newcomer]) = seal_at_the_agent_alone(5)?;
    it.ring.world.crash(newcomer);
    it.start(0..3, 30)?;
    assert!(it.ring.get(survivor, &it.keys[0])?.is_err());
    assert_eq!(it.orders(0)?[0].plan.risk, Risk::AcknowledgedWrites);
    assert!(it.ring.recover(0, it.span)?);
    assert_eq!(it.end()?[0], 4);
    Ok(())
}

/// No seat is left to tell it that the range has gone on, and no orderer wants it.
#[test]
fn a_pledged_newcomer_is_freed_though_the_other_seats_are_gone_for_good() -> Checked {
    let (mut it, [agent, survivor, newcomer]) = seal_at_the_agent_alone(7)?;
    [agent, survivor].into_iter().for_each(|m| it.ring.world.destroy(m));
    it.ring.world.set_intake(newcomer, Intake::Full);
    it.start(0..5, 0)?;
    it.ring.world.offer_seed(newcomer, 0);
    it.ring.run_for(30 * SECOND)?;
    assert_eq!(it.versions()?, it.written);
    assert_eq!(it.ring.world.machines[newcomer].disk.ids(Table::Drafts), []);
    it.ring.finish()
}

/// To the rest, this story is the same as the last.
#[test]
fn seats_that_decided_and_went_off_unheard_have_later_writes_set_aside_when_they_return() -> Checked {
    let mut it = Outage::of(7, 1)?;
    let [agent, survivor, newcomer] = it.begin()?;
    it.ring.world.snare([newcomer], is!(Recovery(ToRecovery::Tally { motion, .. }) if motion.sealed != 0));
    it.ring.await_snared(newcomer)?;
    it.ring.world.screen([newcomer], |_| true);
    it.ring.run_for(SECOND)?;
    [agent, survivor].into_iter().for_each(|m| it.ring.world.crash(m));
    it.ring.run_for(SECOND)?;
    it.ring.world.lift_snares();
    it.start(0..5, 30)?;
    assert_eq!(it.versions()?, it.written, "promise 9");
    it.write()?;
    assert_eq!(it.end()?, [0, 4]);
    Ok(())
}

#[test]
fn a_late_request_to_stand_still_stops_no_range() -> Checked {
    let mut it = Outage::of(5, 1)?;
    it.ring.world.snare(3..5, is!(Recovery(ToRecovery::Errand { errand: Errand::Hold(_), .. })));
    let [agent, survivor, _] = it.begin()?;
    let late = it.ring.await_snared(survivor)?;
    it.ring.world.crash(agent);
    it.ring.run_for(11 * SECOND)?;
    it.ring.world.deliver(late);
    it.ring.run_for(SECOND)?;
    assert_eq!(it.ring.world.machines[survivor].status().unwrap().stock.recovering, []);
    Ok(())
}

/// Release 0.3.0 recovered by sealing the survivors, its agent last. Here it got as far as the second, and both are off.
fn half_recovered_by_0_3(replicas: u8, orderer: usize) -> Checked<Outage> {
    let mut it = Outage::of(replicas, orderer)?;
    let survivors = [it.stale, it.stale + 1];
    let seats = survivors.map(|m| it.ring.world.machines[m].status().unwrap().me).to_vec();
    let next = RosterInfo {
        epoch: 1 << 40,
        nonce: 7,
        recovered_at: 1 << 40,
        serving: false,
        ..RosterInfo::first(seats)
    };
    survivors.into_iter().for_each(|m| it.ring.world.crash(m));
    let mut rows = it.ring.world.machines[it.stale + 1].disk.copy();
    for (_, row) in rows.iter_mut().filter(|(row, _)| row.table == Table::Slots && it.span.contains(row.id)) {
        let Some((last, Slot::Held(mut held))) = codec::decode::<(Id, Slot)>(row) else {
            panic!("it is a member")
        };
        // Any bid that the survivors missed outranks it.
        let ballot = Ballot { round: held.promised.round + 1, ..Ballot::first(held.roster.epoch) };
        held.sweep(
            Stamp { ballot, seq: 1 },
            Some(Roster::new(RosterInfo { anchor: held.roster.anchor, ..next.clone() })),
        );
        *row = codec::encode(&(last, Slot::Held(held))).into();
    }
    it.ring.world.replace_disk(it.stale + 1, rows);
    it.ring.run_for(15 * SECOND)?;
    Ok(it)
}

fn hide_sealed_promises(ring: &mut Ring) {
    ring.world.screen(
        0..5,
        is!(Orderer(Reply { reply: Promised { seal_states, .. }, .. })
            if seal_states.iter().any(|(_, state)| state.seal.is_some())),
    );
}

#[test]
fn a_recovery_that_reads_a_half_recovered_member_sets_aside_what_that_outranks() -> Checked {
    let mut it = half_recovered_by_0_3(7, 1)?;
    it.start([0, 5, 6], 15)?;
    assert!(it.ring.recover(0, it.span)?);
    assert_eq!(it.end()?, [0, 4]);
    Ok(())
}

#[test]
fn an_orderer_that_has_missed_the_seal_of_an_abandoned_recovery_reads_nothing_under_it() -> Checked {
    let mut it = half_recovered_by_0_3(5, 1)?;
    hide_sealed_promises(&mut it.ring);
    it.start([4, 3, 1, 0], 15)?;
    it.ring.world.lift_snares();
    let [served, aside] = it.end()?;
    assert!(served == 4 || aside == 4, "{served} are served, and {aside} set aside");
    Ok(())
}

#[test]
fn a_write_leaves_no_floor_of_an_abandoned_recovery_without_its_seal() -> Checked {
    let mut it = half_recovered_by_0_3(5, 1)?;
    it.ring.world.screen(0..5, is!(Member(Sweep(_))));
    hide_sealed_promises(&mut it.ring);
    it.start(0..5, 10)?;
    let mut others = (0..).map(|n| format!("other{n}"));
    let key = others.find(|key| it.span.contains(Id::of_key(key.as_bytes()))).unwrap();
    assert!(it.ring.put(0, &key)?.is_ok());
    it.ring.run_for(SECOND)?;
    it.ring.world.crash(1);
    it.ring.world.lift_snares();
    it.ring.run_for(15 * SECOND)?;
    assert_eq!(it.end()?, [4, 0]);
    Ok(())
}

/// With the first orderer they finish the seal. With the second they have a higher ballot, and are no quorum without it.
#[test]
fn members_that_return_beside_the_seal_of_an_absent_agent_can_be_recovered() -> Checked {
    for orderer in [1, 3] {
        let mut it = half_recovered_by_0_3(5, orderer)?;
        it.start([0, 1, 2, 4], 40)?;
        assert!(!it.orders(0)?.is_empty(), "it refuses, and there is nothing to recover");
        assert!(it.ring.recover(0, it.span)?);
        it.versions()?;
        let end = it.end()?;
        assert!(end == [0, 4] || orderer == 3 && end == [4, 0], "{end:?} with orderer {orderer}");
    }
    Ok(())
}

#[test]
fn an_agent_that_returns_ends_the_stop_under_its_outranked_seal() -> Checked {
    let mut it = half_recovered_by_0_3(5, 3)?;
    it.start([0, 1, 2, 4], 40)?;
    assert_eq!(it.end()?, [4, 0]);
    Ok(())
}

#[test]
fn a_recovery_of_intact_ranges_leaves_a_half_recovered_one_alone() -> Checked {
    let mut it = half_recovered_by_0_3(5, 1)?;
    it.start([0, 3, 4], 15)?;
    let mut orders = it.orders(0)?;
    assert_eq!(orders[0].plan.risk, Risk::AcknowledgedWrites);
    // As if the walk had come before the seal.
    orders[0].is_intact = true;
    assert_eq!(it.ring.give_orders(0, &orders)?, 1);
    it.ring.run_for(15 * SECOND)?;
    assert_eq!(it.rows(Table::SetAside), 0, "it has replaced writes");
    let [served, aside] = it.end()?;
    assert!(served == 4 || aside == 4);
    Ok(())
}
