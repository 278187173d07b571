//! Keys with too many readers for their members.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use ringkeep_core::{Message, Tuning, Version, wire};
use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings, is};

#[test]
fn a_node_that_has_never_read_a_hot_key_goes_through_its_hub_from_the_first() -> Checked {
    let (mut ring, newcomer, written) = ring_with_a_hot_key()?;
    // With members' reports held back, only a hub can answer.
    ring.world.screen([newcomer], is!(Entry(Report(_))));
    let asked_at = ring.world.now;
    assert_eq!(ring.version(newcomer, "k0")?, written);
    assert!(ring.world.now - asked_at < 200 * MS);
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}

#[test]
fn a_node_that_joins_after_the_word_costs_the_members_one_round_and_then_goes_by_a_hub() -> Checked {
    let (mut ring, _, written) = ring_with_a_hot_key()?;
    let newcomer = ring.join_at(ring.world.machines[5].id().next(), 71);
    for entry in (0..70).cycle().take(2_000) {
        ring.begin_get(entry, "k0");
        ring.run_for(5 * MS)?;
    }
    let reports = Arc::new(AtomicUsize::new(0));
    let (counted, is_report) = (reports.clone(), is!(Entry(Report(_))));
    // It holds back every report after the first round's.
    ring.world.screen([newcomer], move |message| is_report(message) && counted.fetch_add(1, Relaxed) >= 7);
    for _ in 0..3 {
        let asked_at = ring.world.now;
        assert_eq!(ring.version(newcomer, "k0")?, written);
        assert!(ring.world.now - asked_at < 200 * MS);
    }
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}

/// A ring in which `k0` is hot, the one node that has not read it, and the key's version.
fn ring_with_a_hot_key() -> Checked<(Ring, usize, Option<Version>)> {
    let tuning = Tuning { crowded_ring_min: 1, ..Tuning::default() };
    let settings =
        Settings { tuning, table_capacity: 1_000, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..71)?;
    ring.fill(1)?;
    let written = ring.version(0, "k0")?;
    for entry in (0..70).cycle().take(2_000) {
        ring.begin_get(entry, "k0");
        ring.run_for(MS / 2)?;
    }
    ring.run_for(2 * SECOND)?;
    Ok((ring, 70, written))
}

/// Gets the hot key while the first message that passes a test is lost, and returns how long that took.
fn wait_despite(is_lost: impl Fn(&Message) -> bool + Send + 'static) -> Checked<u64> {
    let (mut ring, newcomer, written) = ring_with_a_hot_key()?;
    let has_struck = AtomicBool::new(false);
    ring.world.snare(0..=newcomer, move |message| is_lost(message) && !has_struck.swap(true, Relaxed));
    let asked_at = ring.world.now;
    assert_eq!(ring.version(newcomer, "k0")?, written);
    assert_eq!(ring.world.lift_snares().len(), 1);
    Ok(ring.world.now - asked_at)
}

#[test]
fn a_lost_answer_costs_no_round_trip_and_a_lost_question_only_one_to_the_hub() -> Checked {
    assert!(wait_despite(is!(Entry(Told { .. })))? < 200 * MS);
    assert!(wait_despite(is!(Entry(Ask { .. })))? < 320 * MS);
    assert!(wait_despite(is!(Entry(Taken { .. })))? < 320 * MS);
    Ok(())
}

#[test]
fn a_lost_answer_with_a_new_record_costs_only_a_trip_to_the_hub() -> Checked {
    let (mut ring, reader, _) = ring_with_a_hot_key()?;
    assert!(ring.put(0, "k0")?.is_ok());
    let (written, asked_at) = (ring.version(0, "k0")?, ring.world.now);
    ring.world.snare([reader], is!(Entry(Told { told: wire::Told::Value(_), .. })));
    assert_eq!(ring.version(reader, "k0")?, written);
    assert!(ring.world.now - asked_at < 280 * MS && !ring.world.lift_snares().is_empty());
    Ok(())
}

#[test]
fn a_member_that_a_write_overtakes_reports_again_to_a_far_reader() -> Checked {
    let mut ring =
        Ring::formed(1, Settings { latency: Latency::Flat(80 * MS), ..Settings::default() }, 0..4)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    for _ in 0..40 {
        ring.version(3, &key)?;
    }
    // The orderer has the write as the read comes, machine 1 gets it 20 ms later, and machine 2 is silent.
    ring.world.screen([2], is!(Member(Read(_))));
    ring.world.snare([1], is!(Member(Accept(_))));
    ring.begin_write(0, &key, true);
    let (get, asked_at) = (ring.begin_get(3, &key), ring.world.now);
    ring.run_for(60 * MS)?;
    let mut accepts = ring.world.lift_snares();
    accepts.retain(|it| is!(Member(Accept(_)))(it.message()));
    ring.world.deliver(accepts);
    assert!(ring.wait_for(&[get])?[0].is_ok() && ring.world.now - asked_at < 120 * MS);
    Ok(())
}

#[test]
fn a_reader_whose_hubs_die_goes_to_the_next_and_not_to_the_members() -> Checked {
    let (mut ring, reader, written) = ring_with_a_hot_key()?;
    let lost = AtomicUsize::new(0);
    let is_question = is!(Entry(Ask { .. }));
    ring.world.snare(0..reader, move |message| is_question(message) && lost.fetch_add(1, Relaxed) < 2);
    ring.world.snare([reader], is!(Entry(Report(_))));
    assert_eq!(ring.version(reader, "k0")?, written);
    assert_eq!(ring.world.lift_snares().len(), 2);
    Ok(())
}

#[test]
fn a_reader_that_reaches_no_hub_still_gets_the_key_from_its_members() -> Checked {
    let (mut ring, reader, written) = ring_with_a_hot_key()?;
    ring.world.screen(0..reader, is!(Entry(Ask { .. })));
    assert_eq!(ring.version(reader, "k0")?, written);
    Ok(())
}
