//! Writes that meet the pause or the death of a node.

use ringkeep_core::Failure;
use ringkeep_sim::{Checked, MS, Ring, Settings, is};

use crate::assert_behaves;

const OWNER: usize = 2;

fn ring_and_key(seed: u64) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(seed, Settings { table_capacity: 100, ..Settings::default() }, 0..6)?;
    let key = ring.keys_of(OWNER).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    Ok((ring, key))
}

/// The owner never gets it, but takes a later write before it dies, so nothing proves that.
#[test]
#[should_panic(expected = "the write ends unknown")]
fn known_issue_a_write_on_its_way_to_an_owner_that_dies_ends_unknown() {
    assert_behaves("the write ends unknown", |seed| {
        let (mut ring, key) = ring_and_key(seed)?;
        ring.world.snare([OWNER], is!(Owner(Submit(_))));
        let put = ring.begin_write(0, &key, true);
        ring.run_for(100 * MS)?;
        assert!(ring.put(OWNER, &key)?.is_ok());
        ring.world.destroy(OWNER);
        ring.world.lift_snares();
        Ok(ring.wait_for(&[put])? != [Err(Failure::OutcomeUnknown)])
    });
}
