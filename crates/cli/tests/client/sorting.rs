//! An import sends a long input in another order than it reads it.

use std::collections::BTreeSet;
use std::io::Write;

use ringkeep_core::Id;
use ringkeep_load::ring::Process;

use crate::shell::{Shell, wait_until};
use crate::stand_in::StandIn;

const KEYS: usize = 30_000;

/// The keys that end in 00 come again at the end.
fn catalog() -> String {
    let line = |key: usize, value: &str| format!("{{\"key\":\"k{key}\",\"value\":\"{value}\"}}\n");
    let again = (0..KEYS).step_by(100).map(|key| line(key, "last"));
    (0..KEYS).map(|key| line(key, "first")).chain(again).collect()
}

fn assert_holds_catalog(node: &StandIn, repeated: &str) {
    for key in 0..KEYS {
        assert_eq!(node.value(&format!("k{key}")), if key % 100 == 0 { repeated } else { "first" }, "k{key}");
    }
}

/// Stops an import in the middle of a sorted pile, and returns a key that it has stored.
fn stop_midway(node: &StandIn, shell: &Shell, line: &str) -> String {
    shell.write("in", catalog());
    node.world().refuse_put = Some(|nth, _| (nth > KEYS / 2).then_some(400));
    shell.run_with_input(line, catalog()).exits(3).says("Stopped");
    let mut world = node.world();
    world.refuse_put = None;
    let is_held = |key: &usize| world.records.contains_key(&Id::of_key(format!("k{key}").as_bytes()));
    assert!(!(0..KEYS / 2).all(|key| is_held(&key)), "it kept the input's order");
    format!("k{}", (1..KEYS).rev().filter(|key| key % 100 != 0).find(is_held).unwrap())
}

#[test]
fn a_keys_last_line_wins_or_its_first_if_absent() {
    for (line, winner) in [("import in", "last"), ("import in --if-absent", "first")] {
        let (node, shell) = StandIn::start();
        shell.write("in", catalog());
        shell.run(line).exits(0);
        assert_holds_catalog(&node, winner);
    }
}

#[test]
fn a_restore_sends_full_bundles_to_many_ranges_at_once_and_resumes() {
    // Each of the 256 arcs has three turns of 16 records.
    let ((node, shell), value) = (StandIn::start(), "v".repeat(4000));
    let line = |key| format!("{{\"key\":\"k{key}\",\"value\":\"{value}\"}}\n");
    shell.run_with_input("import", String::from_iter((0..12_000).map(line))).exits(0);
    shell.run("export --out all.zst").exits(0);
    std::fs::copy(shell.path("all.zst"), shell.path("bare.zst")).unwrap();
    for restore in ["import all.zst", "import bare.zst"] {
        let mut world = node.world();
        (world.records, world.puts) = Default::default();
        world.refuse_put = Some(|nth, _| (nth > 1000).then_some(400));
        drop(world);
        shell.run(restore).exits(3);
        let arcs = BTreeSet::from_iter(node.world().records.keys().map(|id| id.0 >> 120)).len();
        assert!((48..96).contains(&arcs), "{restore}: the first thousand records went to {arcs} arcs");
        node.world().refuse_put = None;
        shell.run(restore).exits(0);
        assert!((0..12_000).all(|key| node.value(&format!("k{key}")) == value));
    }
}

#[test]
fn an_import_resumes_within_a_sorted_pile_and_undoes_no_edit() {
    for line in ["import in", "import --checkpoint mark"] {
        let (node, shell) = StandIn::start();
        let key = stop_midway(&node, &shell, line);
        let put = |value| shell.run_with_input("import", format!("key,value\n{key},{value}")).exits(0);
        put("edited");
        shell.run_with_input(line, catalog()).exits(4).says("Left 1 key as the ring has");
        assert_eq!(node.value(&key), "edited");
        put("first");
        assert_holds_catalog(&node, "last");
    }
}

#[test]
fn a_killed_import_writes_only_the_line_of_a_sorted_pile_that_it_has_not_stored() {
    let (node, shell) = StandIn::start();
    shell.write("in", catalog());
    node.world().refuse_put = Some(|_, put| (put.key.0 == "k12345").then_some(503));
    let import = shell.spawn("import in --checkpoint mark");
    wait_until("progress was saved", || {
        let saved = std::fs::read(shell.path("mark")).unwrap_or_default();
        let state = &serde_json::from_slice::<serde_json::Value>(&saved).unwrap_or_default()["state"];
        state["read"]["records"] == KEYS + KEYS / 100 && state["gaps"].as_array().unwrap().len() == 1
    });
    drop(import);
    node.world().refuse_put = None;
    node.world().puts = 0;
    shell.run("import in --checkpoint mark").exits(0).says("Carrying on after 30,299 records");
    assert_eq!(node.world().puts, 1);
    assert_holds_catalog(&node, "last");
}

#[test]
fn a_repeated_key_whose_lines_are_in_doubt_gets_its_last() {
    let ((node, shell), line) = (StandIn::start(), "import in --checkpoint mark");
    stop_midway(&node, &shell, line);
    let mut saved: serde_json::Value = serde_json::from_str(&shell.read("mark")).unwrap();
    saved["state"]["reach"] = (KEYS + KEYS / 100).into();
    shell.write("mark", saved.to_string());
    shell.run(line).exits(0);
    assert_holds_catalog(&node, "last");
}

#[test]
fn a_pipe_that_differs_anywhere_in_an_unfinished_pile_is_refused() {
    let (node, shell) = StandIn::start();
    let key = stop_midway(&node, &shell, "import --checkpoint mark");
    let (held, place) = (node.world().records.len(), catalog().find(&format!("\"{key}\"")).unwrap());
    let cut = catalog()[..place - "{\"key\":".len()].to_string();
    for other in [catalog().replace(&format!("\"{key}\""), "\"other\""), cut] {
        shell.run_with_input("import --checkpoint mark", other).exits(2).says("does not begin like");
        assert!(node.value("other").is_empty() && node.world().records.len() >= held);
    }
    shell.run_with_input("import --checkpoint mark", catalog()).exits(0);
    assert_holds_catalog(&node, "last");
}

#[test]
fn a_pipe_that_falls_silent_has_all_its_lines_stored() {
    let ((node, shell), (reader, mut writer)) = (StandIn::start(), std::io::pipe().unwrap());
    let mut command = shell.command(["import"]);
    command.stdin(reader);
    let _import = Process::spawn(command).unwrap();
    writer.write_all(catalog().as_bytes()).unwrap();
    let is_stored =
        |key: usize| node.value(&format!("k{key}")) == if key.is_multiple_of(100) { "last" } else { "first" };
    wait_until("every line was stored", || (0..KEYS).all(is_stored));
}
