//! Bugs that random seeds found. A seed's story changes with the code, so each is told here as a script.
//! Those that hang on a race run under several seeds.

use ringkeep_core::{Id, RangeStatus, Tuning};
use ringkeep_sim::{Checked, Cut, Latency, MS, Ring, SECOND, Settings};

#[test]
fn a_roster_short_of_its_count_replaces_a_dead_member_before_it_grows() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..3)?;
    ring.fill(20)?;
    ring.world.destroy(1);
    ring.join();
    ring.finish()
}

#[test]
fn a_write_that_meets_several_newcomers_in_turn_looks_its_key_up_again() -> Checked {
    for seed in 0..100 {
        let settings = Settings { latency: Latency::Flat(80 * MS), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..6)?;
        ring.start_clients(40);
        ring.forbid_failures(true);
        for _ in 0..12 {
            ring.join();
            ring.run_for(100 * MS)?;
        }
        ring.run_for(SECOND)?;
        ring.read_back()?;
    }
    Ok(())
}

#[test]
fn news_of_a_power_cut_does_not_circle_among_nodes_that_have_no_table_yet() -> Checked {
    for seed in 0..20 {
        let settings = Settings { table_capacity: 100, datagram_len: Some(1), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..4)?;
        ring.run_for(2 * SECOND)?;
        (0..4).for_each(|m| ring.world.crash(m));
        (0..4).for_each(|m| ring.world.start(m));
        let before = ring.world.totals().packets;
        ring.run_for(10 * SECOND)?;
        assert!(ring.world.totals().packets - before < 10_000);
        ring.settle()?;
    }
    Ok(())
}

#[test]
fn a_node_that_restarts_just_after_joining_remembers_the_ring() -> Checked {
    for seed in 0..40 {
        let latency = Latency::Flat(100);
        let settings = Settings { table_capacity: 100, latency, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..12)?;
        let newcomer = ring.join();
        ring.run_for((1 + seed % 8) * MS)?;
        ring.world.shut_down(newcomer);
        ring.run_for(2 * SECOND)?;
        ring.stop_faults();
        ring.settle()?;
    }
    Ok(())
}

#[test]
fn ranges_at_rest_grow_when_the_replica_count_is_raised() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..12)?;
    ring.fill(20)?;
    ring.run_for(10 * SECOND)?;
    ring.world.settings.replicas = 7;
    ring.running().into_iter().for_each(|m| ring.world.tell_replicas(m));
    ring.finish()
}

#[test]
fn a_lone_node_keeps_one_settled_range() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, [0])?;
    ring.start_clients(20);
    ring.forbid_failures(true);
    ring.run_for(10 * SECOND)?;
    ring.finish()?;
    let changes = ring.world.totals().roster_changes;
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.world.totals().roster_changes, changes);
    Ok(())
}

#[test]
fn a_node_that_has_left_takes_no_request_before_its_driver_stops_it() -> Checked {
    let mut ring = Ring::formed(1, Settings { gather: 3 * MS, ..Settings::default() }, 0..4)?;
    ring.world.leave(3);
    while ring.world.machines[3].is_running() {
        assert!(!ring.world.machines[3].is_ready() && ring.world.now < 60 * SECOND);
        ring.run_for(10)?;
    }
    ring.finish()
}

#[test]
fn newcomers_with_slow_disks_do_not_help_a_first_day_founder_to_a_second_archive() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(10)?;
    ring.world.cuts.push(Cut::Apart(vec![1, 2]));
    ring.restore_founder();
    ring.run_for(5 * SECOND)?;
    for host in 3..6 {
        let newcomer = ring.world.add(Id(host << 100), host as usize);
        ring.world.machines[newcomer].stalled_until = ring.world.now + 2 * SECOND;
        ring.world.start(newcomer);
        ring.world.offer_seed(newcomer, 0);
    }
    ring.run_for(5 * SECOND)?;
    ring.finish()
}

#[test]
fn a_run_that_a_power_cut_would_leave_unrecorded_is_given_no_seat() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..4)?;
    ring.world.destroy(3);
    ring.settle()?;
    ring.world.destroy(2);
    let newcomer = ring.world.add(ring.world.machines[2].id().next(), 4);
    ring.world.machines[newcomer].stalled_until = ring.world.now + 60 * SECOND;
    ring.world.start(newcomer);
    ring.world.offer_seed(newcomer, 0);
    ring.run_for(7 * SECOND)?;
    let id = ring.world.machines[newcomer].id();
    let is_seated = |range: &RangeStatus| range.members.iter().any(|member| member.id() == id);
    assert!(!ring.world.machines[0].status().unwrap().ranges.iter().any(is_seated));
    ring.finish()
}

#[test]
fn an_orderer_that_has_forgotten_old_senders_still_takes_writes_sent_by_its_roster() -> Checked {
    let tuning = Tuning { session_generation_len: 1, ..Tuning::default() };
    let mut ring = Ring::formed(1, Settings { tuning, ..Settings::default() }, 0..20)?;
    let key = ring.keys_of(1).next().unwrap();
    for entry in 4..20 {
        assert!(ring.put(entry, &key)?.is_ok(), "through {entry}");
        ring.run_for(16 * SECOND)?;
    }
    assert!(ring.put(3, &key)?.is_ok());
    ring.finish()
}

#[test]
fn a_dead_member_is_replaced_though_only_one_survivor_takes_it_for_its_own_host() -> Checked {
    for seed in 0..4 {
        let mut ring = Ring::formed(seed, Settings { names_hosts: false, ..Settings::default() }, 0..3)?;
        ring.world.cuts.push(Cut::Apart(vec![2]));
        ring.world.share_address(0, 1);
        ring.run_for(300 * MS)?;
        ring.world.destroy(0);
        ring.world.cuts.clear();
        ring.run_for(SECOND)?;
        ring.join();
        ring.settle()?;
    }
    Ok(())
}
