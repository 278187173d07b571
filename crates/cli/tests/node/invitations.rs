//! Invitations and node keys, as they are written, edited and used.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, chown};

use aws_lc_rs::digest::{SHA256, digest};
use ringkeep_net::Invitation;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Place, signal};

/// Changes a key file, and renews its checksum.
pub fn edit(place: &Place, name: &str, change: impl FnOnce(&mut Value)) {
    let mut file: Value = serde_json::from_str(&place.read(name)).unwrap();
    change(&mut file["content"]);
    file.sort_all_objects();
    let digest = digest(&SHA256, file["content"].to_string().as_bytes());
    file["checksum"] =
        digest.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect::<String>().into();
    fs::write(place.path(name), file.to_string()).unwrap();
}

#[test]
fn an_edited_count_of_copies_changes_nothing_or_is_refused() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    edit(&place, "invite", |invitation| invitation["replicas"] = json!(1));
    let _lowered = place.node(3);
    place.until("it has joined", || place.status(3).is_some_and(|status| status.ready));
    assert_eq!(place.status(3).unwrap().replicas, 3);
    edit(&place, "invite", |invitation| invitation["replicas"] = json!(15));
    place.fails(&place.node_line(4, 4), "the ring keeps 3 copies");
}

#[test]
fn a_read_only_node_whose_mark_was_cleared_does_not_start() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.ok("invite --data node0 --out invite --read-only");
    let mut reader = place.node(3);
    place.settle(0..4);
    reader.terminate();
    edit(&place, "node3/node.key", |key| {
        let expires = &mut key["credential"]["grant"]["expires"];
        *expires = json!(expires.as_u64().unwrap() << 1 >> 1);
    });
    place.fails(&place.node_line(3, 3), "no authority of its ring has signed");
}

#[test]
fn a_read_only_node_refuses_a_swap_that_would_change_nothing() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.ok(&format!("put there 1 {}", place.at(0)));
    place.ok("invite --data node0 --out invite --read-only");
    let resp = format!("127.0.0.1:{}", place.base_port + 10);
    let _reader =
        place.spawn(&place.node_line(3, 3).replace("--resp off", &format!("--resp {resp}")), "node3");
    place.settle(0..4);
    for command in ["GETDEL missing", "SET there 2 NX GET", "SET missing 2 XX GET"] {
        let (mut socket, mut reply) = (TcpStream::connect(&resp).unwrap(), String::new());
        write!(socket, "{command}\r\n").unwrap();
        BufReader::new(socket).read_line(&mut reply).unwrap();
        assert!(reply.starts_with("-NOPERM"), "{command}: {reply}");
    }
}

#[test]
fn a_key_backup_of_the_first_day_learns_the_lineage_from_a_last_survivor() {
    let place = Place::founded(3);
    place.ok("authority backup --data node0 --out safe");
    let mut ring = place.ring(3);
    let lineage = place.status(2).unwrap().lineage;
    ring.drain(..2);
    place.ok(&format!("invite --data safe --out later {}", place.at(2)));
    let carried = Invitation::load(&place.path("later")).unwrap().terms().lineage;
    assert_eq!(Some(carried.unwrap().to_string()), lineage);
}

#[test]
fn a_key_backup_of_the_first_day_invites_only_once_it_has_learned_the_lineage() {
    let place = Place::founded(3);
    place.ok("authority backup --data node0 --out safe");
    let invite = format!("invite --data safe --out later {}", place.at(0));
    place.fails(&invite, "does not know the ring's lineage");
    let ring = place.ring(3);
    let lineage = place.status(0).unwrap().lineage;

    let other = Place::founded(1);
    let _other_ring = other.ring(1);
    place.fails(
        &format!("invite --data safe --out later {}", other.at(0)),
        "does not know the ring's lineage",
    );

    place.ok(&invite);
    drop(ring);
    place.ok(&invite);
    let carried = Invitation::load(&place.path("later")).unwrap().terms().lineage;
    assert!(lineage.is_some() && carried.map(|it| it.to_string()) == lineage);
}

#[test]
fn a_join_that_was_cut_short_goes_on_only_in_the_same_ring() {
    let place = Place::founded(3);
    let ring = place.ring(3);
    drop(ring);
    let state = place.read("node1/state.json").replace("member", "joining");
    fs::write(place.path("node1/state.json"), state).unwrap();
    place.ok("init --data other");
    place.ok("invite --data other --out invite");
    place.fails(&place.node_line(1, 1), "belongs to another ring");
}

#[test]
fn a_gateway_that_is_refused_as_a_member_is_still_a_gateway() {
    let place = Place::founded(1);
    let _founder = place.ring(1);
    let serve_as_gateway = || {
        let mut gateway = place.spawn(&format!("{} --gateway", place.node_line(1, 1)), "node1");
        place.until("it serves", || place.run(&format!("put k v {}", place.at(1))).status.success());
        gateway.terminate();
    };
    serve_as_gateway();
    place.ok(&format!("revoke invitation invite --data node0 {}", place.at(0)));
    place.fails(&place.node_line(1, 1), "revoked");
    serve_as_gateway();
}

#[test]
fn an_invitation_replaces_no_socket_or_device() {
    let place = Place::founded(1);
    let _socket = std::os::unix::net::UnixListener::bind(place.path("socket")).unwrap();
    place.fails("invite --data node0 --out socket", "is not an invitation");
    assert!(fs::metadata(place.path("socket")).unwrap().file_type().is_socket());
}

#[test]
fn a_folder_from_mkdir_becomes_private_and_its_invitations_are_its_owners() {
    let place = Place::new();
    fs::create_dir(place.path("node0")).unwrap();
    for folder in ["", "node0"] {
        fs::set_permissions(place.path(folder), fs::Permissions::from_mode(0o755)).unwrap();
    }
    // Only root can give a folder away.
    let _ = chown(place.path("node0"), Some(7402), Some(7402));
    place.ok("init --data node0");
    place.ok("invite --data node0 --out node0/invite");
    let folder = fs::metadata(place.path("node0")).unwrap();
    assert_eq!(folder.mode() & 0o777, 0o700);
    let notes = fs::read_dir(place.path("node0/invitations")).unwrap().map(|note| note.unwrap().path());
    for file in notes.chain([place.path("node0/invite")]) {
        assert_eq!(file.metadata().unwrap().uid(), folder.uid(), "{file:?}");
    }
}

#[test]
fn revoking_an_invitation_names_only_those_who_joined() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let said = place.ok(&format!("revoke invitation invite --data node0 {}", place.at(0)));
    assert!(said.contains(" on host ") && !said.contains("gateway or former node"), "{said}");
}

#[test]
fn a_revocation_that_no_ring_node_has_heard_is_not_reported_as_done() {
    let place = Place::founded(1);
    let mut ring = place.ring(1);
    let _gateway = place.spawn(&format!("{} --gateway", place.node_line(1, 1)), "gateway");
    place.until("the gateway is ready", || place.status(1).is_some_and(|status| status.ready));
    ring[0].terminate();
    let output = place.run(&format!("revoke invitation invite --data node0 {}", place.at(1)));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("no node of the ring has confirmed"), "{output:?}");
}

#[test]
fn a_node_that_has_lost_sight_of_its_ring_does_not_take_itself_for_all_of_it() {
    let place = Place::founded(3);
    let ring = place.ring(3);
    ring[1..].iter().for_each(|node| signal(node.pid(), Signal::STOP));
    place.until("it has no neighbour", || {
        place.status(0).is_some_and(|status| {
            status.predecessor.is_none() && status.successors.iter().all(|it| it.id == status.id)
        })
    });
    let revoke = format!("revoke invitation invite --data node0 {}", place.at(0));
    place.fails(&revoke, "no node of the ring has confirmed");
}
