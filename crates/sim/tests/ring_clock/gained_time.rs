//! A side of a cut gains time, and is then paused for as long as its lead.

use super::*;

/// Both sides keep one timeline, and the pause uses up the lead that one has gained. The put waits at its first machine.
fn gain_time_after(
    settings: Settings,
    nodes: usize,
    side: &[usize],
    seeds: u64,
    first: impl Fn(&mut Ring) -> Checked,
) -> Checked {
    for seed in 0..seeds {
        let (mut ring, key) = ring_with(seed, 0..nodes, settings.clone())?;
        if side.contains(&nodes) {
            add_gateway(&mut ring);
            ring.run_for(10 * SECOND)?;
            assert!(ring.put(nodes, &key)?.is_ok());
        }
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        first(&mut ring)?;
        side.iter().for_each(|&m| ring.world.set_clock_rate(m, 108));
        ring.run_for(200 * SECOND)?;
        side.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(side[0], &key, true);
        ring.run_for(15 * SECOND)?;
        ring.world.cuts.clear();
        side.iter().for_each(|&m| ring.world.resume(m));
        ring.world.offer_seed(side[0], if side.contains(&ORDERER) { ORDERER + 1 } else { ORDERER });
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(side[0], &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

fn gain_time_behind_a_cut(settings: Settings, nodes: usize, side: &[usize]) -> Checked {
    gain_time_after(settings, nodes, side, 8, |_| Ok(()))
}

#[test]
fn a_side_of_a_cut_that_has_gained_time_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(settings(), 6, &[ENTRY, ENTRY + 1])
}

#[test]
fn an_orderer_that_has_gained_time_behind_a_cut_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(settings(), 6, &[ORDERER, ENTRY])?;
    gain_time_behind_a_cut(settings(), 6, &[ENTRY, ORDERER])
}

#[test]
fn a_gateway_that_has_gained_time_behind_a_cut_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(settings(), 6, &[6])?;
    gain_time_behind_a_cut(settings(), 6, &[6, ENTRY])
}

#[test]
fn a_side_that_has_gained_time_and_forgotten_the_other_begins_no_write_late() -> Checked {
    gain_time_after(settings(), 6, &[ENTRY, ENTRY + 1], 2, |ring| ring.run_for(3600 * SECOND))
}

#[test]
fn a_side_that_has_gained_time_and_kept_its_table_begins_no_write_late() -> Checked {
    let mut settings = settings();
    settings.tuning.large_ring_min = 4;
    gain_time_behind_a_cut(settings, 12, &[ENTRY, ENTRY + 1])
}

#[test]
fn a_node_that_restarts_on_a_side_that_has_gained_time_begins_no_write_late() -> Checked {
    [settings(), settings_with_lanes()].into_iter().try_for_each(|settings| {
        gain_time_after(settings, 6, &[ENTRY, ENTRY + 1], 8, |ring| {
            ring.run_for(60 * SECOND)?;
            ring.world.crash(ENTRY);
            ring.world.start(ENTRY);
            Ok(())
        })
    })
}

fn gain_time_as_the_other_side_grows(table_capacity: usize) -> Checked {
    gain_time_after(settings(), 6, &[ENTRY, ENTRY + 1], 8, |ring| {
        ring.run_for(60 * SECOND)?;
        ring.world.settings.table_capacity = table_capacity;
        for (after, host) in [(ORDERER, 6), (6, 7)] {
            let newcomer = ring.world.add(ring.world.machines[after].id().next(), host);
            ring.world.start(newcomer);
            ring.world.offer_seed(newcomer, ORDERER);
        }
        Ok(())
    })
}

#[test]
fn a_side_that_has_gained_time_begins_no_write_late_at_the_other_sides_newcomers() -> Checked {
    gain_time_as_the_other_side_grows(100)
}

#[test]
fn a_stranger_with_a_capped_table_begins_no_write_late() -> Checked {
    gain_time_as_the_other_side_grows(0)
}

#[test]
fn an_orderer_that_has_gained_time_and_kept_its_seat_begins_no_gateways_write_late() -> Checked {
    gain_time_behind_a_cut(settings(), 3, &[3, ORDERER])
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
        ring.world.snare([2, 8], is!(Orderer(Submit(_))));
        ring.run_for(15 * SECOND)?;
        let held = ring.world.lift_snares();
        ring.world.deliver(held);
        ring.run_for(15 * SECOND)?;
        ring.finish()?;
        assert!(is_put_direct(&mut ring, 0, 8)? && is_put_direct(&mut ring, 6, 2)?, "seed {seed}");
    }
    Ok(())
}

/// The gateway started behind the cut. Its write is lost until a member has restarted, with a table of both sides.
#[test]
fn a_stranger_that_starts_as_a_cut_heals_begins_no_write_late() -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..3)?;
        let side = [3, 0];
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        ring.run_for(60 * SECOND)?;
        let gateway = add_gateway(&mut ring);
        side.iter().for_each(|&m| ring.world.set_clock_rate(m, 108));
        ring.run_for(200 * SECOND)?;
        freeze_with_a_put(&mut ring, &side, &key)?;
        ring.world.cuts.clear();
        ring.world.screen(0..=gateway, is!(Entry(_)));
        ring.world.offer_seed(0, ORDERER);
        ring.run_for(5 * SECOND)?;
        ring.world.crash(1);
        ring.world.start(1);
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
    }
    Ok(())
}

/// The gateway has its side's time, but no table until the cut has healed. The table then has both sides.
#[test]
fn a_write_from_before_the_first_table_is_not_begun_late() -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let side = [6, 0, 1];
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        side[1..].iter().for_each(|&m| ring.world.set_clock_rate(m, 108));
        ring.run_for(200 * SECOND)?;
        let gateway = add_gateway(&mut ring);
        ring.world.screen([gateway], is!(Overlay(wire::ring::OverlayMessage::Pulled(_))));
        ring.run_for(3 * SECOND)?;
        freeze_with_a_put(&mut ring, &side, &key)?;
        ring.world.cuts.clear();
        ring.world.offer_seed(0, ORDERER);
        ring.world.screen([gateway], is!(Overlay(_) | Entry(_)));
        ring.run_for(2500 * MS)?;
        ring.world.lift_snares();
        ring.world.screen([gateway], is!(Entry(_) | Overlay(wire::ring::OverlayMessage::Pong(..))));
        ring.run_for(3 * SECOND)?;
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, None, "seed {seed}");
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// The gateway has no route, and its side has the key's first orderer, which takes the range back as the cut heals.
/// That one wakes so long before the gateway, and the put is then held up for so long.
fn write_to_an_orderer_of_the_same_side(head_start: u64, delay: u64, restarts: bool) -> Checked {
    for (seed, seeded) in (0..12).flat_map(|seed| [(seed, 0..2), (seed, 1..2)]) {
        let latency = [MS, 80 * MS][seed as usize % 2];
        let (mut ring, key) =
            ring_with(seed, 0..3, Settings { latency: Latency::Flat(latency), ..settings() })?;
        let side = [add_gateway(&mut ring), ORDERER];
        ring.run_for(10 * SECOND)?;
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        if restarts {
            ring.run_for(60 * SECOND)?;
            ring.world.crash(side[0]);
            ring.world.start(side[0]);
        }
        side.iter().for_each(|&m| ring.world.set_clock_rate(m, 108));
        ring.run_for(200 * SECOND)?;
        side.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(side[0], &key, true);
        ring.run_for(15 * SECOND - head_start)?;
        ring.world.cuts.clear();
        side[seeded].iter().for_each(|&m| ring.world.offer_seed(m, 0));
        ring.world.resume(ORDERER);
        ring.run_for(head_start)?;
        ring.world.resume(side[0]);
        if delay > 0 {
            ring.world
                .screen(0..3, is!(Orderer(Submit(it)) if matches!(it.command, wire::Command::Write(_))));
            ring.run_for(delay)?;
            ring.world.lift_snares();
        }
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(0, &key)?, None, "seed {seed}");
        assert_eq!(ring.put(side[0], &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn an_orderer_that_was_cut_off_with_a_gateway_begins_none_of_its_writes_late() -> Checked {
    write_to_an_orderer_of_the_same_side(0, 2 * SECOND, false)?;
    write_to_an_orderer_of_the_same_side(1400 * MS, 2 * SECOND, true)
}

#[test]
fn an_orderer_that_has_stepped_back_from_a_gateways_time_begins_none_of_its_writes_late() -> Checked {
    [11, 13, 15].into_iter().try_for_each(|it| write_to_an_orderer_of_the_same_side(it * SECOND, 0, false))
}
