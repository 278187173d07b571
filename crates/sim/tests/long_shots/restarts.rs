//! Two runs of one node, one after the other or side by side, must be told apart.

use ringkeep_core::{Id, Intake, OverlayMessage, Request, Span};
use ringkeep_sim::{Checked, Cut, Latency, MS, Ring, Rows, SECOND, Settings, is};

#[test]
fn a_node_that_restarts_with_a_low_incarnation_outranks_its_old_seats() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    let key = ring.keys_of(1).next().unwrap();
    for intake in [Intake::Full, Intake::Open].repeat(10) {
        ring.world.set_intake(1, intake);
    }
    let addr = ring.world.new_address();
    ring.world.move_to(1, addr);
    ring.run_for(10 * SECOND)?;
    (0..3).for_each(|m| ring.world.crash(m));
    ring.world.start(1);
    let me = ring.world.machines[1].status().unwrap().me;
    let seats = ring.range_at(1, &key).unwrap().members;
    assert!(seats.iter().any(|seat| seat.id() == me.id() && seat.incarnation < me.incarnation));
    ring.finish()
}

#[test]
fn a_member_that_restarts_below_its_old_record_sets_off_no_storm_of_beats() -> Checked {
    for seed in 0..20 {
        let settings =
            Settings { replicas: 5, latency: Latency::Flat(100), sync: 100, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..5)?;
        for intake in [Intake::Full, Intake::Open].repeat(10) {
            ring.world.set_intake(1, intake);
        }
        ring.run_for(SECOND)?;
        // Its answers take a detour, and so come after a quorum's.
        ring.world.cuts.push(Cut::Pair(1, 3));
        ring.run_for(6 * SECOND)?;
        ring.world.crash(1);
        let before = ring.world.totals().packets;
        ring.world.start(1);
        ring.run_for(5 * SECOND)?;
        let packets = ring.world.totals().packets - before;
        assert!(packets < 5_000, "seed {seed}: {packets}");
    }
    Ok(())
}

#[test]
fn an_orderer_that_meets_its_copy_checks_its_claims_before_it_writes_again() -> Checked {
    for seed in 0..10 {
        let mut ring =
            Ring::formed(seed, Settings { latency: Latency::Flat(100), ..Settings::default() }, 0..3)?;
        let key = ring.keys_of(1).next().unwrap();
        ring.run_for(SECOND)?;
        let twin = ring.world.copy_folder(1);
        ring.world.cuts.push(Cut::Pair(1, twin));
        ring.world.start(twin);
        ring.run_for(200 * MS)?;
        ring.world.cuts.clear();
        while ring.world.machines[twin].is_running() {
            assert!(ring.world.now < 60 * SECOND);
            ring.run_for(MS)?;
        }
        assert!(ring.put(1, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_ruling_from_before_a_restart_does_not_stop_the_last_copy_of_a_node() -> Checked {
    for seed in 0..40 {
        let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
        let twin = ring.world.copy_folder(1);
        ring.world.noise.long_delay = 0.5;
        ring.world.start(twin);
        ring.run_for(500 * MS)?;
        ring.world.noise.long_delay = 0.0;
        ring.world.crash(1);
        ring.world.start(1);
        ring.run_for(21 * SECOND)?;
    }
    Ok(())
}

/// Machine 1 has moved and restarted, and owns the key again. Some nodes then get its earlier run's last
/// record, which outranks the present one.
fn hear_late_of_an_earlier_run(seed: u64, nodes: usize, told: &[usize]) -> Checked<(Ring, String)> {
    let settings = Settings { table_capacity: 100, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..nodes)?;
    let key = ring.keys_of(1).next().unwrap();
    ring.world.cuts.push(Cut::Mute(vec![1]));
    for intake in [Intake::Full, Intake::Open].repeat(10) {
        ring.world.set_intake(1, intake);
    }
    ring.run_for(50 * MS)?;
    ring.world.cuts = (0..nodes).filter(|m| !told.contains(m)).map(|m| Cut::OneWay(1, m)).collect();
    ring.world.snare(
        told.iter().copied(),
        is!(Overlay(OverlayMessage::Spread(..) | OverlayMessage::Tell(_) | OverlayMessage::State(_))),
    );
    ring.world.set_intake(1, Intake::Full);
    ring.world.crash(1);
    ring.run_for(50 * MS)?;
    let news = ring.world.lift_snares();
    ring.world.cuts.clear();
    let addr = ring.world.new_address();
    ring.world.move_to(1, addr);
    ring.world.start(1);
    ring.settle()?;
    ring.run_for(25 * SECOND)?;
    ring.world.deliver(news);
    Ok((ring, key))
}

fn assert_orderer_stays(ring: &mut Ring, key: &str, seed: u64) -> Checked {
    let claims = ring.world.totals().claims;
    for _ in 0..3 {
        assert!(ring.put(0, key)?.is_ok(), "seed {seed}");
    }
    assert_eq!(ring.world.totals().claims, claims, "seed {seed}");
    Ok(())
}

#[test]
fn an_orderer_is_told_at_once_when_an_earlier_runs_record_displaces_its_own() -> Checked {
    for seed in 0..20 {
        let (mut ring, key) = hear_late_of_an_earlier_run(seed, 3, &[0, 2])?;
        assert_orderer_stays(&mut ring, &key, seed)?;
    }
    Ok(())
}

#[test]
fn members_follow_the_run_that_they_heard_last_while_an_earlier_runs_record_outranks_it() -> Checked {
    for seed in 0..20 {
        let (mut ring, key) = hear_late_of_an_earlier_run(seed, 3, &[0, 2])?;
        ring.world.snare([1], is!(Overlay(_)));
        assert!(ring.put(1, &key)?.is_ok());
        assert_orderer_stays(&mut ring, &key, seed)?;
    }
    Ok(())
}

#[test]
fn a_write_does_not_go_to_a_listed_run_when_another_was_heard_last() -> Checked {
    const ENTRY: usize = 5;
    for seed in 0..5 {
        let (mut ring, key) = hear_late_of_an_earlier_run(seed, 12, &[ENTRY])?;
        // The orderer is slow to learn that it must rise above that record.
        ring.world.snare([1], is!(Overlay(OverlayMessage::Correct { .. })));
        assert!(ring.ask(ENTRY, Request::Inspect(Some(ring.world.machines[1].contact)))?.is_ok());
        ring.run_for(1_100 * MS)?;
        assert!(ring.put(ENTRY, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_write_does_not_go_to_an_earlier_run_on_the_word_of_its_late_packet() -> Checked {
    const ENTRY: usize = 5;
    for seed in 0..5 {
        let (mut ring, key) = hear_late_of_an_earlier_run(seed, 12, &[ENTRY])?;
        assert!(ring.put(ENTRY, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

/// Machine 2 runs on an empty disk, and then has its own put back.
fn run_blank_for_a_while(ring: &mut Ring) -> Checked {
    ring.fill(600)?;
    ring.clear_away()?;
    ring.world.crash(2);
    let own = ring.world.machines[2].disk.copy();
    ring.world.replace_disk(2, Rows::new());
    ring.world.start(2);
    ring.world.offer_seed(2, 0);
    // Unswept, its blank run is given no seat.
    ring.world.screen([2], is!(Member(Sweep(_))));
    ring.run_for(2 * SECOND)?;
    ring.world.lift_snares();
    ring.world.replace_disk(2, own);
    Ok(())
}

#[test]
fn a_member_that_gets_its_own_disk_back_is_no_longer_counted_as_blank() -> Checked {
    let mut ring =
        Ring::formed(1, Settings { replicas: 5, copy_rate: Some(2_000), ..Settings::default() }, 0..6)?;
    run_blank_for_a_while(&mut ring)?;
    // With machine 3 emptied and machine 4 restarted, no roster can be sealed unless machine 2 counts again.
    ring.world.replace_disk(3, Rows::new());
    ring.world.crash(4);
    for m in [2, 3, 4] {
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
    ring.finish()
}

/// Among three seats it is then one of a bare majority, and has restarted.
#[test]
fn a_member_that_gets_its_own_disk_back_counts_as_intact_in_a_recovery() -> Checked {
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(2_000), ..Settings::default() }, 0..4)?;
    run_blank_for_a_while(&mut ring)?;
    ring.world.replace_disk(3, Rows::new());
    for m in [2, 3] {
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
    ring.refuse_until_recovered_intact()?;
    ring.finish()
}

#[test]
fn a_gateway_does_not_keep_a_lone_member_from_starting_the_ring() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    let gateway = ring.world.add(ring.world.machines[0].id().next(), 3);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.world.offer_seed(gateway, 0);
    ring.fill(30)?;
    ring.run_for(10 * SECOND)?;
    (0..3).for_each(|m| ring.world.crash(m));
    for m in [0, 2] {
        ring.world.replace_disk(m, ring.world.machines[m].disk.salvage());
    }
    ring.run_for(100 * MS)?;
    (0..3).for_each(|m| ring.world.start(m));
    ring.run_for(30 * SECOND)?;
    assert!((0..3).all(|m| ring.world.machines[m].is_ready()));
    assert!(ring.recover(1, Span::ALL)?);
    ring.finish()
}

/// Restarts a node that has missed a seal that names it, and keeps the news from it while it asks the ring.
fn assert_that_it_keeps_its_sealed_run(mut ring: Ring, m: usize) -> Checked {
    ring.world.crash(m);
    ring.world.start(m);
    ring.run_for(15 * SECOND)?;
    ring.world.lift_snares();
    for _ in 0..1_000 {
        assert!(
            ring.world.machines[m].disk.holdings().iter().all(|(_, held)| !held.blank),
            "a sound disk is blank"
        );
        ring.run_for(10 * MS)?;
    }
    ring.finish()
}

#[test]
fn a_restarted_node_keeps_the_run_that_was_sealed_before_its_ring_served() -> Checked {
    (0..4).try_for_each(|seed| {
        let mut ring = Ring::new(seed, Settings::default());
        let id = |m: usize| Id((m as u128 + 1) << 125);
        // The third node dies as it is seated, so the first roster never serves.
        ring.world.snare([2], is!(Member(Installed { .. })));
        (0..3).for_each(|m| _ = ring.join_at(id(m), m));
        ring.await_snared(2)?;
        ring.world.destroy(2);
        let newcomer = id(3);
        ring.world.snare(
            [1],
            is!(Member(Sweep(it)) if it.seal.iter().any(|next| next.seat_of(newcomer).is_some())),
        );
        ring.join_at(newcomer, 3);
        let seal = ring.await_snared(1)?;
        ring.world.screen([0, 1], is!(Orderer(Reply { reply: Swept(..), .. })));
        ring.world.deliver(seal);
        assert_that_it_keeps_its_sealed_run(ring, 3)
    })
}

/// The range's orderer has passed over many nodes, so the newcomer would not expect a seat there.
#[test]
fn a_restarted_node_keeps_the_run_that_a_far_seal_names() -> Checked {
    (0..4).try_for_each(|seed| {
        let mut ring = Ring::formed(seed, Settings { table_capacity: 100, ..Settings::default() }, 0..14)?;
        let (far, id) = (12, ring.world.machines[0].id());
        (3..far).for_each(|m| ring.world.set_intake(m, Intake::Full));
        ring.run_for(10 * SECOND)?;
        let news = || is!(Member(Installed { span, .. }) if span.contains(id));
        ring.world.snare([far], news());
        ring.world.destroy(2);
        ring.await_snared(far)?;
        ring.world.screen([far], news());
        // No later seal may seat its next run.
        ring.world.screen([1], is!(Member(Sweep(it)) if it.order.span.contains(id)));
        (3..far).for_each(|m| ring.world.set_intake(m, Intake::Open));
        assert_that_it_keeps_its_sealed_run(ring, far)
    })
}
