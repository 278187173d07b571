//! The change feed: what it costs, and what it says when it can't tell. The followers' own checks judge promise 12.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ringkeep_core::wire::{Polled, ToEntry, ToOrderer};
use ringkeep_core::{
    Change, Changes, Cursor, Failure, FeedRefusal, FeedStart, Follow, Id, Interest, Lineage, Message,
    Request, Response, Since, Span, TrailTuning, Write, reserved_key,
};
use ringkeep_sim::{Alteration, Checked, Cut, Habits, MS, Ring, SECOND, Settings, is};

fn settings() -> Settings {
    Settings { table_capacity: 1000, cold_reads: true, ..Settings::default() }
}

fn on_some_seeds(nodes: usize, settings: Settings, story: impl Fn(&mut Ring) -> Checked) -> Checked {
    (0..3).try_for_each(|seed| story(&mut Ring::formed(seed, settings.clone(), 0..nodes)?))
}

fn try_to_follow(ring: &mut Ring, entry: usize, start: FeedStart) -> Checked<Result<Changes, FeedRefusal>> {
    match ring.ask(
        entry,
        Request::Follow(Follow {
            client: 0,
            start,
            interest: Interest::default(),
            limit: 1000,
            continues: false,
        }),
    )? {
        Ok(Response::Changes(reply)) => Ok(reply),
        other => panic!("{other:?}"),
    }
}

fn follow(ring: &mut Ring, entry: usize, cursor: Option<&Cursor>) -> Checked<Changes> {
    Ok(try_to_follow(ring, entry, cursor.cloned().map_or(FeedStart::Now, FeedStart::At))?.unwrap())
}

/// Adds up a measure of the messages that arrive from now on.
fn count(ring: &mut Ring, measure: fn(&Message) -> usize) -> impl Fn() -> usize + use<> {
    let (total, everyone) = (Arc::new(AtomicUsize::new(0)), ring.running());
    let seen = Arc::clone(&total);
    ring.world.screen(everyone, move |message| seen.fetch_add(measure(message), Relaxed) == usize::MAX);
    move || total.swap(0, Relaxed)
}

fn holds(spans: &[Span], key: &str) -> bool {
    spans.iter().any(|span| span.contains(Id::of_key(key.as_bytes())))
}

#[test]
fn followers_of_one_node_share_its_polls_which_end_with_the_last() -> Checked {
    on_some_seeds(8, settings(), |ring| {
        let polls = count(ring, |message| matches!(message, Message::Orderer(ToOrderer::Poll(_))).into());
        ring.start_clients(40);
        let mut costs = Vec::new();
        for prefixes in [&[][..], &[""], &["k1", "k2", "", "k"]] {
            for prefix in prefixes {
                let n = ring.start_follower(Habits { prefix, ..Habits::STEADY });
                ring.follower(n).entry = Some(0);
                ring.run_for(700 * MS)?;
            }
            polls();
            ring.run_for(10 * SECOND)?;
            costs.push(polls());
        }
        assert!(costs[0] == 0 && costs[1] > 100 && costs[2] < costs[1] * 11 / 10, "{costs:?}");
        assert!((0..5).all(|n| ring.follower(n).shown > 5));
        ring.read_back()?;
        ring.run_for(12 * SECOND)?;
        polls();
        ring.run_for(20 * SECOND)?;
        assert_eq!(polls(), 0);
        Ok(())
    })
}

#[test]
fn a_follower_that_changes_nodes_is_sent_no_span_whole_through_joins_leaves_and_crashes() -> Checked {
    on_some_seeds(5, Settings { wall_clock_error: 20 * SECOND, ..settings() }, |ring| {
        ring.fill(40)?;
        ring.start_follower(Habits { wants_all: false, limit: 3, roam_percent: 100, ..Habits::STEADY });
        ring.run_for(2 * SECOND)?;
        ring.start_clients(40);
        for m in 0..3 {
            ring.join();
            ring.run_for(4 * SECOND)?;
            if m == 1 {
                ring.world.destroy(m)
            } else {
                ring.world.leave(m)
            }
            ring.run_for(12 * SECOND)?;
        }
        ring.workload = None;
        ring.let_followers_catch_up()?;
        assert_eq!(ring.follower(0).rereads, []);
        ring.finish()
    })
}

#[test]
fn a_range_that_is_down_is_named_and_holds_up_no_other_and_is_sent_whole_once_recovered() -> Checked {
    on_some_seeds(8, settings(), |ring| {
        let (down, up) = (ring.keys_of(1).next().unwrap(), ring.keys_of(5).next().unwrap());
        let cursor = follow(ring, 6, None)?.cursor;
        ring.start_follower(Habits::STEADY);
        ring.follower(0).entry = Some(7);
        // Only the two that are lost have this put, and the follower.
        ring.world.snare([3], is!(Member(Accept(_) | Sweep(_))));
        assert!(ring.put(0, &down)?.is_ok());
        ring.wait(|ring| ring.follower(0).shown == 1)?;
        ring.world.cuts = vec![Cut::Apart(vec![1, 2])];
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert!(ring.put(0, &up)?.is_ok());
        ring.run_for(SECOND)?;
        let follower = ring.follower(0);
        assert!(follower.shown == 2 && holds(&follower.lagging, &down) && !holds(&follower.lagging, &up));

        // A node that has yet to poll must find where the outage ends.
        let first = follow(ring, 0, Some(&cursor))?;
        let second = follow(ring, 0, Some(&first.cursor))?;
        assert_eq!((first.records.len(), second.records.len()), (1, 0));
        let ids = [7, 1].map(|m| ring.world.machines[m].id());
        assert_eq!(second.lagging, Span::of_arc(ids[0], ids[1]));

        (1..3).for_each(|m| ring.world.destroy(m));
        ring.allow_loss();
        assert!(ring.recover(0, Span::ALL)?);
        ring.allow_no_more_loss();
        ring.let_followers_catch_up()?;
        assert_eq!(ring.version(0, &down)?, None);
        ring.finish()
    })
}

/// Follows to the end, and returns what came, which spans were sent whole, and the cursor.
fn catch_up(ring: &mut Ring, entry: usize, mut cursor: Cursor) -> Checked<(usize, Vec<Span>, Cursor)> {
    let (mut records, mut reread) = (0, Vec::new());
    loop {
        let reply = follow(ring, entry, Some(&cursor))?;
        assert_eq!(reply.lagging, [], "at {} s", ring.world.now / SECOND);
        if reply.records.is_empty() && reply.reread.is_empty() {
            return Ok((records, reread, reply.cursor));
        }
        reread.extend(reply.reread);
        (records, cursor) = (records + reply.records.len(), reply.cursor);
    }
}

#[test]
fn a_ring_is_sent_whole_each_time_that_it_is_restored_and_not_for_later_faults() -> Checked {
    on_some_seeds(5, Settings { wall_clock_error: 20 * SECOND, ..settings() }, |ring| {
        ring.fill(20)?;
        let backups = Vec::from_iter((0..5).map(|m| ring.world.machines[m].disk.copy()));
        let mut cursor = follow(ring, 0, None)?.cursor;
        ring.allow_loss();
        for _ in 0..2 {
            assert!(ring.delete(1, "k0")?.is_ok());
            cursor = catch_up(ring, 0, cursor)?.2;
            (0..5).for_each(|m| ring.world.replace_disk(m, backups[m].clone()));
            // Packets that are still on their way would give some disks away, and stop their ranges.
            ring.run_for(10 * SECOND)?;
            (0..5).for_each(|m| ring.world.start(m));
            ring.run_for(90 * SECOND)?;
            let (records, reread, next) = catch_up(ring, 0, cursor)?;
            assert!(records == 20 && holds(&reread, "k0"), "{records} records, of {reread:?}");
            cursor = next;
        }
        for m in 0..5 {
            ring.world.crash(m);
            ring.world.start(m);
            ring.run_for(40 * SECOND)?;
        }
        let (_, reread, cursor) = catch_up(ring, 2, cursor)?;
        assert_eq!(reread, []);
        // Its range and the next one merge, under one of their eras.
        ring.world.crash(4);
        ring.run_for(40 * SECOND)?;
        assert_eq!(catch_up(ring, 2, cursor)?.1, []);
        Ok(())
    })
}

#[test]
fn a_restored_ring_is_sent_whole_though_its_ranges_have_merged() -> Checked {
    on_some_seeds(9, settings(), |ring| {
        ring.fill(20)?;
        let backups = Vec::from_iter((0..9).map(|m| ring.world.machines[m].disk.copy()));
        let restore = |ring: &mut Ring| {
            (0..9).for_each(|m| ring.world.replace_disk(m, backups[m].clone()));
            ring.run_for(2 * SECOND)?;
            (0..9).for_each(|m| ring.world.start(m));
            ring.run_for(30 * SECOND)
        };
        ring.allow_loss();
        restore(ring)?;
        assert!(ring.delete(1, "k0")?.is_ok());
        let cursor = follow(ring, 0, None)?.cursor;
        restore(ring)?;
        for m in [1, 2, 4, 5, 7] {
            ring.world.leave(m);
            ring.run_for(30 * SECOND)?;
        }
        assert_eq!(catch_up(ring, 0, cursor)?.0, 20);
        Ok(())
    })
}

/// How many puts of these new keys apply, if each is guarded by its place in the cursor, as an undo file's are.
fn guarded_puts(ring: &mut Ring, cursor: &Cursor, keys: std::ops::Range<u8>) -> Checked<usize> {
    let mut applied = 0;
    for key in keys.map(reserved_key) {
        let place: Since = cursor.steps.iter().rfind(|(first, _)| *first <= Id::of_key(&key)).unwrap().1;
        // The judge of deadlines knows a write by its value.
        let put = Write::new(key.clone(), Change::Put(key), Vec::new());
        match ring.ask(0, Request::Write(Write { unwritten_since: Some(place.into()), ..put }))? {
            Ok(Response::Written(written)) => applied += usize::from(written.applied),
            other => panic!("{other:?}"),
        }
    }
    Ok(applied)
}

fn cut_the_power(ring: &mut Ring) -> Checked {
    let all = ring.running();
    all.iter().for_each(|&m| ring.world.crash(m));
    ring.run_for(2 * SECOND)?;
    all.iter().for_each(|&m| ring.world.start(m));
    ring.run_for(90 * SECOND)
}

#[test]
fn a_cursor_outlasts_merges_of_eras_and_no_power_cut() -> Checked {
    on_some_seeds(9, settings(), |ring| {
        ring.fill(20)?;
        cut_the_power(ring)?;
        let cursor = follow(ring, 0, None)?.cursor;
        for m in [1, 2, 4, 5, 7] {
            assert!(ring.put(0, &format!("k{m}"))?.is_ok());
            ring.world.leave(m);
            ring.run_for(30 * SECOND)?;
        }
        let (records, reread, _) = catch_up(ring, 3, cursor.clone())?;
        assert_eq!((records, reread, guarded_puts(ring, &cursor, 0..30)?), (5, vec![], 30));
        cut_the_power(ring)?;
        assert_eq!(guarded_puts(ring, &cursor, 30..60)?, 0);
        assert_eq!(catch_up(ring, 3, cursor)?.0, 20);
        Ok(())
    })
}

#[test]
fn a_lone_nodes_cursor_outlasts_its_growth_and_no_restart() -> Checked {
    on_some_seeds(1, Settings { replicas: 1, ..settings() }, |ring| {
        let earlier = follow(ring, 0, None)?.cursor;
        cut_the_power(ring)?;
        assert_eq!(guarded_puts(ring, &earlier, 0..5)?, 0);
        let (_, reread, cursor) = catch_up(ring, 0, earlier.clone())?;
        assert!(holds(&reread, "k0"));
        ring.raise_copies(3);
        for _ in 0..2 {
            ring.join();
        }
        ring.run_for(120 * SECOND)?;
        assert_eq!([guarded_puts(ring, &earlier, 5..10)?, guarded_puts(ring, &cursor, 10..15)?], [0, 5]);
        assert_eq!(catch_up(ring, 1, cursor)?.1, []);
        Ok(())
    })
}

/// A follower may have kept such a cursor from 0.4.0.
#[test]
fn a_cursor_with_no_era_misses_no_restore() -> Checked {
    on_some_seeds(3, settings(), |ring| {
        ring.fill(1)?;
        let backups = Vec::from_iter((0..3).map(|m| ring.world.machines[m].disk.copy()));
        assert!(ring.delete(1, "k0")?.is_ok());
        let mut cursor = follow(ring, 0, None)?.cursor;
        for (_, since) in &mut cursor.steps {
            if let Since::Tick { era, .. } = since {
                *era = None;
            }
        }
        ring.allow_loss();
        (0..3).for_each(|m| ring.world.replace_disk(m, backups[m].clone()));
        ring.run_for(10 * SECOND)?;
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(90 * SECOND)?;
        assert_eq!(catch_up(ring, 0, cursor)?.0, 1, "the restore is missed");
        Ok(())
    })
}

#[test]
fn a_cursor_that_is_older_than_the_graves_is_sent_their_span_whole() -> Checked {
    let trails = TrailTuning { grave_life: Duration::from_secs(20), ..TrailTuning::default() };
    on_some_seeds(3, Settings { trails, ..settings() }, |ring| {
        ring.fill(2)?;
        let cursor = follow(ring, 0, None)?.cursor;
        assert!(ring.delete(1, "k0")?.is_ok());
        let soon = follow(ring, 1, Some(&cursor))?;
        assert!(matches!(&soon.records[..], [grave] if grave.is_grave()) && soon.reread.is_empty());
        ring.run_for(40 * SECOND)?;
        let late = follow(ring, 2, Some(&cursor))?;
        assert!(
            holds(&late.reread, "k0") && late.records.iter().all(|record| record.key == "k1"),
            "{late:?}"
        );
        Ok(())
    })
}

#[test]
fn a_change_has_the_true_time_though_its_tick_has_leapt() -> Checked {
    on_some_seeds(5, Settings { replicas: 5, ..settings() }, |ring| {
        let key = ring.keys_of(1).next().unwrap();
        assert!(ring.put(0, &key)?.is_ok());
        ring.world.set_wall_clock(2, 86_400 * SECOND);
        ring.world.destroy(1);
        ring.run_for(10 * SECOND)?;
        let cursor = follow(ring, 0, None)?.cursor;
        assert!(ring.put(0, &key)?.is_ok());
        let now = ring.world.now;
        let trail = follow(ring, 0, Some(&cursor))?.records.remove(0).trail.unwrap();
        assert!(
            trail.tick.0 > now + 60 * SECOND && trail.time().unwrap().0.abs_diff(now) < 200 * MS,
            "{trail:?}"
        );
        assert_eq!(trail.earlier_changes, 1);
        Ok(())
    })
}

#[test]
fn little_is_read_ahead_for_a_follower_that_is_slow() -> Checked {
    let mut ring = Ring::formed(0, Settings { copy_rate: None, ..settings() }, 0..4)?;
    ring.set_value_len(100_000);
    for keys in Vec::from_iter(0..400).chunks(20) {
        let tags = Vec::from_iter(keys.iter().map(|n| ring.begin_write(0, &format!("k{n}"), true)));
        ring.wait_for(&tags)?;
    }
    let fetched = count(&mut ring, |message| match message {
        Message::Entry(ToEntry::Polled { reply: Polled::Page(page), .. }) => page.records.len(),
        _ => 0,
    });
    let given = try_to_follow(&mut ring, 0, FeedStart::Beginning)?.unwrap().records.len();
    ring.run_for(9 * SECOND)?;
    let fetched = fetched();
    assert!((40..120).contains(&fetched) && given > 0, "{fetched} of 400 records, for {given} given");
    ring.start_follower(Habits::STEADY);
    ring.let_followers_catch_up()?;
    assert_eq!(ring.follower(0).shown, 400);
    Ok(())
}

#[test]
fn a_cursor_that_is_not_the_rings_own_is_refused() -> Checked {
    let mut ring = Ring::formed(0, Settings::default(), 0..3)?;
    ring.run_for(SECOND)?;
    let cursor = follow(&mut ring, 0, None)?.cursor;
    let foreign = Cursor { lineage: Lineage(!cursor.lineage.0), ..cursor.clone() };
    assert_eq!(try_to_follow(&mut ring, 1, FeedStart::At(foreign))?, Err(FeedRefusal::ForeignCursor));
    let damaged = Cursor { steps: Vec::new(), ..cursor };
    assert_eq!(try_to_follow(&mut ring, 1, FeedStart::At(damaged))?, Err(FeedRefusal::DamagedCursor));
    Ok(())
}

#[test]
fn a_start_that_outlasts_its_request_carries_on_and_takes_no_range_for_down() -> Checked {
    // Going round the ring takes longer than that.
    on_some_seeds(20, Settings { deadline: Duration::from_secs(1), ..settings() }, |ring| {
        let start = Follow {
            client: 0,
            start: FeedStart::Now,
            interest: Interest::default(),
            limit: 1,
            continues: false,
        };
        assert_eq!(ring.ask(0, Request::Follow(start))?, Err(Failure::Unavailable));
        assert_eq!(follow(ring, 0, None)?.lagging, []);
        Ok(())
    })
}

#[test]
fn nothing_is_read_for_a_client_that_only_has_a_cursor_for_keys_until_it_is_back() -> Checked {
    on_some_seeds(8, settings(), |ring| {
        let keys = |ring: &mut Ring, start| -> Checked<Changes> {
            let interest = Interest { keys_only: true, ..Interest::default() };
            let reply = ring
                .ask(0, Request::Follow(Follow { client: 0, start, interest, limit: 9, continues: false }))?;
            let Ok(Response::Changes(Ok(changes))) = reply else { panic!("{reply:?}") };
            Ok(changes)
        };
        let cursor = keys(ring, FeedStart::Now)?.cursor;
        ring.run_for(SECOND)?;
        let polls = count(ring, |message| matches!(message, Message::Orderer(ToOrderer::Poll(_))).into());
        ring.fill(1)?;
        ring.run_for(3 * SECOND)?;
        assert_eq!(polls(), 0);
        assert_eq!(keys(ring, FeedStart::At(cursor))?.records.len(), 1);
        Ok(())
    })
}

#[test]
fn a_cursor_skips_nothing_when_its_follower_comes_back_for_more_keys() -> Checked {
    let mut ring = Ring::formed(0, settings(), 0..3)?;
    let interest = Interest { prefix: "other".into(), keys_only: false };
    let start = ring.ask(
        0,
        Request::Follow(Follow { client: 0, start: FeedStart::Now, interest, limit: 1, continues: false }),
    )?;
    let Ok(Response::Changes(Ok(Changes { cursor, .. }))) = start else { panic!("{start:?}") };
    ring.fill(1)?;
    ring.run_for(20 * SECOND)?;
    assert_eq!(follow(&mut ring, 0, Some(&cursor))?.records.len(), 1);
    Ok(())
}

fn follow_from(
    ring: &mut Ring,
    entry: usize,
    cursor: &Cursor,
    limit: u32,
    continues: bool,
) -> Checked<Changes> {
    let (start, interest) = (FeedStart::At(cursor.clone()), Interest::default());
    match ring.ask(entry, Request::Follow(Follow { client: 0, start, interest, limit, continues }))? {
        Ok(Response::Changes(Ok(changes))) => Ok(changes),
        other => panic!("{other:?}"),
    }
}

#[test]
fn records_that_memory_alters_while_they_wait_are_read_anew() -> Checked {
    let requests = [(1000, true), (2, true), (2, false)];
    for (alteration, (limit, continues)) in
        Alteration::ALL.into_iter().flat_map(|it| requests.map(|way| (it, way)))
    {
        let mut ring = Ring::formed(0, settings(), 0..4)?;
        let mut cursor = follow(&mut ring, 0, None)?.cursor;
        ring.fill(20)?;
        ring.run_for(SECOND)?;
        let mut truth = follow_from(&mut ring, 1, &cursor, 1000, false)?.records;
        assert!(truth.len() == 20 && ring.world.alter_memory(0, alteration) >= 20);
        let mut given = Vec::new();
        loop {
            let changes = follow_from(&mut ring, 0, &cursor, limit, continues)?;
            if changes.records.is_empty() {
                let lags = |key| changes.lagging.iter().any(|span| span.contains(Id::of_key(key)));
                assert!(truth.iter().all(|it| given.contains(it) || lags(&it.key)), "a change was missed");
                if changes.lagging.is_empty() {
                    break;
                }
            }
            given.extend(changes.records);
            cursor = changes.cursor;
        }
        [&mut given, &mut truth].into_iter().for_each(|it| it.sort_by_key(|record| record.key.clone()));
        assert_eq!(given, truth, "{alteration:?}");
    }
    Ok(())
}

#[test]
fn a_cursor_that_is_used_twice_brings_no_earlier_state() -> Checked {
    on_some_seeds(3, Settings::default(), |ring| {
        let cursor = follow(ring, 0, None)?.cursor;
        ring.fill(1)?;
        ring.run_for(SECOND)?;
        ring.fill(1)?;
        let elsewhere = follow_from(ring, 1, &cursor, 1, false)?.records;
        let again = follow_from(ring, 0, &cursor, 1, false)?.records;
        assert!(again[0].changed_at() >= elsewhere[0].changed_at());
        Ok(())
    })
}

#[test]
fn a_node_that_can_poll_no_more_gives_nothing_that_it_read_before_the_request() -> Checked {
    on_some_seeds(5, settings(), |ring| {
        let (key, cursor) = (ring.keys_of(2).next().unwrap(), follow(ring, 0, None)?.cursor);
        assert!(ring.put(1, &key)?.is_ok());
        ring.run_for(SECOND)?;
        ring.world.snare([0], is!(Entry(Polled { .. })));
        assert!(ring.put(1, &key)?.is_ok());
        let elsewhere = follow(ring, 1, Some(&cursor))?.records;
        let again = follow(ring, 0, Some(&cursor))?;
        assert!(again.records.is_empty() && holds(&again.lagging, &key), "{again:?}");
        ring.world.lift_snares();
        ring.run_for(5 * SECOND)?;
        assert_eq!(follow(ring, 0, Some(&again.cursor))?.records, elsewhere);
        Ok(())
    })
}

#[test]
fn a_follower_of_a_busy_ring_is_told_when_it_has_its_backlog_though_cursors_are_rounded() -> Checked {
    // The longer pause has the node set the follower aside.
    for (nodes, pause) in [(140, SECOND), (4, 12 * SECOND)] {
        let mut ring = Ring::formed(0, settings(), 0..nodes)?;
        let mut cursor = follow(&mut ring, 0, None)?.cursor;
        ring.fill(60)?;
        let mut backlog = Vec::from_iter((0..60).map(|n| format!("k{n}")));
        for turn in 0.. {
            let reply = follow_from(&mut ring, 0, &cursor, 10, turn > 0)?;
            assert!(turn < 30 && !reply.records.is_empty() && reply.lagging.is_empty(), "{turn}: {reply:?}");
            backlog.retain(|key| reply.records.iter().all(|record| record.key != *key));
            if reply.is_caught_up {
                break;
            }
            for n in 0..4 {
                assert!(ring.put(1, &format!("k{}", 60 + 4 * turn + n))?.is_ok());
            }
            ring.run_for(pause)?;
            cursor = reply.cursor;
        }
        assert_eq!(backlog, [""; 0]);
    }
    Ok(())
}

#[test]
fn a_cursor_passes_no_change_that_its_reply_had_no_room_for() -> Checked {
    on_some_seeds(3, settings(), |ring| {
        let cursor = follow(ring, 0, None)?.cursor;
        ring.fill(2)?;
        ring.run_for(SECOND)?;
        let first = follow_from(ring, 0, &cursor, 1, true)?;
        assert_eq!((first.records.len(), follow(ring, 1, Some(&first.cursor))?.records.len()), (1, 1));
        Ok(())
    })
}

/// How far a put's date is behind a clock that is a day ahead of the simulator's.
fn misdating(ring: &mut Ring, key: &str) -> Checked<u64> {
    let cursor = follow(ring, 0, None)?.cursor;
    assert!(ring.put(0, key)?.is_ok());
    let trail = follow(ring, 0, Some(&cursor))?.records.remove(0).trail.unwrap();
    Ok(trail.time().unwrap().0.abs_diff(ring.world.now + DAY))
}

const DAY: u64 = 86_400 * SECOND;

#[test]
fn neither_clocks_that_were_slow_nor_one_that_still_is_date_a_change() -> Checked {
    on_some_seeds(3, settings(), |ring| {
        let key = ring.keys_of(2).next().unwrap();
        [0, 2].into_iter().for_each(|m| ring.world.set_wall_clock(m, DAY));
        ring.run_for(3 * SECOND)?;
        assert!(misdating(ring, &key)? < 5 * SECOND);
        ring.run_for(10 * SECOND)?;
        ring.world.crash(2);
        ring.run_for(10 * SECOND)?;
        assert!(misdating(ring, &key)? < 5 * SECOND);
        Ok(())
    })
}

#[test]
fn a_client_that_has_every_followers_place_gives_one_up_to_another() -> Checked {
    let mut ring = Ring::formed(0, settings(), 0..5)?;
    let tags = Vec::from_iter([1; 300].into_iter().chain([2]).map(|client| {
        let (start, interest) = (FeedStart::Beginning, Interest::default());
        ring.begin(0, Request::Follow(Follow { client, start, interest, limit: 1, continues: false }))
    }));
    let answers = ring.wait_for(&tags)?;
    assert_eq!(answers.iter().filter(|answer| answer.is_ok()).count(), 256);
    assert!(answers[300].is_ok());
    Ok(())
}

fn write_as(ring: &mut Ring, writer: &str, value: Option<&'static str>) -> Checked {
    let change = value.map_or(Change::Delete, |value| Change::Put(value.into()));
    let write = Write { writer: Some(writer.into()), ..Write::new("key".into(), change, Vec::new()) };
    assert!(ring.ask(1, Request::Write(write))?.is_ok());
    Ok(())
}

/// With a pause, the first value waits at the followed node, and otherwise at its orderer.
#[test]
fn a_value_that_another_writer_soon_replaces_still_reaches_a_follower() -> Checked {
    on_some_seeds(5, settings(), |ring| {
        for (pause, spam) in [(0, Some("spam")), (0, None), (2 * SECOND, Some("spam"))] {
            let start = follow(ring, 0, None)?.cursor;
            write_as(ring, "editor", Some("good"))?;
            ring.run_for(pause)?;
            write_as(ring, "vandal", spam)?;
            write_as(ring, "vandal", Some("more"))?;
            ring.run_for(2 * SECOND)?;
            let Changes { records, replaced, .. } = follow(ring, 0, Some(&start))?;
            assert_eq!(Vec::from_iter(replaced.iter().chain(&records).map(|it| &it.value)), ["good", "more"]);
        }
        Ok(())
    })
}

#[test]
fn an_erasure_drops_the_replaced_value_of_its_own_key_alone() -> Checked {
    on_some_seeds(5, settings(), |ring| {
        for is_its_own in [false, true] {
            let start = follow(ring, 0, None)?.cursor;
            write_as(ring, "editor", Some("good"))?;
            write_as(ring, "vandal", Some("spam"))?;
            let key = if is_its_own { "key" } else { "unrelated" };
            let ids = vec![Id::of_key(key.as_bytes())];
            let order = ringkeep_core::Erasure { number: ring.world.now, ids, is_of_memory: true };
            for m in 0..5 {
                ring.begin(m, Request::Erase(ring.world.machines[m].contact, order.clone()));
            }
            ring.run_for(2 * SECOND)?;
            assert_eq!(follow(ring, 0, Some(&start))?.replaced.is_empty(), is_its_own);
        }
        Ok(())
    })
}

#[test]
fn a_reply_tells_the_time_by_the_replicas_and_not_by_its_own_node() -> Checked {
    const RIGHT: u64 = 7200 * SECOND;
    on_some_seeds(5, settings(), |ring| {
        (0..5).for_each(|m| ring.world.set_wall_clock(m, if m == 0 { RIGHT - 1200 * SECOND } else { RIGHT }));
        ring.run_for(120 * SECOND)?;
        // The ticks of its ranges then leap.
        ring.world.crash(1);
        ring.run_for(60 * SECOND)?;
        let told = follow(ring, 0, None)?.now.unwrap();
        assert!(told.0.abs_diff(ring.world.now + RIGHT) < 5 * SECOND, "{told:?} at {}", ring.world.now);
        Ok(())
    })
}
