//! A node destroys a record only on proof that its span has it elsewhere.

use ringkeep_core::{Span, Table};
use ringkeep_sim::{Checked, Cut, Ring, SECOND, Settings};

/// Six machines, and twenty keys of the range that machines 1 to 3 hold.
fn filled() -> Checked<(Ring, Span, Vec<String>)> {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    ring.clear_away()?;
    let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
    let keys: Vec<String> = ring.keys_of(1).take(20).collect();
    write(&mut ring, &keys)?;
    Ok((ring, span, keys))
}

fn write(ring: &mut Ring, keys: &[String]) -> Checked {
    for key in keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    ring.run_for(SECOND)
}

fn salvage(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.replace_disk(m, ring.world.machines[m].disk.salvage());
    ring.world.start(m);
    ring.world.offer_seed(m, 0);
}

fn count(ring: &Ring, m: usize, table: Table) -> usize {
    ring.world.machines[m].disk.ids(table).len()
}

#[test]
fn salvaged_records_of_a_lost_range_wait_for_the_operator() -> Checked {
    let (mut ring, span, keys) = filled()?;
    (1..3).for_each(|m| ring.world.destroy(m));
    salvage(&mut ring, 3);
    ring.run_for(120 * SECOND)?;
    assert_eq!(count(&ring, 3, Table::Records), keys.len());
    assert!(ring.recover(0, span)?);
    for key in keys {
        assert!(ring.version(0, &key)?.is_some());
    }
    Ok(())
}

#[test]
fn salvaged_writes_that_a_recovery_replaces_with_older_ones_are_set_aside() -> Checked {
    let (mut ring, _, keys) = filled()?;
    ring.world.crash(1);
    write(&mut ring, &keys)?;
    ring.world.destroy(2);
    salvage(&mut ring, 3);
    ring.world.start(1);
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, Span::ALL)?);
    ring.finish()?;
    assert_eq!(count(&ring, 3, Table::SetAside), keys.len());
    Ok(())
}

#[test]
fn salvaged_records_that_missed_a_recovery_are_set_aside_whether_or_not_their_node_is_seated() -> Checked {
    for newcomers in [0, 3] {
        let (mut ring, span, keys) = filled()?;
        (1..3).for_each(|m| ring.world.destroy(m));
        ring.world.cuts.push(Cut::Apart(vec![3]));
        salvage(&mut ring, 3);
        for n in 0..newcomers {
            ring.join_at(ringkeep_core::Id(span.last.0 + 1 + n as u128), 6 + n);
        }
        ring.run_for(20 * SECOND)?;
        ring.allow_loss();
        assert!(ring.recover(0, Span::ALL)?);
        ring.stop_faults();
        ring.world.offer_seed(3, 0);
        ring.finish()?;
        assert_eq!(count(&ring, 3, Table::SetAside), keys.len(), "{newcomers} newcomers");
    }
    Ok(())
}

#[test]
fn records_that_miss_two_recoveries_are_moved_aside_in_order() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, 0..3)?;
    ring.clear_away()?;
    let (keys, mut written): (Vec<String>, _) = (ring.keys_of(1).take(20).collect(), Vec::new());
    ring.allow_loss();
    for round in 1..=2 {
        write(&mut ring, &keys)?;
        written.push(keys.iter().map(|key| ring.version(0, key)).collect::<Checked<Vec<_>>>()?);
        ring.world.crash(1);
        ring.run_for(20 * SECOND)?;
        assert!(ring.recover(0, Span::ALL)?);
        ring.world.start(1);
        ring.wait(|ring| count(ring, 1, Table::SetAside) == round * keys.len())?;
        assert_eq!(count(&ring, 1, Table::Records), 0);
        ring.settle()?;
    }
    let rows = ring.world.machines[1].disk.copy().into_iter().filter(|(row, _)| row.table == Table::SetAside);
    let mut records: Vec<_> = rows.map(|(_, row)| ringkeep_core::decode_set_aside(&row).unwrap()).collect();
    records.sort_by_key(|(turn, _)| *turn);
    for (records, versions) in records.chunks(keys.len()).zip(written) {
        assert!(records.iter().all(|(_, record)| versions.contains(&Some(record.version))));
    }
    Ok(())
}

#[test]
fn a_node_with_no_room_keeps_its_records_in_place_until_it_can_set_them_aside() -> Checked {
    let (mut ring, _, keys) = filled()?;
    ring.world.cuts.push(Cut::Apart(vec![1, 2]));
    ring.run_for(20 * SECOND)?;
    assert!(ring.recover(0, Span::ALL)?);
    ring.world.set_intake(1, ringkeep_core::Intake::Spent);
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND)?;
    assert_eq!([count(&ring, 1, Table::Records), count(&ring, 1, Table::SetAside)], [keys.len(), 0]);
    ring.finish()?;
    assert_eq!(count(&ring, 1, Table::SetAside), keys.len());
    Ok(())
}
