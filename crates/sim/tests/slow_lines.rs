//! A sound ring on uplinks of 1 Mbit/s, far under its upload cap, is listed and followed at their pace.

use ringkeep_core::{Id, Request, Response, Span};
use ringkeep_sim::{Checked, Habits, Latency, MS, Ring, Settings};

const RECORDS: usize = 3000;
const VALUE_LEN: usize = 2000;
const GATEWAY: usize = 3;

fn ring() -> Checked<Ring> {
    let (latency, copy_rate, uplink_mbit_s) = (Latency::Flat(20 * MS), Some(1_000_000), Some(100.0));
    let settings = Settings { replicas: 3, latency, copy_rate, uplink_mbit_s, ..Settings::default() };
    let mut ring = Ring::formed(0, settings, 0..3)?;
    ring.set_value_len(VALUE_LEN);
    for keys in Vec::from_iter((0..RECORDS).map(|n| format!("k{n}"))).chunks(100) {
        let puts = ring.begin_bundle(0, keys);
        assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    }
    ring.world.add(Id(1), GATEWAY);
    ring.world.machines[GATEWAY].gateway = true;
    ring.world.start(GATEWAY);
    ring.world.offer_seed(GATEWAY, 0);
    ring.wait(|ring| ring.world.machines[GATEWAY].is_ready())?;
    (0..3).for_each(|m| ring.world.set_uplink(m, 1.0));
    Ok(ring)
}

/// As a multiple of the values' length.
fn sent(ring: &Ring) -> f64 {
    (0..3).map(|m| ring.world.bytes_sent(m)).sum::<u64>() as f64 / (RECORDS * VALUE_LEN) as f64
}

#[test]
fn many_spans_are_listed_at_once_and_no_page_is_sent_twice() -> Checked {
    let mut ring = ring()?;
    let mut spans = Vec::from_iter((0..16).map(|n| Span::new(Id(n << 124), Id(n << 124 | u128::MAX >> 4))));
    let (before, mut listed) = (sent(&ring), 0);
    while !spans.is_empty() {
        let scan = |span| Request::Scan { span, limit: 2000, keys_only: false, filter: Default::default() };
        let tags = Vec::from_iter(spans.iter().map(|span| ring.begin(GATEWAY, scan(*span))));
        for (span, answer) in std::mem::take(&mut spans).into_iter().zip(ring.wait_for(&tags)?) {
            let Ok(Response::Page(page)) = answer else { panic!("{answer:?}") };
            listed += page.records.len();
            spans.extend(page.next.map(|next| Span::new(next, span.last)));
        }
    }
    assert_eq!(listed, RECORDS);
    assert!(sent(&ring) - before < 1.5, "{}", sent(&ring) - before);
    Ok(())
}

#[test]
fn a_follower_reads_it_all_and_no_page_is_sent_twice() -> Checked {
    let mut ring = ring()?;
    let before = sent(&ring);
    let follower = ring.start_follower(Habits { says_it_continues: true, ..Habits::STEADY });
    ring.follower(follower).entry = Some(GATEWAY);
    ring.let_followers_catch_up()?;
    assert!(sent(&ring) - before < 1.5, "{}", sent(&ring) - before);
    Ok(())
}
