//! A write must not go to an orderer that has gone.

use ringkeep_core::wire::ToEntry;
use ringkeep_core::{FeedStart, Filter, Follow, Id, Interest, Message, Request, Response, Span};
use ringkeep_sim::luck::assert_every_seed;
use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Ring, SECOND, Settings, is};

const SLEEPER: usize = 0;
const LEAVER: usize = 13;

/// A key's orderer begins to leave, while a report that names it waits for a paused node.
fn leave_behind_a_late_report(seed: u64, deadline: Micros) -> Checked<(Ring, String)> {
    let deadline = std::time::Duration::from_micros(deadline);
    let settings = Settings { latency: Latency::Flat(80 * MS), deadline, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..20)?;
    let key = ring.keys_of(LEAVER).next().unwrap();
    ring.world.snare([SLEEPER], is!(Entry(Report(_))));
    let get = ring.begin_get(SLEEPER, &key);
    let mut late = ring.await_snared(SLEEPER)?;
    ring.wait_for(&[get])?;
    // As a member would have added, had the get guessed wrong.
    let mut holdings = ring.world.machines[LEAVER].disk.holdings().into_iter();
    let (span, holding) = holdings.find(|(span, _)| span.contains(Id::of_key(key.as_bytes()))).unwrap();
    let Message::Entry(ToEntry::Report(report)) = late[0].message_mut() else { panic!("it was relayed") };
    report.route = Some(holding.route(span));
    ring.world.pause(SLEEPER);
    ring.world.deliver(late);
    ring.world.leave(LEAVER);
    Ok((ring, key))
}

/// Whether a put succeeds that is sent `delay` after the late report has arrived.
fn put_survives_a_late_report(seed: u64, delay: Micros) -> Checked<bool> {
    // A write that comes as the node wakes loses the length of its pause.
    let deadline = if delay == 0 { 40 * SECOND } else { 10 * SECOND };
    let (mut ring, key) = leave_behind_a_late_report(seed, deadline)?;
    ring.run_for(30 * SECOND)?;
    ring.world.resume(SLEEPER);
    ring.run_for(delay)?;
    Ok(ring.put(SLEEPER, &key)?.is_ok())
}

#[test]
fn a_write_does_not_go_on_the_word_of_a_late_report_to_an_orderer_that_has_left() -> Checked {
    for seed in 0..4 {
        assert!(put_survives_a_late_report(seed, 1_100 * MS)?, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_report_that_nobody_awaits_teaches_no_route() -> Checked {
    for seed in 0..8 {
        assert!(put_survives_a_late_report(seed, 0)?, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_node_that_slept_through_a_leave_does_not_write_on_the_word_of_its_table() -> Checked {
    let settings = Settings { latency: Latency::Flat(80 * MS), table_capacity: 100, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..20)?;
    let key = ring.keys_of(13).next().unwrap();
    ring.run_for(20 * SECOND)?;
    ring.world.pause(0);
    ring.run_for(10 * SECOND)?;
    ring.world.leave(13);
    ring.run_for(15 * SECOND)?;
    ring.world.resume(0);
    ring.run_for(1_100 * MS)?;
    assert!(ring.put(0, &key)?.is_ok());
    ring.finish()
}

#[test]
fn a_write_does_not_circle_between_a_former_orderer_and_its_stale_route() -> Checked {
    for seed in 100..120 {
        let settings = Settings { latency: Latency::Wan, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..5)?;
        ring.start_clients(10);
        ring.forbid_failures(true);
        (1..5).for_each(|m| ring.world.leave(m));
        for _ in 0..6 {
            ring.join();
        }
        ring.run_for(10 * SECOND)?;
        ring.read_back()?;
    }
    Ok(())
}

#[test]
fn the_last_words_of_a_node_that_leaves_do_not_make_it_look_like_a_live_orderer() -> Checked {
    let (mut ring, key) = leave_behind_a_late_report(1, 10 * SECOND)?;
    while ring.world.machines[LEAVER].status().unwrap().predecessor.is_some() {
        ring.run_for(10 * MS)?;
    }
    ring.run_for(3_600 * MS)?;
    ring.world.resume(SLEEPER);
    // So that the old orderer is heard too, it answers a question as it goes.
    assert!(ring.ask(SLEEPER, Request::Inspect(Some(ring.world.machines[LEAVER].contact)))?.is_ok());
    ring.run_for(500 * MS)?;
    assert!(ring.world.machines[LEAVER].has_left());
    // It vanishes now, without the rest of its last word.
    ring.world.crash(LEAVER);
    assert!(ring.put(SLEEPER, &key)?.is_ok());
    Ok(())
}

fn does_a_detour_end_at_once(seed: u64) -> Checked<bool> {
    let settings = Settings { latency: Latency::Flat(20 * MS), ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..3)?;
    let key = ring.keys_of(2).next().unwrap();
    let packets_for_puts = |ring: &mut Ring| -> Checked<u64> {
        let before = ring.world.totals().packets;
        for _ in 0..50 {
            assert!(ring.put(1, &key)?.is_ok());
        }
        Ok(ring.world.totals().packets - before)
    };
    let usual = packets_for_puts(&mut ring)?;
    ring.world.cuts.push(Cut::Pair(1, 2));
    ring.run_for(25 * SECOND)?;
    ring.world.cuts.clear();
    let mended = packets_for_puts(&mut ring)?;
    Ok(mended < usual * 9 / 8)
}

#[test]
fn a_detour_ends_once_the_direct_path_works_again() {
    assert_every_seed(200, does_a_detour_end_at_once);
}

/// Each answer that is spelled out is a whole successor list, and a hot key's owner is asked by everyone.
#[test]
fn a_node_with_no_table_is_told_a_keys_neighbourhood_only_once() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..20)?;
    let key = ring.keys_of(13).next().unwrap();
    ring.run_for(10 * SECOND)?;
    ring.version(0, &key)?;
    ring.run_for(10 * SECOND)?;
    ring.world.screen([0], is!(Overlay(ringkeep_core::wire::ring::OverlayMessage::Found { .. })));
    ring.version(0, &key)?;
    ring.finish()
}

#[test]
fn a_write_does_not_go_on_the_word_of_a_table_that_another_has_contradicted() -> Checked {
    use ringkeep_core::wire::ring::OverlayMessage::{Pulled, Spread, Tell};
    let settings = Settings { latency: Latency::Flat(80 * MS), table_capacity: 100, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..30)?;
    let key = ring.keys_of(LEAVER + 6).next().unwrap();
    ring.run_for(20 * SECOND)?;
    ring.world.screen([SLEEPER], is!(Overlay(Spread(..) | Tell(_) | Pulled(_))));
    ring.world.destroy(LEAVER + 6);
    ring.run_for(40 * SECOND)?;
    assert!(ring.put(SLEEPER, &key)?.is_ok());
    ring.finish()
}

#[test]
fn busy_hubs_are_no_sign_of_a_cut_that_has_just_healed() -> Checked {
    for seed in 0..20 {
        let mut settings =
            Settings { table_capacity: 100, latency: Latency::Flat(100), ..Settings::default() };
        let tuning = &mut settings.tuning;
        (tuning.large_ring_min, tuning.hub_ring_min, tuning.crowded_ring_min) = (4, 1, 1);
        (tuning.hot_key_reads, tuning.crowd_reads, tuning.hubs_per_key, tuning.hub_askers_max) = (0, 0, 4, 0);
        (tuning.near, tuning.hot_share_parts) = (Default::default(), 2000);
        let mut ring = Ring::formed(seed, settings, 0..11)?;
        let keys: Vec<String> = (1..11).filter_map(|m| ring.keys_of(m).next()).collect();
        ring.world.cuts.push(Cut::Apart(vec![0, 1, 2]));
        ring.run_for((3 + seed % 10) * SECOND)?;
        ring.world.cuts.clear();
        for _ in 0..20 {
            let tags: Vec<u64> = keys.iter().map(|key| ring.begin_get(0, key)).collect();
            assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok), "seed {seed}");
        }
        ring.finish_quietly()?;
    }
    Ok(())
}

fn start_gateway(ring: &mut Ring) -> Checked<usize> {
    let number = ring.world.machines.len();
    let gateway = ring.world.add(Id(number as u128), number);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.introduce(gateway);
    ring.run_for(10 * SECOND)?;
    Ok(gateway)
}

/// Six members are cut into halves, and a gateway reaches them all. Its table follows one half. `is_served` is given
/// the gateway, and each range's key in turn.
fn astride_a_cut(is_served: impl Fn(&mut Ring, usize, &str) -> Checked<bool>) -> Checked {
    for (seed, latency) in (0..6).zip([Latency::Flat(200), Latency::Wan].into_iter().cycle()) {
        let settings = Settings { latency, table_capacity: 100, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..6)?;
        let keys = Vec::from_iter((0..6).map(|m| ring.keys_of(m).next().unwrap()));
        let gateway = start_gateway(&mut ring)?;
        ring.world.cuts.extend((0..3).flat_map(|one| (3..6).map(move |other| Cut::Pair(one, other))));
        for key in keys.iter().cycle().take(12) {
            ring.run_for(15 * SECOND)?;
            let at = ring.world.now / SECOND;
            assert!(is_served(&mut ring, gateway, key)?, "not served in seed {seed}, at {at} s");
        }
    }
    Ok(())
}

#[test]
fn a_gateway_astride_a_cut_reads_from_both_sides() -> Checked {
    astride_a_cut(|ring, gateway, key| Ok(ring.get(gateway, key)?.is_ok()))
}

#[test]
fn a_gateway_astride_a_cut_writes_to_both_sides() -> Checked {
    astride_a_cut(|ring, gateway, key| Ok(ring.put(gateway, key)?.is_ok()))
}

#[test]
fn a_gateway_astride_a_cut_lists_both_sides() -> Checked {
    astride_a_cut(|ring, gateway, key| {
        let span = Span::point(Id::of_key(key.as_bytes()));
        let scan = Request::Scan { span, limit: 1, keys_only: true, filter: Filter::default() };
        Ok(ring.ask(gateway, scan)?.is_ok())
    })
}

#[test]
fn a_gateway_astride_a_cut_follows_both_sides() -> Checked {
    astride_a_cut(|ring, gateway, key| {
        let mut start = FeedStart::Now;
        for _ in 0..4 {
            let follow =
                Follow { client: 0, start, interest: Interest::default(), limit: 9, continues: false };
            let Ok(Response::Changes(Ok(changes))) = ring.ask(gateway, Request::Follow(follow))? else {
                break;
            };
            if changes.records.iter().any(|record| record.key == key.as_bytes()) {
                return Ok(true);
            }
            start = FeedStart::At(changes.cursor);
            for side in [0, 3] {
                ring.begin_write(side, key, true);
            }
            ring.run_for(2 * SECOND)?;
        }
        Ok(false)
    })
}

#[test]
#[should_panic(expected = "not served")]
fn known_issue_a_gateway_that_starts_in_a_cut_finds_only_one_side() {
    let is_served = |ring: &mut Ring, _, key: &str| {
        let newcomer = start_gateway(ring)?;
        Ok(ring.get(newcomer, key)?.is_ok())
    };
    astride_a_cut(is_served).unwrap();
}
