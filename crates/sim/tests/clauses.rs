//! Races that one clause of the protocol decides, and that random seeds all but never stage.
//! Each ends in a wrong answer or lost records without its clause, which `mutations/run.py` shows.

use ringkeep_core::wire::Contents;
use ringkeep_core::{Id, Message, Mode, Request, Span, Tuning};
use ringkeep_sim::luck::{Measured, demand_where_staged};
use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Ring, SECOND, Settings, Snared, is};

/// A ring, a key that is on machine 1 and the next two, and the first ID of that key's range.
fn ring_and_key(seed: u64, nodes: usize) -> Checked<(Ring, String, Id)> {
    with_key(Ring::formed(seed, Settings::default(), 0..nodes)?)
}

/// As [`ring_and_key`], with more members after those.
fn wide_ring_and_key(replicas: u8) -> Checked<(Ring, String, Id)> {
    with_key(Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..10)?)
}

fn with_key(mut ring: Ring) -> Checked<(Ring, String, Id)> {
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.clear_away()?;
    let start = ring.world.machines[0].id().next();
    Ok((ring, key, start))
}

fn isolate(ring: &mut Ring, machines: &[usize]) {
    ring.world.cuts = vec![Cut::Apart(machines.to_vec())];
}

fn miss_writes(ring: &mut Ring, members: impl IntoIterator<Item = usize>) {
    ring.world.snare(members, is!(Member(Accept(_) | Sweep(_))));
}

fn sweep_from(start: Id) -> impl Fn(&Message) -> bool {
    is!(Member(Sweep(sweep)) if sweep.order.span.first == start)
}

fn scan_of(key: &str) -> Request {
    Request::Scan {
        span: Span::point(Id::of_key(key.as_bytes())),
        limit: 1,
        keys_only: false,
        filter: Default::default(),
    }
}

#[test]
fn a_promise_to_an_earlier_bid_does_not_hide_a_seal() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    let promise = is!(Orderer(Reply { at, reply: Promised { .. }, .. }) if *at == start);
    isolate(&mut ring, &[1]);
    ring.world.snare([2], promise);
    let earlier = ring.await_snared(2)?;

    // The range moves on without machine 2. Machine 3 is sealed, and hears no more.
    isolate(&mut ring, &[2]);
    let newcomer = ring.world.machines[0].id();
    ring.world.snare(
        [3],
        is!(Member(Installed { span, roster }) if span.first == start && roster.seat_of(newcomer).is_some()),
    );
    ring.await_snared(3)?;
    isolate(&mut ring, &[2, 3]);
    // Machine 2 must be the one that claims, and machine 3 lets it go first only if it holds it alive.
    ring.world.snare([2, 3], is!(Election(Opinion { .. } | Probe { .. })));
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(2 * SECOND)?;
    ring.world.lift_snares();
    ring.world.snare([3], is!(Election(Opinion { .. })));

    ring.world.snare([2], promise);
    ring.await_snared(2)?;
    ring.world.deliver(earlier);
    let _unavailable = ring.get(2, &key)?;
    ring.finish()
}

fn answer_an_earlier_fetch(seed: u64) -> Checked {
    let (mut ring, key, _) = ring_and_key(seed, 3)?;
    let mut write_past_machine_2 = || {
        isolate(&mut ring, &[2]);
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(1, &key)?.is_ok());
        isolate(&mut ring, &[1]);
        // Machine 2 must be the one that claims.
        ring.world.snare([0], is!(Election(Opinion { .. }) | Orderer(Reply { reply: Promised { .. }, .. })));
        ring.world.snare([2], is!(Orderer(Reply { reply: Fetched { .. }, .. })));
        ring.await_snared(2)
    };
    let earlier = write_past_machine_2()?;
    write_past_machine_2()?;
    ring.world.deliver(earlier);
    ring.run_for(SECOND)?;
    ring.version(2, &key)?;
    ring.finish()
}

#[test]
fn a_reply_to_an_earlier_fetch_does_not_undo_a_write() -> Checked {
    demand_where_staged(12, Measured { misses: 7, seeds: 200 }, answer_an_earlier_fetch)
}

#[test]
fn two_runs_of_a_node_that_bid_for_one_round_share_no_ballot() -> Checked {
    for seed in 0..8 {
        let (mut ring, key, start) = ring_and_key(seed, 4)?;
        // A newcomer is handed the range. Its first run's promise to itself is lost with its disk.
        let heir = ring.join_at(ring.world.machines[1].id().previous(), 4);
        ring.world.snare([heir], is!(Election(Handover { span, .. }) if span.first == start));
        let handover = ring.await_snared(heir)?;
        let backup = ring.world.machines[heir].disk.copy();
        ring.world.snare(1..3, is!(Member(Sweep(_))));
        ring.world.deliver(handover.clone());
        assert!(ring.put(heir, &key)?.is_ok());

        ring.world.replace_disk(heir, backup);
        ring.world.start(heir);
        ring.world.deliver(handover);
        ring.run_for(200 * MS)?;
        assert!(ring.put(heir, &key)?.is_ok());
        ring.world.destroy(heir);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_page_does_not_show_a_write_that_only_its_orderer_has() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    miss_writes(&mut ring, 2..4);
    ring.begin_write(1, &key, true);
    ring.begin(1, scan_of(&key));
    ring.run_for(500 * MS)?;
    ring.world.destroy(1);
    assert!(!ring.world.lift_snares().is_empty());
    ring.finish()
}

#[test]
fn a_former_member_that_missed_the_seal_does_not_vouch_for_a_lagging_one() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    ring.world.snare([3], is!(Member(_) | Election(_) | Orderer(_)));
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 4);
    ring.run_for(10 * SECOND)?;
    assert!(ring.range_at(newcomer, &key).is_some() && ring.range_at(3, &key).is_some());
    ring.world.snare([2], is!(Member(Accept(_))));
    assert!(ring.put(1, &key)?.is_ok());
    ring.version(3, &key)?;
    ring.finish()
}

#[test]
fn a_deposed_orderer_shows_no_page() -> Checked {
    for seed in 0..4 {
        let (mut ring, key, _) = ring_and_key(seed, 4)?;
        isolate(&mut ring, &[1]);
        assert!(ring.put(2, &key)?.is_ok());
        let _unavailable = ring.ask(1, scan_of(&key))?;
        ring.finish()?;
    }
    Ok(())
}

/// Machine 2 gets a sweep after a newer write that machine 3 missed, and then the orderer is lost.
fn lose_the_orderer_after_a_late_sweep(mut ring: Ring, sweep: Vec<Snared>, key: &str, puts: bool) -> Checked {
    ring.world.screen([2], is!(Member(Sweep(_))));
    miss_writes(&mut ring, [3]);
    let write = ring.begin_write(1, key, puts);
    assert!(ring.wait_for(&[write])?[0].is_ok());
    ring.world.deliver(sweep);
    ring.world.destroy(1);
    ring.run_for(100 * MS)?;
    ring.finish()
}

#[test]
fn a_late_sweep_does_not_undo_a_put() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    isolate(&mut ring, &[2]);
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(SECOND)?;
    ring.world.cuts.clear();
    ring.world.snare([2], is!(Member(Sweep(sweep)) if matches!(&sweep.contents, Contents::Records { full, .. } if !full.is_empty())));
    let sweep = ring.await_snared(2)?;
    lose_the_orderer_after_a_late_sweep(ring, sweep, &key, true)
}

#[test]
fn a_late_sweep_does_not_undo_a_delete() -> Checked {
    let (mut ring, key, start) = with_key(Ring::formed(1, Settings::default(), 0..4)?)?;
    assert!(ring.delete(1, &key)?.is_ok());
    ring.world.snare([2], sweep_from(start));
    let sweep = ring.await_snared(2)?;
    miss_writes(&mut ring, [2]);
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.lift_snares();
    lose_the_orderer_after_a_late_sweep(ring, sweep, &key, false)
}

#[test]
fn a_higher_ballot_does_not_vouch_for_a_write_that_it_passed_over() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    isolate(&mut ring, &[1]);
    ring.begin_write(1, &key, true);
    ring.world.snare([3], sweep_from(start));
    ring.await_snared(3)?;
    // Machine 1 has the write, machine 2 has swept it away, and machine 3 has seen neither.
    ring.world.cuts.clear();
    ring.world.snare([1, 3], is!(Member(Sweep(_))));
    ring.version(0, &key)?;
    ring.finish()
}

#[test]
fn sealed_members_that_hear_no_more_give_no_stale_answer() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    ring.join_at(ring.world.machines[3].id().previous(), 4);
    ring.world.snare(2..4, is!(Member(Installed { span, .. }) if span.first == start));
    ring.await_snared(3)?;
    isolate(&mut ring, &[2, 3]);
    assert!(ring.put(1, &key)?.is_ok());
    let _unavailable = ring.get(3, &key)?;
    ring.finish()
}

#[test]
fn members_that_answer_beats_and_miss_a_seal_give_no_stale_answer() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    let seal = || is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.first == start);
    ring.join_at(ring.world.machines[3].id().previous(), 4);
    ring.world.snare(2..4, seal());
    ring.await_snared(3)?;
    ring.world.screen(2..4, seal());
    ring.world.screen(2..4, is!(Member(Installed { span, .. }) if span.first == start));
    ring.run_for(SECOND)?;
    isolate(&mut ring, &[2, 3]);
    let _unavailable = (ring.put(1, &key)?, ring.get(3, &key)?);
    ring.finish()
}

#[test]
fn a_former_member_keeps_its_copy_while_only_the_orderer_has_another() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 4);
    ring.world.snare([2, newcomer], sweep_from(start));
    ring.run_for(5 * SECOND)?;
    assert!(ring.range_at(newcomer, &key).is_some());
    ring.world.destroy(1);
    ring.finish()
}

/// Machine 0 sends machine 1 a put, which reaches only one other member.
fn begin_a_put_that_reaches_only(ring: &mut Ring, key: &str, member: usize) -> Checked {
    let members = 2..=usize::from(ring.world.settings.replicas);
    ring.world.snare(
        members.filter(|&other| other != member),
        is!(Member(Accept(_) | Sweep(_)) | Election(Beat { .. })),
    );
    ring.begin_write(0, key, true);
    ring.run_for(60 * MS)
}

fn lose_the_orderer_and_its_last_words(ring: &mut Ring) -> Checked {
    ring.world.destroy(1);
    ring.run_for(20 * MS)?;
    ring.world.lift_snares();
    Ok(())
}

/// The put's entry node hears nothing until a client has seen it applied. It must not then take effect again.
fn see_the_put_before_its_entry_node_hears(mut ring: Ring, key: &str, reader: usize) -> Checked {
    ring.world.screen([0], is!(Entry(_)));
    ring.run_for(4 * SECOND)?;
    ring.version(reader, key)?;
    ring.world.cuts.clear();
    let reports = ring.world.lift_snares();
    ring.world.deliver(reports);
    ring.run_for(5 * SECOND)?;
    ring.finish()
}

#[test]
fn a_member_that_restarted_does_not_disown_a_write_that_its_last_run_took() -> Checked {
    let (mut ring, key, start) = wide_ring_and_key(5)?;
    let mut beats = Vec::new();
    for member in [3, 5] {
        ring.world.snare([member], is!(Election(Beat { order, .. }) if order.span.first == start));
        beats.extend(ring.await_snared(member)?);
    }
    begin_a_put_that_reaches_only(&mut ring, &key, 3)?;
    lose_the_orderer_and_its_last_words(&mut ring)?;
    // With two restarted, a quorum takes all four. All that those two hear from the orderer is older than the put.
    for member in [3, 5] {
        ring.world.crash(member);
        ring.world.start(member);
    }
    ring.world.deliver(beats);
    see_the_put_before_its_entry_node_hears(ring, &key, 2)
}

#[test]
fn members_that_got_a_write_in_a_repeated_seal_do_not_disown_it() -> Checked {
    let (mut ring, key, start) = wide_ring_and_key(7)?;
    let next_bid = (ring.range_at(1, &key).unwrap().epoch + 1, 1);
    let newcomer = ring.join_at(ring.world.machines[7].id().previous(), 10);
    ring.world.snare([1], is!(Orderer(Volunteer(..))));
    let offer = ring.await_snared(1)?;
    ring.world.screen([1], is!(Orderer(Volunteer(..))));
    // An orderer seals a newcomer in only just after a round of heartbeats.
    ring.world.snare([7], is!(Election(Beat { order, .. }) if order.span.first == start));
    let beat = ring.await_snared(7)?;
    ring.world.deliver(beat);
    ring.world.screen([1], is!(Orderer(Volunteer(..))));
    begin_a_put_that_reaches_only(&mut ring, &key, 2)?;
    ring.world.deliver(offer);
    ring.run_for(30 * MS)?;
    lose_the_orderer_and_its_last_words(&mut ring)?;

    // Machine 2 finishes the seal, whose roster still has machine 1 as its lead, and is lost too.
    isolate(&mut ring, &[newcomer]);
    ring.world.snare([0], is!(Entry(_)));
    ring.world.snare(3..7, is!(Member(Prepare { order, .. }) if order.span.first == start && (order.ballot.epoch, order.ballot.round) == next_bid));
    ring.await_snared(3)?;
    ring.world.destroy(2);
    see_the_put_before_its_entry_node_hears(ring, &key, 3)
}

#[test]
fn a_write_that_only_the_orderer_after_next_inherits_takes_effect_once() -> Checked {
    let (mut ring, key, _) = wide_ring_and_key(5)?;
    begin_a_put_that_reaches_only(&mut ring, &key, 5)?;
    lose_the_orderer_and_its_last_words(&mut ring)?;
    // Machine 2 takes over without the put, but never gets to sweep it away.
    isolate(&mut ring, &[5]);
    miss_writes(&mut ring, 3..5);
    ring.world.screen([2], is!(Orderer(Submit(_))));
    ring.run_for(SECOND)?;
    isolate(&mut ring, &[2]);
    assert!(!ring.world.lift_snares().is_empty());
    see_the_put_before_its_entry_node_hears(ring, &key, 3)
}

/// Machine 0's put is held up on its way to an orderer that is then cut off. Its clock is `ahead`.
/// The orderer is back, with the put not yet overdue, once the key has been deleted.
fn deliver_a_put_to_an_orderer_that_has_been_away(ahead: Micros) -> Checked {
    let (mut ring, key, _) = wide_ring_and_key(5)?;
    // Machine 0 then knows the orderer's clock, so its next `Submit` is the write itself.
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.set_wall_clock(0, ahead);
    ring.world.snare([1], is!(Orderer(Submit(_))));
    ring.begin_write(0, &key, true);
    let late = ring.await_snared(1)?;
    isolate(&mut ring, &[1]);
    ring.run_for(2 * SECOND)?;
    ring.version(2, &key)?;
    assert!(ring.delete(2, &key)?.is_ok());
    ring.world.cuts.clear();
    let away = ring.world.totals().claims;
    ring.wait(|ring| ring.world.totals().claims > away && ring.range_at(1, &key).unwrap().ordering)?;
    ring.run_for(200 * MS)?;
    ring.world.deliver(late);
    ring.run_for(SECOND)?;
    ring.finish()
}

#[test]
fn an_orderer_that_wins_its_range_back_does_not_apply_a_write_again() -> Checked {
    [0, 2, 6, 60]
        .into_iter()
        .try_for_each(|ahead| deliver_a_put_to_an_orderer_that_has_been_away(ahead * SECOND))
}

#[test]
fn a_late_chunk_of_a_copy_does_not_undo_a_write() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 5)?;
    ring.world.destroy(3);
    ring.world.snare([4], is!(Transfer(Chunk(chunk)) if chunk.span.first == start));
    ring.world.screen([4], is!(Member(Sweep(_))));
    ring.wait(|ring| ring.range_at(4, &key).is_some())?;
    ring.run_for(100 * MS)?;
    let chunk = ring.world.lift_snares();
    miss_writes(&mut ring, [2]);
    ring.world.screen([4], is!(Member(Sweep(_)) | Transfer(_)));
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.destroy(1);
    ring.world.deliver(chunk.into_iter().filter(|it| matches!(it.message(), Message::Transfer(_))).collect());
    ring.finish()
}

#[test]
fn a_hub_does_not_answer_from_a_read_that_began_before_the_question() -> Checked {
    let tuning = Tuning {
        hub_ring_min: 1,
        hubs_per_key: 2,
        crowded_ring_min: 1,
        crowd_reads: 0,
        hot_key_reads: 0,
        ..Tuning::default()
    };
    let settings =
        Settings { tuning, table_capacity: 100, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let (mut ring, key, _) = with_key(Ring::formed(1, settings.clone(), 0..12)?)?;
    // A hub's reports are held back over a put, and a node asks before and after it.
    for entry in 0..12 {
        ring.version(entry, &key)?;
        ring.world.snare(0..12, is!(Entry(Report(_))));
        ring.begin_get(entry, &key);
        ring.run_for(100 * MS)?;
        assert!(ring.put(1, &key)?.is_ok());
        ring.begin_get(entry, &key);
        ring.run_for(100 * MS)?;
        let reports = ring.world.lift_snares();
        ring.world.deliver(reports);
        ring.run_for(SECOND)?;
    }
    // Only a short history is quickly shown to be wrong.
    ring.finish()?;
    let (mut ring, key, _) = with_key(Ring::formed(1, settings, 0..12)?)?;
    // Reports from before a put reach a hub after questions from after it.
    ring.world.noise.reordering = 0.5;
    for round in 0..60 {
        assert!(ring.put(1, &key)?.is_ok());
        for entry in (0..12).cycle().skip(round).take(4) {
            ring.begin_get(entry, &key);
        }
    }
    ring.finish()?;
    assert!(ring.world.totals().modes.has(Mode::HubAnswer));
    Ok(())
}

/// Each piece of a claim has heartbeats of its own, and enough of them fill a slow line.
#[test]
fn one_refused_write_ends_a_whole_claim() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    ring.world.snare([2], is!(Member(Accept(_))));
    ring.begin_write(1, &key, true);
    let write = ring.await_snared(2)?;
    isolate(&mut ring, &[1]);
    ring.begin_write(0, &key, true);
    ring.wait(|ring| ring.range_at(2, &key).unwrap().ordering)?;
    ring.world.cuts = vec![Cut::Mute(vec![1])];
    ring.world.snare([1], |_| true);
    ring.world.deliver(write);
    ring.run_for(50 * MS)?;
    let mut refusals = ring.world.lift_snares();
    refusals.retain(|it| is!(Orderer(Refused { .. }))(it.message()));
    let owns = |ring: &mut Ring| ring.world.machines[1].status().unwrap().ranges.iter().any(|it| it.ordering);
    assert!(owns(&mut ring) && refusals.len() == 1);
    ring.world.deliver(refusals);
    assert!(!owns(&mut ring));
    ring.finish()
}

#[test]
fn an_orderer_that_restarted_takes_no_copy_of_a_write_that_its_last_run_applied() -> Checked {
    for seed in 1..=4 {
        let settings = Settings::default();
        let (mut ring, key, _) = with_key(Ring::formed(seed, settings, 0..4)?)?;
        ring.world.snare([1], is!(Orderer(Submit(_))));
        let put = ring.begin_write(0, &key, true);
        let copies = ring.await_snared(1)?;
        ring.world.deliver(copies.clone());
        assert!(ring.wait_for(&[put])?[0].is_ok() && ring.put(2, &key)?.is_ok());
        ring.world.crash(1);
        ring.world.start(1);
        ring.wait(|ring| ring.range_at(1, &key).is_some_and(|range| range.ordering))?;
        ring.run_for(2 * SECOND)?;
        ring.world.deliver(copies);
        ring.run_for(SECOND)?;
        ring.finish()?;
    }
    Ok(())
}
