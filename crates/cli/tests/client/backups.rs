//! Backups of changes, manifests, and undoing damage.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ringkeep_core::{Checksum, Id};

use crate::chains::as_released;
use crate::ring::Ring;
use crate::shell::{Shell, records, sorted, wait_until};
use crate::stand_in::StandIn;

/// Passes connections on to `node`, and counts their bytes in both directions.
fn meter(node: String) -> (String, Arc<AtomicUsize>) {
    let (listener, total) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    let (address, count) = (listener.local_addr().unwrap().to_string(), Arc::clone(&total));
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(&node).unwrap();
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let count = Arc::clone(&count);
                std::thread::spawn(move || -> io::Result<()> {
                    let mut buffer = [0; 1 << 16];
                    while let len @ 1.. = from.read(&mut buffer)? {
                        count.fetch_add(len, Relaxed);
                        to.write_all(&buffer[..len])?;
                    }
                    Ok(())
                });
            }
        }
    });
    (address, total)
}

pub fn line(key: &str, value: &str) -> String {
    format!("{{\"key\":\"{key}\",\"value\":\"{value}\"}}\n")
}

pub fn export(shell: &Shell) -> String {
    shell.run("export").exits(0).records()
}

#[test]
fn a_backup_of_one_percent_of_changes_moves_under_five_percent_of_the_bytes() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    let lines = |step: usize, edition: usize| -> String {
        (0..10_000).step_by(step).map(|n| line(&format!("b/{n}"), &format!("{edition}{n:0499}"))).collect()
    };
    shell.run_with_input("import", lines(1, 1)).exits(0);
    let (node, moved) = meter(ring.http(1));
    shell.run(&format!("export --node {node} --out full")).exits(0);
    let whole = moved.swap(0, Relaxed);

    // Writing a record again with the same value is no change.
    shell.run_with_input("import", lines(7, 1) + &lines(100, 2) + &line("new", "1")).exits(0);
    shell.run("delete b/1").exits(0);
    let ran = shell.run(&format!("export --node {node} --out changes --since full")).exits(0);
    ran.says("1 added, 100 changed, 1 deleted, 9,899 unchanged");
    assert!(moved.load(Relaxed) < whole / 20, "{moved:?} of {whole}");

    let now = export(shell);
    shell.run("diff full --undo").exits(0).says(r#"{"key":"new","change":"deleted","if_version":"#);
    shell.run("delete --prefix b/ --yes").exits(0).says("9,999 keys");
    assert_eq!(export(shell), line("new", "1"));
    shell.run("import full").exits(0);
    shell.run("import changes").exits(0).says("1 deletion");
    assert_eq!(export(shell), now);
    let under = shell.run("export --prefix b/99").exits(0).text();
    assert_eq!(under.lines().count(), 111);
}

#[test]
fn a_chain_of_changes_leads_to_the_ring_whatever_changed() {
    let (node, shell) = StandIn::start();
    let mut random = fastrand::Rng::with_seed(1);
    shell.run("export --out 0.zst").exits(0);
    for (day, writes) in (1..).zip([6000, 0, 30, 3000, 1]) {
        let mut write = |_| match format!("k{}", random.u32(..9000)) {
            key if random.u8(..3) == 0 => format!("{{\"key\":\"{key}\",\"change\":\"deleted\"}}\n"),
            key => line(&key, &random.u8(..2).to_string()),
        };
        shell
            .run_with_input("import --ignore-base", (0..writes).map(&mut write).collect::<String>())
            .exits(0);
        shell.run(&format!("export --out {day}.zst --since {}.zst", day - 1)).exits(0);
        shell.run(&format!("diff {day}.zst")).exits(0);
    }
    let now = export(&shell);
    assert_eq!(shell.run("export --reuse 3.zst").exits(0).records(), now);
    node.world().records.clear();
    (0..=5).for_each(|day| drop(shell.run(&format!("import {day}.zst")).exits(0)));
    assert_eq!(export(&shell), now);

    shell.run("export --out 2.zst --since 5.zst").exits(2).says("of no use without");
    shell.run("export --out 2.zst").exits(2).says("3.zst can't be restored without it");
    shell.run("verify 5.zst").exits(0);
    shell.run("export --out 2.zst --allow-orphans").exits(0);
    shell.run("verify 5.zst").exits(4).says("has been replaced");
    shell.run("import 5.zst").exits(2).says("has been replaced");
    fs::remove_file(shell.path("5.zst.manifest")).unwrap();
    shell.run("export --since 5.zst").exits(2).says("manifest is missing");
}

#[test]
fn an_export_is_kept_while_changes_in_any_folder_build_on_it() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 10)).exits(0);
    shell.run("export --out full").exits(0);
    fs::create_dir(shell.path("nightly")).unwrap();
    shell.run("export --out nightly/monday --since full").exits(0);
    for way in ["", " --reuse full", " --reuse nightly/monday", " --allow-shrink --restart"] {
        shell.run(&format!("export --out full{way}")).exits(2).says("nightly/monday");
    }
    fs::remove_file(shell.path("nightly/monday")).unwrap();
    shell.run("export --out full --keys-only").exits(2).says("only keys");
    shell.run("export --out full --reuse full").exits(0);
}

#[test]
fn changes_go_only_onto_their_base() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", ["a", "b", "c"].map(|key| line(key, "1")).concat()).exits(0);
    shell.run("export --out full").exits(0);
    shell.run("delete --prefix c --yes").exits(0);
    shell.run("export --out monday --since full").exits(0);
    shell.run_with_input("import", line("a", "2") + &line("d", "2")).exits(0);
    shell.run("export --out tuesday --since monday").exits(0);
    std::os::unix::fs::symlink("tuesday", shell.path("latest")).unwrap();
    let now = export(&shell);

    node.world().records.clear();
    shell.run("import latest").exits(2).says("is missing. First import");
    assert!(node.world().records.is_empty());
    shell.run("import full").exits(0);
    shell.run("import tuesday").exits(2).says(r#""c" should have been deleted"#);
    shell.run("import monday").exits(0);
    (0..2).for_each(|_| drop(shell.run("import tuesday").exits(0)));
    assert_eq!(export(&shell), now);
    shell.run("import monday").exits(2).says(r#""a" has another value"#);

    shell.run_with_input("import", line("unrelated", "3")).exits(0);
    shell.run("import tuesday").exits(0);
    shell.run_with_input("import", line("b", "3")).exits(0);
    shell.run("import tuesday").exits(2).says("--ignore-base");
    shell.run("import tuesday --prefix a").exits(0);
    shell.run("import tuesday --ignore-base").exits(0);
}

#[test]
fn verify_passes_only_what_can_be_restored() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 2000)).exits(0);
    shell.run("export --out keys --keys-only").exits(0);
    shell.run("verify keys").exits(4).says("only keys");

    for part in 1..=2 {
        shell.run(&format!("export --out full{part} --part {part}/2")).exits(0);
    }
    shell.run("export --out quiet1.gz --since full1").exits(0);
    shell.run("verify full1 full2 quiet1.gz").exits(4).says("1 of 2 parts missing: 2");

    // With no manifest, a day with no changes looks like the export of an empty ring.
    shell.run("export --out later1.gz --since quiet1.gz").exits(0);
    shell.run("verify later1.gz full2").exits(0);
    fs::remove_file(shell.path("quiet1.gz.manifest")).unwrap();
    shell.run("verify later1.gz full2").exits(4).says("Is a manifest missing");
    shell.run("diff later1.gz --undo").exits(2).says("Is a manifest missing");
    as_released(&shell, "later1.gz");
    shell.run("verify later1.gz full2").exits(4).says("would restore 0");
    shell.run("diff later1.gz --undo").exits(2).says("would restore 0");

    shell.run("export --out all.csv --prefix k19").exits(0);
    shell.run("verify all.csv").exits(0).says("only of the keys under");
    node.world().records.clear();
    shell.run("import all.csv").exits(0).says("111 records");

    let mut manifest: serde_json::Value = serde_json::from_str(&shell.read("full2.manifest")).unwrap();
    manifest["seams"] = serde_json::json!([[7, 1]]);
    shell.write("full2.manifest", manifest.to_string());
    shell.run("verify full1 full2").exits(4).says("full2, line 1");
}

#[test]
fn an_export_does_not_carry_on_from_damaged_bytes() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 2000)).exits(0);
    node.world().lost_from = Some(Id(u128::MAX / 2));
    shell.run("export --out full --retry-for 1").exits(2);
    node.world().lost_from = None;
    shell.write("full.partial", shell.read("full.partial").replacen("00", "01", 1));
    shell.run("export --out full").exits(2).says("damaged; pass --restart");
}

#[test]
fn an_undo_spares_what_was_written_after_the_diff() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    let write = |keys: &[&str], value| {
        shell.run_with_input("import", keys.iter().map(|key| line(key, value)).collect::<String>()).exits(0);
    };
    write(&["spoilt", "spoilt-mended", "spoilt-dropped", "gone", "gone-mended"], "good");
    shell.run("export --out full").exits(0);
    write(&["spoilt", "spoilt-mended", "spoilt-dropped", "spam", "spam-mended"], "bad");
    shell.run("delete --prefix gone --yes").exits(0);
    shell.write("undo", shell.run("diff full --undo").exits(0).text());
    write(&["spoilt-mended", "gone-mended", "spam-mended"], "honest");
    shell.run("delete spoilt-dropped").exits(0);

    for _ in 0..2 {
        let ran = shell.run("import undo --json").exits(4).says(r#""spam-mended" has changed since"#);
        assert_eq!(ran.json()["outdated"], 4);
        let mended = ["gone-mended", "spam-mended", "spoilt-mended"].map(|key| line(key, "honest")).concat();
        assert_eq!(
            sorted(&export(shell)),
            sorted(&(mended + &line("gone", "good") + &line("spoilt", "good")))
        );
    }
}

#[test]
fn a_change_whose_fingerprint_collides_is_still_found() {
    let (_node, shell) = StandIn::start();
    let mut seen = std::collections::HashMap::new();
    let fingerprint = |n: u32| Checksum::of(Id::of_key(b"k"), n.to_string().as_bytes()).fingerprint();
    let (old, new) = (0..).find_map(|n| Some((seen.insert(fingerprint(n), n)?, n))).unwrap();
    shell.run_with_input("import", records("other", 10) + &line("k", &old.to_string())).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", line("k", &new.to_string())).exits(0);
    assert_eq!(shell.run("diff full").exits(4).text(), "changed k\n");
}

#[test]
fn an_interrupted_export_of_changes_carries_on() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 9000)).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", records("new", 500)).exits(0);
    shell.run("delete --prefix k1 --yes").exits(0);
    node.world().lost_from = Some(Id(u128::MAX / 2));
    shell.run("export --out changes --since full --retry-for 1").exits(2);
    node.world().lost_from = None;
    let ran = shell.run("export --out changes --since full").exits(0).says("Carrying on");
    ran.says("500 added, 0 changed, 1,111 deleted, 7,889 unchanged");
    assert_eq!(shell.read("changes"), shell.run("export --since full").exits(0).text());
    shell.run("verify changes").exits(0);
}

#[test]
fn a_cut_damaged_or_missing_part_is_noticed() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 300)).exits(0);
    (1..=3).for_each(|part| drop(shell.run(&format!("export --part {part}/3 --out p{part}")).exits(0)));
    shell.run("verify p1 p2 p3 p3.manifest").exits(0);
    shell.run("verify p1 p3").exits(4).says("1 of 3 parts missing: 2");
    shell.run("export --since p1 --part 2/3").exits(2).says("holds only part 1/3");
    shell.run("diff p1").exits(0);

    let whole = shell.read("p2");
    node.world().records.clear();
    for (text, fault) in
        [(&whole[..whole.find('\n').unwrap() + 1], "cut short"), (&whole.replace("00", "01"), "damaged")]
    {
        shell.write("p2", text);
        shell.run("verify p1 p2 p3").exits(4).says(fault);
        shell.run("import p2").exits(2).says(fault);
        shell.run("diff p2").exits(2).says(fault);
    }
    assert!(node.world().records.is_empty());
    shell.run("import p2 --ignore-manifest").exits(0);
}

#[test]
fn a_vandal_is_undone_by_prefix_or_only_where_records_are_missing() {
    let (_node, shell) = StandIn::start();
    let good = ["a/1", "a/2", "b/1", "b/2"].map(|key| line(key, "good")).concat();
    shell.run_with_input("import", &good).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", ["a/1", "b/1", "a/spam"].map(|key| line(key, "bad")).concat()).exits(0);
    shell.run_with_input("delete --from -", "a/2\r\nb/2\r\n").exits(0).says("2 keys");
    let report = shell.run("diff full --prefix a/").exits(4).text();
    assert_eq!(sorted(&report), ["added   a/spam", "changed a/1", "deleted a/2"]);

    let summary = shell.run("import full --prefix b/ --if-absent --json").exits(0).json();
    assert_eq!((&summary["existing"], &summary["passed_over"]), (&1.into(), &2.into()));
    shell.run_with_input("import", shell.run("diff full --prefix a/ --undo").exits(0).text()).exits(0);
    assert_eq!(shell.run("diff full").exits(4).text(), "changed b/1\n");

    shell.run("delete --prefix b/").exits(2).says("--yes");
    shell.run("delete --prefix= --yes").exits(2).says("every key");
    assert_eq!(shell.run("delete --prefix b/ --dry-run").exits(0).text().lines().count(), 2);
    assert_eq!(export(&shell).lines().count(), 4);
}

#[test]
fn a_restore_spreads_its_writes_over_the_ring_and_still_resumes() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 20_000)).exits(0);
    let whole = export(&shell);
    for name in ["all", "all.gz", "all.zst"] {
        shell.run(&format!("export --out {name}")).exits(0);
        node.world().records.clear();
        node.world().puts = 0;
        node.world().refuse_put = Some(|nth, _| (nth > 1000).then_some(403));
        shell.run(&format!("import {name}")).exits(3);
        let eighths: BTreeSet<u128> = node.world().records.keys().map(|id| id.0 >> 125).collect();
        assert_eq!(eighths.len(), 8);
        node.world().refuse_put = None;
        shell.run(&format!("import {name}")).exits(0).says("Carrying on").says("20,000 records");
        assert_eq!(export(&shell), whole);
    }
}

#[test]
fn a_restore_that_is_run_again_from_the_top_gives_the_same_ring() {
    let (node, shell) = StandIn::start();
    let edition = |value| (0..500).map(|n| line(&format!("k{n}"), value)).collect::<String>();
    shell.run_with_input("import", edition("sunday")).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", edition("monday")).exits(0);
    shell.run("delete --prefix k1 --yes").exits(0);
    shell.run("export --out monday --since full").exits(0);
    let monday = export(&shell);

    shell.run("import full").exits(0);
    node.world().refuse_put = Some(|_, put| (put.key.0 == "k7").then_some(503));
    shell.run("import monday --retry-for 1").exits(3);
    node.world().refuse_put = None;
    shell.run("import full").exits(0);
    shell.run("import monday").exits(0).says("Carrying on");
    assert_eq!(export(&shell), monday);
}

#[test]
fn a_restore_that_is_run_again_from_the_top_keeps_the_keys_that_came_back() {
    let (node, shell) = StandIn::start();
    let back = records("back", 200);
    shell.run_with_input("import", &back).exits(0);
    shell.run("export --out full").exits(0);
    shell.run("delete --prefix back --yes").exits(0);
    shell.run("export --out monday --since full").exits(0);
    shell.run_with_input("import", back + &line("new", "v") + &line("stuck", "v")).exits(0);
    shell.run("export --out tuesday --since monday").exits(0);

    node.world().records.clear();
    let restore_base = || ["full", "monday"].map(|name| shell.run(&format!("import {name}")).exits(0));
    restore_base();
    node.world().refuse_put = Some(|_, put| (put.key.0 == "stuck").then_some(503));
    shell.run("import tuesday --retry-for 2").exits(3);
    node.world().refuse_put = None;
    restore_base();
    // No file deletes this one, so somebody meant to.
    shell.run_with_input("delete --from -", "new").exits(0);
    assert_eq!(shell.run("import tuesday --json").exits(4).json()["outdated"], 1);
    assert_eq!(node.world().records.len(), 201);
    assert_eq!(node.value("new"), "");
}

/// Tuesday's file has stored all but its last key: it changes `changed`, and adds `back`, which Monday's deleted.
fn stopped_in_tuesday() -> (StandIn, Shell) {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", line("changed", "old") + &line("back", "v")).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("delete --from -", "back").exits(0);
    shell.run("export --out monday --since full").exits(0);
    shell
        .run_with_input("import", line("changed", "new") + &line("back", "v") + &line("stuck", "v"))
        .exits(0);
    shell.run("export --out tuesday --since monday").exits(0);
    node.world().records.clear();
    ["full", "monday"].iter().for_each(|name| drop(shell.run(&format!("import {name}")).exits(0)));
    node.world().refuse_put = Some(|_, put| (put.key.0 == "stuck").then_some(503));
    shell.run("import tuesday --checkpoint mark --retry-for 1").exits(3);
    node.world().refuse_put = None;
    (node, shell)
}

#[test]
fn changes_undo_no_edit_that_was_made_while_they_waited_for_a_killed_run() {
    let (node, shell) = stopped_in_tuesday();
    let mut saved: serde_json::Value = serde_json::from_str(&shell.read("mark")).unwrap();
    saved["state"]["doubt"]["secs"] = 10.into();
    shell.write("mark", saved.to_string());
    let mut command = shell.command(["import", "tuesday", "--checkpoint", "mark"]);
    let mut import = command.stderr(std::fs::File::create(shell.path("errors")).unwrap()).spawn().unwrap();
    wait_until("it waits", || shell.read("errors").contains("Waiting until"));
    node.world().records.get_mut(&ringkeep_core::Id::of_key(b"changed")).unwrap().value.bytes =
        "edited".into();
    assert_eq!((import.wait().unwrap().code(), node.value("changed")), (Some(2), "edited".into()));
}

#[test]
fn resumed_changes_leave_a_key_that_was_put_back_as_their_base_has_it() {
    let (node, shell) = stopped_in_tuesday();
    shell.run_with_input("delete --from -", "back").exits(0);
    shell.run_with_input("import", line("changed", "old")).exits(0);
    // None of these runs the restore again.
    for flag in ["--dry-run", "--if-absent", "--prefix other"] {
        shell.run(&format!("import monday {flag}")).exits(0);
    }
    assert_eq!(shell.run("import tuesday --checkpoint mark --json").exits(4).json()["outdated"], 2);
    assert_eq!(["back", "changed", "stuck"].map(|key| node.value(key)), ["", "old", "v"]);
}

#[test]
fn other_changes_to_the_same_base_leave_a_restore_able_to_run_again() {
    let (node, shell) = stopped_in_tuesday();
    ["full", "monday"].iter().for_each(|name| drop(shell.run(&format!("import {name}")).exits(0)));
    shell.run("export --out other --since monday").exits(0);
    shell.run("import other").exits(0);
    shell.run("import tuesday --checkpoint mark").exits(0);
    assert_eq!(["back", "changed", "stuck"].map(|key| node.value(key)), ["v", "new", "v"]);
}

#[test]
fn changes_are_written_again_only_by_the_run_that_follows_their_base() {
    let (node, shell) = stopped_in_tuesday();
    ["full", "monday"].iter().for_each(|name| drop(shell.run(&format!("import {name}")).exits(0)));
    node.world().refuse_put = Some(|_, put| (put.key.0 == "stuck").then_some(503));
    shell.run("import tuesday --checkpoint mark --retry-for 1").exits(3);
    node.world().refuse_put = None;
    assert_eq!(["back", "changed"].map(|key| node.value(key)), ["v", "new"]);
    shell.run_with_input("delete --from -", "back").exits(0);
    shell.run("import tuesday --checkpoint mark").exits(4);
    assert_eq!(["back", "stuck"].map(|key| node.value(key)), ["", "v"]);
}

#[test]
fn an_undo_under_if_absent_brings_back_what_was_deleted_after_the_diff() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.run_with_input("import", line("a", "good") + &line("b", "good")).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", line("a", "bad") + &line("b", "bad")).exits(0);
    shell.write("undo", shell.run("diff full --undo").exits(0).text());
    shell.run("delete a").exits(0);
    assert_eq!(shell.run("import undo --if-absent --json").exits(0).json()["existing"], 1);
    assert_eq!(sorted(&export(shell)), sorted(&(line("a", "good") + &line("b", "bad"))));
}

#[test]
fn changes_with_no_manifest_are_not_applied() {
    let (node, shell) = StandIn::start();
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", line("a", "1")).exits(0);
    shell.run("export --out monday.gz --since full").exits(0);
    node.world().records.clear();
    shell.write("monday.gz.manifest", "{");
    shell.run("import monday.gz --ignore-manifest").exits(2).says("--ignore-base");
    fs::remove_file(shell.path("monday.gz.manifest")).unwrap();
    shell.run("import monday.gz").exits(2).says("has no manifest");
    assert!(node.world().records.is_empty());
    shell.run("import monday.gz --ignore-base").exits(0);
    assert_eq!(export(&shell), line("a", "1"));
}

#[test]
fn an_empty_prefix_is_refused_by_every_command() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", line("a", "1")).exits(0);
    shell.run("export --out full").exits(0);
    for command in ["delete --from full", "import full", "diff full --undo", "export"] {
        shell.run(&format!("{command} --prefix=")).exits(2).says("every key");
    }
    assert_eq!(node.world().records.len(), 1);
}

#[test]
fn an_export_over_a_slow_line_ends() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 900)).exits(0);
    // Sixteen pages at once would each pass the timeout.
    node.world().page_time = std::time::Duration::from_millis(500);
    shell.run("export --out all --timeout 5 --retry-for 60").exits(0).says("900 records");
}

#[test]
fn a_count_resumes_from_its_checkpoint_and_from_no_other() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 900)).exits(0);
    let (count, half) = ("count --retry-for 2 --checkpoint mark", Id(u128::MAX / 2));
    node.world().lost_from = Some(half);
    shell.run(count).exits(2);
    shell.run(&format!("{count} --prefix k")).exits(2).says("another ring or prefix");
    // Only a count that resumes does without the first IDs.
    node.world().lost_from = Some(Id::MIN);
    node.world().lost_to = Some(Id::MIN);
    assert_eq!(shell.run(count).exits(0).text().trim(), "900");
    assert!(!shell.path("mark").exists());
    shell.write("mark", "some other file");
    shell.run(&format!("{count} --restart")).exits(2).says("not a checkpoint");
}

#[test]
fn count_gives_the_number_of_live_records() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.run_with_input("import", records("a", 3000) + &records("b", 70) + &line("gone", "1")).exits(0);
    shell.run("delete gone").exits(0);
    for (flags, said) in [("", "3070"), (" --prefix b", "70"), (" --prefix g --json", r#"{"records":0}"#)] {
        assert_eq!(shell.run(&format!("count{flags}")).exits(0).text().trim(), said);
    }
}

#[test]
fn a_long_export_is_restored_by_more_seams_than_an_earlier_release_is_shown() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 20_000)).exits(0);
    shell.run("export --out all.zst").exits(0);
    let manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(shell.path("all.zst.manifest")).unwrap()).unwrap();
    let [seams, fine_seams] = ["seams", "fine_seams"].map(|name| manifest[name].as_array().unwrap().len());
    assert!((16..32).contains(&seams) && fine_seams > 32, "{seams} and {fine_seams}");
    node.world().records.clear();
    shell.run("import all.zst").exits(0);
    shell.run("diff all.zst").exits(0).says("20,000 unchanged");
}

#[test]
fn a_deletion_obeys_the_condition_of_its_line() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.run_with_input("import", line("gone", "good")).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", line("spam", "bad") + &line("mended", "bad")).exits(0);
    shell.run("delete gone").exits(0);
    shell.write("undo", shell.run("diff full --undo").exits(0).text());
    let honest = line("mended", "honest") + &line("gone", "honest");
    shell.run_with_input("import", &honest).exits(0);
    shell.run("delete --from undo").exits(4).says("Deleted 1 key ");
    assert_eq!(sorted(&export(shell)), sorted(&honest));
}

#[test]
fn listed_keys_cannot_steer_a_terminal() {
    let (_node, shell) = StandIn::start();
    let record = line("a\u{9b}\u{7f}\u{202e}", "1");
    shell.write("in", &record);
    shell.run("import in").exits(0);
    assert_eq!(export(&shell), record);
    for command in ["export", "import --dry-run in", "delete --dry-run --prefix a"] {
        let mut on_terminal = std::process::Command::new("script");
        let command = format!("'{}' {command} --node {}", env!("CARGO_BIN_EXE_ringkeep"), shell.node);
        on_terminal.args(["-qec", &command, "/dev/null"]).current_dir(shell.path(""));
        crate::shell::Ran::of(&mut on_terminal).exits(0).says(r"a\u009b\u007f\u202e");
    }
}

#[test]
fn resumed_changes_leave_the_records_that_they_added_as_others_have_left_them() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", line("old", "sunday")).exits(0);
    shell.run("export --out full").exits(0);
    shell
        .run_with_input("import", ["old", "a", "b", "stuck"].map(|key| line(key, "monday")).concat())
        .exits(0);
    shell.run("export --out monday --since full").exits(0);
    node.world().records.clear();

    shell.run("import full").exits(0);
    node.world().refuse_put = Some(|_, put| (put.key.0 == "stuck").then_some(503));
    shell.run("import monday --retry-for 2").exits(3);
    node.world().refuse_put = None;
    shell.run_with_input("import", line("a", "edited")).exits(0);
    shell.run_with_input("delete --from -", "b").exits(0);
    shell.run("import full").exits(0);
    shell.run("import monday").exits(4).says("Left 2 keys");
    assert_eq!(["old", "a", "b", "stuck"].map(|key| node.value(key)), ["monday", "edited", "", "monday"]);
}
