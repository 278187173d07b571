//! Most of a key's members run through a pause of the other hosts, and then go back to those hosts' time.

use super::*;

const MEMBERS: [usize; 3] = [ORDERER, ORDERER + 1, ORDERER + 2];

/// A put's first attempt is lost, and its gateway's process is then stopped. A newer put is sent in the second
/// that the ports leave after the time to begin.
fn hold_a_put(
    seed: u64,
    deadline: u64,
    stage: impl Fn(&mut Ring, &[usize], [usize; 2]) -> Checked,
) -> Checked {
    hold_a_put_with(settings(), seed, deadline, stage)
}

fn hold_a_put_with(
    settings: Settings,
    seed: u64,
    deadline: u64,
    stage: impl Fn(&mut Ring, &[usize], [usize; 2]) -> Checked,
) -> Checked {
    let settings = Settings { deadline: std::time::Duration::from_micros(deadline), ..settings };
    let (mut ring, key) = ring_with(seed, 0..6, Settings { latency: Latency::Flat(MS), ..settings })?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(10 * SECOND)?;
    assert!(ring.put(gateway, &key)?.is_ok());
    let runners = [seed, seed + 1 + seed / 3 % 2].map(|it| MEMBERS[it as usize % 3]);
    let frozen = Vec::from_iter((0..=gateway).filter(|it| !runners.contains(it)));
    ring.world.screen(MEMBERS, is!(Orderer(Submit(_))));
    let sent_at = ring.world.now;
    ring.begin_write(gateway, &key, true);
    ring.run_for(MS)?;
    ring.world.pause(gateway);
    ring.run_for(5 * MS)?;
    ring.world.lift_snares();
    stage(&mut ring, &frozen, runners)?;
    ring.run_for(sent_at + deadline + 600 * MS - ring.world.now)?;
    let newer = ring.put(runners[0], &key)?;
    ring.world.resume(gateway);
    ring.run_for(15 * SECOND)?;
    if let Ok(ringkeep_core::Response::Written(newer)) = newer {
        assert_eq!(ring.version(0, &key)?, newer.version, "a late write undid a newer one, on seed {seed}");
    }
    assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    Ok(())
}

/// The last is the gateway, whose process stays stopped.
fn freeze_for(ring: &mut Ring, frozen: &[usize], time: u64) -> Checked {
    let (&gateway, members) = frozen.split_last().unwrap();
    members.iter().for_each(|&m| ring.world.freeze(m));
    ring.world.set_clock_rate(gateway, 0);
    ring.run_for(time)?;
    members.iter().for_each(|&m| ring.world.resume(m));
    ring.world.set_clock_rate(gateway, 100);
    Ok(())
}

fn lose_a_runner(lose: impl Fn(&mut Ring, usize)) -> Checked {
    for (seed, deadline) in (0..12).flat_map(|seed| [(seed, 10 * SECOND), (seed, 4 * SECOND)]) {
        hold_a_put(seed, deadline, |ring, frozen, [_, lost]| {
            freeze_for(ring, frozen, 1800 * MS).map(|()| lose(ring, lost))
        })?;
    }
    Ok(())
}

#[test]
fn a_pause_that_two_members_ran_through_counts_though_one_then_dies() -> Checked {
    lose_a_runner(|ring, lost| ring.world.destroy(lost))
}

#[test]
fn a_pause_that_two_members_ran_through_counts_though_one_is_then_cut_off() -> Checked {
    lose_a_runner(|ring, lost| ring.world.cuts.push(Cut::Apart(vec![lost])))
}

#[test]
fn pauses_that_are_each_too_short_to_heed_add_up() -> Checked {
    (0..12).try_for_each(|seed| {
        hold_a_put(seed, 10 * SECOND, |ring, frozen, _| {
            (0..6).try_for_each(|_| freeze_for(ring, frozen, 400 * MS).and_then(|()| ring.run_for(1200 * MS)))
        })
    })
}

/// One member's clock is right, and looks just like one that runs fast.
#[test]
fn slow_clocks_on_all_hosts_but_one_begin_no_write_late() -> Checked {
    for (deadline, percent) in [(10, 90), (10, 75), (10, 40), (10, 15), (4, 80), (4, 25)] {
        let slow_down = |ring: &mut Ring, slow: &[usize], [_, also_slow]: [usize; 2]| {
            slow.iter().chain([&also_slow]).for_each(|&m| ring.world.set_clock_rate(m, percent));
            Ok(())
        };
        (0..6).try_for_each(|seed| hold_a_put(seed, deadline * SECOND, slow_down))?;
    }
    Ok(())
}

fn with_every_rule() -> Settings {
    Settings { refuses_overtaken_writes: true, latency: Latency::Flat(MS), ..settings() }
}

fn slow_every_clock(seed: u64, deadline: u64, percent: u64) -> Checked {
    hold_a_put_with(with_every_rule(), seed, deadline, |ring, slow, rest| {
        slow.iter().chain(&rest).for_each(|&m| ring.world.set_clock_rate(m, percent));
        Ok(())
    })
}

/// Every node sees what it would if the newer put had come within the deadline.
#[test]
fn slow_clocks_on_every_host_let_no_write_undo_a_newer_one() -> Checked {
    for (deadline, percent) in [10, 4].into_iter().flat_map(|it| [85, 75, 60, 50].map(|rate| (it, rate))) {
        (0..6).try_for_each(|seed| slow_every_clock(seed, deadline * SECOND, percent))?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "a late write undid a newer one")]
fn known_issue_clocks_at_under_half_speed_on_every_host_let_a_write_undo_a_newer_one() {
    slow_every_clock(0, 10 * SECOND, 30).unwrap()
}

/// Five puts of one key are held up for 5.5 s, and another node's write passes them.
fn overtake_held_puts(seed: u64, after: u64, is_put: bool) -> Checked<Vec<Option<Failure>>> {
    let (mut ring, key) = ring_with(seed, 0..6, with_every_rule())?;
    for entry in [ENTRY, 1] {
        assert!(ring.delete(entry, &key)?.is_ok());
    }
    ring.world.cuts.extend((1..6).map(|m| Cut::OneWay(ENTRY, m)));
    let puts = [(); 5].map(|()| ring.begin_write(ENTRY, &key, true));
    puts.iter().for_each(|put| ring.watch(*put));
    ring.run_for(MS)?;
    ring.world.pause(ENTRY);
    ring.world.cuts.clear();
    ring.run_for(after)?;
    ring.begin_write(1, &key, is_put);
    ring.run_for(5500 * MS - after)?;
    ring.world.resume(ENTRY);
    Ok(ring.wait_for(&puts)?.into_iter().map(Result::err).collect())
}

/// A delete of an absent key changes nothing, and must not be undone either.
#[test]
fn held_puts_are_refused_only_for_a_write_from_the_second_half_of_their_time() -> Checked {
    for seed in 0..4 {
        let is_put = seed % 2 == 0;
        assert_eq!(overtake_held_puts(seed, 3 * SECOND, true)?, [None; 5], "seed {seed}");
        let refused = overtake_held_puts(seed, 5200 * MS, is_put)?;
        let is_unapplied = |it| matches!(it, &Some(Failure::Overdue | Failure::Unavailable));
        assert!(refused.iter().all(is_unapplied), "seed {seed}: {refused:?}");
    }
    Ok(())
}

/// A change of orderer takes about as long.
#[test]
fn a_member_whose_clock_runs_fast_leaves_time_for_a_write_that_is_held_up() -> Checked {
    for (seed, percent) in (0..6).flat_map(|seed| [(seed, 108), (seed, 150), (seed, 200)]) {
        let (mut ring, key) = ring(seed, 0..6)?;
        ring.world.set_clock_rate(MEMBERS[1 + seed as usize % 2], percent);
        ring.run_for(20 * SECOND)?;
        ring.world.screen(MEMBERS, is!(Orderer(Submit(_))));
        let put = ring.begin_write(ENTRY, &key, true);
        ring.run_for(2 * SECOND)?;
        ring.world.lift_snares();
        assert_eq!(ring.wait_for(&[put])?[0].as_ref().err(), None, "seed {seed} at {percent}%");
    }
    Ok(())
}

fn told_time(message: &Message) -> Option<u64> {
    match message {
        Message::Time(wire::TimeCheck::Tell { time, .. }) => Some(time.0),
        Message::Time(wire::TimeCheck::Ask { standing, .. }) => standing.map(|it| it.time.0),
        _ => None,
    }
}

/// The members run on, and leave as the rest wake. Every check of the time between the two is lost.
#[test]
fn a_range_that_moves_onto_paused_nodes_begins_no_write_late() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) =
            ring_with(seed, 0..12, Settings { latency: Latency::Flat(5 * MS), ..settings() })?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(gateway, &key)?.is_ok());
        ring.world.snare([ORDERER], is!(Time(wire::TimeCheck::Tell { .. })));
        let mid_pause = told_time(ring.await_snared(ORDERER)?[0].message()).unwrap() + 20 * SECOND;
        let rest = Vec::from_iter((0..gateway).filter(|m| !MEMBERS.contains(m)));
        rest.iter().chain([&gateway]).for_each(|&m| ring.world.freeze(m));
        ring.begin_write(gateway, &key, true);
        ring.run_for(30 * SECOND)?;
        assert!(ring.put(ORDERER, &key)?.is_ok());
        let newer = ring.version(ORDERER, &key)?;

        ring.world.screen(rest.clone(), move |it| told_time(it).is_some_and(|time| time > mid_pause));
        ring.world.screen(MEMBERS, move |it| told_time(it).is_some_and(|time| time < mid_pause));
        rest.iter().for_each(|&m| ring.world.resume(m));
        ring.run_for(500 * MS)?;
        let leavers = MEMBERS.map(|m| ring.world.machines[m].id());
        MEMBERS.into_iter().for_each(|m| ring.world.leave(m));
        let has_moved = |ring: &mut Ring, m| {
            ring.range_at(m, &key).is_some_and(|it| it.members.iter().all(|it| !leavers.contains(&it.id())))
        };
        ring.wait(|ring| rest.iter().any(|&m| has_moved(ring, m)))?;
        ring.run_for(SECOND)?;
        MEMBERS.into_iter().for_each(|m| ring.world.destroy(m));
        ring.world.lift_snares();
        ring.run_for(seed % 3 * 500 * MS)?;
        ring.world.resume(gateway);
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(ENTRY, &key)?, newer, "a late write undid a newer one, on seed {seed}");
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}
