//! No way by which records come fills a disk.

use ringkeep_core::{Id, Intake, Table, Tuning};
use ringkeep_sim::{Checked, Ring, SECOND, Settings, is};

const VALUE_LEN: usize = 1_000;
const RESERVE_RECORDS: usize = 20;

fn three_nodes(seed: u64) -> Checked<Ring> {
    let spent_reserve = (RESERVE_RECORDS * VALUE_LEN) as u64;
    let tuning = Tuning { spent_reserve, fetches_in_flight_max: 4, ..Settings::default().tuning };
    let mut ring = Ring::formed(seed, Settings { tuning, ..Settings::default() }, 0..3)?;
    ring.pad_values_to(VALUE_LEN);
    Ok(ring)
}

fn held(ring: &Ring, m: usize) -> usize {
    ring.world.machines[m].disk.ids(Table::Records).len()
}

fn intake(ring: &mut Ring, m: usize) -> Intake {
    ring.world.machines[m].status().unwrap().me.intake
}

#[test]
fn a_range_that_would_not_fit_goes_to_another_node_until_there_is_room() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        let [small, large] =
            [3, 4].map(|host| ring.join_at(Id(ring.world.machines[2].id().0 + host as u128), host));
        ring.world.machines[small].set_room(10 * VALUE_LEN as u64);
        ring.world.destroy(2);
        ring.run_for(30 * SECOND)?;
        assert_eq!(
            (intake(&mut ring, small), held(&ring, small), held(&ring, large)),
            (Intake::Full, 0, 300)
        );
        ring.world.machines[small].set_room(400 * VALUE_LEN as u64);
        ring.wait(|ring| held(ring, small) > 0)?;
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_spent_member_that_is_hollow_does_not_copy_its_ranges() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        ring.world.replace_disk(2, Default::default());
        ring.world.start(2);
        ring.world.set_intake(2, Intake::Spent);
        ring.run_for(30 * SECOND)?;
        assert!(held(&ring, 2) <= RESERVE_RECORDS);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_spent_member_is_mended_only_within_its_reserve_and_fetches_no_more_as_an_owner() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        let keys = Vec::from_iter(ring.keys_of(1).take(200));
        ring.world.screen([2], is!(Member(Accept(_) | Sweep(_))));
        let tags = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, true)));
        ring.wait_for(&tags)?;
        ring.run_for(4 * SECOND)?;
        ring.world.set_intake(2, Intake::Spent);
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert!((1..=RESERVE_RECORDS).contains(&held(&ring, 2)));
        assert!(ring.delete(0, &keys[0])?.is_ok());
        ring.world.screen([2], is!(Member(Prepare { .. })));
        ring.world.crash(1);
        ring.run_for(15 * SECOND)?;
        assert!(held(&ring, 2) <= RESERVE_RECORDS + 4);
        ring.finish()?;
    }
    Ok(())
}
