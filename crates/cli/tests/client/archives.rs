//! Taking values out of a follower's archive, whatever has become of its files.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;

use crate::ring::Ring;
use crate::shell::{Shell, records};

const FIRST: &str = "archive/changes-000001.jsonl";

fn archive_of(lines: &str) -> Ring {
    let ring = Ring::start(3);
    ring.shell.run_with_input("import", lines).exits(0);
    ring.shell.run("follow --once --all --quiet --out archive").exits(0);
    ring
}

fn erase(shell: &Shell, key: &str) -> crate::shell::Ran {
    shell.run(&format!("erase {key} --archive archive --archive-only"))
}

#[test]
fn erasures_side_by_side_each_take_their_own_value_and_no_other() {
    let Ring { shell, nodes: _nodes } = &archive_of(&records("k", 401));
    let len = shell.read(FIRST).len();
    std::thread::scope(|scope| {
        for first in 0..16 {
            scope.spawn(move || {
                (first..400).step_by(16).for_each(|it| drop(erase(shell, &format!("k{it}")).exits(0)))
            });
        }
    });
    let lines = shell.read(FIRST);
    assert_eq!((lines.len(), lines.matches("\"value\"").count()), (len, 1));
    shell.run("history k400 --archive archive").exits(0).says("0400");
}

#[test]
fn a_file_that_was_moved_and_linked_to_is_erased_where_it_is() {
    let Ring { shell, nodes: _nodes } = &archive_of("key,value\ndoomed,SECRET\nother,KEPT\n");
    fs::create_dir(shell.path("disk")).unwrap();
    fs::rename(shell.path(FIRST), shell.path("disk/first")).unwrap();
    symlink("../disk/first", shell.path(FIRST)).unwrap();
    // As a killed erasure leaves it.
    shell.write("disk/first.erasing", shell.read("disk/first"));
    erase(shell, "doomed").exits(0).says("1 value");
    let lines = shell.read("disk/first");
    assert!(shell.path(FIRST).is_symlink() && lines.contains("KEPT") && !lines.contains("SECRET"));
    assert_eq!(fs::read_dir(shell.path("disk")).unwrap().count(), 1);

    // Nothing is deleted in the ring while that disk is away.
    fs::rename(shell.path("disk"), shell.path("unmounted")).unwrap();
    shell.run("erase other --archive archive").exits(2).says("changes-000001");
    shell.run("get other").exits(0);
}

#[test]
fn a_line_that_has_lost_its_key_keeps_no_value_unnoticed() {
    let Ring { shell, nodes: _nodes } = &archive_of("key,value\ndoomed,SECRET\nother,KEPT\n");
    let sound = shell.read(FIRST);
    let line_of = |word| sound.lines().find(|line| line.contains(word)).unwrap();
    let keyless = format!("{:\0<20}{}\n", "", &line_of("SECRET")[20..]);
    // A power cut has left blocks of a reply unwritten, past the cursor.
    let torn = format!("{keyless}{}{keyless}", &line_of("KEPT")[..30]);
    File::options().append(true).open(shell.path(FIRST)).unwrap().write_all(torn.as_bytes()).unwrap();
    erase(shell, "doomed").exits(0);
    assert!(!shell.read(FIRST).contains("SECRET"));
    shell.run("history other --archive archive").exits(0).says("KEPT");

    // Before the cursor it is damage, and may be the last copy of another key's value.
    shell.write(FIRST, sound.replace(line_of("SECRET"), keyless.trim_end()));
    erase(shell, "doomed").exits(2).says("is damaged at byte");
}

#[test]
fn an_erasure_leaves_sound_lines_sound_beside_one_that_is_filled_with_spaces() {
    let Ring { shell, nodes: _nodes } = &archive_of("key,value\ndoomed,SECRET\nother,KEPT\nhit,LOST\n");
    erase(shell, "doomed").exits(0);
    shell.run("history doomed --archive archive").exits(0).says("has been erased");

    let lines = shell.read(FIRST).replace(r#""hit""#, r#""hiu""#);
    shell.write(FIRST, &lines);
    erase(shell, "hit").exits(2).says("is damaged at byte");
    let damaged = lines.lines().find(|line| line.contains("LOST")).unwrap();
    shell.write(FIRST, lines.replace(damaged, &" ".repeat(damaged.len())));
    erase(shell, "hit").exits(0);
    shell.run("history other --archive archive").exits(4).says("KEPT").says("is damaged at byte");
}
