//! Every story, in one program, as each program takes long to link. A new file needs a line here.

mod ages;
mod altered;
mod altered_rosters;
mod bare_quorums;
mod bundles;
mod clauses;
mod copying;
mod dead_members;
mod dead_orderers;
mod deadlines;
mod edits;
mod erasing;
mod false_word;
mod few_copies;
mod found_seals;
mod full_nodes;
mod hosts;
mod hot_keys;
mod known_issues;
mod liars;
#[path = "long_runs/main.rs"]
mod long_runs;
#[path = "long_shots/main.rs"]
mod long_shots;
mod long_values;
mod lost_disks;
mod old_disks;
mod one_way_cuts;
#[path = "open_bugs/main.rs"]
mod open_bugs;
mod outdated;
mod reconciling;
mod regressions;
mod reverted_orderers;
#[path = "ring_clock/main.rs"]
mod ring_clock;
mod room;
mod rosters;
mod scan_turns;
mod scenarios;
mod seeds;
mod shared_checks;
mod shared_room;
mod slow_disks;
mod slow_lines;
mod snapshots;
mod sole_copies;
mod stalls;
mod storms;
mod trails;
mod twists;

#[test]
fn no_file_is_left_out() {
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests")).unwrap() {
        let line = format!("mod {};", entry.unwrap().path().file_stem().unwrap().display());
        assert!(line == "mod main;" || include_str!("main.rs").contains(&line), "add `{line}`");
    }
}
