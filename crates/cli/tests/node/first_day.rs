//! A founder of fewer than three copies, whose folder goes back to just after `init`.

use std::fs;

use crate::harness::{Place, Process};

fn founder_put_back() -> (Place, Vec<Process>) {
    let place = Place::founded(2);
    let first_day = place.read("node0/state.json");
    let mut ring = place.ring(3);
    place.load(0, 50);
    drop(ring.remove(0));
    fs::remove_dir_all(place.path("node0/store")).unwrap();
    fs::write(place.path("node0/state.json"), first_day).unwrap();
    (place, ring)
}

#[test]
fn it_joins_the_archive_of_its_seeds() {
    let (place, _ring) = founder_put_back();
    let ours = place.status(1).unwrap();
    let _founder = place.spawn(&format!("{} --join {}", place.node_line(0, 0), ours.addr), "node0");
    place.until("it has a lineage", || place.status(0).is_some_and(|status| status.lineage.is_some()));
    assert_eq!(place.status(0).unwrap().lineage, ours.lineage);
}

#[test]
fn with_no_seeds_it_stops_serving_once_it_meets_the_first_archive() {
    let (place, _ring) = founder_put_back();
    let _founder = place.spawn(place.node_line(0, 0).split(" --join").next().unwrap(), "node0");
    place.until("it meets the ring", || {
        place.status(0).is_some_and(|status| status.problems.concat().contains("it belongs to archive"))
    });
    assert_eq!(place.http_status(0, "/v1/keys/key0"), 503);
}
