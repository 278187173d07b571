//! More long values than the lines can carry: the excess is refused before it is applied, and the trouble ends with it.

use ringkeep_core::{Answer, Failure, Fitness, Id, Request, Response, Span, Table};
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};
use ringkeep_sim::{Checked, Cut, Latency, Line, MS, Micros, Ring, SECOND, Settings, Stream};

const NODES: usize = 10;

fn ring(seed: u64, mbit_s: f64, value_len_max: usize) -> Checked<Ring> {
    let settings =
        Settings { replicas: 7, table_capacity: 100, uplink_mbit_s: Some(mbit_s), ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..NODES)?;
    ring.pad_values(value_len_max);
    Ok(ring)
}

/// Some must have been served, and not all.
fn count_unknown(answers: &[Answer]) -> usize {
    let served = answers.iter().filter(|answer| answer.is_ok()).count();
    assert!(served >= 20 && served < answers.len(), "{served} served");
    answers.iter().filter(|answer| **answer == Err(Failure::OutcomeUnknown)).count()
}

#[test]
fn an_entry_node_begins_no_more_puts_than_its_line_can_carry() -> Checked {
    let mut ring = ring(1, 10.0, 100_000)?;
    let tags: Vec<u64> = (0..300).map(|n| ring.begin_write(0, &format!("k{n}"), true)).collect();
    assert_eq!(count_unknown(&ring.wait_for(&tags)?), 0);
    Ok(())
}

fn are_excess_puts_all_refused(seed: u64) -> Checked<bool> {
    let mut ring = ring(seed, 4.0, 16_000)?;
    let puts = ring.keys_of(0).zip((1..NODES).cycle()).take(300);
    let tags: Vec<u64> = puts.map(|(key, entry)| ring.begin_write(entry, &key, true)).collect();
    Ok(count_unknown(&ring.wait_for(&tags)?) == 0)
}

#[test]
fn an_orderer_applies_no_more_puts_than_its_line_can_carry() -> Checked {
    demand_no_worse(30, Measured { misses: 43, seeds: 200 }, are_excess_puts_all_refused)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_few_puts_of_a_burst_may_end_unknown_on_a_narrow_line() {
    assert_every_seed(200, are_excess_puts_all_refused);
}

#[test]
fn long_values_are_readable_soon_after_a_crowd_has_asked_for_them() -> Checked {
    let mut ring = ring(1, 4.0, 400_000)?;
    let keys: Vec<String> = ring.keys_of(0).take(30).collect();
    for key in &keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    // These three are no members of that range.
    let gets = |gap| Stream { put_percent: 0, ..Stream::of_puts(&[7, 8, 9], &keys, gap) };
    ring.stream(&gets(10 * MS), 10 * SECOND)?;
    ring.stream(&gets(SECOND), 15 * SECOND)?;
    let tags = ring.stream(&gets(SECOND), 15 * SECOND)?;
    let longest: Micros = ring.waits(&tags)?.longest();
    assert!(longest < 3 * SECOND, "{longest}");
    Ok(())
}

#[test]
fn a_page_of_keys_does_not_wait_for_an_export_of_long_values() -> Checked {
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(200_000), ..Settings::default() }, 0..4)?;
    ring.pad_values(1_000_000);
    let key = ring.keys_of(0).next().unwrap();
    let span = Span::point(Id::of_key(key.as_bytes()));
    let scan = |keys_only| Request::Scan { span, limit: 1, keys_only, filter: Default::default() };
    while !matches!(ring.get(0, &key)?, Ok(Response::Value(Some(record))) if record.value.len() > 500_000) {
        assert!(ring.put(0, &key)?.is_ok());
    }
    assert!(ring.ask(1, scan(false))?.is_ok());
    let tag = ring.begin(2, scan(true));
    let longest = ring.waits(&[tag])?.longest();
    assert!(longest < 500 * MS, "{longest}");
    Ok(())
}

/// Returns its keys, which have about 600 KB in machine 0's range.
fn capped_range() -> Checked<(Ring, Vec<String>)> {
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(100_000), ..Settings::default() }, 0..5)?;
    ring.clear_away()?;
    ring.pad_values(20_000);
    let keys = Vec::from_iter(ring.keys_of(0).take(60));
    for key in &keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    ring.run_for(20 * SECOND)?;
    Ok((ring, keys))
}

/// Lists all the keys at once, each in a page of its own. Checks the pages, and returns their bytes a second.
fn list_each(ring: &mut Ring, keys: &[String]) -> Checked<u64> {
    let span = |key: &String| Span::point(Id::of_key(key.as_bytes()));
    let scan = |span| Request::Scan { span, limit: 1, keys_only: false, filter: Default::default() };
    let (began, tags) =
        (ring.world.now, Vec::from_iter(keys.iter().map(|key| ring.begin(4, scan(span(key))))));
    let (pages, mut len) = (ring.wait_for(&tags)?, 0);
    let took = ring.world.now - began;
    for (key, page) in keys.iter().zip(pages) {
        let (Ok(Response::Page(page)), Ok(Response::Value(Some(record)))) = (page, ring.get(0, key)?) else {
            panic!("{key} is not served")
        };
        assert_eq!(Vec::from_iter(page.records.iter().map(|it| it.version)), [record.version]);
        len += record.value.len() as u64;
    }
    Ok(len * SECOND / took)
}

#[test]
fn a_listing_draws_on_the_caps_of_all_of_a_ranges_members() -> Checked {
    let (mut ring, keys) = capped_range()?;
    let rate = list_each(&mut ring, &keys)?;
    assert!((200_000..450_000).contains(&rate), "{rate} bytes a second from three caps of 100,000");
    Ok(())
}

/// Only machine 3 reaches both the entry node and the members.
#[test]
#[should_panic(expected = "pass through a cap")]
fn known_issue_pages_on_a_detour_keep_to_no_cap() {
    let story = || {
        let (mut ring, keys) = capped_range()?;
        ring.world.cuts = (0..3).map(|m| Cut::Pair(m, 4)).collect();
        for key in &keys {
            let _may_fail = ring.get(4, key)?;
            ring.run_for(200 * MS)?;
        }
        list_each(&mut ring, &keys)
    };
    let rate = story().expect("the set-up failed");
    assert!(rate < 130_000, "{rate} bytes a second pass through a cap of 100,000");
}

#[test]
fn long_values_are_measured_without_crossing_a_line() -> Checked {
    let mut ring = ring(1, 10.0, 1_000_000)?;
    let (keys, mut expected) = (Vec::from_iter(ring.keys_of(0).take(20)), Vec::new());
    for key in &keys {
        assert!(ring.put(0, key)?.is_ok());
        let Ok(Response::Value(Some(record))) = ring.get(0, key)? else { panic!("{key} is not served") };
        expected.push((record.version, record.value.len()));
        ring.run_for(5 * SECOND)?;
    }
    let tags =
        Vec::from_iter(keys.iter().map(|key| ring.begin(9, Request::Measure { key: key.clone().into() })));
    let measured = ring.wait_for(&tags)?.into_iter().map(|answer| match answer {
        Ok(Response::Long { version, len }) => (version, len),
        Ok(Response::Value(Some(record))) => (record.version, record.value.len()),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(measured), expected);
    assert!(expected.iter().map(|(_, len)| len).sum::<usize>() > 3_000_000);
    let longest = ring.waits(&tags)?.longest();
    assert!(longest < 500 * MS, "{longest}");
    Ok(())
}

/// The orderer has ordered the write, and its members are still fetching the value when the verdict comes.
#[test]
fn a_long_write_is_finished_when_its_orderer_takes_its_line_for_slow() -> Checked {
    let mut was_slow = false;
    for seed in 0..5 {
        let (latency, uplink_mbit_s) = (Latency::Flat(40 * MS), Some(100.0));
        let settings =
            Settings { replicas: 7, table_capacity: 100, latency, uplink_mbit_s, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..8)?;
        ring.run_for(10 * SECOND)?;
        let keys = Vec::from_iter(ring.keys_of(0).take(10));
        ring.pad_values_to(1 << 20);
        (1..7).for_each(|m| ring.world.set_uplink(m, 2.0));
        let put = ring.begin_write(7, &keys[0], true);
        ring.wait(|ring| !ring.world.machines[0].disk.ids(Table::Records).is_empty())?;
        ring.world.set_line(0, Line::Bloated(700 * MS));
        keys[1..].iter().for_each(|key| _ = ring.begin_write(7, key, false));
        assert!(ring.wait_for(&[put])?[0].is_ok(), "seed {seed}");
        was_slow |= ring.world.machines[0].status().unwrap().me.fitness() == Fitness::Slow;
    }
    assert!(was_slow, "no orderer took its line for slow");
    Ok(())
}
