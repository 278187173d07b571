//! The tool against a store whose behaviour is known.

mod store;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use ringkeep_load::archive::{Archive, Frame, Writer};
use ringkeep_load::clock::SECOND;
use ringkeep_load::summary::Figures;
use ringkeep_load::{Dataset, History, Load, LoadOptions, Protocol, Targets, Workload, check, clock};
use serde_json::Value;
use store::{Flaw, Store};

fn options(protocol: Protocol) -> LoadOptions {
    let duration = Some(Duration::from_millis(500));
    LoadOptions {
        protocol,
        duration,
        ..LoadOptions::new(Dataset::new(1, 10), Workload::conditional(), 2000.0)
    }
}

fn run(flaw: Flaw, options: LoadOptions) -> History {
    let store = Arc::new(Store::default());
    let (endpoint, _server) = store.serve();
    let targets = Targets::new([endpoint]);
    let mut history = ringkeep_load::preload(&targets, &options, 0..options.dataset.keys).unwrap();
    *store.flaw.lock() = flaw;
    history.extend(Load::start(&targets, options.clone()).finish());
    history.extend(ringkeep_load::read_back(&targets, &options, history.keys_held()).unwrap());
    history
}

#[test]
fn an_honest_store_passes_and_each_flaw_is_caught() {
    for protocol in [Protocol::Http, Protocol::Resp] {
        let honest = run(Flaw::None, options(protocol));
        assert!(honest.records.len() > 1000);
        assert_eq!(Figures::of(&honest.records, ..).all.failed, 0);
        assert!(check(&honest, Duration::ZERO).passed());
        for flaw in [Flaw::LosesWrites, Flaw::FlipsBits, Flaw::AppliesRefusedWrites, Flaw::IgnoresConditions]
        {
            // Requests that fall due together race for one key.
            let options = LoadOptions { dataset: Dataset::new(1, 1), ..options(protocol) };
            let verdict = check(&run(flaw, options), Duration::ZERO);
            assert!(!verdict.passed(), "{flaw:?} over {protocol:?}: {verdict}");
        }
    }
}

#[test]
fn the_largest_values_pass_over_both_protocols() {
    for protocol in [Protocol::Http, Protocol::Resp] {
        let dataset = Dataset::new(1, 3).with_value_len(1 << 20);
        let history = run(Flaw::None, LoadOptions { dataset, rate: 40.0, ..options(protocol) });
        assert_eq!(Figures::of(&history.records, ..).all.failed, 0);
        assert!(check(&history, Duration::ZERO).passed());
    }
}

#[test]
fn a_stall_neither_slows_the_load_nor_hides_the_wait() {
    let store = Arc::new(Store::default());
    let (endpoint, _server) = store.serve();
    let stall = store.records.lock();
    let options = LoadOptions { workload: Workload::uniform(), ..options(Protocol::Resp) };
    let load = Load::start(&Targets::new([endpoint]), options);
    let end = load.started() + SECOND;
    sleep(clock::until(end));
    drop(stall);
    let records = load.finish().records;
    assert_eq!(records.len(), 1000);
    assert!(records.iter().all(|record| record.wait() >= SECOND / 2));
}

#[test]
fn requests_that_die_with_a_killed_entry_node_are_counted_apart() {
    for on_purpose in [true, false] {
        let store = Arc::new(Store::default());
        let (endpoint, server) = store.serve();
        let targets = Targets::new([endpoint]);
        let stall = store.records.lock();
        let load =
            Load::start(&targets, LoadOptions { workload: Workload::uniform(), ..options(Protocol::Resp) });
        sleep(clock::until(load.started() + SECOND));
        if on_purpose {
            targets.mark_killed(endpoint);
        }
        server.shutdown_background();
        drop(stall);
        let figures = Figures::of(&load.finish().records, ..);
        assert_eq!((figures.lost_with_entry_node > 0, figures.all.failed > 0), (on_purpose, !on_purpose));
    }
}

#[test]
fn writes_of_a_lost_generator_are_presumed_and_nothing_else_is() {
    let store = Arc::new(Store::default());
    let (endpoint, _server) = store.serve();
    let (targets, options) = (Targets::new([endpoint]), options(Protocol::Resp));
    let options = LoadOptions { workload: Workload::rivals(), ..options };
    ringkeep_load::preload(&targets, &options, 0..10).unwrap();
    let load = Load::start(&targets, options.clone());
    let (plan, records) = (load.plan().clone(), load.finish().records);
    let reads =
        ringkeep_load::read_back(&targets, &LoadOptions { generator: 1, ..options.clone() }, 0..10).unwrap();

    let passes = |ended: bool| {
        let dir = tempfile::tempdir().unwrap();
        ringkeep_load::archive::save(&reads, &dir.path().join("reads")).unwrap();
        let mut writer = Writer::create(&dir.path().join("lost"), &options.dataset).unwrap();
        writer.write(&Frame::Plan(plan.clone())).unwrap();
        writer.write_records(&records[..500]).unwrap();
        if ended {
            writer.write(&Frame::End).unwrap();
        }
        let mut archive = Archive::load(&[dir.path().to_owned()]).unwrap();
        let lost = records[500..].iter().filter(|record| !record.is_get()).count();
        assert_eq!(archive.presume_lost_writes(), if ended { 0 } else { lost });
        check(&archive.history, Duration::ZERO).passed()
    };
    assert!(passes(false));
    assert!(!passes(true));
}

fn tool(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ringkeep-load"));
    command.current_dir(dir).args(args.split(' ')).stdout(Stdio::piped());
    command
}

#[track_caller]
fn report(dir: &Path, args: &str, code: i32) -> Value {
    let output = tool(dir, args).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{args}: {said}");
    serde_json::from_slice(&output.stdout).unwrap_or(said.into())
}

#[test]
fn generators_are_checked_together_through_collectors() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, store) = (scratch.path(), Arc::new(Store::default()));
    let (endpoint, _server) = store.serve();
    Targets::new([endpoint]).save(&dir.join("nodes")).unwrap();
    let collectors = ["a", "b"].map(|name| {
        let (listener, dir): (_, PathBuf) = (TcpListener::bind("127.0.0.1:0").unwrap(), dir.join(name));
        let addr = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || ringkeep_load::collect::collect(&listener, &dir));
        addr
    });
    let collectors = format!("--collectors {}", collectors.join(","));
    let each = |verb: &str, rest: &dyn Fn(usize) -> String| {
        let start = |n| {
            let shared = format!("--node-list nodes --seed 5 --keys 100 --count 2 {collectors}");
            tool(dir, format!("{verb} {shared} --index {n} --history {verb}{n} {}", rest(n)).trim())
                .spawn()
                .unwrap()
        };
        [0, 1]
            .map(start)
            .into_iter()
            .for_each(|child| assert!(child.wait_with_output().unwrap().status.success()));
    };
    each("preload", &|_| String::new());
    each("run", &|n| format!("--rate 1000 --seconds 1 --workload contended --summary summary{n}"));
    assert_eq!(report(dir, "merge summary0 summary1", 0)["all"]["count"], 1000);

    let check = format!("--skew-ms 20 --generators 2 --read-since {}", clock::seconds(clock::now()));
    assert_ne!(report(dir, &format!("check a {check}"), 1)["written_keys_unread"], 0);
    each("read-back", &|n| format!("run{n}"));
    report(dir, &format!("send run0 {collectors}"), 0);
    let operations = |files: &str| {
        report(dir, &format!("check {files} {check}"), 0)["check"]["operations"].as_u64().unwrap()
    };
    assert_eq!(operations("a") + operations("b"), operations("run0 run1 read-back0 read-back1"));

    store.records.lock().clear();
    report(dir, "read-back --node-list nodes --seed 5 --keys 100 --history wiped run0", 0);
    assert_ne!(report(dir, "check a b wiped", 1)["check"]["violations"], 0);
}

#[test]
fn bad_input_is_named() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    ringkeep_load::archive::save(&History::new(Dataset::new(1, 1)), &dir.join("one")).unwrap();
    ringkeep_load::archive::save(&History::new(Dataset::new(2, 1)), &dir.join("two")).unwrap();
    let whole = std::fs::read(dir.join("one")).unwrap();
    std::fs::write(dir.join("torn"), [&whole[..], &[9, 0, 0, 0, 1]].concat()).unwrap();
    std::fs::write(dir.join("junk"), "junk").unwrap();
    for (args, complaint) in [
        ("check one two", "another run"),
        ("check torn", "cut short"),
        ("check junk", "not a history"),
        ("merge junk", "not a summary"),
        ("run --seed 1 --node-list junk", "not an IP address"),
        ("run --seed 1 --value-len 9", "values are 10 to"),
        ("run --seed 1 --rate 0", "requests a second"),
        ("run --seed 1 --index 1", "below --count"),
        ("host --dir .", "not empty"),
        ("bench idle --binary missing", "cargo build"),
    ] {
        let said = report(dir, args, 2).to_string();
        assert!(said.contains(complaint), "{args}: {said}");
    }
}
