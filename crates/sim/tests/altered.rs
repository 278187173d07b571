//! One member's disk or memory changes records after they were written.

use std::time::Duration;

use rayon::prelude::*;
use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::{Ballot, Change, Id, Request, Response, Span, Stamp, Table, Tag, Tuning, Version, Write};
use ringkeep_sim::{
    Alteration, Checked, Cover, Cut, Habits, Latency, Ring, Rows, SECOND, Settings, Violation, is,
};

pub const KEYS: usize = 24;

pub fn key(nth: usize) -> String {
    format!("k{nth}")
}

/// Every machine holds every key, of which the last few are deleted.
pub fn filled(settings: Settings) -> Checked<Ring> {
    let (nodes, tuning) =
        (usize::from(settings.replicas), Tuning { bucket_records_max: 4, ..settings.tuning });
    let mut ring = Ring::formed(1, Settings { tuning, ..settings }, 0..nodes)?;
    ring.fill(KEYS)?;
    for nth in KEYS - 4..KEYS {
        assert!(ring.delete(0, &key(nth))?.is_ok());
    }
    ring.run_for(10 * SECOND)?;
    Ok(ring)
}

pub fn one_network() -> Settings {
    Settings { latency: Latency::Flat(100), ..Settings::default() }
}

pub fn internet() -> Settings {
    Settings { replicas: 7, latency: Latency::Wan, ..Settings::default() }
}

fn orderer(ring: &mut Ring) -> usize {
    let running = ring.running();
    running.into_iter().find(|m| ring.range_at(*m, "k0").is_some_and(|range| range.ordering)).unwrap()
}

fn alter(ring: &mut Ring, m: usize, alteration: Alteration, cover: Cover) {
    let ids = ring.world.machines[m].disk.ids(Table::Records);
    assert!(ring.world.alter_disk(m, &ids, alteration, cover) >= KEYS - 4);
}

/// Gets, listings and failed conditions through every machine, all at once. The ring judges the answers.
fn use_every_key(ring: &mut Ring) -> Checked {
    let mut tags = Vec::new();
    for m in ring.running() {
        let all = Request::Scan { span: Span::ALL, limit: 100, keys_only: false, filter: Default::default() };
        tags.push(ring.begin(m, all));
        tags.extend((0..KEYS).map(|nth| ring.begin_get(m, &key(nth))));
        tags.extend((m..KEYS).step_by(7).map(|nth| ring.begin_put_if_absent(m, &key(nth))));
    }
    ring.wait_for(&tags).map(drop)
}

/// The machine has been refilled, and says what happened. No other has anything to say.
pub fn expect_mended(mut ring: Ring, m: usize) -> Checked {
    ring.finish()?;
    assert_eq!(ring.world.forgeries(m), Vec::<Id>::new());
    match ring.world.machines[m].status().unwrap().altered {
        0 => Err(Violation::new("an altered node is not named", "")),
        _ => Ok(()),
    }
}

fn for_each_edit(covers: &[Cover], story: impl Fn(Alteration, Cover) -> Checked + Sync) {
    let edits = Vec::from_iter(covers.iter().flat_map(|cover| Alteration::ALL.map(|it| (it, *cover))));
    edits.into_par_iter().for_each(|(alteration, cover)| {
        story(alteration, cover).unwrap_or_else(|miss| panic!("{alteration:?}, {cover:?}: {miss:?}"))
    });
}

#[test]
fn an_orderer_that_restarts_on_an_altered_disk_serves_and_spreads_none_of_it() {
    for settings in [one_network, internet] {
        for_each_edit(&Cover::ALL, |alteration, cover| {
            let mut ring = filled(settings())?;
            let m = orderer(&mut ring);
            ring.start_follower(Habits::STEADY);
            ring.world.crash(m);
            alter(&mut ring, m, alteration, cover);
            ring.world.start(m);
            ring.join();
            (0..4).try_for_each(|_| use_every_key(&mut ring).and_then(|()| ring.run_for(SECOND / 2)))?;
            expect_mended(ring, m)
        });
    }
}

#[test]
fn an_orderer_whose_disk_is_altered_as_it_runs_serves_and_spreads_none_of_it() {
    for_each_edit(&[Cover::None, Cover::Sums], |alteration, cover| {
        let mut ring = filled(one_network())?;
        let m = orderer(&mut ring);
        // Its cache has let the records go by then.
        ring.run_for(40 * SECOND)?;
        alter(&mut ring, m, alteration, cover);
        use_every_key(&mut ring)?;
        expect_mended(ring, m)
    });
}

#[test]
fn two_restarted_members_outvote_a_third_after_a_power_cut() {
    for m in 0..3 {
        for_each_edit(&[Cover::SumsAndIndex], |alteration, cover| {
            let mut ring = filled(one_network())?;
            (0..3).for_each(|m| ring.world.crash(m));
            alter(&mut ring, m, alteration, cover);
            (0..3).for_each(|m| ring.world.start(m));
            (0..6).try_for_each(|_| ring.run_for(SECOND / 2).and_then(|()| use_every_key(&mut ring)))?;
            expect_mended(ring, m)
        });
    }
}

#[test]
fn memory_that_alters_cached_records_changes_no_answer() {
    for settings in [one_network, internet] {
        for_each_edit(&[Cover::None], |alteration, _| {
            let mut ring = filled(settings())?;
            let m = orderer(&mut ring);
            use_every_key(&mut ring)?;
            assert!(ring.world.alter_memory(m, alteration) > 0);
            use_every_key(&mut ring)?;
            expect_mended(ring, m)
        });
    }
}

#[test]
fn an_altered_record_that_nobody_reads_is_found_after_a_start_and_by_the_next_pass() -> Checked {
    for restarts in [true, false] {
        let rehash_gap = Duration::from_secs(if restarts { 1 << 20 } else { 30 });
        let mut ring =
            filled(Settings { tuning: Tuning { rehash_gap, ..Tuning::default() }, ..one_network() })?;
        ring.world.alter_disk(1, &[Id::of_key(b"k0")], Alteration::Value, Cover::Sums);
        if restarts {
            ring.world.crash(1);
            ring.world.start(1);
        }
        ring.wait(|ring| ring.world.forgeries(1).is_empty() || !ring.world.machines[1].is_running())?;
        expect_mended(ring, 1)?;
    }
    Ok(())
}

#[test]
fn an_orderer_that_was_altered_before_the_switch_is_outvoted_at_it() -> Checked {
    let mut ring = filled(Settings { switch_from: None, ..internet() })?;
    let m = orderer(&mut ring);
    ring.world.crash(m);
    let live = Vec::from_iter((0..KEYS - 4).map(|nth| Id::of_key(key(nth).as_bytes())));
    ring.world.alter_disk(m, &live, Alteration::Value, Cover::SumsAndIndex);
    ring.world.start(m);
    ring.settle()?;
    assert_eq!((orderer(&mut ring), ring.world.forgeries(m).len()), (m, live.len()));
    ring.world.settings.switch_from = Some(ring.world.now);
    ring.run_for(5 * SECOND)?;
    use_every_key(&mut ring)?;
    expect_mended(ring, m)
}

#[test]
fn a_write_that_one_restarted_member_alone_has_kept_is_not_outvoted() -> Checked {
    let mut ring = filled(one_network())?;
    let m = orderer(&mut ring);
    let (laggard, restored) = ((m + 1) % 3, (m + 2) % 3);
    ring.world.cuts = vec![Cut::Apart(vec![laggard])];
    let backup = ring.world.machines[restored].disk.copy();
    assert!(ring.put(m, "k0")?.is_ok());
    (0..3).for_each(|m| ring.world.crash(m));
    ring.world.replace_disk(restored, backup);
    // Only the orderer remembers the put.
    ring.finish()
}

/// Two of the four that have a put are slow to return from a power cut, and a third has been edited.
#[test]
fn a_tie_stops_only_its_key_and_ends_when_a_third_holder_returns() -> Checked {
    for settings in [Settings { replicas: 7, ..one_network() }, internet()] {
        let mut ring = filled(settings)?;
        let m = orderer(&mut ring);
        let [edited, late, later, laggards @ ..] = [1, 2, 3, 4, 5, 6].map(|after| (m + after) % 7);
        ring.world.screen(laggards, is!(Member(Accept(_) | Sweep(_))));
        assert!(ring.put(m, "k0")?.is_ok());
        (0..7).for_each(|m| ring.world.crash(m));
        ring.world.lift_snares();
        let id = Id::of_key(b"k0");
        ring.world.alter_disk(edited, &[id], Alteration::Value, Cover::SumsAndIndex);
        (0..7).filter(|m| ![late, later].contains(m)).for_each(|m| ring.world.start(m));
        ring.run_for(40 * SECOND)?;
        for span in Span::ALL.without(Span::point(id)) {
            let scan = Request::Scan { span, limit: 100, keys_only: false, filter: Default::default() };
            assert_eq!(ring.ask(m, scan)?.err(), None);
        }
        assert!(ring.get(m, "k0")?.is_err());
        // Four members are a quorum only once they have been seated again.
        ring.world.pause(laggards[0]);
        (1..KEYS).try_for_each(|nth| ring.put(m, &key(nth)).map(|it| assert_eq!(it.err(), None)))?;
        ring.world.resume(laggards[0]);
        [late, later].into_iter().for_each(|m| ring.world.start(m));
        expect_mended(ring, edited)?;
    }
    Ok(())
}

/// The version that a put with that idempotency key is told of, if it gets an answer.
pub fn put_tagged(ring: &mut Ring, entry: usize, name: u8) -> Checked<Option<Version>> {
    let write = Write::new("busy".into(), Change::Put(vec![name].into()), Vec::new());
    let tag = Some(Tag::new(&[name], &write, Duration::from_secs(39)));
    match ring.ask(entry, Request::Write(Write { tag, ..write }))? {
        Ok(Response::Written(written)) => Ok(written.version),
        _ => Ok(None),
    }
}

/// The first of some puts is sent again, once those machines have restarted and one's notes have been edited.
/// The `later` puts come between.
fn resend_after_an_edit((puts, later): (u8, u8), restarted: &[usize], edit: impl Fn(&mut Ring)) -> Checked {
    let mut ring = filled(one_network())?;
    let first = put_tagged(&mut ring, 0, 0)?;
    (1..puts).try_for_each(|name| put_tagged(&mut ring, 0, name).map(drop))?;
    ring.run_for(SECOND)?;
    restarted.iter().for_each(|m| ring.world.crash(*m));
    edit(&mut ring);
    restarted.iter().for_each(|m| ring.world.start(*m));
    for name in puts..puts + later {
        ring.run_for(SECOND / 2)?;
        put_tagged(&mut ring, 0, name)?;
    }
    for _ in 0..10 {
        ring.run_for(2 * SECOND)?;
        if let Some(version) = put_tagged(&mut ring, 0, 0)? {
            assert_eq!(Some(version), first, "it was applied again");
            return Ok(());
        }
    }
    Err(Violation::new("a write that is sent again gets no answer", ""))
}

fn resend_after_an_edit_of_the_trail(puts: (u8, u8)) -> Checked {
    for m in 0..3 {
        for restarted in [&[m][..], &[0, 1, 2]] {
            resend_after_an_edit(puts, restarted, |ring| {
                assert_eq!(
                    ring.world.alter_disk(m, &[Id::of_key(b"busy")], Alteration::Notes, Cover::None),
                    1
                )
            })?;
        }
    }
    Ok(())
}

#[test]
fn an_edit_of_a_trails_notes_changes_no_answer_to_a_write_that_is_sent_again() -> Checked {
    resend_after_an_edit_of_the_trail((3, 0))
}

/// The trail is full, so its member remembers its notes, and the later puts leave only that memory.
#[test]
fn edited_notes_are_not_remembered_once_their_record_is_mended() -> Checked {
    resend_after_an_edit_of_the_trail((16, 24))
}

#[test]
fn an_edit_of_a_busy_keys_saved_notes_changes_no_answer_to_a_write_that_is_sent_again() -> Checked {
    for m in 0..3 {
        for restarted in [&[m][..], &[0, 1, 2]] {
            resend_after_an_edit((60, 0), restarted, |ring| assert!(ring.world.alter_saved_notes(m) > 0))?;
        }
    }
    Ok(())
}

/// The two buckets are among the last that the node would read by itself.
#[test]
fn an_edit_that_another_bucket_makes_up_for_is_neither_served_nor_spread() -> Checked {
    let mut ring = filled(one_network())?;
    ring.fill(1000)?;
    ring.run_for(10 * SECOND)?;
    let last = (0..1000).map(key).max_by_key(|key| Id::of_key(key.as_bytes())).unwrap();
    let id = Id::of_key(last.as_bytes());
    let m = (0..3).find(|m| ring.range_at(*m, &last).is_some_and(|range| range.ordering)).unwrap();
    ring.world.crash(m);
    ring.world.alter_and_make_up(m, id);
    ring.world.start(m);
    for _ in 0..20 {
        ring.run_for(SECOND / 4)?;
        let (span, filter) = (Span::new(id, Id::MAX), Default::default());
        let page = ring.begin((m + 1) % 3, Request::Scan { span, limit: 1, keys_only: false, filter });
        let condition = ring.begin_put_if_absent((m + 1) % 3, &last);
        ring.wait_for(&[page, condition])?;
    }
    ring.finish()?;
    assert_eq!(ring.world.forgeries(m), Vec::<Id>::new());
    Ok(())
}

#[test]
fn a_run_of_a_long_range_is_swept_by_hash_in_parts() -> Checked {
    let mut ring = filled(one_network())?;
    ring.fill(600)?;
    ring.run_for(10 * SECOND)?;
    let m = (orderer(&mut ring) + 1) % 3;
    ring.world.crash(m);
    alter(&mut ring, m, Alteration::Notes, Cover::None);
    ring.world.start(m);
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.world.forgeries(m), Vec::<Id>::new());
    expect_mended(ring, m)
}

#[test]
fn a_late_stamp_under_the_present_ballot_keeps_no_altered_record_in_place() -> Checked {
    let mut ring = filled(one_network())?;
    let m = (orderer(&mut ring) + 1) % 3;
    ring.world.crash(m);
    alter(&mut ring, m, Alteration::Notes, Cover::None);
    ring.world.edit_stamps(m, |stamp| stamp.seq = u64::MAX);
    ring.world.start(m);
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.world.forgeries(m), Vec::<Id>::new());
    expect_mended(ring, m)
}

/// Of seven copies, those of machine 0 and the next `others` are left. They restart, machine 0 on an altered disk.
fn ruined(others: usize, alteration: Alteration, cover: Cover) -> Checked<Ring> {
    let mut ring = filled(Settings { replicas: 7, ..one_network() })?;
    (0..7).for_each(|m| ring.world.crash(m));
    (others + 1..3).for_each(|m| ring.world.replace_disk(m, Rows::new()));
    (3..7).for_each(|m| ring.world.destroy(m));
    alter(&mut ring, 0, alteration, cover);
    (0..3).for_each(|m| ring.world.start(m));
    (1..3).for_each(|m| ring.world.offer_seed(m, 0));
    ring.run_for(20 * SECOND)?;
    Ok(ring)
}

#[test]
fn a_recovery_takes_the_bytes_that_most_survivors_have_or_those_of_the_sound_disk() {
    for (others, covers) in [(2, &Cover::ALL[..]), (1, &[Cover::None, Cover::Sums])] {
        for_each_edit(covers, |alteration, cover| {
            // No disk's own hashes give its notes away, so that is for the next test.
            if (others, alteration) == (1, Alteration::Notes) {
                return Ok(());
            }
            let mut ring = ruined(others, alteration, cover)?;
            assert!(ring.recover(1, Span::ALL)?);
            use_every_key(&mut ring)?;
            expect_mended(ring, 0)
        });
    }
}

/// Orders a recovery with no choice for keys in doubt.
fn count_doubts(ring: &mut Ring) -> Checked<u64> {
    let mut orders = ring.draft_orders(0, &[Span::ALL])?;
    orders.iter_mut().for_each(|order| order.doubtful = None);
    ring.give_orders(0, &orders)?;
    ring.run_for(15 * SECOND)?;
    orders.iter().map(|order| Ok(ring.doubts_about(0, order)?.count)).sum()
}

#[test]
fn a_recovery_names_the_keys_whose_true_bytes_it_cannot_tell() -> Checked {
    for (others, alteration, cover) in [
        (1, Alteration::Value, Cover::SumsAndIndex),
        (0, Alteration::Value, Cover::Sums),
        (1, Alteration::Notes, Cover::None),
    ] {
        let mut ring = ruined(others, alteration, cover)?;
        assert_eq!(count_doubts(&mut ring)?, KEYS as u64, "beside {others} others");
    }
    Ok(())
}

#[test]
fn raised_stamps_keep_no_altered_record_in_place() -> Checked {
    let mut ring = filled(one_network())?;
    let m = orderer(&mut ring);
    ring.world.crash(m);
    alter(&mut ring, m, Alteration::Value, Cover::SumsAndIndex);
    ring.world.raise_stamps(m);
    ring.world.start(m);
    (0..6).try_for_each(|_| ring.run_for(SECOND / 2).and_then(|()| use_every_key(&mut ring)))?;
    expect_mended(ring, m)
}

#[test]
fn made_up_writes_on_one_disk_end_no_fellows_run_and_give_way() -> Checked {
    for settings in [one_network, internet] {
        let mut ring = filled(settings())?;
        let boot = |ring: &mut Ring, m: usize| ring.world.machines[m].status().unwrap().me.boot;
        let boots = [1, 2].map(|m| boot(&mut ring, m));
        ring.world.crash(0);
        alter(&mut ring, 0, Alteration::History, Cover::SumsAndIndex);
        ring.world.start(0);
        ring.run_for(10 * SECOND)?;
        use_every_key(&mut ring)?;
        ring.finish()?;
        assert_eq!(([1, 2].map(|m| boot(&mut ring, m)), ring.world.forgeries(0)), (boots, Vec::new()));
        assert!(ring.world.machines[0].status().unwrap().altered > 0, "the member is not named");
    }
    Ok(())
}

/// After a power cut three copies need every disk, and a later state on one may be a write that another has forgotten.
#[test]
#[should_panic(expected = "made-up writes were spread")]
fn known_issue_made_up_writes_on_a_needed_disk_are_believed() {
    let mut ring = filled(one_network()).unwrap();
    (0..3).for_each(|m| ring.world.crash(m));
    alter(&mut ring, 0, Alteration::History, Cover::SumsAndIndex);
    (0..3).for_each(|m| ring.world.start(m));
    let has_spread = ring.run_for(20 * SECOND).is_err_and(|it| it.kind.starts_with("promise 13"))
        || [1, 2].into_iter().any(|m| !ring.world.forgeries(m).is_empty());
    assert!(!has_spread, "made-up writes were spread");
}

/// Of seven copies, two fresh ones are left, and that of machine 0, which restarts with made-up writes.
fn ruined_beside_made_up_writes(raises_stamps: bool) -> Checked<Ring> {
    let mut ring = filled(Settings { replicas: 7, ..one_network() })?;
    ring.world.crash(0);
    (3..7).for_each(|m| ring.world.destroy(m));
    alter(&mut ring, 0, Alteration::History, Cover::SumsAndIndex);
    if raises_stamps {
        ring.world.raise_stamps(0);
    }
    ring.world.start(0);
    ring.run_for(20 * SECOND)?;
    Ok(ring)
}

#[test]
fn a_recovery_names_made_up_writes_whose_stamps_give_them_away_and_takes_none() -> Checked {
    for raises_stamps in [true, false] {
        let mut ring = ruined_beside_made_up_writes(raises_stamps)?;
        // The ranges that the other two order have mended it.
        let (left, named) = (ring.world.forgeries(0).len() as u64, count_doubts(&mut ring)?);
        assert!(named > 0 && (named == left || !raises_stamps), "{named} of {left} keys are named");
        assert!(ring.recover(1, Span::ALL)?);
        ring.run_for(10 * SECOND)?;
        assert_eq!([0, 1, 2].map(|m| ring.world.forgeries(m).len()), [0; 3], "made-up writes were recovered");
        use_every_key(&mut ring)?;
        ring.finish()?;
    }
    Ok(())
}

/// Machine 1 has the only copy of a put that is left, and is named for its memory.
#[test]
fn a_recovery_takes_a_put_that_only_a_member_with_bad_memory_has() -> Checked {
    let mut ring = filled(one_network())?;
    use_every_key(&mut ring)?;
    assert!(ring.world.alter_memory(1, Alteration::Writer) > 0);
    use_every_key(&mut ring)?;
    assert!(ring.world.machines[1].status().unwrap().altered > 0);
    ring.world.crash(2);
    assert!(ring.put(0, "k0")?.is_ok());
    [0, 1].into_iter().for_each(|m| ring.world.crash(m));
    ring.world.replace_disk(0, Rows::new());
    ring.refuse_until_recovered_intact()?;
    ring.finish()
}

#[test]
fn a_damaged_orderers_later_write_puts_no_intact_copy_in_doubt() -> Checked {
    let mut ring = filled(one_network())?;
    let m = orderer(&mut ring);
    let (laggard, holder) = ((m + 1) % 3, (m + 2) % 3);
    ring.world.crash(laggard);
    assert!(ring.put(m, "k0")?.is_ok());
    ring.world.crash(holder);
    ring.begin_write(m, "k0", true);
    ring.run_for(SECOND / 10)?;
    ring.world.crash(m);
    ring.world.replace_disk(m, ring.world.machines[m].disk.salvage());
    ring.refuse_until_recovered_intact()?;
    ring.finish()
}

#[test]
fn a_member_whose_stamps_alone_were_raised_is_named() -> Checked {
    let mut ring = filled(one_network())?;
    ring.world.crash(0);
    ring.world.raise_stamps(0);
    ring.world.start(0);
    ring.run_for(60 * SECOND)?;
    assert!(ring.world.machines[0].status().unwrap().altered > 0);
    expect_mended(ring, 0)
}

#[test]
fn an_edited_promise_stops_no_range() -> Checked {
    let edits: [fn(&mut Ballot); 2] = [|it| it.epoch += 100, |it| it.round = u32::MAX];
    for (edit, m) in edits.into_iter().flat_map(|edit| [0, 1, 2].map(|m| (edit, m))) {
        let mut ring = filled(one_network())?;
        ring.world.crash(m);
        ring.world.alter_holdings(m, |mut holding| {
            edit(&mut holding.promised);
            Slot::Held(holding)
        });
        ring.world.start(m);
        ring.run_for(20 * SECOND)?;
        (0..KEYS - 4).try_for_each(|nth| ring.put(m, &key(nth)).map(|it| assert!(it.is_ok())))?;
        expect_mended(ring, m)?;
    }
    Ok(())
}

/// The power fails just after a put, which the altered member has missed, and so has a sound one if there is any to spare.
#[test]
fn a_raised_round_undoes_no_put_after_a_power_cut() -> Checked {
    for (replicas, m) in [3, 5, 7].into_iter().flat_map(|replicas| (0..3).map(move |m| (replicas, m))) {
        let (mut ring, all) = (filled(Settings { replicas, ..one_network() })?, 0..usize::from(replicas));
        ring.world.crash(m);
        ring.run_for(3 * SECOND)?;
        ring.world.screen((replicas > 3).then_some(3), is!(Member(Accept(_) | Sweep(_))));
        for nth in 0..KEYS {
            assert!(ring.put((m + 1) % 3, &key(nth))?.is_ok());
        }
        all.clone().for_each(|m| ring.world.crash(m));
        ring.world.lift_snares();
        ring.world.alter_holdings(m, |held| {
            let promised = Ballot { round: held.promised.round + 9, ..held.promised };
            Slot::Held(Holding { promised, floor: Stamp { ballot: promised, seq: 9 }, ..held })
        });
        all.for_each(|m| ring.world.start(m));
        ring.run_for(10 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}
