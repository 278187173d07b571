//! No import undoes an edit that came after its own write, or after its diff.

use std::fs::{self, File};

use crate::pipes::run_piped;
use crate::ring::Ring;
use crate::shell::{Ran, Shell, records, wait_until};
use crate::stand_in::StandIn;

/// Kills a piped import that has stored `key`. It leaves the checkpoint from before the lines of `rest`.
fn kill_import(shell: &Shell, line: &str, [start, rest]: [&str; 2], key: &str) {
    use std::io::Write;
    let (reader, mut writer) = std::io::pipe().unwrap();
    let mut command = shell.command(line.split(' '));
    command.stdin(reader);
    let import = ringkeep_load::ring::Process::spawn(command).unwrap();
    writer.write_all(start.as_bytes()).unwrap();
    let mut saved = serde_json::Value::Null;
    wait_until("progress was saved", || {
        saved = serde_json::from_slice(&fs::read(shell.path("mark")).unwrap_or_default()).unwrap_or_default();
        saved["state"]["mark"]["records"] == start.lines().count()
    });
    writer.write_all(rest.as_bytes()).unwrap();
    wait_until("the key was stored", || !shell.run(&format!("get {key}")).text().is_empty());
    shell.run_with_input(line, start).exits(2).says("another run of this command");
    drop(import);
    saved["state"]["doubt"]["secs"] = 0.into();
    shell.write("mark", saved.to_string());
}

fn lines(pairs: &[(&str, &str)]) -> String {
    pairs
        .iter()
        .map(|(key, value)| format!("{}\n", serde_json::json!({ "key": key, "value": value })))
        .collect()
}

#[test]
fn a_killed_import_undoes_no_edit_of_lines_that_its_checkpoint_lacks() {
    let Ring { shell, nodes: _nodes } = &Ring::start(3);
    for (key, edit, left) in [("a", "put a edited", "edited"), ("b", "delete b", "")] {
        let (line, start, rest) = ("import --checkpoint mark", records("k", 3), lines(&[(key, "1")]));
        kill_import(shell, line, [&start, &rest], key);
        shell.run(edit).exits(0);
        let unsent = format!("unsent-{key}");
        let input = start + &rest + &lines(&[(&unsent, "1"), (&unsent, "2")]);
        shell.run_with_input(line, input).exits(4).says("line 4 is left out");
        assert_eq!(shell.run(&format!("get {key}")).text(), left);
        assert_eq!(shell.run(&format!("get {unsent}")).text(), "2");
    }
}

#[test]
fn collecting_names_a_missing_member_and_a_key_that_is_no_set() {
    let Ring { shell, nodes: _nodes } = &Ring::start(3);
    let (line, start) = ("import --collect --checkpoint mark", lines(&[("a", "1"), ("a", "2")]));
    kill_import(shell, line, [&start, ""], "a");
    shell.run_with_input("import", r#"{"key":"a","value":{"set_members":["2"]}}"#).exits(0);
    shell.run_with_input(line, start).exits(4).says("line 1 is left out");

    shell.run("put plain value").exits(0);
    let input = lines(&[("plain", "1"), ("b", "1")]);
    shell.run_with_input(line, input).exits(4).says("line 1 is bad: \"plain\"");
    assert_eq!(shell.run("get b").text(), "1\n");
}

#[test]
fn an_undo_file_brings_back_no_record_that_was_deleted_after_the_diff() {
    let Ring { shell, nodes: _nodes } = &Ring::start(3);
    shell.run_with_input("import", records("k", 2)).exits(0);
    shell.run("export --out all").exits(0);
    shell.run("delete --prefix k --yes").exits(0);
    shell.write("undo", shell.run("diff all --undo").exits(0).bytes());
    shell.run("put k0 again").exits(0);
    shell.run("delete k0").exits(0);
    shell.run("import undo").exits(4).says("\"k0\" is missing, but either it was deleted again");
    shell.run("get k0").exits(1);
    shell.run("get k1").exits(0);
}

#[test]
fn an_import_that_cannot_print_its_summary_has_not_failed() {
    let (_node, shell) = StandIn::start();
    shell.write("in", records("k", 2));
    let full = File::options().write(true).open("/dev/full").unwrap();
    Ran::of(shell.command(["import", "in"]).stdout(full)).exits(0).says("can't be printed");
}

#[test]
fn a_key_that_holds_an_earlier_line_in_doubt_may_have_been_edited() {
    let Ring { shell, nodes: _nodes } = &Ring::start(3);
    let (line, start) = ("import --checkpoint mark", records("k", 1));
    let rest = lines(&[("copy", "on shelf"), ("copy", "lent")]);
    kill_import(shell, line, [&start, &rest], "copy");
    shell.run_with_input("import", lines(&[("copy", "on shelf")])).exits(0);
    shell.run_with_input(line, start + &rest).exits(4).says("line 3 is left out");
    assert_eq!(shell.run("get copy").text(), "on shelf");
}

/// Leaves the checkpoint of a run that was killed with every line in doubt.
fn put_in_doubt(node: &StandIn, shell: &Shell, line: &str) {
    node.world().refuse_put = Some(|_, _| Some(400));
    shell.run(line).says("Stopped");
    node.world().refuse_put = None;
    let mut saved: serde_json::Value = serde_json::from_str(&shell.read("mark")).unwrap();
    saved["state"]["reach"] = 10_000.into();
    shell.write("mark", saved.to_string());
}

#[test]
fn a_change_in_doubt_leaves_a_key_that_holds_the_value_of_its_base() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", lines(&[("a", "old")])).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", lines(&[("a", "new")])).exits(0);
    shell.run("export --out monday --since full").exits(0);
    shell.run("import full").exits(0);
    put_in_doubt(&node, &shell, "import monday --checkpoint mark");
    shell.run("import monday --checkpoint mark").exits(4).says("line 1 is left out");
    assert_eq!(node.value("a"), "old");
}

#[test]
fn a_missing_key_that_the_ring_cannot_vouch_for_is_not_said_to_exist() {
    let (node, shell) = StandIn::start();
    shell.write("in", records("k", 2));
    let line = "import in --if-absent --checkpoint mark --json";
    put_in_doubt(&node, &shell, line);
    shell.run_with_input("import", lines(&[("k0", "other")])).exits(0);
    node.world().horizon = 2;
    let summary = shell.run(line).exits(4).says("line 2 is left out").json();
    assert_eq!([&summary["existing"], &summary["outdated"]], [1, 1]);
}

fn undo_a_delete(node: &StandIn, shell: &Shell) -> Ran {
    shell.run_with_input("import", records("k", 1)).exits(0);
    shell.run("export --out all").exits(0);
    node.world().records.clear();
    shell.run_with_input("import", shell.run("diff all --undo").exits(0).bytes())
}

#[test]
fn an_undo_file_claims_no_change_where_the_ring_cannot_tell() {
    let (node, shell) = StandIn::start();
    node.world().horizon = 2;
    undo_a_delete(&node, &shell).exits(4).says("can no longer tell").says("make a new undo file");
}

#[test]
fn an_undo_file_undoes_a_delete_that_a_rounded_cursor_lies_before() {
    let (node, shell) = StandIn::start();
    node.world().deletion = Some(("k0", 5));
    undo_a_delete(&node, &shell).exits(0);
    assert_eq!(node.world().records.len(), 1);
}

#[test]
fn a_pipe_that_ends_early_keeps_its_checkpoint() {
    for (tail, code) in [("", 0), ("{\"key\":", 4)] {
        let (node, shell) = StandIn::start();
        run_piped(&shell, "import --checkpoint mark", records("k", 1) + tail).exits(code);
        shell.run_with_input("import", lines(&[("k0", "edited")])).exits(0);
        run_piped(&shell, "import --checkpoint mark", records("k", 2)).exits(4).says("line 1 is left out");
        assert_eq!(node.value("k0"), "edited");
        assert_eq!(node.world().records.len(), 2);
    }
}

#[test]
fn every_change_to_a_checkpoint_is_synced_with_its_folder() {
    let (_node, shell) = StandIn::start();
    shell.write("in", records("k", 1));
    fs::create_dir(shell.path("state")).unwrap();
    let mut command = std::process::Command::new("strace");
    command.args(["-yo", "calls", "-e", "trace=/^rename,/^unlink,fsync", env!("CARGO_BIN_EXE_ringkeep")]);
    command.args(["import", "in", "--checkpoint", "state/mark", "--node", &shell.node]);
    Ran::of(command.current_dir(shell.path("")).env("HOME", shell.path(""))).exits(0);
    let calls = shell.read("calls");
    let changes = calls.lines().zip(calls.lines().skip(1)).filter(|(call, _)| call.contains("state/mark\""));
    let synced =
        Vec::from_iter(changes.map(|(_, next)| next.starts_with("fsync") && next.contains("/state>")));
    assert!(synced.len() > 2 && !synced.contains(&false), "{calls}");
}

#[test]
fn an_undo_file_of_a_ring_with_no_feed_brings_records_back_only_if_told_to() {
    let (node, shell) = StandIn::start();
    node.world().has_no_feed = true;
    undo_a_delete(&node, &shell).exits(4).says("pass --if-absent");
    assert!(node.world().records.is_empty());
    shell.run_with_input("import --if-absent", shell.run("diff all --undo").bytes()).exits(0);
    assert_eq!(node.world().records.len(), 1);
}

#[test]
fn a_lost_terminal_leaves_no_line_in_doubt_and_does_not_stop_nohup() {
    for (disposition, code) in [("--default-signal=HUP", 130), ("--ignore-signal=HUP", 3)] {
        let (node, shell) = StandIn::start();
        shell.run_with_input("import", lines(&[("k1", "old")])).exits(0);
        shell.write("in", records("k", 2));
        node.world().refuse_put = Some(|_, put| (put.key.0 == "k1").then_some(503));
        let mut command = std::process::Command::new("env");
        command.args([disposition, env!("CARGO_BIN_EXE_ringkeep"), "import", "in", "--node", &shell.node]);
        command
            .args(["--checkpoint", "mark", "--retry-for", "10"])
            .current_dir(shell.path(""))
            .env("HOME", shell.path(""));
        let mut import = ringkeep_load::ring::Process::spawn(command).unwrap();
        wait_until("it has begun", || !node.value("k0").is_empty());
        import.signal(rustix::process::Signal::HUP);
        assert_eq!(import.wait(std::time::Duration::from_secs(60)).unwrap().code(), Some(code));
        node.world().refuse_put = None;
        shell.run("import in --checkpoint mark").exits(0).says("Carrying on");
    }
}

#[test]
fn an_earlier_releases_undo_file_brings_records_back_only_if_told_to() {
    let (node, shell) = StandIn::start();
    shell.write("undo", r#"{"key":"k","value":"old","change":"added","if_absent":true}"#);
    shell.run("import undo").exits(4).says("\"k\" is missing").says("pass --if-absent");
    assert!(node.world().records.is_empty());
    shell.run("import undo --if-absent").exits(0);
    assert_eq!(node.value("k"), "old");
    shell.run("import undo").exits(0);
}

#[test]
fn a_later_line_undoes_no_edit_of_a_key_that_an_earlier_one_stored() {
    let Ring { shell, nodes: _nodes } = &Ring::start(3);
    for (key, flag, edit, left) in [
        ("a", "", "put a edited", "edited"),
        ("b", " --if-absent", "delete b", ""),
        ("c", " --collect", "delete c", ""),
    ] {
        let (line, other) = (format!("import --checkpoint {key}{flag}"), format!("other-{key}"));
        let start = lines(&[(key, "1"), (&other, "1"), (&other, "2"), (&other, "3")]);
        run_piped(shell, &line, &start).exits(0);
        shell.run(edit).exits(0);
        let whole = start + &lines(&[(key, "1"), (key, "2"), (&other, "4")]);
        // The second run takes the lines that the first held back for done.
        for _ in 0..2 {
            run_piped(shell, &line, &whole)
                .exits(4)
                .says(&format!("\"{key}\" has changed"))
                .says("Left 1 key");
            assert_eq!(shell.run(&format!("get {key}")).text(), left);
        }
    }
    let others = ["a", "b", "c"].map(|key| shell.run(&format!("get other-{key}")).text());
    assert_eq!(others, ["4", "1", "1\n2\n3\n4\n"]);
}

#[test]
fn a_line_that_gave_way_to_an_unsent_one_does_not_pass_for_stored() {
    let (node, shell) = StandIn::start();
    shell.write("in", lines(&[("k", "1"), ("k", "2"), ("k", "3")]));
    node.world().refuse_put = Some(|_, put| (put.value.bytes == b"3"[..]).then_some(400));
    shell.run("import in").exits(3).says("Stopped with 1 record done");
    node.world().refuse_put = None;
    shell.run("import in").exits(0);
    assert_eq!(node.value("k"), "3");
}

#[test]
fn a_line_in_doubt_brings_back_no_key_that_was_deleted_before_its_run_began() {
    let ((node, shell), line) = (StandIn::start(), "import --checkpoint mark");
    run_piped(&shell, line, lines(&[("k", "1")])).exits(0);
    node.world().records.clear();
    let mut saved: serde_json::Value = serde_json::from_str(&shell.read("mark")).unwrap();
    saved["state"]["reach"] = 10_000.into();
    shell.write("mark", saved.to_string());
    run_piped(&shell, line, lines(&[("k", "1"), ("k", "2")])).exits(4).says("line 2 is left out");
    assert!(node.world().records.is_empty());
}

#[test]
fn a_checkpoint_that_was_moved_and_linked_to_stays_where_it_is() {
    let (node, shell) = StandIn::start();
    std::os::unix::fs::symlink("moved", shell.path("mark")).unwrap();
    run_piped(&shell, "import --checkpoint moved", records("k", 1)).exits(0);
    run_piped(&shell, "import --checkpoint mark", records("k", 2)).exits(0);
    shell.run_with_input("import", lines(&[("k1", "edited")])).exits(0);
    run_piped(&shell, "import --checkpoint moved", records("k", 2)).exits(4);
    assert!(node.value("k1") == "edited" && shell.path("mark").is_symlink());
}
