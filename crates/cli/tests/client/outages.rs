//! Backups that are made while some range has no quorum.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use ringkeep_core::{Id, Span};
use ringkeep_json::{Check, IdSpan};
use serde_json::Value;

use crate::backups::{export, line};
use crate::pipes::run_piped;
use crate::ring::Ring;
use crate::shell::{Shell, records, sorted, wait_until};
use crate::stand_in::StandIn;

const LOST: Span = Span { first: Id(u128::MAX / 4), last: Id(u128::MAX / 2) };

fn id_of(line: &str) -> Id {
    Id::of_key(serde_json::from_str::<Value>(line).unwrap()["key"].as_str().unwrap().as_bytes())
}

fn outside<'a>(spans: &[Span], lines: &'a str) -> Vec<&'a str> {
    sorted(lines).into_iter().filter(|line| !spans.iter().any(|it| it.contains(id_of(line)))).collect()
}

fn missing(shell: &Shell, name: &str) -> Vec<Span> {
    let manifest: Value = serde_json::from_str(&shell.read(&format!("{name}.manifest"))).unwrap();
    let spans: Option<Vec<IdSpan>> = serde_json::from_value(manifest["missing"].clone()).unwrap();
    // That keeps earlier releases from taking it for whole.
    assert_eq!(manifest["format"], if spans.is_some() { 2 } else { 1 });
    spans.iter().flatten().map(|it| Span::new(it.first.0, it.last.0)).collect()
}

fn lose(node: &StandIn, span: Option<Span>) {
    let mut world = node.world();
    (world.lost_from, world.lost_to) = (span.map(|it| it.first), span.map(|it| it.last));
    world.names_its_loss = span.is_some();
}

fn loaded(count: usize) -> (StandIn, Shell, String) {
    let ((node, shell), input) = (StandIn::start(), records("k", count));
    shell.run_with_input("import --ignore-manifest", &input).exits(0);
    (node, shell, input)
}

#[test]
fn a_ring_with_a_range_that_has_no_quorum_is_backed_up_and_later_filled_in() {
    let (mut ring, input) = (Ring::start(5), records("k", 20_000));
    ring.shell.write("token", "confined-token prefix=k\n");
    ring.add(&[&format!("--token-file={}", ring.shell.path("token").display())]);
    ring.settle();
    ring.shell.run_with_input("import", &input).exits(0);
    let two_holders = |number| {
        let replicas = ring.nodes.locate(0, &format!("k{number}")).unwrap().replicas;
        let holders = replicas.iter().map(|it| ring.nodes.node_at(it.addr).unwrap());
        Vec::from_iter(holders.filter(|node| (1..5).contains(node)).take(2))
    };
    let dead = (0..20_000).map(two_holders).find(|it| it.len() == 2).unwrap();
    ring.nodes.kill_all(&dead);
    let mut lost = Vec::new();
    wait_until("the ring had mended what it can", || {
        let check: Check = serde_json::from_value(ring.shell.run("check --json").json()).unwrap();
        let now = Vec::from_iter(check.no_quorum.iter().flat_map(|it| Span::of_arc(it.start.0, it.end.0)));
        std::mem::replace(&mut lost, now) == lost && !lost.is_empty()
    });
    let (shell, began) = (&ring.shell, Instant::now());
    shell.run("export --out all --skip-unavailable").exits(4).says("no whole backup");
    // One page's deadline and one walk, where each of the dead ranges' lanes would take the former.
    assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
    let sound = outside(&lost, &input);
    assert!(sound.len() < 20_000 && sorted(&shell.read("all")) == sound);
    assert!(outside(&missing(shell, "all"), &input) == sound);
    let confined = format!("export --prefix k --skip-unavailable --token-file token --node {}", ring.http(5));
    assert!(shell.run(&confined).exits(4).text() == shell.read("all"));
    shell.run("verify all").exits(4).says("lacks");
    shell.run("diff all").exits(4).says("0 added, 0 changed, 0 deleted");

    dead.iter().for_each(|&node| ring.nodes.restart(node).unwrap());
    ring.settle();
    ring.shell.run("export --out all --skip-unavailable").exits(0).says("Filling in");
    assert!(sorted(&ring.shell.read("all")) == sorted(&input));
    ring.shell.run("verify all").exits(0);
}

#[test]
fn a_backup_that_lacks_a_span_never_passes_for_whole() {
    // With few records the span may have none, or all.
    for (count, lost) in [(3000, LOST), (0, LOST), (5, Span::ALL), (5, Span::point(Id::MIN))] {
        let (node, shell, input) = loaded(count);
        lose(&node, Some(lost));
        let printed = shell.run("export --skip-unavailable").exits(4).text();
        for name in ["all", "all.gz"] {
            shell.run(&format!("export --out {name} --skip-unavailable")).exits(4);
            assert_eq!(missing(&shell, name), [lost]);
        }
        assert_eq!(shell.read("all"), printed);
        assert_eq!(sorted(printed.trim()), outside(&[lost], &input));
        lose(&node, None);
        run_piped(&shell, "import --dry-run", &printed[..printed.len().min(4000)]).exits(4);
        for name in ["all", "all.gz"] {
            shell.run(&format!("verify {name}")).exits(4).says("which was unavailable");
            for command in ["import", "import --ignore-manifest", "import --dry-run", "diff"] {
                shell.run(&format!("{command} {name}")).exits(4).says("no whole backup");
            }
            assert_eq!(shell.run(&format!("diff --undo {name}")).exits(4).text(), "");
            fs::remove_file(shell.path(&format!("{name}.manifest"))).unwrap();
            shell.run(&format!("import {name}")).exits(4).says("left ranges out");
            shell.run(&format!("diff {name}")).exits(2).says("left ranges out");
            shell.run(&format!("verify {name}")).exits(4);
        }
    }
}

#[test]
fn a_lost_range_is_tried_only_until_the_ring_has_named_it() {
    let (node, shell, _) = loaded(3000);
    lose(&node, Some(Span::new(Id::MIN, LOST.last)));
    shell.run("export --retry-for 1").exits(2).says("--skip-unavailable");
    node.world().lost_pages = 0;
    shell.run("export --skip-unavailable").exits(4);
    assert_eq!(node.world().lost_pages, 1);
}

#[test]
fn a_span_that_fails_with_no_cause_is_left_out_only_once_patience_has_run_out() {
    let (node, shell, input) = loaded(3000);
    lose(&node, Some(LOST));
    node.world().hides_its_loss = true;
    let began = Instant::now();
    shell.run("export --out all --skip-unavailable --retry-for 2").exits(4);
    assert!(began.elapsed() > Duration::from_secs(2));
    assert_eq!(sorted(&shell.read("all")), outside(&missing(&shell, "all"), &input));
}

#[test]
fn a_backup_is_not_replaced_by_one_that_lacks_what_it_has() {
    let (node, shell, input) = loaded(3000);
    shell.run("export --out whole").exits(0);
    lose(&node, Some(LOST));
    shell.run("export --out whole --skip-unavailable").exits(2).says("last copy");
    shell.run("verify whole").exits(0);
    (0..2).for_each(|_| drop(shell.run("export --out all --skip-unavailable").exits(4)));
    lose(&node, Some(Span::new(LOST.last.next(), Id(u128::MAX / 8 * 5))));
    shell.run("export --out all --skip-unavailable").exits(2).says("last copy");
    assert_eq!(missing(&shell, "all"), [LOST]);

    lose(&node, None);
    shell.run_with_input("import", line("new", "1")).exits(0);
    let added = 3001 - outside(&[LOST], &input).len() as u64;
    assert_eq!(shell.run("export --out all --json").exits(0).json()["changes"]["added"], added);
    assert_eq!(shell.read("all"), shell.run("export").text());
}

#[test]
fn changes_delete_nothing_in_a_missing_span_and_later_ones_fill_it_in() {
    let (node, shell, _) = loaded(3000);
    lose(&node, Some(Span::new(Id(u128::MAX / 8 * 7), Id::MAX)));
    shell.run("export --out full --skip-unavailable").exits(4);
    lose(&node, None);
    shell.run("delete --prefix k1 --yes").exits(0);
    shell.run_with_input("import", records("new", 100)).exits(0);
    lose(&node, Some(LOST));
    shell.run("export --out monday --since full --skip-unavailable").exits(4);
    let changed = BTreeSet::from_iter(shell.read("monday").lines().map(id_of));
    assert!(changed.len() > 500 && changed.range(LOST.range()).next().is_none());
    assert_eq!(shell.run("verify monday --json").exits(4).json()["problems"].as_array().unwrap().len(), 1);

    lose(&node, None);
    shell.run("export --out tuesday --since monday --skip-unavailable").exits(0);
    shell.run("verify tuesday").exits(0);
    let now = export(&shell);
    node.world().records.clear();
    for (name, code) in [("full", 4), ("monday", 4), ("tuesday", 0)] {
        shell.run(&format!("import {name}")).exits(code);
    }
    assert_eq!(export(&shell), now);
}

#[test]
fn an_interrupted_export_keeps_its_missing_spans_only_if_they_are_still_allowed() {
    for (flag, code, words) in [(" --skip-unavailable", 4, "Carrying on"), ("", 0, "Starting over")] {
        let (node, shell, input) = loaded(3000);
        lose(&node, Some(LOST));
        node.world().forbidden_from = Some(Id(u128::MAX / 4 * 3));
        shell.run("export --out all --skip-unavailable").exits(2);
        lose(&node, None);
        node.world().forbidden_from = None;
        shell.run(&format!("export --out all{flag}")).exits(code).says(words);
        assert_eq!(missing(&shell, "all"), Vec::from_iter((code == 4).then_some(LOST)));
        assert_eq!(sorted(&shell.read("all")), outside(&missing(&shell, "all"), &input));
    }
}
