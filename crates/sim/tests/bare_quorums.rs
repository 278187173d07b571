//! Ranges that have a quorum and none to spare, or only with a member that is still being copied to.

use ringkeep_core::{Id, RangePhase, Request, Response, Span, Tuning};
use ringkeep_sim::{Checked, Cut, MS, Micros, Ring, SECOND, Settings, is};

/// A ring with records, and a key that machine 0 owns.
fn filled(hosts: usize, keys: usize, settings: Settings) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..settings }, 0..hosts)?;
    ring.fill(keys)?;
    ring.run_for(10 * SECOND)?;
    let key = ring.keys_of(0).next().unwrap();
    Ok((ring, key))
}

/// The last machine has died. One more has its seat, and will be copied to for minutes.
fn in_a_copy(hosts: usize, tuning: Tuning) -> Checked<(Ring, String)> {
    in_a_copy_with(hosts, Settings { tuning, ..Settings::default() })
}

fn in_a_copy_with(hosts: usize, settings: Settings) -> Checked<(Ring, String)> {
    let (mut ring, key) = filled(hosts, 1_000 * hosts, Settings { copy_rate: Some(50), ..settings })?;
    ring.world.destroy(hosts - 1);
    let newcomer = ring.join_at(ring.world.machines[hosts - 1].id().previous(), hosts);
    ring.wait(|ring| ring.range_at(newcomer, &key).is_some_and(|range| range.phase == RangePhase::Copying))?;
    ring.run_for(4 * SECOND)?;
    Ok((ring, key))
}

fn restart(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.start(m);
}

fn lists(ring: &mut Ring, entry: usize, key: &str) -> Checked<bool> {
    let span = Span::point(Id::of_key(key.as_bytes()));
    Ok(ring.ask(entry, Request::Scan { span, limit: 1, keys_only: true, filter: <_>::default() })?.is_ok())
}

#[test]
fn a_roster_does_not_shrink_to_members_that_died_before_its_seal() -> Checked {
    // The moment is about a second wide.
    for deaths_at in (4_500..7_000).step_by(250) {
        for cut_lasts in [SECOND, 4 * SECOND, 20 * SECOND] {
            let (mut ring, key) = filled(5, 20, Settings::default())?;
            ring.world.cuts = vec![Cut::Apart(vec![3, 4])];
            ring.run_for(deaths_at * MS)?;
            ring.world.crash(1);
            ring.world.crash(2);
            ring.run_for(cut_lasts)?;
            ring.world.cuts.clear();
            ring.run_for(20 * SECOND)?;
            assert!(ring.get(0, &key)?.is_ok(), "{deaths_at} ms, {cut_lasts} us");
        }
    }
    Ok(())
}

/// Machine 0's range has them all. Gives how many rosters have followed by each time.
fn rosters_after_deaths(deaths: &[(usize, Micros)], times: [Micros; 2]) -> Checked<[u64; 2]> {
    let (mut ring, key) = filled(12, 50, Settings::default())?;
    let (began, first) = (ring.world.now, ring.range_at(0, &key).unwrap().epoch);
    for &(m, at) in deaths {
        ring.run_for(began + at - ring.world.now)?;
        ring.world.destroy(m);
    }
    let mut counts = [0; 2];
    for (count, at) in counts.iter_mut().zip(times) {
        ring.run_for(began + at - ring.world.now)?;
        *count = ring.range_at(0, &key).unwrap().epoch - first;
    }
    let members = ring.range_at(0, &key).unwrap().members;
    let is_seated = |m: usize| members.iter().any(|it| it.id() == ring.world.machines[m].id());
    assert!(members.len() == 7 && !deaths.iter().any(|(m, _)| is_seated(*m)));
    ring.finish().map(|()| counts)
}

#[test]
fn deaths_that_leave_no_member_to_spare_are_made_good_at_once_and_by_one_seal() -> Checked {
    assert_eq!(rosters_after_deaths(&[(1, 0), (3, 0), (5, 0)], [5 * SECOND, 20 * SECOND])?, [1, 1]);
    Ok(())
}

#[test]
fn two_members_that_die_a_moment_apart_have_their_grace_and_go_by_one_seal() -> Checked {
    assert_eq!(rosters_after_deaths(&[(1, 0), (3, 2 * SECOND)], [6 * SECOND, 20 * SECOND])?, [0, 1]);
    Ok(())
}

#[test]
fn a_seal_that_needs_a_hollow_member_holds_no_requests_for_its_copy() -> Checked {
    let (mut ring, key) = in_a_copy(7, Tuning::default())?;
    // The orderer seals, to seat the new run. Two members die before they hear of that.
    let (id, orderer) = (Id::of_key(key.as_bytes()), 0);
    ring.world.snare([1, 2], is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
    restart(&mut ring, 3);
    ring.await_snared(1)?;
    ring.world.crash(1);
    ring.world.crash(2);
    ring.run_for(4 * SECOND)?;
    assert!(ring.put(orderer, &key)?.is_ok());
    ring.version(4, &key)?;
    assert_eq!(ring.range_at(7, &key).unwrap().phase, RangePhase::Copying);
    Ok(())
}

#[test]
fn listings_go_on_when_a_member_restarts_during_a_copy() -> Checked {
    let (mut ring, key) = in_a_copy(3, Tuning::default())?;
    restart(&mut ring, 1);
    ring.run_for(15 * SECOND)?;
    assert!(lists(&mut ring, 1, &key)?);
    Ok(())
}

#[test]
fn a_new_orderer_lists_keys_long_before_the_copy_that_its_quorum_needs_has_ended() -> Checked {
    // The range is far longer than what may be sent at once after a rest.
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(50), ..Settings::default() }, 0..3)?;
    ring.pad_values_to(500);
    ring.fill(3_000)?;
    ring.world.destroy(2);
    ring.join_at(ring.world.machines[2].id().previous(), 3);
    ring.run_for(20 * SECOND)?;
    let key = ring.keys_of(0).take(20).min_by_key(|key| Id::of_key(key.as_bytes())).unwrap();
    let page_from = |ring: &mut Ring, key: &str| -> Checked<Vec<_>> {
        let span = Span::new(Id::of_key(key.as_bytes()), Id::MAX);
        match ring.ask(0, Request::Scan { span, limit: 500, keys_only: false, filter: <_>::default() })? {
            Ok(Response::Page(page)) => Ok(page.records),
            other => panic!("a listing is refused: {other:?}"),
        }
    };
    let whole = page_from(&mut ring, &key)?;
    restart(&mut ring, 0);
    ring.run_for(25 * SECOND)?;
    let swept = page_from(&mut ring, &key)?;
    assert!((1..whole.len()).contains(&swept.len()), "{} of {}", swept.len(), whole.len());
    assert_eq!(swept, whole[..swept.len()]);
    assert_eq!(ring.range_at(3, &key).unwrap().phase, RangePhase::Copying);
    Ok(())
}

#[test]
fn a_new_orderer_lists_the_whole_ring_during_a_copy() -> Checked {
    for seed in 1..=60 {
        let mut ring =
            Ring::formed(seed, Settings { replicas: 7, copy_rate: Some(100), ..Settings::default() }, 0..3)?;
        ring.fill(3_000)?;
        ring.run_for(10 * SECOND)?;
        let key = ring.keys_of(0).next().unwrap();
        ring.world.destroy(1);
        let newcomer = ring.join_at(ring.world.machines[1].id().previous(), 3);
        ring.wait(|ring| ring.range_at(newcomer, &key).is_some_and(|it| it.phase == RangePhase::Copying))?;
        ring.run_for(4 * SECOND)?;
        let listing = || Request::Scan { span: Span::ALL, limit: 1, keys_only: true, filter: <_>::default() };
        assert!(ring.ask(0, listing())?.is_ok());
        restart(&mut ring, 0);
        ring.run_for(25 * SECOND)?;
        ring.version(0, &key)?;
        assert!(ring.ask(0, listing())?.is_ok(), "seed {seed}: a listing is refused");
    }
    Ok(())
}

/// A listing of every key takes as many round trips as that of a real range.
fn small_buckets() -> Tuning {
    Tuning { bucket_records_max: 2, surveys_in_flight_max: 1, ..Tuning::default() }
}

#[test]
fn a_new_orderer_goes_by_the_full_members_though_a_hollow_one_answers_first() -> Checked {
    let (mut ring, key) = in_a_copy(7, small_buckets())?;
    let is_full_reply = is!(Orderer(Reply { reply: Surveyed(it), .. }) if it.vote.is_some_and(|vote| (4..6).contains(&vote.seat)));
    ring.world.snare([1], is_full_reply);
    ring.world.destroy(0);
    let late = ring.await_snared(1)?;
    ring.world.snare([1], is!(Orderer(Reply { reply: Surveyed(it), .. }) if !it.listing.is_empty()));
    ring.run_for(20 * MS)?;
    ring.world.deliver(late);
    ring.run_for(SECOND)?;
    assert!(lists(&mut ring, 1, &key)?);
    Ok(())
}

#[test]
fn a_copy_goes_on_while_a_new_orderer_lists_every_key() -> Checked {
    let (mut ring, _) = in_a_copy(3, small_buckets())?;
    ring.world.settings.latency = ringkeep_sim::Latency::Flat(200 * MS);
    (0..2).for_each(|m| restart(&mut ring, m));
    ring.run_for(15 * SECOND)?;
    let received = |ring: &mut Ring| ring.world.machines[3].status().unwrap().counters.copied_bytes_received;
    let before = received(&mut ring);
    ring.run_for(15 * SECOND)?;
    assert!(received(&mut ring) > before);
    Ok(())
}

#[test]
fn no_listing_for_a_new_orderer_grows_with_the_graves() -> Checked {
    for has_hollow_member in [false, true] {
        let tuning = Tuning { bucket_records_max: 8, ..Tuning::default() };
        let settings = Settings { tuning, ..Settings::default() };
        let (mut ring, key) = match has_hollow_member {
            true => in_a_copy_with(3, settings)?,
            false => filled(3, 10, settings)?,
        };
        let absent: Vec<String> = ring.keys_of(0).skip(2_000).take(2_000).collect();
        ring.world.screen(0..4, is!(Member(Sweep(_))));
        let tags: Vec<u64> = absent.iter().map(|key| ring.begin_write(0, key, false)).collect();
        ring.wait_for(&tags)?;
        // A hollow member's graves all differ, as records would, so it lists the eight buckets of a sketch.
        let listed_max = if has_hollow_member { 8 * 8 } else { 16 };
        // The members must differ, or no key is listed.
        ring.world.snare([1], is!(Member(Accept(_))));
        assert!(ring.put(0, &key)?.is_ok());
        ring.world.crash(0);
        ring.world.lift_snares();
        ring.world
            .screen(0..4, is!(Orderer(Reply { reply: Surveyed(it), .. }) if it.listing.len() > listed_max));
        ring.world.start(0);
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.world.lift_snares().len(), 0, "with a hollow member: {has_hollow_member}");
    }
    Ok(())
}
