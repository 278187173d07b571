//! Rings whose records keep trails: their start, graves and ticks.

use std::time::Duration;

use ringkeep_core::rules::Holding;
use ringkeep_core::{
    Change, Failure, Id, Intake, RESERVED_KEYS, Record, Request, Response, Row, Span, Table, Tick,
    TickBounds, TrailTuning, Write, decode_set_aside, reserved_key,
};
use ringkeep_sim::{Checked, Ring, SECOND, Settings, is};

const LIFE: Duration = Duration::from_secs(60);

fn on_some_seeds(story: impl Fn(u64) -> Checked) -> Checked {
    (0..8).try_for_each(story)
}

fn settings(grave_life: Duration) -> Settings {
    Settings {
        trails: TrailTuning { grave_life, ..TrailTuning::default() },
        cold_reads: true,
        ..Settings::default()
    }
}

fn with_trails(seed: u64, nodes: usize, grave_life: Duration) -> Checked<Ring> {
    Ring::formed(seed, settings(grave_life), 0..nodes)
}

fn stored(ring: &Ring, m: usize, key: &str) -> Option<Record> {
    let row = Row { table: Table::Records, id: Id::of_key(key.as_bytes()) };
    Some(decode_set_aside(&ring.world.machines[m].disk.synced(row)?).unwrap().1)
}

fn holdings(ring: &Ring) -> impl Iterator<Item = Holding> {
    let disks = ring.running().into_iter().map(|m| &ring.world.machines[m].disk);
    disks.flat_map(|disk| disk.holdings()).map(|(_, holding)| holding)
}

fn rows_of_records(ring: &Ring) -> Vec<usize> {
    ring.world.machines.iter().map(|machine| machine.disk.ids(Table::Records).len()).collect()
}

fn restart(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.start(m);
    ring.introduce(m);
}

fn delete_all(ring: &mut Ring, keys: usize) -> Checked {
    let tags = Vec::from_iter((0..keys).map(|n| ring.begin_write(0, &format!("k{n}"), false)));
    assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    ring.run_for(10 * SECOND)
}

/// An outage's alarm is such a record, and is deleted when the outage ends.
#[test]
fn a_record_of_the_rings_own_changes_no_count_before_or_after_its_deletion() -> Checked {
    let mut ring = with_trails(0, 3, LIFE)?;
    ring.fill(100)?;
    let totals = |ring: &mut Ring| -> Checked<(u64, u64)> {
        ring.run_for(5 * SECOND)?;
        let Ok(Response::Status(status)) = ring.ask(1, Request::Inspect(None))? else { panic!("no status") };
        Ok(status.ranges.iter().fold((0, 0), |(keys, bytes), it| (keys + it.keys, bytes + it.bytes)))
    };
    let before = totals(&mut ring)?;
    assert_eq!(before.0, 100);
    for change in [Change::Put("raised".into()), Change::Delete] {
        let write = Write::new(reserved_key(RESERVED_KEYS - 1), change, Vec::new());
        ring.ask(0, Request::Write(write))?.unwrap();
        assert_eq!(totals(&mut ring)?, before);
    }
    Ok(())
}

#[test]
fn a_grave_is_absent_to_all_but_members_and_goes_within_its_life() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        ring.fill(100)?;
        delete_all(&mut ring, 100)?;
        let range = ring.range_at(1, "k0").unwrap();
        assert_eq!((ring.version(1, "k0")?, range.keys, range.bytes), (None, 0, 0));
        let create = ring.begin_put_if_absent(1, "k1");
        ring.wait_for(&[create])?;
        ring.run_for(30 * SECOND)?;
        assert_eq!(rows_of_records(&ring), [100; 3]);
        ring.run_for(25 * SECOND)?;
        assert_eq!(rows_of_records(&ring), [1; 3]);
        ring.finish()
    })
}

#[test]
fn full_disks_take_deletes_and_soon_drop_their_graves() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, TrailTuning::default().grave_life)?;
        ring.fill(50)?;
        delete_all(&mut ring, 20)?;
        ring.run_for(200 * SECOND)?;
        assert_eq!(rows_of_records(&ring), [50; 3]);
        (0..3).for_each(|m| ring.world.set_intake(m, Intake::Spent));
        ring.run_for(20 * SECOND)?;
        assert_eq!((ring.put(0, "k0")?, rows_of_records(&ring)), (Err(Failure::NoRoom), vec![30; 3]));
        delete_all(&mut ring, 50)?;
        ring.run_for(60 * SECOND)?;
        assert_eq!(rows_of_records(&ring), [0; 3]);
        ring.stop_faults();
        ring.settle()?;
        ring.read_back()
    })
}

#[test]
fn ranges_that_were_stored_without_trails_begin_them_and_rewrite_no_record() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        ring.fill(30)?;
        ring.settle()?;
        ring.store_without_trails();
        let rows = |ring: &Ring| {
            let all = ring.world.machines[0].disk.copy().into_iter();
            Vec::from_iter(all.filter(|(row, _)| row.table == Table::Records))
        };
        let before = rows(&ring);
        (0..3).for_each(|m| ring.world.start(m));
        ring.world.screen(0..3, is!(Member(Sweep(sweep)) if sweep.seal.is_some()));
        ring.wait(|ring| ring.world.machines[1].is_ready())?;
        let put = ring.begin_write(1, "k30", true);
        ring.run_for(SECOND)?;
        assert!(holdings(&ring).all(|held| !held.roster.keeps_trails()));
        assert!((0..3).all(|m| stored(&ring, m, "k30").is_none()));
        ring.world.lift_snares();
        assert!(ring.wait_for(&[put])?[0].is_ok());
        ring.settle()?;
        assert!(holdings(&ring).all(|held| held.roster.keeps_trails()));
        assert!(stored(&ring, 0, "k30").unwrap().trail.is_some());
        assert!(before.len() == 30 && before.iter().all(|row| rows(&ring).contains(row)));
        ring.finish()
    })
}

#[test]
fn a_disk_from_before_trails_takes_the_graves_that_it_missed() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = Ring::formed(seed, settings(TrailTuning::default().grave_life), 0..3)?;
        ring.fill(10)?;
        ring.run_for(SECOND)?;
        ring.store_without_trails();
        let backup = ring.world.machines[1].disk.copy();
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(20 * SECOND)?;
        delete_all(&mut ring, 10)?;
        ring.world.crash(1);
        ring.start_on_backup(1, backup);
        ring.settle()?;
        assert!((0..10).all(|n| stored(&ring, 1, &format!("k{n}")).unwrap().is_grave()));
        assert!(holdings(&ring).all(|held| held.roster.keeps_trails()));
        ring.read_back()
    })
}

#[test]
fn a_busy_keys_notes_go_once_it_rests_though_the_member_restart() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        for _ in 0..20 {
            assert!(ring.put(0, "k0")?.is_ok());
        }
        ring.run_for(200 * SECOND)?;
        let busy = stored(&ring, 1, "k0").unwrap();
        assert_eq!(busy.notes().count(), 16);
        restart(&mut ring, 1);
        ring.run_for(1200 * SECOND)?;
        assert!((0..3).all(|m| stored(&ring, m, "k0") == Some(busy.without_notes())));
        ring.finish()
    })
}

/// The bounds on a running member's disk.
fn bounds_at(ring: &Ring, m: usize, key: &str) -> TickBounds {
    let mut all = ring.world.machines[m].disk.holdings().into_iter();
    all.find(|(span, _)| span.contains(Id::of_key(key.as_bytes()))).unwrap().1.ticks.unwrap()
}

/// The tick and the floor that a new record gets.
fn put_anew(ring: &mut Ring, member: usize, key: &str) -> Checked<(Tick, Tick)> {
    assert!(stored(ring, member, key).is_none() && ring.put(0, key)?.is_ok());
    ring.run_for(SECOND)?;
    Ok(stored(ring, member, key).unwrap().trail.map(|trail| (trail.tick, trail.floor())).unwrap())
}

#[test]
fn the_bounds_outlast_an_orderer_a_merge_and_a_split() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 5, LIFE)?;
        let keys = Vec::from_iter(ring.keys_of(1).take(3));
        assert!(ring.delete(0, &keys[0])?.is_ok());
        let buried_at = stored(&ring, 1, &keys[0]).unwrap().trail.unwrap().last_tick();
        ring.run_for(70 * SECOND)?;
        let TickBounds { ceiling, horizon, .. } = bounds_at(&ring, 2, &keys[0]);
        assert!(buried_at <= horizon && Tick(ring.world.now) < ceiling);
        ring.world.destroy(1);
        ring.run_for(4 * SECOND)?;
        let after_the_death = put_anew(&mut ring, 2, &keys[0])?;
        ring.run_for(90 * SECOND)?;
        let after_the_merge = put_anew(&mut ring, 2, &keys[1])?;
        let heir = ring.join_at(ring.world.machines[1].id().next(), 9);
        ring.settle()?;
        for (tick, floor) in [after_the_death, after_the_merge, put_anew(&mut ring, heir, &keys[2])?] {
            assert!(tick > ceiling && floor == horizon, "{tick:?} {floor:?}, after {ceiling:?} {horizon:?}");
        }
        ring.finish()
    })
}

#[test]
fn an_orderer_whose_clock_is_years_ahead_goes_by_its_members() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = Ring::formed(seed, settings(LIFE), 0..3)?;
        ring.store_without_trails();
        ring.world.set_wall_clock(1, 100_000_000 * SECOND);
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(20 * SECOND)?;
        let key = ring.keys_of(1).next().unwrap();
        assert!(put_anew(&mut ring, 1, &key)?.0.0.abs_diff(ring.world.now) < 2 * SECOND);
        ring.finish()
    })
}

#[test]
fn ten_changes_of_orderer_put_the_ticks_little_further_ahead_than_one() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        for _ in 0..10 {
            restart(&mut ring, 1);
            ring.settle()?;
        }
        let key = ring.keys_of(1).next().unwrap();
        assert!(put_anew(&mut ring, 1, &key)?.0.0 < ring.world.now + 1200 * SECOND);
        ring.finish()
    })
}

/// Salvage keeps the records and loses the bounds, so the ticks start again from the clocks.
#[test]
fn a_range_that_is_recovered_with_no_roster_left_keeps_trails_from_its_start() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        ring.allow_loss();
        for m in 0..3 {
            ring.world.crash(m);
            ring.world.replace_disk(m, ring.world.machines[m].disk.salvage());
            ring.world.start(m);
        }
        ring.run_for(10 * SECOND)?;
        ring.recover(0, Span::ALL)?;
        for _ in 0..200 {
            assert!(holdings(&ring).all(|held| held.roster.keeps_trails()));
            ring.run_for(SECOND / 100)?;
        }
        assert!(holdings(&ring).next().is_some());
        ring.settle()
    })
}

#[test]
fn a_grave_that_is_ahead_of_a_recovered_ranges_ticks_goes_in_time() -> Checked {
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        restart(&mut ring, 1);
        ring.settle()?;
        let key = ring.keys_of(1).next().unwrap();
        assert!(put_anew(&mut ring, 1, &key)?.0.0 > ring.world.now + 300 * SECOND);
        assert!(ring.delete(0, &key)?.is_ok());
        ring.allow_loss();
        for m in 0..3 {
            ring.world.crash(m);
            ring.world.replace_disk(m, ring.world.machines[m].disk.salvage());
            ring.world.start(m);
        }
        ring.run_for(10 * SECOND)?;
        ring.recover(0, Span::ALL)?;
        ring.settle()?;
        ring.clear_away()
    })
}

#[test]
fn graves_go_though_their_range_is_written_without_a_pause() -> Checked {
    let mut ring = with_trails(0, 3, LIFE)?;
    ring.fill(100)?;
    let (busy, deleted_at) = (Vec::from_iter((0..30).map(|n| format!("busy{n}"))), ring.world.now);
    (0..100).for_each(|n| _ = ring.begin_write(0, &format!("k{n}"), false));
    while ring.world.now < deleted_at + 70 * SECOND {
        for key in &busy {
            ring.begin_write(0, key, true);
            ring.run_for(SECOND / 500)?;
        }
    }
    assert_eq!(rows_of_records(&ring), [busy.len(); 3], "graves outstay their life");
    Ok(())
}

#[test]
fn notes_that_are_dated_years_ahead_keep_no_deleted_value() -> Checked {
    let mut ring = with_trails(0, 3, LIFE)?;
    (0..2).for_each(|m| ring.world.set_wall_clock(m, 100_000_000 * SECOND));
    ring.run_for(20 * SECOND)?;
    let mut deleted = Vec::new();
    for _ in 0..40 {
        assert!(ring.put(0, "k")?.is_ok());
        ring.run_for(SECOND)?;
        deleted.push(stored(&ring, 0, "k").unwrap().value);
        assert!(ring.delete(0, "k")?.is_ok());
    }
    assert!(ring.put(0, "k")?.is_ok());
    (0..2).for_each(|m| ring.world.set_wall_clock(m, ring.world.now));
    ring.run_for(900 * SECOND)?;
    for m in 0..3 {
        let live = stored(&ring, m, "k").unwrap();
        let row =
            ring.world.machines[m].disk.synced(Row { table: Table::Records, id: Id::of_key(b"k") }).unwrap();
        // One write in four is a swap, whose note has the sum of what it replaced.
        let sums_len = 19 * live.notes().filter(|note| note.previous.is_some()).count();
        assert!(row.len() <= live.value.len() + 580 + sums_len, "{} bytes", row.len());
        assert!(live.trail.unwrap().last_tick().0 > 100_000_000 * SECOND);
        assert!(deleted.iter().all(|value| !row.windows(value.len()).any(|part| part == value)));
    }
    Ok(())
}

#[test]
fn graves_go_after_most_clocks_were_years_ahead() -> Checked {
    let mut ring = with_trails(0, 3, LIFE)?;
    (0..2).for_each(|m| ring.world.set_wall_clock(m, 100_000_000 * SECOND));
    ring.run_for(20 * SECOND)?;
    ring.fill(100)?;
    (0..2).for_each(|m| ring.world.set_wall_clock(m, ring.world.now));
    ring.run_for(20 * SECOND)?;
    delete_all(&mut ring, 100)?;
    assert!(stored(&ring, 0, "k0").unwrap().trail.unwrap().last_tick().0 > 100_000_000 * SECOND);
    ring.run_for(60 * SECOND)?;
    assert_eq!(rows_of_records(&ring), [0; 3], "graves outstay their life");
    Ok(())
}

/// The orderer dies, and leaves two members whose clocks differ by less than the ticks leap. `revert` goes by these dates.
#[test]
fn a_wrong_clock_dates_no_change_beside_one_right_one() -> Checked {
    const RIGHT: u64 = 3600 * SECOND;
    for (seed, wrong) in
        (0..12).zip([RIGHT - 60 * SECOND, RIGHT - 500 * SECOND, RIGHT + 300 * SECOND].iter().cycle())
    {
        let mut ring = with_trails(seed, 3, LIFE)?;
        let key = ring.keys_of(0).next().unwrap();
        (0..3).for_each(|m| {
            ring.world.set_wall_clock(m, if m == 1 + seed as usize % 2 { *wrong } else { RIGHT })
        });
        ring.run_for(60 * SECOND + seed * 40 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok());
        ring.world.crash(0);
        ring.run_for(2 * SECOND)?;
        assert!(ring.put(1, &key)?.is_ok());
        let date = stored(&ring, 1, &key).and_then(|it| it.trail?.time()).unwrap();
        assert!(
            date.0.abs_diff(ring.world.now + RIGHT) < 5 * SECOND,
            "seed {seed}: {date:?} at {}",
            ring.world.now
        );
    }
    Ok(())
}

/// One member is off. The others lose power, and one's clock stands still meanwhile, as with no battery.
#[test]
fn a_change_says_so_if_nothing_shows_which_clock_dates_it_right() -> Checked {
    const RIGHT: u64 = 3600 * SECOND;
    on_some_seeds(|seed| {
        let mut ring = with_trails(seed, 3, LIFE)?;
        let key = ring.keys_of(0).next().unwrap();
        (0..3).for_each(|m| ring.world.set_wall_clock(m, RIGHT));
        ring.run_for(60 * SECOND)?;
        ring.world.crash(2);
        ring.run_for(45 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok());
        (0..2).for_each(|m| ring.world.crash(m));
        ring.run_for(120 * SECOND)?;
        for (starting, is_in_doubt) in [(0..2, true), (2..3, false)] {
            for m in starting.clone() {
                ring.world.start(m);
                ring.world
                    .set_wall_clock(m, if m == seed as usize % 2 { RIGHT - 120 * SECOND } else { RIGHT });
            }
            starting.for_each(|m| ring.introduce(m));
            ring.run_for(60 * SECOND)?;
            assert!(ring.put(0, &key)?.is_ok());
            ring.run_for(SECOND)?;
            let trail = stored(&ring, 0, &key).unwrap().trail.unwrap();
            let error = trail.time().unwrap().0.abs_diff(ring.world.now + RIGHT) / SECOND;
            assert!(error < 5 + u64::from(trail.time_doubt.unwrap_or(0)), "seed {seed}: {error} s off");
            assert_eq!(trail.time_doubt.is_some(), is_in_doubt, "seed {seed}");
        }
        Ok(())
    })
}
