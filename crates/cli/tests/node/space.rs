use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ringkeep_json::Check;

use crate::harness::Place;

/// Other files count against the cap too, which spares the test writing that much through the ring.
#[test]
fn a_node_at_its_cap_refuses_puts_until_another_has_room() {
    let place = Place::founded(1);
    let _founder = place.spawn(&format!("{} --max-disk 256MiB", place.node_line(0, 0)), "node0");
    place.settle([0]);
    let (records, at) = (place.load(0, 10), place.at(0));
    let ballast = File::create(place.path("node0/ballast")).unwrap();
    rustix::fs::fallocate(ballast, rustix::fs::FallocateFlags::empty(), 0, 250 << 20).unwrap();

    let put = format!("put key0 changed {at}");
    place.until("puts are refused", || !place.run(&put).status.success());
    place.fails(&format!("put refused value {at}"), "at its disk cap");
    place.ok(&format!("delete key0 {at}"));
    assert_eq!(place.records(0), records[1..]);

    place.ok(&format!("raise-replicas 3 --data node0 {at}"));
    let _newcomers = [1, 2, 3].map(|node| place.node(node));
    place.until("puts are taken", || place.run(&put).status.success());
    place.until("it has shed its ranges", || place.status(0).is_some_and(|status| status.ranges.is_empty()));
    assert_eq!(place.records(0).len(), 10);
}

fn size_of_folder(path: &Path) -> u64 {
    let files = fs::read_dir(path).into_iter().flatten().flatten();
    let size = |(path, file): (PathBuf, Metadata)| {
        if file.is_dir() { size_of_folder(&path) } else { file.blocks() * 512 }
    };
    files.filter_map(|file| Some((file.path(), file.metadata().ok()?))).map(size).sum()
}

#[test]
fn a_fast_import_does_not_carry_the_folder_past_its_cap() {
    let place = Place::founded(1);
    let _founder = place.spawn(&format!("{} --max-disk 256MiB", place.node_line(0, 0)), "node0");
    place.settle([0]);
    let value: String = std::iter::repeat_with(fastrand::alphanumeric).take(100_000).collect();
    let mut file = File::create(place.path("large.jsonl")).unwrap();
    for key in 0..3000 {
        writeln!(file, r#"{{"key":"{key}","value":"{value}"}}"#).unwrap();
    }
    let _import = place.spawn(&format!("import large.jsonl {}", place.at(0)), "import");
    place.until("puts are refused", || {
        let size = size_of_folder(&place.path("node0"));
        assert!(size <= 256 << 20, "the folder takes {size} bytes");
        place.read("import.log").contains("at its disk cap")
    });
}

#[test]
fn a_node_that_lacks_room_to_set_records_aside_is_not_told_to_leave() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    place.load(0, 100);
    ring.truncate(1);
    let _newcomers = [3, 4].map(|node| place.node(node));
    let check = || String::from_utf8(place.run(&format!("check --json {}", place.at(0))).stdout).unwrap();
    place.until("all ranges have lost their quorum", || {
        serde_json::from_str(&check())
            .is_ok_and(|check: Check| check.nodes == 3 && check.no_quorum.len() == 3)
    });
    place.ok(&format!("recover --data node0 --yes --gone=all {}", place.at(0)));
    place.settle([0, 3, 4]);
    let ballast = File::create(place.path("node1/ballast")).unwrap();
    rustix::fs::fallocate(ballast, rustix::fs::FallocateFlags::empty(), 0, 250 << 20).unwrap();

    let _full = place.spawn(&format!("{} --max-disk 256MiB", place.node_line(1, 1)), "node1");
    place
        .until("it says so", || place.status(1).is_some_and(|it| it.problems.concat().contains("last copy")));
    place.fails(&format!("leave {}", place.at(1)), "can't leave yet");
    place.until("check says so", || check().contains("to set aside"));
    fs::remove_file(place.path("node1/ballast")).unwrap();
    place.until("it sets them aside", || place.status(1).is_some_and(|status| status.has_set_aside));
}
