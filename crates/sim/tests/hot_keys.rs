//! Keys with too many readers for their members.

use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings, is};

#[test]
fn a_node_that_has_never_read_a_hot_key_goes_through_its_hub_from_the_first() -> Checked {
    let settings = Settings { table_capacity: 1_000, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..70)?;
    ring.fill(1)?;
    let written = ring.version(0, "k0")?;
    for entry in (0..70).cycle().take(2_000) {
        ring.begin_get(entry, "k0");
        ring.run_for(MS / 2)?;
    }
    // Just after another node, so that it is no hub itself.
    let newcomer = ring.join_at(ring.world.machines[5].id().next(), 70);
    ring.run_for(10 * SECOND)?;
    // With members' reports held back, only a hub can answer.
    ring.world.screen([newcomer], is!(Entry(Report(_))));
    let asked_at = ring.world.now;
    assert_eq!(ring.version(newcomer, "k0")?, written);
    assert!(ring.world.now - asked_at < 200 * MS);
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}
