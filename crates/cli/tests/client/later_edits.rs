//! No import undoes an edit that came after its own write, or after its diff.

use std::fs::{self, File};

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
    shell.run("import undo").exits(4).says("\"k0\" has changed since the diff");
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
