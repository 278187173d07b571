//! Tables that are still wrong when promise 7's 30 s are over. A fix removes the `should_panic`.

use super::net::Net;
use crate::types::secs;

const NODES: usize = 400;

/// It acts as a ring of thousands does.
fn assert_tables_right_30_s_after(fault: impl Fn(&mut Net)) {
    for seed in 0..5 {
        let mut net = Net::settled(seed, 100_000, NODES);
        let act_large = |net: &mut Net| {
            net.nodes.iter_mut().for_each(|it| it.cx.config.tuning.large_ring_min = NODES / 8)
        };
        act_large(&mut net);
        net.run(secs(3));
        fault(&mut net);
        act_large(&mut net);
        net.run(secs(30));
        assert_eq!(net.wrong_tables(), 0, "seed {seed}: tables are wrong");
    }
}

#[test]
#[should_panic(expected = "tables are wrong")]
fn known_issue_tables_stay_wrong_after_most_of_a_large_ring_is_lost() {
    assert_tables_right_30_s_after(|net| (NODES / 3..NODES).for_each(|index| net.nodes[index].is_up = false));
}

#[test]
fn tables_are_soon_right_after_all_of_a_large_ring_restarts() {
    assert_tables_right_30_s_after(|net| (0..NODES).for_each(|index| _ = net.rerun(index, index)));
}
