//! A recovery that doesn't end destroys no write.

use ringkeep_core::{Span, Table, Version, decode_set_aside};
use ringkeep_sim::{Checked, Latency, MS, Micros, Ring, SECOND, Settings, is};

fn versions(ring: &mut Ring, keys: &[String]) -> Checked<Vec<Option<Version>>> {
    keys.iter().map(|key| ring.version(0, key)).collect()
}

/// The last two machines lose power in turn, and so miss writes. Then the rest do, and the two begin a recovery. One of them
/// goes off again after `time`, and `then` brings the range back. Returns how many of the last writes are served, and set aside.
fn abandon_a_recovery(replicas: u8, time: Micros, then: fn(&mut Ring) -> Checked) -> Checked<[usize; 2]> {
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
    assert_eq!(ring.give_orders(stale, &orders)?, 1);
    ring.run_for(time)?;
    let other = stale + usize::from(orders[0].plan.agent.id() == ring.world.machines[stale].id());
    ring.world.crash(other);
    then(&mut ring)?;
    ring.world.start(other);
    ring.run_for(30 * SECOND)?;
    let served = versions(&mut ring, &keys)?;
    let rows = ring.world.machines.iter().flat_map(|machine| machine.disk.copy());
    let rows = rows.filter(|(row, _)| row.table == Table::SetAside);
    let aside: Vec<_> = rows.map(|(_, row)| Some(decode_set_aside(&row).unwrap().1.version)).collect();
    Ok([served, aside].map(|found| written.iter().filter(|version| found.contains(version)).count()))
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
    let mut ends =
        times.map(|time| abandon_a_recovery(5, time, bring_back_the_rest)).collect::<Checked<Vec<_>>>()?;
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
    for time in (2900 * MS..4000 * MS).step_by(80_000) {
        let [served, aside] = abandon_a_recovery(7, time, recover_with_one_more)?;
        assert!(served == 4 || aside == 4, "after {time}: {served} are served, and {aside} set aside");
    }
    Ok(())
}

#[test]
fn an_owner_that_has_missed_the_seal_of_an_abandoned_recovery_reads_nothing_under_it() -> Checked {
    let bring_back_with_a_late_promise = |ring: &mut Ring| {
        (3..5).for_each(|m| ring.world.crash(m));
        ring.run_for(15 * SECOND)?;
        ring.world.screen(
            0..5,
            is!(Owner(Reply { reply: Promised { seal_states, .. }, .. })
                if seal_states.iter().any(|(_, state)| state.seal.is_some())),
        );
        [4, 3, 1, 0].into_iter().for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)?;
        ring.world.lift_snares();
        ring.world.start(2);
        ring.run_for(15 * SECOND)
    };
    for time in (2900 * MS..4000 * MS).step_by(40_000) {
        let [served, aside] = abandon_a_recovery(5, time, bring_back_with_a_late_promise)?;
        assert!(served == 4 || aside == 4, "after {time}: {served} are served, and {aside} set aside");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "four of five members refuse")]
fn known_issue_an_abandoned_recovery_stops_the_members_that_return() {
    let bring_back_the_rest = |ring: &mut Ring| {
        ring.run_for(15 * SECOND)?;
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(40 * SECOND)?;
        let key = ring.keys_of(1).next().unwrap();
        assert!(ring.get(0, &key)?.is_ok(), "four of five members refuse");
        Ok(())
    };
    for time in (2900 * MS..4000 * MS).step_by(40_000) {
        abandon_a_recovery(5, time, bring_back_the_rest).unwrap();
    }
}

#[test]
#[should_panic(expected = "it has replaced writes")]
fn known_issue_a_recovery_of_intact_ranges_finishes_an_abandoned_one() {
    let recover_beside_one_more = |ring: &mut Ring| {
        (3..5).for_each(|m| ring.world.crash(m));
        [0, 3, 4].into_iter().for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)?;
        let is_recovered = ring.recover_intact(0, range_of(ring, 1))?;
        ring.run_for(15 * SECOND)?;
        let is_untouched = ring.world.machines[0].disk.ids(Table::SetAside).is_empty();
        assert!(!is_recovered || is_untouched, "it has replaced writes");
        (1..3).for_each(|m| ring.world.start(m));
        ring.run_for(15 * SECOND)
    };
    for time in (2900 * MS..4000 * MS).step_by(40_000) {
        abandon_a_recovery(5, time, recover_beside_one_more).unwrap();
    }
}
