use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Place, Process, signal};

fn pid(place: &Place, index: usize) -> Option<u32> {
    let list: serde_json::Value = serde_json::from_str(&place.read("ring/nodes.json")).ok()?;
    list[index]["pid"].as_u64().map(|pid| pid as u32)
}

fn dev(place: &Place, flags: &str) -> Process {
    let dev = place.spawn(&format!("dev --dir ring --base-port {}{flags}", place.base_port), "dev");
    place.until("dev is ready", || place.read("dev.log").lines().any(|line| line.starts_with("ready")));
    dev
}

#[test]
fn dev_outlives_a_node_keeps_its_data_and_takes_its_nodes_with_it() {
    let place = Place::new();
    let mut first = dev(&place, " --nodes 4 --hosts 3");
    place.ok(&format!("check {}", place.at(0)));
    place.ok(&format!("put greeting hello {}", place.at(3)));
    signal(pid(&place, 3).unwrap(), Signal::KILL);
    place.until("dev says so", || place.read("dev.log").contains("node 3 has stopped"));
    assert_eq!(place.ok(&format!("get greeting {}", place.at(1))), "hello");
    assert!(first.terminate().success());
    assert!((0..4).all(|slot| place.status(slot).is_none()));

    let second = dev(&place, "");
    assert_eq!(place.status(3).unwrap().host, "host0");
    assert_eq!(place.ok(&format!("get greeting {}", place.at(3))), "hello");
    drop(second);
    place.until("the orphans have stopped", || (0..4).all(|slot| place.status(slot).is_none()));
}

#[test]
fn dev_becomes_ready_when_its_nodes_need_a_token() {
    let place = Place::new();
    std::fs::write(place.path("token"), "sesame\n").unwrap();
    let _dev = dev(&place, " --nodes 3 -- --token-file token");
    place.fails(&format!("check {}", place.at(0)), "--token-file");
    place.ok(&format!("check {} --token-file token", place.at(0)));
}

#[test]
fn dev_says_why_it_cannot_start() {
    let place = Place::new();
    place.fails("dev --nodes 2", "use --nodes 1 --replicas 1");
    place.fails("dev --nodes 3 --replicas 1", "one copy is for a lone node");
    place.fails("dev --base-port 65530", "lower --base-port");
    let _taken = std::net::TcpListener::bind(("127.0.0.1", place.base_port + 5)).unwrap();
    place.fails(&format!("dev --nodes 3 --base-port {}", place.base_port), "node 1 failed: cannot listen");
}

#[test]
fn host_runs_its_nodes_as_one_host_and_restarts_those_that_crash() {
    let place = Place::new();
    place.ok("init --data ring/node0 --replicas 3");
    place.ok("invite --data ring/node0 --out invite");
    place.fails("host --dir ring --nodes 3 --invite invite", "give --advertise-ip");
    let line = format!(
        "host --dir ring --nodes 3 --invite invite --listen-ip 127.0.0.1 --base-port {}",
        place.base_port
    );
    let mut unlabelled = place.spawn(&line, "unlabelled");
    let host_of = |node| Some(place.status(node)?.host).filter(|host| !host.is_empty());
    place.until("its nodes name one machine", || host_of(0).is_some() && host_of(0) == host_of(2));
    assert!(unlabelled.terminate().success());

    // Only a label sets it apart from the other hosts, which run on this machine too.
    let mut host = place.spawn(&format!("{line} --host fleet"), "host");
    let _other_hosts = [3, 4].map(|node| place.node(node));
    place.settle(0..5);
    assert_eq!(place.status(0).unwrap().host, place.status(2).unwrap().host);
    let records = place.load(0, 100);

    let crashed = pid(&place, 1).unwrap();
    signal(crashed, Signal::KILL);
    place.until("it runs again", || pid(&place, 1).is_some_and(|pid| pid != crashed));
    place.settle(0..5);
    assert_eq!(place.records(1), records);
    assert!(host.terminate().success());
}

/// Runs two nodes through the link `ringkeep`, from the copy `first` of the program. Also returns two other hosts.
fn host_of_two(place: &Place, flags: &str) -> (Process, [Process; 2]) {
    place.ok("init --data ring/node0 --replicas 3");
    place.ok("invite --data ring/node0 --out invite");
    let (program, link) = (place.path("first"), place.path("ringkeep"));
    std::os::unix::fs::symlink(&program, &link).unwrap();
    // Not `fs::copy`: another thread's child could inherit the open file, which then can't be run.
    assert!(Command::new("cp").arg(env!("CARGO_BIN_EXE_ringkeep")).arg(&program).status().unwrap().success());
    let line = format!(
        "host --dir ring --nodes 2 --invite invite --host fleet --listen-ip 127.0.0.1 --base-port {} {flags}",
        place.base_port
    );
    let mut command = Command::new(link);
    command.args(line.split_whitespace()).current_dir(place.path(""));
    (Process::spawn(command), [2, 3].map(|node| place.node(node)))
}

#[test]
fn host_restarts_a_node_after_its_program_has_been_replaced_or_its_link_moved() {
    let place = Place::new();
    let _host = host_of_two(&place, "");
    place.settle(0..4);
    let replace = |name| {
        std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_ringkeep"), place.path("new")).unwrap();
        std::fs::rename(place.path("new"), place.path(name)).unwrap();
    };
    let sibling = pid(&place, 1).unwrap();
    let crash = || {
        let crashed = pid(&place, 0).unwrap();
        signal(crashed, Signal::KILL);
        place.until("it runs again", || pid(&place, 0).is_some_and(|pid| pid != crashed));
        place.settle(0..4);
        assert_eq!(pid(&place, 1), Some(sibling));
    };
    replace("first");
    crash();
    replace("ringkeep");
    std::fs::remove_file(place.path("first")).unwrap();
    crash();
}

#[test]
fn host_passes_a_hangup_on_and_a_token_that_is_commented_out_stops_working() {
    let place = Place::new();
    std::fs::write(place.path("tokens"), "first\nsecond\n").unwrap();
    let (host, _others) = host_of_two(&place, "-- --token-file tokens");
    let writes = |node, token| {
        let mut put = place.command(&format!("put k v {}", place.at(node)));
        put.env("RINGKEEP_TOKEN", token).output().unwrap().status.success()
    };
    place.until("both serve", || writes(0, "first") && writes(1, "first"));
    std::fs::write(place.path("tokens"), "#first\nsecond\n").unwrap();
    signal(host.pid(), Signal::HUP);
    for node in 0..2 {
        place.until("the token is gone", || !writes(node, "first"));
        assert!(writes(node, "second") && !writes(node, "#first"));
    }
}

#[test]
fn host_runs_the_rest_once_a_nodes_folder_is_deleted() {
    let place = Place::new();
    place.ok("init --data ring/node0 --replicas 3");
    place.ok("invite --data ring/node0 --out invite");
    let line = format!("host --dir ring --listen-ip 127.0.0.1 --base-port {}", place.base_port);
    let run = |flags: &str, nodes: &[u16]| {
        let mut host = place.spawn(&format!("{line} --nodes 4 {flags}"), "host");
        let has_met = |node: &u16| place.status(*node).is_some_and(|it| it.known_peers > 1);
        place.until("they have met", || nodes.iter().all(has_met));
        assert!(host.terminate().success());
    };
    run("--invite invite", &[0, 1, 2, 3]);
    for gone in ["ring/node0", "ring/node3"] {
        std::fs::remove_dir_all(place.path(gone)).unwrap();
    }
    run("", &[1, 2]);
    place.fails(&format!("{line} --nodes 5"), "node 4 has yet to join");
}
