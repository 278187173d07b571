//! A good backup is never replaced by a worse one.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};

use ringkeep_core::Id;

use crate::backups::line;
use crate::shell::{Shell, records, wait_until};
use crate::stand_in::StandIn;

fn with_backup(count: usize) -> (StandIn, Shell) {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", count)).exits(0);
    shell.run("export --out full").exits(0);
    (node, shell)
}

#[test]
fn a_base_that_was_named_through_a_link_is_kept() {
    let (_node, shell) = with_backup(10);
    fs::create_dir(shell.path("nightly")).unwrap();
    symlink("../full", shell.path("nightly/latest")).unwrap();
    shell.run("export --out nightly/monday --since nightly/latest").exits(0);
    shell.run("export --out full").exits(2).says("nightly/monday");
}

#[test]
fn a_part_that_a_crash_left_with_no_manifest_is_replaced_by_the_same_part_alone() {
    let (_node, shell) = with_backup(100);
    shell.run("export --part 1/2 --out p").exits(0);
    // Before and after the new file takes the name.
    for left in ["p.manifest.leaving", "p.manifest.partial"] {
        fs::rename(shell.path("p.manifest"), shell.path(left)).unwrap();
        shell.run("export --part 1/3 --out p").exits(2).says("only part 1/3");
        shell.run("export --part 1/2 --out p").exits(0);
        assert!(shell.path("p.manifest").exists() && !shell.path(left).exists());
    }
}

#[test]
fn exports_that_start_together_each_protect_their_base() {
    let (_node, shell) = with_backup(10);
    std::thread::scope(|scope| {
        for number in 0..16 {
            fs::create_dir(shell.path(&format!("to{number}"))).unwrap();
            let shell = &shell;
            scope.spawn(move || shell.run(&format!("export --out to{number}/monday --since full")).exits(0));
        }
    });
    let refusal = shell.run("export --out full").exits(2).errors();
    assert_eq!(refusal.matches("/monday").count(), 16, "{refusal}");
}

/// A backup with changes in another folder, less the mark that says so, and where that was.
fn unmarked() -> (StandIn, Shell, std::path::PathBuf) {
    let (node, shell) = with_backup(10);
    fs::create_dir(shell.path("nightly")).unwrap();
    shell.run("export --out nightly/monday --since full").exits(0);
    let mut files = fs::read_dir(shell.path("")).unwrap().flatten();
    let mark =
        files.find(|file| file.file_name().to_string_lossy().starts_with(".ringkeep-changes")).unwrap();
    fs::remove_file(mark.path()).unwrap();
    (node, shell, mark.path())
}

#[test]
fn no_changes_are_made_from_a_base_whose_mark_fails() {
    let (_node, shell, mark) = unmarked();
    fs::create_dir(mark).unwrap();
    shell.run("export --out nightly/tuesday --since full").exits(2).says("can't be marked");
    shell.run("export --out nightly/tuesday --since full --allow-orphans").exits(0).says("Take care");
}

#[test]
fn changes_on_a_disk_that_is_away_protect_their_base_and_deleted_ones_do_not() {
    let (_node, shell) = with_backup(10);
    fs::create_dir(shell.path("disk")).unwrap();
    shell.run("export --out disk/monday --since full").exits(0);
    fs::rename(shell.path("disk"), shell.path("away")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
    fs::create_dir(shell.path("disk")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
    (0..2).for_each(|_| drop(shell.run("export --out unrelated").exits(0)));

    fs::rename(shell.path("away"), shell.path("disk")).unwrap();
    fs::remove_file(shell.path("disk/monday")).unwrap();
    shell.run("export --out full").exits(0);
}

#[test]
fn a_disk_does_not_answer_for_another_that_shares_its_mount_point() {
    let (_node, shell) = with_backup(10);
    for disk in ["a", "b"] {
        fs::create_dir(shell.path("usb")).unwrap();
        shell.run("export --out usb/monday --since full").exits(0);
        fs::rename(shell.path("usb"), shell.path(disk)).unwrap();
    }
    fs::remove_file(shell.path("b/monday")).unwrap();
    fs::rename(shell.path("b"), shell.path("usb")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
}

#[test]
fn an_earlier_clone_of_a_disk_does_not_answer_for_it() {
    let (_node, shell) = with_backup(10);
    let names = |folder| fs::read_dir(shell.path(folder)).unwrap().map(|file| file.unwrap().file_name());
    let swap = |out, into| {
        fs::rename(shell.path("usb"), shell.path(out)).unwrap();
        fs::rename(shell.path(into), shell.path("usb")).unwrap();
    };
    ["usb", "clone"].iter().for_each(|folder| fs::create_dir(shell.path(folder)).unwrap());
    shell.run("export --out usb/monday --since full").exits(0);
    fs::remove_file(shell.path("usb/monday")).unwrap();
    for name in names("usb") {
        fs::copy(shell.path("usb").join(&name), shell.path("clone").join(&name)).unwrap();
    }
    shell.run("export --out usb/tuesday --since full").exits(0);
    assert_eq!(names("usb").filter(|name| name.to_string_lossy().starts_with(".ringkeep")).count(), 1);

    swap("first", "clone");
    shell.run("export --out full").exits(2).says("not mounted");
    shell.run("export --out usb/wednesday --since full").exits(0);
    fs::remove_file(shell.path("usb/wednesday")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
}

#[test]
fn a_clone_from_during_an_export_does_not_answer_for_its_disk() {
    let (node, shell) = with_backup(10);
    let names = || fs::read_dir(shell.path("usb")).unwrap().map(|file| file.unwrap().file_name());
    ["usb", "clone"].iter().for_each(|folder| fs::create_dir(shell.path(folder)).unwrap());
    let pages = node.world().pages;
    node.world().lost_from = Some(ringkeep_core::Id::MIN);
    let mut export = shell.spawn("export --out usb/monday --since full");
    crate::shell::wait_until("it lists", || node.world().pages > pages);
    for token in names().filter(|name| name.to_string_lossy().starts_with(".ringkeep")) {
        fs::write(shell.path("clone").join(token), "").unwrap();
    }
    node.world().lost_from = None;
    assert!(export.wait(std::time::Duration::from_secs(90)).unwrap().success());
    fs::rename(shell.path("usb"), shell.path("first")).unwrap();
    fs::rename(shell.path("clone"), shell.path("usb")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
}

#[test]
fn another_disk_does_not_answer_for_one_that_a_release_listed() {
    let (_node, shell, _) = unmarked();
    shell.write(".ringkeep-changes", serde_json::json!([shell.path("nightly")]).to_string());
    fs::rename(shell.path("nightly"), shell.path("away")).unwrap();
    fs::create_dir(shell.path("nightly")).unwrap();
    shell.write("nightly/other", "");
    shell.run("export --out full").exits(2).says("off the list");
    shell.run("export --out new").exits(0);
    // A shell has emptied a streamed export by now, so a refusal would save nothing.
    shell.write("streamed", "");
    (0..2).for_each(|_| drop(shell.run("export --manifest streamed.manifest").exits(0)));
    shell.write(".ringkeep-changes", "[]");
    shell.run("export --out full").exits(0);
}

#[test]
fn the_folders_that_a_release_listed_are_still_searched() {
    let (_node, shell, _) = unmarked();
    shell.write(".ringkeep-changes", serde_json::json!([shell.path("nightly")]).to_string());
    shell.run("export --out full").exits(2).says("nightly/monday");
}

#[test]
fn changes_of_a_release_on_a_disk_that_is_away_protect_their_base() {
    let (_node, shell, _) = unmarked();
    shell.write(".ringkeep-changes", serde_json::json!([shell.path("nightly")]).to_string());
    fs::rename(shell.path("nightly"), shell.path("away")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
    fs::create_dir(shell.path("nightly")).unwrap();
    shell.run("export --out full").exits(2).says("not mounted");
    shell.run("export --out full --allow-orphans").exits(0);
}

#[test]
fn a_base_is_kept_while_changes_are_made_from_it_or_else_they_fail() {
    let ((node, shell), (other, elsewhere)) = (with_backup(300), with_backup(299));
    for (flag, weekly, nightly) in [("", 2, 0), (" --allow-orphans", 0, 2)] {
        node.world().lost_from = Some(Id::MIN);
        std::thread::scope(|scope| {
            let changes = scope.spawn(|| shell.run("export --out monday --since full"));
            wait_until("the changes were begun", || shell.path("monday.partial").exists());
            let whole = shell.run(&format!("export --out full --node {}{flag}", elsewhere.node));
            node.world().lost_from = None;
            whole.exits(weekly);
            changes.join().unwrap().exits(nightly);
        });
        assert_eq!(fs::remove_file(shell.path("monday")).is_ok(), nightly == 0);
    }
    drop(other);
}

#[test]
fn a_backup_is_not_replaced_by_keys_changes_or_a_share_of_it() {
    let (_node, shell) = StandIn::start();
    let index = |value| (0..100).map(|n| line(&format!("isbn/978014143{n:04}"), value)).collect::<String>();
    shell.run_with_input("import", index("1") + &line("other", "1")).exits(0);
    shell.run("export --out old").exits(0);
    shell.run_with_input("import", index("2")).exits(0);
    shell.write("bare", shell.run("export").exits(0).text());
    shell.run("export --out full").exits(0);
    for name in ["bare", "full"] {
        let before = shell.read(name);
        for flags in ["--keys-only", "--since old", "--prefix isbn/"] {
            shell.run(&format!("export --out {name} {flags}")).exits(2).says("--allow-shrink");
        }
        assert_eq!(shell.read(name), before);
    }
    (0..2).for_each(|_| drop(shell.run("export --out changes --since old").exits(0)));
    shell.run("export --out changes --keys-only").exits(2).says("only keys");
    shell.run("delete --prefix isbn/ --yes").exits(0);
    shell.run("export --out changes --since old").exits(2).says("leave 1 record");
}

#[test]
fn a_manifest_that_is_still_needed_is_not_overwritten() {
    let (_node, shell) = with_backup(10);
    shell.run("export --since full --manifest full.manifest").exits(2).says("still needed");
    shell.run("export --since full --out monday").exits(0);
    shell.run("export --keys-only --manifest full.manifest").exits(2).says("still needed");
    shell.run("export --manifest full").exits(2).says("not a manifest");
    shell.run("import full --restart --checkpoint full").exits(2).says("not a checkpoint");
    shell.run("verify monday").exits(0);
    (0..2).for_each(|_| drop(shell.run("export --manifest piped.manifest").exits(0)));
}

/// Holds an export up in the middle, until `damage` has succeeded with one of the files that it has open.
fn export_with_damage(damage: impl Fn(&str, &File) -> bool) {
    let (node, shell) = with_backup(2000);
    let good = shell.read("full");
    node.world().lost_from = Some(Id(u128::MAX / 4));
    node.world().lost_to = Some(Id(u128::MAX / 2));
    let mut export =
        shell.command(["export", "--out", "full"]).stderr(std::process::Stdio::null()).spawn().unwrap();
    wait_until("a file was damaged", || {
        fs::read_dir(format!("/proc/{}/fd", export.id())).unwrap().flatten().any(|open| {
            let name = fs::read_link(open.path()).ok().filter(|name| name.starts_with(shell.path("")));
            let file =
                name.as_ref().and_then(|_| File::options().read(true).write(true).open(open.path()).ok());
            name.zip(file).is_some_and(|(name, file)| damage(&name.to_string_lossy(), &file))
        })
    });
    node.world().lost_from = None;
    assert_eq!(export.wait().unwrap().code(), Some(2));
    assert_eq!(shell.read("full"), good);
    shell.run("export --out full").exits(0);
    assert_eq!(shell.read("full"), good);
}

/// Changes the value of the first line, if its ID is at least `from`.
fn spoil(file: &File, from: Id) -> bool {
    let mut head = [0; 100];
    let key = file.read_exact_at(&mut head, 0).ok().and_then(|()| head.split(|&byte| byte == b'"').nth(3));
    key.is_some_and(|key| Id::of_key(key) >= from) && file.write_all_at(b"7", 50).is_ok()
}

#[test]
fn damage_to_a_nameless_file_does_not_go_into_the_backup() {
    export_with_damage(|name, file| name.ends_with("(deleted)") && spoil(file, Id(u128::MAX / 2)));
}

#[test]
fn damage_to_the_partial_file_does_not_replace_the_backup() {
    export_with_damage(|name, file| name.ends_with(".partial") && spoil(file, Id::MIN));
}

#[test]
fn an_export_replaces_neither_a_link_nor_a_larger_part() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 600)).exits(0);
    shell.run("export --out part --part 2/4").exits(0);
    shell.run("export --out part --part 2/6").exits(2).says("--allow-shrink");
    std::os::unix::fs::symlink("part", shell.path("link")).unwrap();
    shell.run("export --out link").exits(2).says("symbolic link");
}

#[test]
fn changes_that_were_piped_or_packed_keep_their_base() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 9)).exits(0);
    shell.run("export --out all").exits(0);
    shell.run_with_input("import", records("new", 1)).exits(0);
    shell.run("export --since all --manifest monday.manifest").exits(0);
    shell.run("export --out all").exits(2).says("monday.manifest");
    std::fs::remove_file(shell.path("monday.manifest")).unwrap();

    shell.run("export --since all --out tuesday").exits(0);
    std::fs::rename(shell.path("tuesday"), shell.path("tuesday.gpg")).unwrap();
    shell.run("export --out all").exits(2).says("tuesday.manifest");
    std::fs::remove_file(shell.path("tuesday.gpg")).unwrap();
    shell.run("export --out all").exits(0);
}

/// Release 0.3.0 refuses a line with any field that it does not know.
#[test]
fn an_exported_set_has_a_field_that_plain_records_lack() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", "{\"key\":\"a\",\"value\":{\"set_members\":[\"1\"]}}\n").exits(0);
    shell.run("export --out all").exits(0);
    let line = shell.read("all");
    assert_eq!(line.trim(), r#"{"key":"a","value":{"set_members":["1"]},"is_set":true}"#);
    shell.run("verify all").exits(0);
    shell.run_with_input("import", r#"{"key":"a","value":"text"}"#).exits(0);
    shell.run("import all").exits(0);
    shell.run("export --out again").exits(0);
    assert_eq!(shell.read("again"), line);
}

#[test]
fn only_an_export_that_covers_a_backup_replaces_it() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("book/", 200) + &records("film/", 200)).exits(0);
    for (old, other) in
        [("--part 1/4", "--part 2/4"), ("--prefix book/", "--prefix film/"), ("--part 1/2", "--prefix film/")]
    {
        shell.run(&format!("export --out kept {old} --allow-shrink")).exits(0);
        let before = shell.read("kept");
        shell.run(&format!("export --out kept {other}")).exits(2).says("--allow-shrink");
        assert_eq!(shell.read("kept"), before);
        shell.run("export --out kept").exits(0);
    }
}

#[test]
fn a_chain_holds_together_when_a_file_is_moved_and_linked_to() {
    for moved in ["full", "monday"] {
        let (_node, shell) = with_backup(10);
        shell.run("export --out monday --since full").exits(0);
        fs::create_dir(shell.path("disk")).unwrap();
        for name in [moved, &format!("{moved}.manifest")] {
            fs::rename(shell.path(name), shell.path(&format!("disk/{name}"))).unwrap();
        }
        symlink(format!("disk/{moved}"), shell.path(moved)).unwrap();
        shell.run("verify monday").exits(0);
        shell.run("export --out full").exits(2).says("monday can't be restored");
    }
}

#[test]
fn an_unfinished_export_behind_a_link_takes_no_backups_place() {
    let (_node, shell) = with_backup(10);
    shell.write("moved", "");
    symlink("moved", shell.path("full.partial")).unwrap();
    shell.run("export --out full").exits(2).says("symbolic link");
    assert!(!shell.path("full").is_symlink());
}
