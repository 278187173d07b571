use ringkeep_model::{SCENARIOS, explore};

#[test]
fn no_order_of_events_breaks_a_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for scenario in SCENARIOS.iter().filter(|scenario| scenario.is_quick) {
        let finding = explore(scenario.bounds, threads, || ());
        assert_eq!(finding.fault, None, "{}", scenario.name);
        assert!(finding.is_complete, "{}", scenario.name);
    }
}
