//! The program that writes to a pipe may stop in the middle of a line.

use std::io::{Write, pipe};
use std::time::Duration;

use ringkeep_load::ring::Process;
use rustix::process::Signal;

use crate::ring::Ring;
use crate::shell::{Ran, Shell, wait_until};

pub fn run_piped(shell: &Shell, line: &str, input: impl AsRef<[u8]>) -> Ran {
    let (reader, mut writer) = pipe().unwrap();
    writer.write_all(input.as_ref()).unwrap();
    drop(writer);
    Ran::of(shell.command(line.split(' ')).stdin(reader))
}

#[test]
fn half_a_key_from_a_pipe_deletes_nothing() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    for cut in ["14\n15", "key,value\n14,x\n15,"] {
        run_piped(shell, "import", "key,value\n14,x\n15,whole\n").exits(0);
        run_piped(shell, "delete --from -", cut).exits(4).says("it has no line end");
        shell.run("get 14").exits(1);
        assert_eq!(shell.run("get 15").exits(0).text(), "whole");
    }
    // JSON and a file each show their own end.
    run_piped(shell, "delete --from -", r#"{"key":"15"}"#).exits(0);
    shell.run("get 15").exits(1);
    shell.run("put 15 again").exits(0);
    shell.run_with_input("delete --from -", "15").exits(0);
    shell.run("get 15").exits(1);
}

#[test]
fn half_a_line_from_a_pipe_is_not_stored() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.run("put t/15 kept").exits(0);
    let cut = "title,id\nAdam Bede,t/149\nRomola,t/15";
    run_piped(shell, "import --key-field id", cut).exits(4).says("it has no line end");
    assert_eq!(shell.run("get t/15").exits(0).text(), "kept");
    shell.run("get t/149").exits(0);
    for line in ["import", "import --if-absent"] {
        run_piped(shell, line, "key,value\nt/1,The Mill").exits(4).says("it has no line end");
        shell.run("get t/1").exits(1);
    }
    run_piped(shell, "import", "key,value\nt/15,ke").exits(4).says("it has no line end");
    assert_eq!(shell.run("get t/15").exits(0).text(), "kept");
}

#[test]
fn an_interrupt_that_ends_a_pipe_stores_no_half_line() {
    let ring = Ring::start(3);
    for round in 0..10 {
        let (reader, mut writer) = pipe().unwrap();
        let mut command = ring.shell.command(["import"]);
        command.stdin(reader);
        let mut import = Process::spawn(command).unwrap();
        // The first rows are held back until the table's layout is known, and the last until the next line is.
        let rows: String = (0..=2000).map(|row| format!("{round}/{row},whole\n")).collect();
        write!(writer, "key,value\n{rows}last,hal").unwrap();
        let is_stored = || ring.shell.run(&format!("get {round}/1999")).text() == "whole";
        wait_until("the whole lines are stored", is_stored);
        // It wakes to both the end and the interrupt.
        import.signal(Signal::STOP);
        import.signal(Signal::INT);
        drop(writer);
        import.signal(Signal::CONT);
        assert_eq!(import.wait(Duration::from_secs(60)).unwrap().code(), Some(130));
        ring.shell.run("get last").exits(1);
    }
}

#[test]
fn a_line_that_may_be_left_out_cancels_none_before_it() {
    let last = r#"{"key":"k","value":"third","change":"added","if_absent":true}"#;
    let (node, shell) = crate::stand_in::StandIn::start();
    let sound = r#"{"key":"k","value":"first"} {"key":"k","value":"second"} "#.replace(' ', "\n");
    run_piped(&shell, "import", sound + last).exits(4);
    assert_eq!(node.value("k"), "second");
    run_piped(&shell, "import", "key,value\nk,1\nk,2\nk,3").exits(4);
    assert_eq!(node.value("k"), "2");
}
