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
        ring.world.offer_seed(side[0], if side.contains(&OWNER) { OWNER + 1 } else { OWNER });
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
fn an_owner_that_has_gained_time_behind_a_cut_begins_no_write_late() -> Checked {
    gain_time_behind_a_cut(settings(), 6, &[OWNER, ENTRY])?;
    gain_time_behind_a_cut(settings(), 6, &[ENTRY, OWNER])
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
#[should_panic(expected = "a write began after its deadline")]
fn known_issue_a_side_with_capped_tables_that_has_gained_time_begins_a_write_late() {
    gain_time_behind_a_cut(Settings { table_capacity: 0, ..settings() }, 6, &[ENTRY, ENTRY + 1]).unwrap();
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
        for (after, host) in [(OWNER, 6), (6, 7)] {
            let newcomer = ring.world.add(ring.world.machines[after].id().next(), host);
            ring.world.start(newcomer);
            ring.world.offer_seed(newcomer, OWNER);
        }
        Ok(())
    })
}

#[test]
fn a_side_that_has_gained_time_begins_no_write_late_at_the_other_sides_newcomers() -> Checked {
    gain_time_as_the_other_side_grows(100)
}

#[test]
#[should_panic(expected = "a write began after its deadline")]
fn known_issue_a_stranger_with_a_capped_table_begins_a_write_late() {
    gain_time_as_the_other_side_grows(0).unwrap();
}

#[test]
fn an_owner_that_has_gained_time_and_kept_its_seat_begins_no_gateways_write_late() -> Checked {
    gain_time_behind_a_cut(settings(), 3, &[3, OWNER])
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

/// The gateway started behind the cut. Its questions are lost until a member has restarted, with a table of both sides.
fn restart_a_stranger_as_the_cut_heals() -> Checked {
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
        ring.world.screen(0..gateway, is!(Entry(Introduce { .. })));
        ring.world.offer_seed(0, OWNER);
        ring.run_for(5 * SECOND)?;
        ring.world.crash(1);
        ring.world.start(1);
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "a write began after its deadline")]
fn known_issue_a_stranger_that_starts_as_a_cut_heals_begins_a_write_late() {
    restart_a_stranger_as_the_cut_heals().unwrap();
}
