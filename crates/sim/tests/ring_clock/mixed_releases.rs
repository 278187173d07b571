//! Beside nodes of 0.3.0, which keep no ring clock.

use super::*;

fn thaw_beside_an_owner_of_0_3_0(settings: &Settings) -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring_with(seed, 0..6, Settings { trails_from: None, ..settings.clone() })?;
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

#[test]
fn a_thawed_node_lands_no_late_write_at_an_owner_of_0_3_0() -> Checked {
    [settings(), settings_with_lanes()].iter().try_for_each(thaw_beside_an_owner_of_0_3_0)
}

/// Only the key's members run on, and none of them follows the gateway. On odd seeds they restart too, so no clock is left
/// that could show the pause.
fn thaw_with_the_successors(settings: &Settings) -> Checked {
    for seed in 0..8 {
        let (mut ring, _) = ring_with(seed, 0..12, Settings { trails_from: None, ..settings.clone() })?;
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
fn a_node_that_thaws_with_its_successors_undoes_no_write_at_an_owner_of_0_3_0() -> Checked {
    [settings(), settings_with_lanes()].iter().try_for_each(thaw_with_the_successors)
}

fn restart_members_of_0_3_0_in_turn(settings: &Settings) -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring_with(seed, 0..6, Settings { trails_from: None, ..settings.clone() })?;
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

#[test]
fn members_of_0_3_0_that_restart_in_turn_refuse_no_later_write() -> Checked {
    [settings(), settings_with_lanes()].iter().try_for_each(restart_members_of_0_3_0_in_turn)
}

/// Its table is slow to come, or on odd seeds the first readings of its peers' clocks.
#[test]
fn an_upgraded_member_refuses_no_write_once_it_is_ready() -> Checked {
    for seed in 0..6 {
        let (mut ring, _) = ring_with(seed, 0..12, Settings { trails_from: None, ..settings() })?;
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

fn win_back_from_members_of_0_3_0(settings: &Settings) -> Checked {
    for seed in 1..=12 {
        let (mut ring, key) = ring_with(seed, 0..6, Settings { trails_from: None, ..settings.clone() })?;
        go_back_to_0_3_0(&mut ring, (0..6).filter(|m| *m != OWNER))?;
        ring.run_for(10 * SECOND)?;
        win_back_and_write(ring, &key, seed)?;
    }
    Ok(())
}

#[test]
fn a_thawed_owner_that_wins_its_range_back_from_members_of_0_3_0_undoes_no_write() -> Checked {
    [settings(), settings_with_lanes()].iter().try_for_each(win_back_from_members_of_0_3_0)
}
