use std::fs::File;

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

    let _newcomer = place.node(1);
    place.until("puts are taken", || place.run(&put).status.success());
    place.until("it has shed its ranges", || place.status(0).is_some_and(|status| status.ranges.is_empty()));
    assert_eq!(place.records(0).len(), 10);
}
