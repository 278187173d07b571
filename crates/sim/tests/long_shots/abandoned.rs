//! A recovery that doesn't end destroys no write.

use ringkeep_core::{Risk, Span, Table, Version, decode_set_aside};
use ringkeep_sim::{Checked, Latency, MS, Micros, Ring, SECOND, Settings, is};

fn versions(ring: &mut Ring, keys: &[String]) -> Checked<Vec<Option<Version>>> {
    keys.iter().map(|key| ring.version(0, key)).collect()
}

/// Whether the agent hears that the other survivor is sealed. If not, the recovery never ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Acks {
    Heard,
    Lost,
}

/// The last two machines lose power in turn, and so miss writes. Then the rest do, and the two begin a recovery. One of them
/// goes off again after `time`, and `then` brings the range back. Returns how many of the last writes are served, and set aside.
fn abandon_a_recovery(
    replicas: u8,
    (time, acks): (Micros, Acks),
    then: fn(&mut Ring) -> Checked,
) -> Checked<[usize; 2]> {
    let settings = Settings { replicas, latency: Latency::Flat(40 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..replicas.into())?;
    let (keys, stale): (Vec<String>, _) = (ring.keys_of(1).take(4).collect(), usize::from(replicas) - 2);
    for m in [stale + 1, stale] {
        ring.world.crash(m);
        for key in &keys {
            assert!(ring.put(0, key)?.is_ok());
        }
        ring.run_for(SECOND)?;
    }
    let written = versions(&mut ring, &keys)?;
    (0..stale).for_each(|m| ring.world.crash(m));
    (stale..stale + 2).for_each(|m| ring.world.start(m));
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    let orders = ring.draft_orders(stale, &[range_of(&ring, 1)])?;
    let other = stale + usize::from(orders[0].plan.agent.id() == ring.world.machines[stale].id());
    if acks == Acks::Lost {
        ring.world.screen(stale..stale + 2, is!(Owner(Reply { reply: Swept(_), .. })));
    }
    assert_eq!(ring.give_orders(stale, &orders)?, 1);
    ring.run_for(time)?;
    ring.world.crash(other);
    ring.world.lift_snares();
    then(&mut ring)?;
    ring.world.start(other);
    ring.run_for(30 * SECOND)?;
    let served = versions(&mut ring, &keys)?;
    let rows = ring.world.machines.iter().flat_map(|machine| machine.disk.copy());
    let rows = rows.filter(|(row, _)| row.table == Table::SetAside);
    let aside: Vec<_> = rows.map(|(_, row)| Some(decode_set_aside(&row).unwrap().1.version)).collect();
    Ok([served, aside].map(|found| written.iter().filter(|version| found.contains(version)).count()))
}

/// The other survivor goes off once it is sealed.
const HALFWAY: (Micros, Acks) = (4 * SECOND, Acks::Lost);

/// From the end of the roll call until after the seal.
fn steps(gap: usize) -> impl Iterator<Item = (Micros, Acks)> {
    (2900 * MS..4000 * MS).step_by(gap).map(|time| (time, Acks::Heard)).chain([HALFWAY])
}

fn hide_sealed_promises(ring: &mut Ring) {
    ring.world.screen(
        0..5,
        is!(Owner(Reply { reply: Promised { seal_states, .. }, .. })
            if seal_states.iter().any(|(_, state)| state.seal.is_some())),
    );
}

fn range_of(ring: &Ring, m: usize) -> Span {
    Span::new(ring.world.machines[m - 1].id().next(), ring.world.machines[m].id())
}

#[test]
fn a_recovery_that_is_abandoned_at_any_step_leaves_each_write_served_or_set_aside() -> Checked {
    let bring_back_the_rest = |ring: &mut Ring| {
        ring.run_for(15 * SECOND)?;
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)
    };
    let times = (2900 * MS..4000 * MS).step_by(40_000);
    let mut ends = times
        .map(|time| abandon_a_recovery(5, (time, Acks::Heard), bring_back_the_rest))
        .collect::<Checked<Vec<_>>>()?;
    ends.dedup();
    assert_eq!(ends, [[4, 0], [0, 4]]);
    Ok(())
}

#[test]
fn a_recovery_sets_aside_what_an_abandoned_one_outranks() -> Checked {
    let recover_with_one_more = |ring: &mut Ring| {
        ring.run_for(15 * SECOND)?;
        ring.world.start(0);
        ring.run_for(15 * SECOND)?;
        ring.recover(0, range_of(ring, 1))?;
        (0..2).for_each(|_| _ = ring.join());
        Ok(())
    };
    for step in steps(80_000) {
        let [served, aside] = abandon_a_recovery(7, step, recover_with_one_more)?;
        assert!(served == 4 || aside == 4, "after {step:?}: {served} are served, and {aside} set aside");
    }
    Ok(())
}

#[test]
fn a_recovery_that_reads_a_half_recovered_member_sets_aside_what_that_outranks() -> Checked {
    let recover_with_all_three = |ring: &mut Ring| {
        (5..7).for_each(|m| ring.world.crash(m));
        [0, 5, 6].into_iter().for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)?;
        assert!(ring.recover(0, range_of(ring, 1))?);
        Ok(())
    };
    assert_eq!(abandon_a_recovery(7, HALFWAY, recover_with_all_three)?, [0, 4]);
    Ok(())
}

#[test]
fn an_owner_that_has_missed_the_seal_of_an_abandoned_recovery_reads_nothing_under_it() -> Checked {
    let bring_back_with_a_late_promise = |ring: &mut Ring| {
        (3..5).for_each(|m| ring.world.crash(m));
        ring.run_for(15 * SECOND)?;
        hide_sealed_promises(ring);
        [4, 3, 1, 0].into_iter().for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)?;
        ring.world.lift_snares();
        ring.world.start(2);
        ring.run_for(15 * SECOND)
    };
    for step in steps(40_000) {
        let [served, aside] = abandon_a_recovery(5, step, bring_back_with_a_late_promise)?;
        assert!(served == 4 || aside == 4, "after {step:?}: {served} are served, and {aside} set aside");
    }
    Ok(())
}

#[test]
fn a_write_leaves_no_floor_of_an_abandoned_recovery_without_its_seal() -> Checked {
    let write_and_lose_the_owner = |ring: &mut Ring| {
        (3..5).for_each(|m| ring.world.crash(m));
        ring.run_for(15 * SECOND)?;
        ring.world.screen(0..5, is!(Member(Sweep(_))));
        hide_sealed_promises(ring);
        (0..5).for_each(|m| ring.world.start(m));
        ring.run_for(10 * SECOND)?;
        let key = ring.keys_of(1).nth(4).unwrap();
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(SECOND)?;
        ring.world.crash(1);
        ring.world.lift_snares();
        ring.run_for(15 * SECOND)?;
        ring.world.start(1);
        ring.run_for(15 * SECOND)
    };
    assert_eq!(abandon_a_recovery(5, HALFWAY, write_and_lose_the_owner)?, [4, 0]);
    Ok(())
}

/// The first three return, beside whichever survivor is on.
fn bring_back_a_quorum(ring: &mut Ring) -> Checked {
    (0..3).for_each(|m| ring.world.start(m));
    ring.run_for(40 * SECOND)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.get(0, &key)?.is_ok(), "four of five members refuse");
    Ok(())
}

#[test]
fn members_that_return_serve_their_writes_beside_an_agent_whose_other_survivor_went_off() -> Checked {
    let once_the_agent_has_given_up = |ring: &mut Ring| {
        ring.run_for(15 * SECOND)?;
        bring_back_a_quorum(ring)
    };
    for time in (2900 * MS..4000 * MS).step_by(40_000) {
        for then in [bring_back_a_quorum, once_the_agent_has_given_up] {
            assert_eq!(abandon_a_recovery(5, (time, Acks::Lost), then)?, [4, 0], "after {time}");
        }
    }
    Ok(())
}

fn swap_the_survivors(ring: &mut Ring) {
    let is_agent = |m: &usize| ring.world.machines[*m].is_running();
    let (agent, other): (Vec<_>, Vec<_>) = (3..5).partition(is_agent);
    ring.world.crash(agent[0]);
    ring.world.start(other[0]);
}

/// The agent may have installed the seal just before it went off.
#[test]
#[should_panic(expected = "four of five members refuse")]
fn known_issue_a_recovery_whose_agent_goes_off_stops_the_members_that_return() {
    let lose_the_agent = |ring: &mut Ring| {
        swap_the_survivors(ring);
        bring_back_a_quorum(ring)
    };
    abandon_a_recovery(5, HALFWAY, lose_the_agent).unwrap();
}

#[test]
fn a_second_recovery_ends_the_stop_of_members_that_have_finished_the_first() -> Checked {
    let recover_without_the_agent = |ring: &mut Ring| {
        swap_the_survivors(ring);
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(40 * SECOND)?;
        assert_eq!(ring.draft_orders(0, &[range_of(ring, 1)])?.len(), 1);
        assert!(ring.recover(0, range_of(ring, 1))?);
        let key = ring.keys_of(1).next().unwrap();
        assert!(ring.get(0, &key)?.is_ok());
        Ok(())
    };
    assert_eq!(abandon_a_recovery(5, HALFWAY, recover_without_the_agent)?, [0, 4]);
    Ok(())
}

/// The survivors were the range's first two owners, so the rest have a ballot above the recovery's. The agent goes off
/// once the other is sealed, and the rest return. Returns the ring, the agent, and a key with its last version.
fn outrank_an_abandoned_seal() -> Checked<(Ring, usize, String, Option<Version>)> {
    let settings = Settings { replicas: 5, latency: Latency::Flat(40 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..5)?;
    let key = ring.keys_of(3).next().unwrap();
    for m in 3..5 {
        ring.world.crash(m);
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(SECOND)?;
    }
    let written = ring.version(0, &key)?;
    (0..3).for_each(|m| ring.world.crash(m));
    (3..5).for_each(|m| ring.world.start(m));
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    let orders = ring.draft_orders(3, &[range_of(&ring, 3)])?;
    let agent = 3 + usize::from(orders[0].plan.agent.id() == ring.world.machines[4].id());
    ring.world.screen(3..5, is!(Owner(Reply { reply: Swept(_), .. })));
    assert_eq!(ring.give_orders(3, &orders)?, 1);
    ring.run_for(HALFWAY.0)?;
    ring.world.crash(agent);
    ring.world.lift_snares();
    (0..3).for_each(|m| ring.world.start(m));
    ring.run_for(40 * SECOND)?;
    Ok((ring, agent, key, written))
}

/// No owner finishes that seal or reads under it, and three restarted members are no quorum.
#[test]
#[should_panic(expected = "it refuses, and there is nothing to recover")]
fn known_issue_an_outranked_seal_stops_a_range_that_looks_served() {
    let (mut ring, _, key, _) = outrank_an_abandoned_seal().unwrap();
    let is_lost = !ring.draft_orders(0, &[range_of(&ring, 3)]).unwrap().is_empty();
    assert!(is_lost || ring.get(0, &key).unwrap().is_ok(), "it refuses, and there is nothing to recover");
}

#[test]
fn an_agent_that_returns_ends_the_stop_under_its_outranked_seal() -> Checked {
    let (mut ring, agent, key, written) = outrank_an_abandoned_seal()?;
    ring.world.start(agent);
    ring.run_for(30 * SECOND)?;
    assert_eq!(ring.version(0, &key)?, written);
    Ok(())
}

#[test]
fn a_recovery_of_intact_ranges_leaves_a_half_recovered_one_alone() -> Checked {
    let recover_beside_one_more = |ring: &mut Ring| {
        (3..5).for_each(|m| ring.world.crash(m));
        [0, 3, 4].into_iter().for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)?;
        let mut orders = ring.draft_orders(0, &[range_of(ring, 1)])?;
        assert_eq!(orders[0].plan.risk, Risk::AcknowledgedWrites);
        // As if the walk had come before the seal.
        orders[0].is_intact = true;
        assert_eq!(ring.give_orders(0, &orders)?, 1);
        ring.run_for(15 * SECOND)?;
        assert!(ring.world.machines[0].disk.ids(Table::SetAside).is_empty(), "it has replaced writes");
        (1..3).for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)
    };
    let [served, aside] = abandon_a_recovery(5, HALFWAY, recover_beside_one_more)?;
    assert!(served == 4 || aside == 4);
    Ok(())
}

#[test]
fn a_recovery_of_intact_ranges_finishes_no_other_at_any_step() -> Checked {
    let recover_beside_one_more = |ring: &mut Ring| {
        (3..5).for_each(|m| ring.world.crash(m));
        [0, 3, 4].into_iter().for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)?;
        // The first recovery may have ended, and set them aside itself.
        let before = ring.world.machines[0].disk.ids(Table::SetAside);
        assert!(before.is_empty() || ring.draft_orders(0, &[range_of(ring, 1)])?.is_empty());
        ring.recover_intact(0, range_of(ring, 1))?;
        ring.run_for(15 * SECOND)?;
        assert!(ring.world.machines[0].disk.ids(Table::SetAside) == before, "it has replaced writes");
        (1..3).for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)
    };
    steps(40_000).try_for_each(|step| abandon_a_recovery(5, step, recover_beside_one_more).map(drop))
}
