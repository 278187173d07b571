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
    let settings = Settings { deadline: std::time::Duration::from_micros(deadline), ..settings() };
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
#[should_panic(expected = "a late write undid a newer one")]
fn known_issue_slow_clocks_on_all_hosts_but_one_begin_a_write_late() {
    let slow_down = |ring: &mut Ring, slow: &[usize], [_, also_slow]: [usize; 2]| {
        slow.iter().chain([&also_slow]).for_each(|&m| ring.world.set_clock_rate(m, 75));
        Ok(())
    };
    (0..6).try_for_each(|seed| hold_a_put(seed, 10 * SECOND, slow_down)).unwrap()
}
