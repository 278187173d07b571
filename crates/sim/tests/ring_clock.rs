//! Writes are dated on a clock that peers keep, so a machine whose own stands still or is slewed begins none late.

use ringkeep_core::wire::ring::OverlayMessage::{Part, Pulled};
use ringkeep_core::wire::{self, Reply, ToOwner};
use ringkeep_core::{Change, Edit, Failure, Features, Message, Request, TAG_LIFE, Tag, Write, reserved_key};
use ringkeep_sim::{Checked, Clocks, Cut, Latency, MS, Ring, SECOND, Settings, is};

const ENTRY: usize = 0;
const OWNER: usize = 2;

thread_local! {
    static LANES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    static RESTARTS_IN_CUT: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
    static TABLE_CAPACITY: std::cell::Cell<usize> = const { std::cell::Cell::new(100) };
}

/// Wall clocks are minutes apart. The entry node holds none of the owner's keys.
fn ring(seed: u64, hosts: impl IntoIterator<Item = usize>) -> Checked<(Ring, String)> {
    ring_with(seed, hosts, Settings::default())
}

/// Release 0.3.0 has no seat where trails are kept.
fn ring_for_0_3_0(seed: u64) -> Checked<(Ring, String)> {
    ring_with(seed, 0..6, Settings { trails_from: None, ..Settings::default() })
}

fn ring_with(
    seed: u64,
    hosts: impl IntoIterator<Item = usize>,
    settings: Settings,
) -> Checked<(Ring, String)> {
    let mut settings = Settings {
        table_capacity: TABLE_CAPACITY.get(),
        latency: Latency::Flat(80 * MS),
        wall_clock_error: 600 * SECOND,
        ..settings
    };
    (settings.tuning.lanes, settings.tuning.lanes_open_at) = (LANES.get(), 0);
    let mut ring = Ring::formed(seed, settings, hosts)?;
    ring.run_for(20 * SECOND + seed * 370 * MS)?;
    let key = ring.keys_of(OWNER).next().unwrap();
    Ok((ring, key))
}

/// Whether a put is saved with no reading of its owner's clock.
fn is_put_direct(ring: &mut Ring, entry: usize, owner: usize) -> Checked<bool> {
    let key = ring.keys_of(owner).next().unwrap();
    ring.world.screen([entry], is!(Entry(Outcome { outcome: wire::Outcome::Expired { .. }, .. })));
    let is_saved = ring.put(entry, &key)?.is_ok();
    Ok(ring.world.lift_snares().is_empty() && is_saved)
}

#[test]
fn a_first_write_to_a_stranger_asks_nothing_whoever_has_died() -> Checked {
    for dead in 0..9 {
        let (mut ring, _) = ring(dead as u64, 0..9)?;
        ring.world.destroy(dead);
        ring.run_for(5 * SECOND)?;
        assert!(is_put_direct(&mut ring, (dead + 8) % 9, (dead + 3) % 9)?, "without {dead}");
    }
    Ok(())
}

#[test]
fn a_write_that_waited_at_a_frozen_machine_is_refused() -> Checked {
    for seed in 0..12 {
        // The entry node's host may have most of the ring's nodes.
        let housemates = if seed % 3 == 0 { 7 } else { 0 };
        let (mut ring, key) = ring(seed, (0..6).chain(vec![ENTRY; housemates]))?;
        if seed % 2 == 0 {
            assert!(ring.put(ENTRY, &key)?.is_ok());
        }
        let frozen = ring.world.select(|machine| machine.host == ENTRY);
        frozen.iter().for_each(|&m| ring.world.freeze(m));
        let late = ring.begin_write(ENTRY, &key, true);
        ring.run_for(12 * SECOND)?;
        assert!(ring.put(OWNER, &key)?.is_ok());
        let newer = ring.version(OWNER, &key)?;
        frozen.iter().for_each(|&m| ring.world.resume(m));
        assert!(ring.wait_for(&[late])?[0].is_err(), "seed {seed}");
        ring.run_for(15 * SECOND)?;
        assert_eq!(ring.version(OWNER, &key)?, newer, "seed {seed}");
        assert!(ring.put(ENTRY, &key)?.is_ok(), "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// Its time checks are slow. On odd seeds it is out of touch as it freezes, so its old ballot takes no write.
#[test]
fn a_thawed_owner_that_wins_its_range_back_undoes_no_write() -> Checked {
    for seed in 1..=12 {
        let (ring, key) = ring(seed, 0..6)?;
        win_back_and_write(ring, &key, seed)?;
    }
    Ok(())
}

fn win_back_and_write(mut ring: Ring, key: &str, seed: u64) -> Checked {
    if seed % 2 == 1 {
        ring.world.cuts.push(Cut::Apart(vec![OWNER]));
        ring.run_for(5 * SECOND)?;
    }
    ring.world.freeze(OWNER);
    ring.world.cuts.clear();
    ring.begin_write(OWNER, key, true);
    ring.run_for(15 * SECOND)?;
    assert!(ring.put(ENTRY, key)?.is_ok());
    let newer = ring.version(ENTRY, key)?;
    ring.world.screen([OWNER], is!(Time(_)));
    if ring.world.machines[ENTRY].lacks == Features::RING_CLOCK {
        ring.world.screen([OWNER], is!(Entry(Outcome { outcome: wire::Outcome::Expired { .. }, .. })));
    }
    ring.world.resume(OWNER);
    // It can't tell these from writes that a proxy has held.
    for _ in 0..15 {
        ring.begin_write(OWNER, key, true);
        ring.run_for(200 * MS)?;
    }
    ring.world.lift_snares();
    ring.run_for(15 * SECOND)?;
    assert_eq!(ring.version(ENTRY, key)?, newer, "seed {seed}");
    assert!(ring.put(OWNER, key)?.is_ok(), "seed {seed}");
    ring.finish()
}

#[test]
fn a_wild_time_in_a_promise_holds_writes_up_only_until_a_poll() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let promise = is!(Owner(Reply { reply: Promised { .. }, .. }));
        ring.world.snare([OWNER + 1], promise);
        ring.world.destroy(OWNER);
        let mut promises = ring.await_snared(OWNER + 1)?;
        for promise in &mut promises {
            if let Message::Owner(ToOwner::Reply {
                reply: Reply::Promised { time: Some(time), .. }, ..
            }) = promise.message_mut()
            {
                time.0 += 3600 * SECOND;
            }
        }
        ring.world.deliver(promises);
        assert!(ring.put(ENTRY, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

fn add_gateway(ring: &mut Ring) -> usize {
    let gateway = ring.world.add(ring.world.machines[0].id().next(), ring.world.machines.len());
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.world.offer_seed(gateway, 0);
    gateway
}

/// Has a put wait past its deadline at the first of these machines.
fn freeze_with_a_put(ring: &mut Ring, frozen: &[usize], key: &str) -> Checked {
    frozen.iter().for_each(|&m| ring.world.freeze(m));
    ring.begin_write(frozen[0], key, true);
    ring.run_for(15 * SECOND)?;
    frozen.iter().for_each(|&m| ring.world.resume(m));
    Ok(())
}

#[test]
fn a_thawed_node_lands_no_late_write_at_an_owner_of_0_3_0() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring_for_0_3_0(seed)?;
        // The gateway may be the first node to be upgraded.
        go_back_to_0_3_0(&mut ring, if seed % 2 == 0 { OWNER..OWNER + 1 } else { 0..6 })?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(30 * SECOND)?;
        if seed % 4 < 2 {
            assert!(ring.put(gateway, &key)?.is_ok(), "seed {seed}");
        }
        let before = ring.version(ENTRY, &key)?;
        // Its own checks are slower than the owner's answer.
        ring.world.screen([gateway], is!(Time(_)));
        freeze_with_a_put(&mut ring, &[gateway], &key)?;
        ring.run_for(5 * SECOND)?;
        ring.world.lift_snares();
        ring.run_for(10 * SECOND)?;
        assert_eq!(ring.version(ENTRY, &key)?, before, "seed {seed}");
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// Only the key's members run on, and none of them follows the gateway. On odd seeds they restart too, so no clock is left
/// that could show the pause.
#[test]
fn a_node_that_thaws_with_its_successors_undoes_no_write_at_an_owner_of_0_3_0() -> Checked {
    for seed in 0..8 {
        let (mut ring, _) = ring_with(seed, 0..12, Settings { trails_from: None, ..Settings::default() })?;
        let (members, key) = (7..10, ring.keys_of(7).next().unwrap());
        go_back_to_0_3_0(&mut ring, 0..if seed % 4 < 2 { 12 } else { 10 })?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(30 * SECOND)?;
        let frozen: Vec<usize> = (0..=gateway).filter(|m| !members.contains(m)).collect();
        frozen.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(gateway, &key, true);
        ring.run_for(12 * SECOND)?;
        if seed % 2 == 1 {
            go_back_to_0_3_0(&mut ring, members.clone())?;
        }
        assert_eq!(ring.put(members.start, &key)?.err(), None, "seed {seed}");
        let newer = ring.version(members.start, &key)?;
        frozen.iter().for_each(|&m| ring.world.resume(m));
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(members.start, &key)?, newer, "seed {seed}");
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn members_of_0_3_0_that_restart_in_turn_refuse_no_later_write() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring_for_0_3_0(seed)?;
        go_back_to_0_3_0(&mut ring, 0..6)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(30 * SECOND)?;
        for m in OWNER..OWNER + 3 {
            ring.world.crash(m);
            ring.world.start(m);
            ring.run_for(SECOND)?;
        }
        ring.run_for(SECOND)?;
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// Its table is slow to come, or on odd seeds the first readings of its peers' clocks.
#[test]
fn an_upgraded_member_refuses_no_write_once_it_is_ready() -> Checked {
    for seed in 0..6 {
        let (mut ring, _) = ring_with(seed, 0..12, Settings { trails_from: None, ..Settings::default() })?;
        let keys: Vec<String> = (1..12).map(|owner| ring.keys_of(owner).next().unwrap()).collect();
        go_back_to_0_3_0(&mut ring, 0..12 - seed as usize / 2)?;
        ring.world.crash(ENTRY);
        ring.world.machines[ENTRY].lacks = Features(0);
        ring.world.start(ENTRY);
        match seed % 2 {
            0 => ring.world.screen([ENTRY], is!(Overlay(Part { .. } | Pulled(_)))),
            _ => {
                ring.world.screen([ENTRY], is!(Entry(Outcome { outcome: wire::Outcome::Expired { .. }, .. })))
            }
        }
        let mut puts = Vec::new();
        for step in 0..1000 {
            ring.run_for(10 * MS)?;
            if ring.world.machines[ENTRY].is_ready() {
                puts.extend(keys.iter().map(|key| ring.begin_write(ENTRY, key, true)));
                break;
            } else if step == 150 {
                let held = ring.world.lift_snares();
                ring.world.deliver(held);
            }
        }
        ring.world.lift_snares();
        let failures: Vec<_> = ring.wait_for(&puts)?.into_iter().map(Result::err).collect();
        assert_eq!(failures, [None; 11], "seed {seed}");
    }
    Ok(())
}

/// The answers to a poll that it has forgotten come only now, and tell the time that it has gone back to.
#[test]
fn a_reverted_node_heeds_no_answer_to_a_forgotten_poll() -> Checked {
    for seed in 0..4 {
        let story = || {
            let (mut ring, key) = ring_for_0_3_0(seed)?;
            go_back_to_0_3_0(&mut ring, OWNER..OWNER + 1)?;
            let gateway = add_gateway(&mut ring);
            ring.run_for(30 * SECOND)?;
            ring.begin_write(gateway, &key, true);
            ring.run_for(MS)?;
            Ok((ring, key, gateway))
        };
        let (mut ring, key, gateway) = story()?;
        ring.world.snare([gateway], is!(Time(_)));
        ring.run_for(500 * MS)?;
        let forgotten = ring.world.lift_snares();
        ring.world.pause(gateway);
        ring.run_for(15 * SECOND)?;
        assert!(ring.put(ENTRY, &key)?.is_ok());
        let newer = ring.version(ENTRY, &key)?;
        ring.world.revert(story()?.0.world.into_snapshot(gateway), Clocks::GoBack);
        ring.world.snare([gateway], is!(Time(_)));
        ring.await_snared(gateway)?;
        ring.world.deliver(forgotten);
        ring.world.screen([gateway], is!(Time(_)));
        ring.run_for(5 * SECOND)?;
        ring.world.lift_snares();
        ring.run_for(10 * SECOND)?;
        assert_eq!(ring.version(ENTRY, &key)?, newer, "seed {seed}");
    }
    Ok(())
}

/// The put stands for one that its socket held in the snapshot. The driver ends the run once time is seen to be missed.
#[test]
fn a_gateway_that_is_put_back_begins_no_write_before_it_has_checked_its_clock() -> Checked {
    for seed in 0..4 {
        let story = || -> Checked<(Ring, String, usize)> {
            let (mut ring, key) = ring(seed, 0..6)?;
            let gateway = add_gateway(&mut ring);
            ring.run_for(20 * SECOND)?;
            assert!(ring.put(gateway, &key)?.is_ok());
            Ok((ring, key, gateway))
        };
        let (mut ring, key, gateway) = story()?;
        let before = ring.version(OWNER, &key)?;
        ring.run_for(2 * SECOND)?;
        ring.world.revert(story()?.0.world.into_snapshot(gateway), Clocks::GoBack);
        ring.world.screen([gateway], is!(Time(_)));
        ring.begin_write(gateway, &key, true);
        ring.run_for(3 * SECOND)?;
        assert_eq!(ring.version(OWNER, &key)?, before, "seed {seed}");
        ring.world.lift_snares();
    }
    Ok(())
}

/// One member's clock runs at that rate, and a write to a busy key is tried again after 20 s.
fn try_again_beside_a_clock_at(percent: u64) -> Checked {
    for (fast, pause) in (0..3).flat_map(|m| [(m, 20 * MS), (m, SECOND)]) {
        let mut ring = Ring::formed(0, Settings { latency: Latency::Flat(MS), ..Settings::default() }, 0..3)?;
        ring.run_for(100 * SECOND)?;
        let increment = |ring: &mut Ring, name: u64| {
            let write = Write::new(reserved_key(0), Change::Edit(Edit::Increment(1)), Vec::new());
            let tag = Some(Tag::new(&name.to_be_bytes(), &write, TAG_LIFE));
            ring.ask((fast + 1) % 3, Request::Write(Write { tag, ..write }))
        };
        let (until, first) = (ring.world.now + 20 * SECOND, increment(&mut ring, 0)?);
        assert!(first.is_ok());
        ring.world.set_clock_rate(fast, percent);
        while ring.world.now < until {
            let name = ring.world.now;
            increment(&mut ring, name)?.ok();
            ring.run_for(pause)?;
        }
        let second = increment(&mut ring, 0)?;
        assert!(second.is_err() || second == first, "a keyed write was applied twice");
    }
    Ok(())
}

#[test]
fn a_slewed_clock_forgets_no_idempotency_key() -> Checked {
    try_again_beside_a_clock_at(108)
}

#[test]
fn a_clock_at_ten_times_its_rate_forgets_no_idempotency_key() -> Checked {
    try_again_beside_a_clock_at(1000)
}

#[test]
fn once_trails_are_kept_a_node_of_0_3_0_only_reads() -> Checked {
    let (mut ring, key) = ring(0, 0..6)?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(10 * SECOND)?;
    assert!(ring.put(gateway, &key)?.is_ok());
    let before = ring.version(OWNER, &key)?;
    go_back_to_0_3_0(&mut ring, gateway..gateway + 1)?;
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.put(gateway, &key)?.err(), Some(Failure::TooFewHosts));
    assert_eq!(ring.version(gateway, &key)?, before);
    Ok(())
}

/// The owner's reading comes at once, and is held for over half of the write's time.
#[test]
fn a_slow_poll_counts_only_once_against_a_write() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring_for_0_3_0(seed)?;
        go_back_to_0_3_0(&mut ring, 0..6)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(30 * SECOND)?;
        let reading = is!(Entry(Outcome { outcome: wire::Outcome::Expired { .. }, .. }));
        let put = ring.begin_write(gateway, &key, true);
        ring.run_for(120 * MS)?;
        ring.world.snare([gateway], reading);
        ring.run_for(5 * SECOND)?;
        ring.world.lift_snares();
        ring.world.snare([OWNER], is!(Owner(Submit(it)) if matches!(it.command, wire::Command::Write(_))));
        let first_attempt = ring.await_snared(OWNER)?;
        ring.world.deliver(first_attempt);
        ring.world.screen([gateway], reading);
        assert_eq!(ring.wait_for(&[put])?.remove(0).err(), None, "seed {seed}");
    }
    Ok(())
}

fn go_back_to_0_3_0(ring: &mut Ring, machines: impl Iterator<Item = usize>) -> Checked {
    for m in machines {
        ring.world.crash(m);
        ring.world.machines[m].lacks = Features::RING_CLOCK;
        ring.world.start(m);
        ring.run_for(5 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_thawed_owner_that_wins_its_range_back_from_members_of_0_3_0_undoes_no_write() -> Checked {
    for seed in 1..=12 {
        let (mut ring, key) = ring_for_0_3_0(seed)?;
        go_back_to_0_3_0(&mut ring, (0..6).filter(|m| *m != OWNER))?;
        ring.run_for(10 * SECOND)?;
        win_back_and_write(ring, &key, seed)?;
    }
    Ok(())
}

/// Only the owner and the next two hosts run on, or the next one.
#[test]
fn two_hosts_show_a_pause_of_all_the_others() -> Checked {
    for seed in 0..36 {
        let (mut ring, key) = ring(seed, 0..12)?;
        let rest = if seed < 24 { 5..12 } else { 4..12 };
        let frozen: Vec<usize> = [add_gateway(&mut ring), 0, 1].into_iter().chain(rest).collect();
        ring.run_for(10 * SECOND)?;
        freeze_with_a_put(&mut ring, &frozen, &key)?;
        ring.run_for(15 * SECOND)?;
        assert!(ring.version(OWNER, &key)?.is_none(), "seed {seed}");
        ring.run_for(20 * SECOND)?;
        assert!(is_put_direct(&mut ring, frozen[0], OWNER)?, "seed {seed}");
    }
    Ok(())
}

/// Their checks are lost during the pause, so neither knows that another host has its time.
#[test]
fn members_that_ran_ask_each_other_before_they_step_back() -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..24)?;
        let frozen: Vec<usize> = [add_gateway(&mut ring), 0, 1].into_iter().chain(4..24).collect();
        ring.run_for(10 * SECOND)?;
        ring.world.screen([OWNER, OWNER + 1], is!(Time(_)));
        freeze_with_a_put(&mut ring, &frozen, &key)?;
        ring.world.lift_snares();
        ring.run_for(15 * SECOND)?;
        assert!(ring.version(OWNER, &key)?.is_none(), "seed {seed}");
    }
    Ok(())
}

/// That looks like one clock that leaps. No range has a quorum meanwhile, so nothing newer can be saved.
#[test]
fn a_pause_of_all_hosts_but_one_saves_no_write_to_undo() -> Checked {
    let (mut ring, key) = ring(1, 0..6)?;
    let frozen = ring.world.select(|machine| machine.host != OWNER);
    frozen.iter().for_each(|&m| ring.world.freeze(m));
    assert!(ring.put(OWNER, &key)?.is_err());
    ring.run_for(10 * SECOND)?;
    frozen.iter().for_each(|&m| ring.world.resume(m));
    ring.run_for(20 * SECOND)?;
    assert!(ring.put(OWNER, &key)?.is_ok());
    ring.finish()
}

/// Where trails are kept, owners refuse a write with no date in any case.
#[test]
fn a_write_that_waited_before_a_clock_was_set_is_refused() -> Checked {
    for (seed, keeps_trails) in (0..24).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut ring, key) = if keeps_trails { ring(seed, 0..6)? } else { ring_for_0_3_0(seed)? };
        let gateway = add_gateway(&mut ring);
        ring.world.screen([gateway], is!(Time(_)));
        ring.run_for(3 * SECOND)?;
        ring.world.lift_snares();
        freeze_with_a_put(&mut ring, &[gateway], &key)?;
        ring.run_for(15 * SECOND)?;
        assert!(ring.version(OWNER, &key)?.is_none() && ring.put(gateway, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

/// The machines restart behind a cut. On some seeds their wall clocks are ahead of the ring's by more than the pause.
fn restart_and_pause_behind_a_cut(side: &[usize]) -> Checked {
    for seed in 0..24 {
        let (mut ring, key) = ring(seed, 0..6)?;
        side.iter().for_each(|&m| ring.world.crash(m));
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        side.iter().for_each(|&m| ring.world.start(m));
        ring.run_for(if seed % 4 == 0 { MS } else { 10 * SECOND })?;
        side.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(ENTRY, &key, true);
        ring.run_for(15 * SECOND)?;
        assert!(ring.put(OWNER, &key)?.is_ok());
        let newer = ring.version(OWNER, &key)?;
        ring.world.cuts.clear();
        side.iter().for_each(|&m| ring.world.resume(m));
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(OWNER, &key)?, newer, "a write began after its deadline, on seed {seed}");
        assert_eq!(ring.put(ENTRY, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_restarted_member_dates_no_write_by_its_wall_clock() -> Checked {
    restart_and_pause_behind_a_cut(&[ENTRY])
}

#[test]
fn a_side_of_a_cut_that_restarts_whole_begins_no_write_from_before_its_pause() -> Checked {
    restart_and_pause_behind_a_cut(&[ENTRY, ENTRY + 1])
}

/// A put waits at a frozen node while a newer one is saved. All other nodes restart, before that or as it wakes.
fn restart_around_a_pause(is_before: bool) -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let entry = if is_before && seed % 2 == 0 { add_gateway(&mut ring) } else { ENTRY };
        let others = Vec::from_iter((0..6).filter(|m| *m != entry));
        ring.run_for(10 * SECOND)?;
        ring.world.freeze(entry);
        ring.begin_write(entry, &key, true);
        if is_before {
            others.iter().for_each(|&m| ring.world.crash(m));
            others.iter().for_each(|&m| ring.world.start(m));
        }
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(OWNER, &key)?.err(), None, "seed {seed}");
        let newer = ring.version(OWNER, &key)?;
        if !is_before {
            others.iter().for_each(|&m| ring.world.crash(m));
            ring.world.screen([entry], is!(Time(_)));
        }
        ring.world.resume(entry);
        ring.run_for(300 * MS)?;
        ring.world.lift_snares();
        for &m in others.iter().filter(|_| !is_before) {
            ring.world.start(m);
            ring.run_for(300 * MS)?;
        }
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(OWNER, &key)?, newer, "seed {seed}");
        assert_eq!(ring.put(entry, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn members_that_restart_and_take_a_thawed_nodes_time_begin_none_of_its_writes() -> Checked {
    restart_around_a_pause(false)
}

#[test]
fn a_ring_that_sets_its_time_anew_begins_no_write_of_the_old_time() -> Checked {
    restart_around_a_pause(true)
}

/// The members take up the time of the machine that was paused first, and the put arrived later than that.
fn pause_one_after_the_other(apart: u64, start_gap: u64, in_between: impl Fn(&mut Ring)) -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        ring.world.freeze(ENTRY);
        in_between(&mut ring);
        ring.run_for(apart)?;
        ring.world.freeze(gateway);
        ring.begin_write(gateway, &key, true);
        ring.run_for(14 * SECOND)?;
        assert!(ring.put(OWNER, &key)?.is_ok());
        (1..6).for_each(|m| ring.world.crash(m));
        ring.world.cuts.clear();
        ring.world.screen([ENTRY, gateway], is!(Time(_)));
        ring.world.resume(ENTRY);
        ring.run_for(300 * MS)?;
        ring.world.lift_snares();
        for m in 1..6 {
            ring.world.start(m);
            ring.run_for(start_gap)?;
        }
        ring.run_for(apart - 5 * SECOND)?;
        ring.world.resume(gateway);
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_second_paused_machines_write_outlives_no_break() -> Checked {
    pause_one_after_the_other(12 * SECOND, 0, |_| ())
}

/// The gateway knows of a break that the ring then forgets, and the wall clocks are set back to before it.
#[test]
fn a_forgotten_break_stands_for_no_later_one() -> Checked {
    pause_one_after_the_other(80 * SECOND, SECOND, |ring| {
        ring.world.cuts.push(Cut::Apart(vec![ENTRY]));
        (3..5).for_each(|m| ring.world.crash(m));
        (3..5).for_each(|m| ring.world.start(m));
        ring.world.settings.wall_clock_error = 0;
        ring.world.set_wall_clock(ENTRY, 0);
    })
}

#[test]
fn an_entry_node_that_has_missed_a_break_hears_of_it_with_its_first_refusal() -> Checked {
    let (mut ring, key) = ring(0, 0..6)?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(10 * SECOND)?;
    ring.world.screen([gateway], is!(Time(wire::TimeCheck::Tell { nonce: 1.., .. })));
    (OWNER..OWNER + 2).for_each(|m| ring.world.crash(m));
    (OWNER..OWNER + 2).for_each(|m| ring.world.start(m));
    ring.run_for(10 * SECOND)?;
    assert!(ring.put(gateway, &key)?.is_err());
    ring.run_for(SECOND)?;
    assert_eq!(ring.put(gateway, &key)?.err(), None);
    Ok(())
}

/// Both sides keep one timeline, and the pause uses up the lead that one has gained. The put waits at its first machine.
fn gain_time_behind_a_cut(settings: Settings, nodes: usize, side: &[usize], calm_for: u64) -> Checked {
    for seed in 0..if calm_for == 0 { 8 } else { 2 } {
        let (mut ring, key) = ring_with(seed, 0..nodes, settings.clone())?;
        if side.contains(&nodes) {
            add_gateway(&mut ring);
            ring.run_for(10 * SECOND)?;
            assert!(ring.put(nodes, &key)?.is_ok());
        }
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        ring.run_for(calm_for)?;
        if RESTARTS_IN_CUT.get() {
            ring.run_for(60 * SECOND)?;
            ring.world.crash(side[0]);
            ring.world.start(side[0]);
        }
        side.iter().for_each(|&m| ring.world.set_clock_rate(m, 108));
        ring.run_for(200 * SECOND)?;
        side.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(side[0], &key, true);
        ring.run_for(15 * SECOND)?;
        ring.world.cuts.clear();
        side.iter().for_each(|&m| ring.world.resume(m));
        ring.world.offer_seed(side[0], if side.contains(&OWNER) { OWNER + 1 } else { OWNER });
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(side[0], &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_side_of_a_cut_that_has_gained_time_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(Settings::default(), 6, &[ENTRY, ENTRY + 1], 0)
}

#[test]
fn an_owner_that_has_gained_time_behind_a_cut_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(Settings::default(), 6, &[OWNER, ENTRY], 0)?;
    gain_time_behind_a_cut(Settings::default(), 6, &[ENTRY, OWNER], 0)
}

#[test]
fn a_gateway_that_has_gained_time_behind_a_cut_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(Settings::default(), 6, &[6], 0)?;
    gain_time_behind_a_cut(Settings::default(), 6, &[6, ENTRY], 0)
}

#[test]
fn a_side_that_has_gained_time_and_forgotten_the_other_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(Settings::default(), 6, &[ENTRY, ENTRY + 1], 3600 * SECOND)
}

#[test]
fn a_side_that_has_gained_time_and_kept_its_table_begins_no_write_late() -> Checked {
    let mut settings = Settings::default();
    settings.tuning.large_ring_min = 4;
    gain_time_behind_a_cut(settings, 12, &[ENTRY, ENTRY + 1], 0)
}

#[test]
#[should_panic(expected = "a write began after its deadline")]
fn known_issue_a_side_with_capped_tables_that_has_gained_time_begins_a_write_late() {
    TABLE_CAPACITY.set(0);
    gain_time_behind_a_cut(Settings::default(), 6, &[ENTRY, ENTRY + 1], 0).unwrap();
}

#[test]
#[should_panic(expected = "a write began after its deadline")]
fn known_issue_a_node_that_restarts_on_a_side_that_has_gained_time_begins_a_write_late() {
    RESTARTS_IN_CUT.set(true);
    gain_time_behind_a_cut(Settings::default(), 6, &[ENTRY, ENTRY + 1], 0).unwrap();
}

/// The put is held on its way until a newer one has been saved, which was sent after its deadline.
fn hold_a_put_beside_a_clock_at(wild: usize, percent: u64) -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.world.set_clock_rate(wild, percent);
        ring.run_for(seed * 100 * MS)?;
        ring.world.snare(0..6, is!(Owner(Submit(_))));
        ring.begin_write(ENTRY, &key, true);
        ring.run_for(11 * SECOND)?;
        let held = ring.world.lift_snares();
        let newer = ring.put([OWNER, OWNER + 3][seed as usize % 2], &key)?;
        ring.world.deliver(held);
        ring.run_for(5 * SECOND)?;
        ring.world.set_clock_rate(wild, 100);
        ring.run_for(15 * SECOND)?;
        if let Ok(ringkeep_core::Response::Written(newer)) = newer {
            assert_eq!(
                ring.version(1, &key)?,
                newer.version,
                "a late write undid a newer one: seed {seed}, node {wild} at {percent}%"
            );
        } else {
            assert_eq!(wild, OWNER, "seed {seed}: {newer:?}");
        }
    }
    Ok(())
}

#[test]
fn a_clock_far_off_its_rate_lets_no_held_write_undo_a_newer_one() -> Checked {
    [1, 10, 50, 200, 1000]
        .into_iter()
        .try_for_each(|percent| hold_a_put_beside_a_clock_at(ENTRY, percent))?;
    [50, 200, 1000].into_iter().try_for_each(|percent| hold_a_put_beside_a_clock_at(OWNER, percent))
}

#[test]
#[should_panic(expected = "a late write undid a newer one")]
fn known_issue_an_owner_whose_clock_all_but_stops_begins_a_held_write() {
    hold_a_put_beside_a_clock_at(OWNER, 1).unwrap();
}

#[test]
fn a_gateway_that_reaches_both_sides_of_a_cut_writes_to_both() -> Checked {
    for seed in 0..4 {
        let (mut ring, _) = ring(seed, 0..6)?;
        let keys = [2, 5].map(|owner| ring.keys_of(owner).next().unwrap());
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        ring.world.cuts.extend((0..3).flat_map(|near| (3..6).map(move |far| Cut::Pair(near, far))));
        for idle in [20, 40, 4000] {
            ring.run_for(idle * SECOND)?;
            for key in &keys {
                assert_eq!(ring.put(gateway, key)?.err(), None, "seed {seed}, after {idle} s more");
            }
        }
    }
    Ok(())
}

/// Mends the cuts, and demands that the puts of the next 12 s are saved. Snares last for 1.6 s more.
fn put_as_it_heals(ring: &mut Ring, entries: &[usize], key: &str) -> Checked {
    ring.world.cuts.clear();
    (0..ring.world.machines.len()).for_each(|m| ring.introduce(m));
    ring.forbid_failures(true);
    for step in 0..60 {
        if step == 8 {
            ring.world.lift_snares();
        }
        entries.iter().for_each(|&m| _ = ring.begin_write(m, key, true));
        ring.run_for(200 * MS)?;
    }
    ring.run_for(10 * SECOND)?;
    ring.finish()
}

/// The key's first owner restarts behind the cut, and takes its range back afterwards. One entry node is slow to hear.
#[test]
fn a_break_behind_a_cut_costs_the_other_side_no_write() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        ring.world.cuts.push(Cut::Apart(vec![ENTRY, OWNER]));
        ring.world.crash(OWNER);
        ring.world.start(OWNER);
        ring.run_for([30, 90][seed as usize % 2] * SECOND)?;
        ring.world.screen([1], is!(Time(_)));
        put_as_it_heals(&mut ring, &[1, 3], &key)?;
    }
    Ok(())
}

/// Wall clocks are right, or else a put whose attempts are lost would be held up over its birth.
fn ring_on_one_network(seed: u64) -> Checked<(Ring, String)> {
    let settings = Settings { table_capacity: 100, latency: Latency::Flat(MS), ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..7)?;
    let key = ring.keys_of(OWNER).next().unwrap();
    Ok((ring, key))
}

/// The put is held up until they have taken its range.
#[test]
fn newcomers_cost_a_write_no_time_though_a_node_died_long_ago() -> Checked {
    let (mut ring, key) = ring_on_one_network(0)?;
    ring.world.destroy(6);
    ring.run_for(3700 * SECOND)?;
    ring.world.screen(0..9, is!(Owner(Submit(_))));
    let (put, owner) = (ring.begin_write(ENTRY, &key, true), ring.world.machines[OWNER].id());
    (1..3).for_each(|n| _ = ring.join_at(ringkeep_core::Id(owner.0 - n), 6 + n as usize));
    ring.watch(put);
    ring.run_for(4 * SECOND)?;
    ring.world.lift_snares();
    ring.run_for(7 * SECOND)?;
    assert_eq!(ring.take_watched(put).map(Result::err), Some(None));
    Ok(())
}

/// Otherwise a fence that is read afterwards would be dated into the cut.
#[test]
fn the_end_of_a_cut_sets_later_fences_apart() -> Checked {
    let (mut ring, _) = ring(0, 0..6)?;
    ring.world.cuts.push(Cut::Apart(vec![OWNER, OWNER + 1]));
    let mut returns = Vec::new();
    for _ in 0..3 {
        ring.run_for(20 * SECOND)?;
        returns.push(ring.world.machines[ENTRY].last_return());
        ring.world.cuts.clear();
    }
    assert!(returns[0] != returns[1] && returns[1] == returns[2], "{returns:?}");
    Ok(())
}

/// The put is held up for 2 s, as by a former owner that it has asked in vain.
#[test]
fn a_range_that_moves_back_as_a_cut_heals_refuses_no_write() -> Checked {
    for seed in 0..6 {
        let (mut ring, key) = ring_on_one_network(seed)?;
        for away in [vec![OWNER], vec![OWNER, OWNER + 1]] {
            ring.world.cuts = vec![Cut::Apart(away)];
            ring.run_for(30 * SECOND)?;
        }
        ring.world.screen(0..7, is!(Owner(Submit(_))));
        let put = ring.begin_write(ENTRY, &key, true);
        ring.world.cuts.clear();
        ring.world.offer_seed(OWNER, ENTRY);
        ring.watch(put);
        ring.run_for(2 * SECOND)?;
        ring.world.lift_snares();
        put_as_it_heals(&mut ring, &[ENTRY, 6], &key)?;
        assert_eq!(ring.take_watched(put).map(Result::err), Some(None), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_stopped_ring_can_be_started_one_ready_node_after_another() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, 0..6)?;
        (0..6).for_each(|m| ring.world.crash(m));
        for m in 0..6 {
            ring.world.start(m);
            ring.run_for(6 * SECOND)?;
            assert!(ring.world.machines[..=m].iter().all(|it| it.is_ready()), "seed {seed}, after {m}");
        }
        assert_eq!(ring.put(ENTRY, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// The write arrives a second after its client was told that its time was up, which is the margin that the ports leave.
#[test]
fn a_held_write_is_not_begun_between_two_slewed_clocks() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let rates = [[108, 92], [92, 108], [92, 92]][seed as usize % 3];
        [ENTRY, OWNER].into_iter().zip(rates).for_each(|(m, percent)| ring.world.set_clock_rate(m, percent));
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.run_for(25 * SECOND)?;
        assert!(is_put_direct(&mut ring, ENTRY, OWNER)?, "seed {seed}");
        let before = ring.version(OWNER, &key)?;
        ring.world.snare([OWNER], is!(Owner(Submit(_))));
        let (sent_at, put) = (ring.world.now, ring.begin_write(ENTRY, &key, true));
        assert_eq!(ring.wait_for(&[put])?, [Err(Failure::OutcomeUnknown)]);
        ring.run_for(SECOND.min(sent_at + 11 * SECOND - ring.world.now))?;
        let held = ring.world.lift_snares();
        ring.world.deliver(held);
        ring.run_for(SECOND)?;
        assert_eq!(ring.version(OWNER, &key)?, before, "seed {seed}");
    }
    Ok(())
}

#[test]
fn each_side_of_a_cut_keeps_a_time_and_they_settle_on_one() -> Checked {
    for seed in 0..4 {
        let (mut ring, _) = ring(seed, 0..12)?;
        ring.world.cuts.push(Cut::Apart((0..6).collect()));
        (0..6).for_each(|m| ring.world.set_clock_rate(m, [92, 108][seed as usize % 2]));
        ring.run_for(200 * SECOND)?;
        assert!(is_put_direct(&mut ring, 0, 2)? && is_put_direct(&mut ring, 6, 8)?, "seed {seed}");
        ring.stop_faults();
        (0..12).for_each(|m| ring.introduce(m));
        // Some of these writes are held up for longer than their deadline, and the two times are 16 s apart.
        ring.start_clients(24);
        ring.world.snare([2, 8], is!(Owner(Submit(_))));
        ring.run_for(15 * SECOND)?;
        let held = ring.world.lift_snares();
        ring.world.deliver(held);
        ring.run_for(15 * SECOND)?;
        ring.finish()?;
        assert!(is_put_direct(&mut ring, 0, 8)? && is_put_direct(&mut ring, 6, 2)?, "seed {seed}");
    }
    Ok(())
}

#[test]
fn one_wild_clock_hurries_no_other_nodes_writes() -> Checked {
    for wild in [1, 5, 6] {
        let (mut ring, key) = ring(wild as u64, 0..7)?;
        let its_key = ring.keys_of(wild).next().unwrap();
        ring.world.set_clock_rate(wild, 300);
        for _ in 0..10 {
            ring.run_for(7 * SECOND)?;
            assert!(is_put_direct(&mut ring, ENTRY, OWNER)?, "beside {wild}");
            assert_eq!([ring.put(wild, &key)?.err(), ring.put(ENTRY, &its_key)?.err()], [None; 2], "{wild}");
        }
    }
    Ok(())
}

#[test]
fn lanes_begin_no_write_late_either() -> Checked {
    LANES.set(3);
    a_write_that_waited_at_a_frozen_machine_is_refused()?;
    a_thawed_node_lands_no_late_write_at_an_owner_of_0_3_0()?;
    a_node_that_thaws_with_its_successors_undoes_no_write_at_an_owner_of_0_3_0()?;
    members_of_0_3_0_that_restart_in_turn_refuse_no_later_write()?;
    a_thawed_owner_that_wins_its_range_back_from_members_of_0_3_0_undoes_no_write()
}

/// On odd seeds the put waits at a gateway, whose own wall clock shows nothing. On some it has been sent once already.
#[test]
fn a_ring_that_wakes_with_leapt_wall_clocks_begins_no_write_from_before() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let gateway = add_gateway(&mut ring);
        let entry = [ENTRY, gateway, OWNER, gateway][seed as usize % 4];
        ring.run_for(10 * SECOND)?;
        if seed % 3 == 0 && entry != OWNER {
            ring.world.screen([OWNER], is!(Owner(Submit(_))));
            ring.begin_write(entry, &key, true);
            ring.run_for(MS)?;
        }
        (0..=gateway).for_each(|m| ring.world.freeze(m));
        ring.begin_write(entry, &key, true);
        ring.run_for(15 * SECOND)?;
        ring.world.lift_snares();
        (0..6).for_each(|m| ring.world.leap_wall_clock(m, 15 * SECOND));
        (0..=gateway).for_each(|m| ring.world.resume(m));
        ring.run_for(15 * SECOND)?;
        assert_eq!(ring.version(OWNER, &key)?, None, "seed {seed}");
        assert_eq!(ring.put(entry, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// No clock shows this pause.
#[test]
#[should_panic(expected = "a late write undid a newer one")]
fn known_issue_a_write_that_is_paused_with_its_whole_quorum_begins_late() {
    let (mut ring, key) = ring(0, 0..6).unwrap();
    (0..6).for_each(|m| ring.world.freeze(m));
    ring.begin_write(ENTRY, &key, true);
    ring.run_for(15 * SECOND).unwrap();
    (0..6).for_each(|m| ring.world.resume(m));
    let Ok(ringkeep_core::Response::Written(newer)) = ring.put(OWNER, &key).unwrap() else { return };
    ring.run_for(SECOND).unwrap();
    assert_eq!(ring.version(OWNER, &key).unwrap(), newer.version, "a late write undid a newer one");
}
