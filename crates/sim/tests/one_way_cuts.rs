//! Half of a ring can send to the other half, and hears nothing from it.

use ringkeep_sim::{Checked, Cut, Latency, MS, Ring, Settings};

const ENTRY: usize = 0;

#[test]
fn on_one_network_requests_with_no_quorum_leave_resends_for_those_with_one() -> Checked {
    let latency = Latency::Flat(200);
    let settings = Settings { replicas: 3, table_capacity: 100, latency, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..8)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(ENTRY, &key)?.is_ok());
    let mut out_of_reach = ring.keys_of(5);
    ring.world.cuts.push(Cut::Mute(vec![0, 1, 2, 3]));
    for round in 0..100 {
        for lost_key in out_of_reach.by_ref().take(6) {
            ring.begin_get(ENTRY, &lost_key);
        }
        // Gets that meet no loss keep the timeouts short.
        for _ in 0..20 {
            ring.version(ENTRY, &key)?;
            ring.run_for(5 * MS)?;
        }
        // The first replies are lost, so this get must ask again.
        ring.world.cuts.push(Cut::Deaf(vec![ENTRY]));
        let (began, get) = (ring.world.now, ring.begin_get(ENTRY, &key));
        ring.run_for(2 * MS)?;
        ring.world.cuts.pop();
        assert!(ring.wait_for(&[get])?[0].is_ok(), "round {round}");
        assert!(ring.world.now - began < 200 * MS, "round {round} took {} µs", ring.world.now - began);
    }
    ring.world.cuts.clear();
    ring.finish()
}
