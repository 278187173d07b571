use ringkeep_model::recovery::{STORIES, explore};

#[test]
fn no_order_of_events_splits_a_recovery_or_makes_it_lose_what_it_need_not() {
    for story in STORIES {
        let finding = explore(*story, 2, || ());
        println!("{}: {} states", story.name, finding.states);
        assert_eq!(finding.fault, None, "{}", story.name);
        assert!(finding.is_complete, "{}", story.name);
    }
}

#[test]
fn a_cache_leaves_nothing_for_a_recovery_to_find_that_a_copy_would_not() {
    let finding = ringkeep_model::cache::explore(|| ());
    println!("cache: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
fn old_members_answer_through_no_node_that_has_heard_of_a_recovery() {
    let finding = ringkeep_model::tidings::explore(|| ());
    println!("tidings: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
fn one_disk_starts_no_word_of_a_recovery_and_a_restart_loses_none() {
    let finding = ringkeep_model::lore::explore(|| ());
    println!("lore: {} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}
