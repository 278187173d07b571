//! Fresh idempotency keys are taken wherever a ring has had no reason to forget.

use ringkeep_core::{Failure, Span, TagRefusal};
use ringkeep_sim::{Checked, MS, Ring, SECOND, Settings};

fn ring(seed: u64, nodes: usize) -> Checked<Ring> {
    Ring::formed(seed, Settings { trails_from: Some(0), ..Settings::default() }, 0..nodes)
}

/// Puts under fresh keys through node 0, one after another. Each must be applied.
fn put_for(ring: &mut Ring, key: &str, seconds: u64, gap: u64) -> Checked {
    let until = ring.world.now + seconds * SECOND;
    while ring.world.now < until {
        let tag = ring.begin_keyed_put(0, key);
        let answer = ring.wait_for(&[tag])?.remove(0);
        assert!(answer.is_ok(), "{answer:?}");
        ring.run_for(gap)?;
    }
    Ok(())
}

#[test]
fn a_busy_key_takes_them_in_calm_and_through_a_death_and_a_join() -> Checked {
    (0..3).try_for_each(|seed| {
        let mut ring = ring(seed, 5)?;
        let key = ring.keys_of(1).next().unwrap();
        // Longer than the members remember dropped notes.
        put_for(&mut ring, &key, 120, 200 * MS)?;
        ring.world.destroy(1);
        put_for(&mut ring, &key, 20, 200 * MS)?;
        let heir = ring.join_at(ring.world.machines[1].id(), 9);
        put_for(&mut ring, &key, 30, 200 * MS)?;
        assert!(ring.range_at(heir, &key).unwrap().owning);
        ring.finish()
    })
}

#[test]
fn a_key_that_has_dropped_old_notes_takes_them_straight_after_a_power_cut() -> Checked {
    (0..3).try_for_each(|seed| {
        let mut ring = ring(seed, 3)?;
        put_for(&mut ring, "k0", 900, 70 * SECOND)?;
        (0..3).for_each(|m| ring.world.crash(m));
        (0..3).for_each(|m| ring.world.start(m));
        ring.wait(|ring| ring.put(0, "k1").unwrap().is_ok() && ring.version(0, "k0").is_ok())?;
        put_for(&mut ring, "k0", 1, SECOND)?;
        ring.finish()
    })
}

#[test]
fn a_recovered_range_takes_none_until_it_would_know_of_an_earlier_try() -> Checked {
    let mut ring = ring(0, 5)?;
    let key = ring.keys_of(1).next().unwrap();
    put_for(&mut ring, &key, 400, 100 * SECOND)?;
    ring.allow_loss();
    [1, 2].into_iter().for_each(|m| ring.world.destroy(m));
    ring.run_for(5 * SECOND)?;
    ring.recover(0, Span::ALL)?;
    ring.wait(|ring| ring.put(0, &key).unwrap().is_ok())?;
    let tag = ring.begin_keyed_put(0, &key);
    assert_eq!(ring.wait_for(&[tag])?, [Err(Failure::Tag(TagRefusal::CannotTell))]);
    ring.run_for(65 * SECOND)?;
    put_for(&mut ring, &key, 1, SECOND)?;
    let running = ring.running();
    running.iter().for_each(|m| ring.world.crash(*m));
    running.iter().for_each(|m| ring.world.start(*m));
    ring.wait(|ring| ring.put(0, &key).unwrap().is_ok())?;
    put_for(&mut ring, &key, 1, SECOND)?;
    ring.finish()
}
