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

#[test]
fn a_node_that_is_put_back_gives_no_request_the_number_of_another() {
    let finding = ringkeep_model::serials::explore(|| ());
    println!("serials: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
fn what_a_write_is_told_holds_whatever_its_other_attempts_do() {
    let finding = ringkeep_model::endings::explore(|| ());
    println!("endings: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
fn no_horizon_or_late_answer_undoes_a_forgotten_put() {
    for story in ringkeep_model::horizon::STORIES {
        let finding = ringkeep_model::horizon::explore(*story, 2, || ());
        println!("{}: {} states", story.name, finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{}", story.name);
    }
}

#[test]
#[ignore = "takes minutes; CI runs it beside the rest"]
fn no_write_begins_late_as_a_cut_heals() {
    let finding = ringkeep_model::healing::explore(|| ());
    println!("healing: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
#[ignore = "takes minutes; CI runs it beside the rest"]
fn no_write_begins_late_ahead_of_a_broken_time() {
    let finding = ringkeep_model::healing::explore_lags(|| ());
    println!("lags: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
#[ignore = "takes minutes; CI runs it beside the rest"]
fn no_write_begins_once_a_quorum_has_seen_its_deadline_pass() {
    let finding = ringkeep_model::lateness::explore(|| ());
    println!("lateness: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
fn one_altered_disk_changes_no_answer_and_no_new_orderers_copy() {
    for (size, hollow, has_trail) in
        [(3, 0, true), (3, 0, false), (3, 1, true), (4, 0, false), (4, 2, true), (5, 0, true), (5, 2, true)]
    {
        let finding = ringkeep_model::altered::explore(size, hollow, has_trail, || ());
        println!("{size} seats, {hollow} hollow: {} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{size} seats, {hollow} hollow");
    }
}
