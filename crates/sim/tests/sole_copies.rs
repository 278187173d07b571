//! A roster of one that restarts on its own good disk. If the ring keeps more copies, it stops until it is recovered.

use ringkeep_core::Span;
use ringkeep_sim::{Checked, Ring, Rows, SECOND, Settings};

fn restart(ring: &mut Ring, m: usize) -> Checked {
    ring.world.crash(m);
    ring.world.start(m);
    ring.run_for(20 * SECOND)
}

/// Machine 0 has written a key, lost every other node and been recovered, with as many newcomers as that takes.
fn lone_survivor(replicas: u8, nodes: usize) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..nodes)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(60 * SECOND)?;
    (1..nodes).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    (1..replicas.min(3)).for_each(|_| _ = ring.join());
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(5 * SECOND)?;
    Ok((ring, key))
}

/// Why a node that 0.3.0 recovered alone, and that restarts, can't go on when others join: to each node, this story is the same.
#[test]
fn a_backup_of_a_lone_survivor_answers_nothing_beside_emptied_disks() -> Checked {
    let (mut ring, key) = lone_survivor(Settings::default().replicas, 3)?;
    let backup = ring.disk_of_lone_survivor(0);
    let newcomers = [3, 4];
    ring.settle()?;
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.replace_disk(0, backup);
    ring.world.start(0);
    for m in newcomers {
        ring.world.replace_disk(m, Rows::new());
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
    ring.run_for(30 * SECOND)?;
    assert!(ring.get(0, &key)?.is_err());
    Ok(())
}

#[test]
fn a_lone_survivor_is_recovered_once_though_it_restarts_before_and_after() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(10)?;
    ring.run_for(60 * SECOND)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    assert!(!ring.recover(0, Span::ALL)?, "one disk has decided");
    restart(&mut ring, 0)?;
    (0..2).for_each(|_| _ = ring.join());
    assert!(ring.recover(0, Span::ALL)?);
    restart(&mut ring, 0)?;
    assert!(ring.version(0, "k0")?.is_some());
    ring.finish()
}
