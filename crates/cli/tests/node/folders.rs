use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use ringkeep_json::Status;

use crate::harness::Place;

#[test]
fn keys_are_private_and_never_overwritten() {
    let place = Place::founded(1);
    for file in ["node0", "node0/authority.key", "node0/node.key", "invite"] {
        assert_eq!(fs::metadata(place.path(file)).unwrap().permissions().mode() & 0o077, 0, "{file}");
    }
    place.fails("init --data node0", "is not empty");
    place.fails("invite --data node0 --out node0/authority.key", "is not an invitation");
}

#[test]
fn using_an_authority_key_that_others_can_read_gets_a_warning() {
    let place = Place::founded(1);
    for (mode, is_warned) in [(0o600, false), (0o644, true)] {
        fs::set_permissions(place.path("node0/authority.key"), fs::Permissions::from_mode(mode)).unwrap();
        let output = place.run("invite --data node0 --out invite");
        assert!(output.status.success());
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("chmod 600"), is_warned);
    }
    fs::create_dir(place.path("stick")).unwrap();
    fs::copy(place.path("node0/authority.key"), place.path("stick/authority.key")).unwrap();
    let output = place.run(&format!("invite --data stick --out invite {}", place.at(0)));
    assert_eq!(String::from_utf8_lossy(&output.stderr).matches("chmod 600").count(), 1);
}

#[test]
fn root_leaves_nothing_of_its_own_in_another_accounts_folder() {
    let place = Place::new();
    fs::create_dir(place.path("node0")).unwrap();
    fs::set_permissions(place.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    // Only root can give a folder away. For anyone else, this checks that nothing changes hands.
    let _ = chown(place.path("node0"), Some(7402), Some(7402));
    let owner = fs::metadata(place.path("node0")).unwrap().uid();
    place.ok("init --data node0 --replicas 1");
    let mut node = place.spawn(&format!("node --data node0 {}", place.ports(0)), "node0");
    place.settle(0..1);
    place.load(0, 10);
    node.terminate();
    place.ok("set-aside --data node0");
    place.ok("set-aside --data node0 --discard");
    for file in
        ["node0", "node0/store"].into_iter().flat_map(|it| fs::read_dir(place.path(it)).unwrap()).flatten()
    {
        assert_eq!(file.metadata().unwrap().uid(), owner, "{file:?}");
    }
}

#[test]
fn a_folder_takes_one_process_but_invitations_can_still_be_written() {
    let place = Place::founded(1);
    let _ring = place.ring(1);
    place.fails(&place.node_line(0, 1), "in use by another ringkeep process");
    place.ok("invite --data node0 --out another");
}

#[test]
fn folders_that_are_not_this_nodes_are_refused() {
    let place = Place::founded(1);
    place.fails("node --data wiped", "--invite FILE and --join ADDR");
    assert!(!place.path("wiped").exists());

    fs::create_dir(place.path("node1")).unwrap();
    fs::write(place.path("node1/thesis.txt"), "").unwrap();
    place.fails(&place.node_line(1, 1), "not a node's");

    place.ok("init --data node2");
    place.fails(&place.node_line(2, 2), "belongs to another ring");

    fs::write(place.path("node0/state.json"), r#"{"format": 99}"#).unwrap();
    place.fails(&place.node_line(0, 0), "has disk format 99");
}

/// A rename stands in for a late mount, which needs root.
#[test]
fn a_folder_that_appears_under_a_running_node_is_left_alone() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let (records, id) = (place.load(0, 500), place.status(1).unwrap().id);
    ring[1].terminate();
    fs::rename(place.path("node1"), place.path("disk")).unwrap();
    let contents = |folder: &str| {
        let files =
            ["", "store"].into_iter().flat_map(|part| fs::read_dir(place.path(folder).join(part)).unwrap());
        files.flatten().map(|file| (file.file_name(), fs::read(file.path()).ok())).collect::<BTreeSet<_>>()
    };
    let before = contents("disk");

    ring[1] = place.node(1);
    place.until("it runs as a new node", || place.status(1).is_some_and(|status| status.ready));
    fs::rename(place.path("node1"), place.path("hidden")).unwrap();
    fs::rename(place.path("disk"), place.path("node1")).unwrap();
    let has_noticed = |status: Status| status.problems.iter().any(|problem| problem.contains("mounted late"));
    place.until("it says so", || place.status(1).is_some_and(has_noticed));
    // A new run opens every file again.
    place.lose_time(&ring[1], "node1");
    place.until("it runs again", || place.status(1).is_some_and(|status| status.ready));
    ring[1].terminate();
    assert!(contents("node1") == before);

    ring[1] = place.node(1);
    place.until("it is back", || place.status(1).is_some_and(|status| status.id == id));
    place.settle(0..4);
    assert_eq!(place.records(1), records);
}

#[test]
fn a_node_never_runs_on_anothers_store() {
    let place = Place::founded(3);
    drop(place.ring(3));
    fs::remove_dir_all(place.path("node1/store")).unwrap();
    fs::rename(place.path("node0/store"), place.path("node1/store")).unwrap();
    let _node = place.node(1);
    place.until("it refuses", || place.read("node1.log").contains("the store belongs to node"));
    assert_eq!(place.http_status(1, "/readyz?local=true"), 503);
}

#[test]
fn flags_beat_the_environment_which_beats_the_file() {
    let place = Place::new();
    fs::write(place.path("node.toml"), "data = 'file'\nmax_upload = 0.5\ngateway = true").unwrap();
    let complaint = |flags: &str, data: Option<&str>| {
        let mut command = place.command(&format!("node --config node.toml {flags}"));
        String::from_utf8(command.envs(data.map(|data| ("RINGKEEP_DATA", data))).output().unwrap().stderr)
            .unwrap()
    };
    assert!(complaint("", None).contains("file has not joined"));
    assert!(complaint("", Some("environment")).contains("environment has not joined"));
    assert!(complaint("--data flag", Some("environment")).contains("flag has not joined"));

    fs::write(place.path("node.toml"), "data = 'file'\nmax-uplaod = 1").unwrap();
    place.fails("node --config node.toml", "\"max-uplaod\" is not a flag");
    fs::write(place.path("node.toml"), "data = 'file'\nmax-disk = 20").unwrap();
    place.fails("node --config node.toml", "expected a size of at least");
}
