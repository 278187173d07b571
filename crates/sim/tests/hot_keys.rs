//! Keys with too many readers for their members.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use ringkeep_core::{Id, Message, Response, Tuning, Version, wire};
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
fn a_node_that_was_not_asked_answers_for_no_hub() -> Checked {
    use ringkeep_core::wire::{ToEntry, Told};
    let (mut ring, newcomer, _) = ring_with_a_hot_key()?;
    ring.world.snare(0..newcomer, is!(Entry(Ask { .. })));
    let get = ring.begin_get(newcomer, "k0");
    ring.watch(get);
    ring.run_for(50 * MS)?;
    let asks = ring.world.lift_snares();
    let Message::Entry(ToEntry::Ask { tag, .. }) = *asks[0].message() else { panic!("no hub was asked") };
    let absence = ToEntry::Told { tag, told: Told::Value(None), is_hot: false, direct: None };
    ring.world.send_as((asks[0].to + 1) % newcomer, newcomer, absence.into());
    ring.world.deliver(asks);
    assert!(matches!(ring.wait_for(&[get])?[0], Ok(ringkeep_core::Response::Value(Some(_)))));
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

#[test]
fn a_gateway_asks_a_hub_while_it_is_idle_and_is_its_own_once_it_is_busy() -> Checked {
    let mut ring = ring_with_hubs()?;
    let gateway = ring.world.add(Id(1), 71);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.introduce(gateway);
    ring.run_for(10 * SECOND)?;
    make_hot(&mut ring)?;
    // Of what only the gateway's gets bring: hubs' answers, and members' reports.
    let counts = Arc::new([0, 0].map(AtomicUsize::new));
    let (counted, is_told, is_report) = (counts.clone(), is!(Entry(Told { .. })), is!(Entry(Report(_))));
    ring.world.screen([gateway], move |message| {
        counted[0].fetch_add(is_told(message).into(), Relaxed);
        counted[1].fetch_add(is_report(message).into(), Relaxed);
        false
    });
    let mut load = |gets_at_once: usize| {
        let mut tags = Vec::new();
        for step in 0..1_000 {
            let watched = tags.len();
            ring.begin_get(step % 70, "k0");
            tags.extend(
                (0..gets_at_once * usize::from(step % 5 == 0)).map(|_| ring.begin_get(gateway, "k0")),
            );
            tags[watched..].iter().for_each(|tag| ring.watch(*tag));
            ring.run_for(MS)?;
        }
        assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
        ring.run_for(100 * MS)?;
        Checked::Ok(counts.each_ref().map(|it| it.swap(0, Relaxed)))
    };
    let [_, [told_when_idle, _], _, [told, reports]] = [load(1)?, load(1)?, load(20)?, load(20)?];
    // Its 4,000 gets share a few dozen reads of the members.
    assert!(told_when_idle > 0 && told == 0 && reports < 1_000, "{told_when_idle} {told} {reports}");
    let give_up = ring.world.now + 10 * SECOND;
    for entry in 0..5 {
        // Earlier reads of the key are under way, and a later get must not share one.
        let put = ring.begin_write(entry, "k0", true);
        ring.watch(put);
        let written = loop {
            ring.begin_get(gateway, "k0");
            ring.run_for(MS)?;
            if let Some(Ok(Response::Written(written))) = ring.take_watched(put) {
                break written.version;
            }
            assert!(ring.world.now < give_up);
        };
        assert_eq!(ring.version(gateway, "k0")?, written);
    }
    Ok(())
}

/// A ring in which `k0` is hot, the one node that has not read it, and the key's version.
fn ring_with_a_hot_key() -> Checked<(Ring, usize, Option<Version>)> {
    let mut ring = ring_with_hubs()?;
    let written = ring.version(0, "k0")?;
    make_hot(&mut ring)?;
    Ok((ring, 70, written))
}

fn ring_with_hubs() -> Checked<Ring> {
    let tuning = Tuning { crowded_ring_min: 1, ..Tuning::default() };
    let settings =
        Settings { tuning, table_capacity: 1_000, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..71)?;
    ring.fill(1)?;
    Ok(ring)
}

fn make_hot(ring: &mut Ring) -> Checked {
    for entry in (0..70).cycle().take(2_000) {
        ring.begin_get(entry, "k0");
        ring.run_for(MS / 2)?;
    }
    ring.run_for(2 * SECOND)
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
