//! The churn driver, with processes that only sleep.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use ringkeep_load::churn::{Churn, Style};
use ringkeep_load::clock::{self, SECOND};
use ringkeep_load::{Ring, RingOptions, Targets};

const NODES: usize = 20;

fn sleepers(dir: &Path) -> Ring {
    let binary = dir.join("ringkeep");
    std::fs::write(&binary, "#!/bin/sh\nexec sleep 600\n").unwrap();
    std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o755)).unwrap();
    let options = RingOptions { node_list: Some(dir.join("nodes")), ..RingOptions::new(binary, dir) };
    let mut ring = Ring::attach(options, dir.join("invitation"), Vec::new()).unwrap();
    (0..NODES).for_each(|_| _ = ring.add("here").unwrap());
    ring
}

/// One test, since a script can't be run while another thread's child holds it open for writing.
#[test]
fn churn_keeps_its_rate_the_ring_its_size_and_the_list_its_nodes() {
    // Each should bring 100 departures.
    for (style, hours, returns) in
        [(Style::Steady, 100, 0..1), (Style::Rough, 10, 55..105), (Style::Nightly, 110, 70..145)]
    {
        let dir = tempfile::tempdir().unwrap();
        let (mut ring, mut churn, start) = (sleepers(dir.path()), Churn::new(style, 1), clock::now());
        let mut events = Vec::new();
        for minute in 1..=(hours + 9) * 60 {
            churn.style = if minute <= hours * 60 { style } else { Style::None };
            events.extend(churn.tick(&mut ring, start + minute * 60 * SECOND).unwrap());
        }
        let count = |verb| events.iter().filter(|event| event.starts_with(verb)).count();
        assert!((70..130).contains(&count("kill")), "{style:?}: {} kills", count("kill"));
        assert!(returns.contains(&(count("return") + count("move"))));
        assert_eq!(count("move") > 0, style != Style::Steady);
        // Six nodes, for four or five nights.
        assert_eq!((10..50).contains(&count("stop")), style == Style::Nightly, "{}", count("stop"));

        let mut members: Vec<_> =
            ring.members().into_iter().map(|n| (ring.nodes[n].spec.endpoint, false)).collect();
        members.sort();
        assert_eq!(members.len(), NODES);
        assert_eq!(Targets::from_file(&dir.path().join("nodes")).unwrap().live(), members);

        // A node that dies without being asked to is a crash.
        ring.ensure_no_crash().unwrap();
        let node = ring.any_member().unwrap();
        ring.nodes[node].process.as_mut().unwrap().signal(ringkeep_load::ring::Signal::TERM);
        ring.wait_exit(node, Duration::from_secs(60)).unwrap();
        assert!(ring.ensure_no_crash().is_err());
    }
}
