//! Scans that come at once take turns with a node's other work.

use ringkeep_core::{Id, Request, Response, Span};
use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings};

const ORDERER: usize = 1;
const KEYS: usize = 1200;

/// How many records each one's page has.
fn scan_at_once(ring: &mut Ring, span: Span, scans: usize) -> Checked<Vec<usize>> {
    let scan = || Request::Scan { span, limit: KEYS as u32, keys_only: true, filter: Default::default() };
    let tags = Vec::from_iter((0..scans).map(|_| ring.begin(ORDERER, scan())));
    let len = |answer| match answer {
        Ok(Response::Page(page)) => page.records.len(),
        other => panic!("{other:?}"),
    };
    Ok(ring.wait_for(&tags)?.into_iter().map(len).collect())
}

#[test]
fn pages_are_brief_while_scans_wait_for_each_other_and_none_is_left_waiting() -> Checked {
    let mut ring =
        Ring::formed(0, Settings { latency: Latency::Flat(MS), gather: 100, ..Settings::default() }, 0..3)?;
    let keys = Vec::from_iter(ring.keys_of(ORDERER).take(KEYS));
    for some in keys.chunks(100) {
        let puts = ring.begin_bundle(ORDERER, some);
        assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    }
    let ids = keys.iter().map(|key| Id::of_key(key.as_bytes()));
    let span = Span::new(ids.clone().min().unwrap(), ids.max().unwrap());
    let began = ring.world.now;
    assert_eq!(scan_at_once(&mut ring, span, 5)?, [KEYS, 512, 512, 512, 512]);
    assert!(ring.world.now - began < 50 * MS);
    ring.run_for(SECOND)?;
    assert_eq!(scan_at_once(&mut ring, span, 1)?, [KEYS]);
    ring.finish().map(drop)
}
