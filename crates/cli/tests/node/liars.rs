//! One member of a ring runs a changed program.

use ringkeep_core::wire::Lie;

use crate::harness::{Place, Process};

#[test]
fn a_member_that_lies_changes_no_answer_and_no_newcomers_copy() {
    let place = Place::founded(3);
    let mut ring = vec![place.node(0), place.node(1)];
    let mut liar = place.command(&place.node_line(2, 2));
    liar.env("RINGKEEP_LIE", place.path("lie"))
        .stderr(std::fs::File::create(place.path("liar.log")).unwrap());
    let liar = Process::spawn(liar);
    place.settle(0..3);
    for lie in Lie::ALL {
        std::fs::write(place.path("lie"), format!("{lie:?}")).unwrap();
        for nth in 0..60 {
            let (key, value) = (format!("/v1/keys/{lie:?}{nth}"), format!("honest{nth}"));
            assert_eq!(place.send(nth % 2, &format!("PUT {key}"), &value), 201);
            for slot in [0, 1] {
                let answer = place.exchange(slot, &format!("GET {key}"), "");
                assert!(answer.ends_with(&value), "{lie:?}: {answer}");
            }
        }
        assert!(place.read("liar.log").contains(&format!("told a lie: {lie:?}")));
    }
    let records = place.records(0);
    std::fs::write(place.path("lie"), "Value").unwrap();
    ring.extend([3, 4].map(|node| place.node(node)));
    place.until("the newcomers have their ranges", || {
        [3, 4].iter().all(|it| {
            place.status(*it).is_some_and(|it| it.ranges.iter().filter(|it| it.settled).count() >= 3)
        })
    });
    drop(liar);
    assert_eq!(place.records(3), records);
}
