//! A former member's cache spares a copy, and casts no vote.

use std::time::Duration;

use ringkeep_core::{Id, Intake, Span, Table, Tuning};
use ringkeep_sim::{Checked, Micros, Ring, SECOND, Settings, is};

const KEYS: usize = 60;
const VALUE_LEN: usize = 500;
/// It has a seat in machine 1's range only while another member is away.
const FORMER: usize = 4;
const HOUR: Micros = 3_600 * SECOND;

fn settings() -> Settings {
    let mut settings = Settings::default();
    (settings.trails.grave_life, settings.trails.note_life) =
        (Duration::from_secs(20), Duration::from_secs(10));
    settings
}

/// Machine 3 has been away and is back. Returns machine 1's range, and its keys.
fn after_an_absence(settings: Settings) -> Checked<(Ring, Span, Vec<String>)> {
    let mut ring = Ring::formed(1, settings, 0..7)?;
    ring.pad_values_to(VALUE_LEN);
    let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
    let keys = Vec::from_iter(ring.keys_of(1).take(KEYS));
    write(&mut ring, &keys, true)?;
    go_and_return(&mut ring)?;
    Ok((ring, span, keys))
}

fn go_and_return(ring: &mut Ring) -> Checked {
    ring.world.crash(3);
    ring.run_for(15 * SECOND)?;
    ring.world.start(3);
    ring.run_for(45 * SECOND)
}

fn write(ring: &mut Ring, keys: &[String], puts: bool) -> Checked {
    let tags = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, puts)));
    assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    ring.run_for(10 * SECOND)
}

fn rows(ring: &Ring, table: Table) -> usize {
    ring.world.machines[FORMER].disk.ids(table).len()
}

fn received(ring: &mut Ring) -> usize {
    ring.world.machines[FORMER].status().unwrap().counters.copied_bytes_received as usize
}

fn restart(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.start(m);
}

fn assert_absent(ring: &mut Ring, keys: &[String]) -> Checked {
    keys.iter().try_for_each(|key| ring.version(0, key).map(|found| assert_eq!(found, None, "{key}")))
}

#[test]
fn a_second_absence_copies_only_what_has_changed_even_after_a_restart() -> Checked {
    for cold_reads in [false, true] {
        let (mut ring, _, keys) = after_an_absence(Settings { cold_reads, ..settings() })?;
        assert_eq!([Table::Records, Table::Cache].map(|table| rows(&ring, table)), [0, KEYS]);
        write(&mut ring, &keys[..3], true)?;
        write(&mut ring, &keys[3..9], false)?;
        restart(&mut ring, FORMER);
        ring.run_for(5 * SECOND)?;
        ring.world.destroy(3);
        ring.run_for(15 * SECOND)?;
        assert!((1..4 * VALUE_LEN).contains(&received(&mut ring)), "{}", received(&mut ring));
        assert_eq!(rows(&ring, Table::Cache), 0);
        assert_absent(&mut ring, &keys[3..9])?;
        ring.finish()?;
    }
    Ok(())
}

/// The range is lost whole, after half of its keys were deleted. The cache has them all.
#[test]
fn no_recovery_serves_a_cached_key_unasked() -> Checked {
    for way in ["as it is", "salvaged", "seated"] {
        let (mut ring, span, keys) = after_an_absence(settings())?;
        write(&mut ring, &keys[..KEYS / 2], false)?;
        if way == "seated" {
            ring.world.snare([FORMER], is!(Transfer(Chunk(_))));
            ring.world.destroy(3);
            ring.wait(|ring| ring.range_at(FORMER, &keys[0]).is_some())?;
            ring.run_for(SECOND)?;
        }
        assert_eq!(rows(&ring, Table::Cache), KEYS);
        (1..4).for_each(|m| ring.world.destroy(m));
        if way == "salvaged" {
            ring.world.crash(FORMER);
            ring.world.replace_disk(FORMER, ring.world.machines[FORMER].disk.salvage());
            ring.world.start(FORMER);
            ring.world.offer_seed(FORMER, 0);
        }
        ring.world.lift_snares();
        ring.run_for(30 * SECOND)?;
        ring.allow_loss();
        ring.sets_doubts_aside = true;
        assert!(ring.recover(0, span)?, "{way}");
        assert_absent(&mut ring, &keys[..KEYS / 2])?;
    }
    Ok(())
}

/// The sweep would mend it, so this looks at the disk first.
#[test]
fn an_old_disks_cache_gives_no_record_whose_grave_is_purged() -> Checked {
    let (mut ring, _, keys) = after_an_absence(settings())?;
    let old = ring.world.machines[FORMER].disk.copy();
    write(&mut ring, &keys[..KEYS / 2], false)?;
    ring.wait(|ring| ring.world.machines[1].disk.ids(Table::Records).len() == KEYS / 2)?;
    ring.world.replace_disk(FORMER, old);
    ring.world.start(FORMER);
    ring.run_for(10 * SECOND)?;
    ring.world.destroy(3);
    let deleted = Vec::from_iter(keys[..KEYS / 2].iter().map(|key| Id::of_key(key.as_bytes())));
    ring.wait(|ring| {
        let records = ring.world.machines[FORMER].disk.ids(Table::Records);
        assert!(records.iter().all(|id| !deleted.contains(id)));
        records.len() == KEYS / 2
    })?;
    assert_eq!(received(&mut ring), 0);
    ring.finish()
}

#[test]
fn a_cache_goes_within_a_day_by_the_wall_clock() -> Checked {
    let (mut ring, ..) = after_an_absence(settings())?;
    for (ahead, cached) in [(22 * HOUR, KEYS), (24 * HOUR - 100 * SECOND, 0)] {
        ring.world.set_wall_clock(FORMER, ahead);
        ring.run_for(3 * SECOND)?;
        assert_eq!(rows(&ring, Table::Cache), cached);
    }
    Ok(())
}

#[test]
fn a_clock_that_is_set_back_keeps_no_cache_for_longer() -> Checked {
    let tuning = Tuning { cache_life: Duration::from_secs(100), ..settings().tuning };
    let (mut ring, ..) = after_an_absence(Settings { tuning, ..settings() })?;
    assert_eq!(rows(&ring, Table::Cache), KEYS);
    let before = ring.world.now;
    while ring.world.now < before + 100 * SECOND {
        ring.world.machines[FORMER].set_wall_clock_to(ring.world.now, before);
        ring.run_for(SECOND)?;
    }
    assert_eq!(rows(&ring, Table::Cache), 0);
    Ok(())
}

#[test]
fn a_cache_goes_when_room_is_short_or_its_node_leaves() -> Checked {
    let causes: [fn(&mut Ring); 3] = [
        |ring| ring.world.machines[FORMER].allow_cache(false),
        |ring| ring.world.set_intake(FORMER, Intake::Full),
        |ring| ring.world.leave(FORMER),
    ];
    for cause in causes {
        let (mut ring, ..) = after_an_absence(settings())?;
        assert_eq!(rows(&ring, Table::Cache), KEYS);
        cause(&mut ring);
        ring.run_for(3 * SECOND)?;
        assert_eq!(rows(&ring, Table::Cache), 0);
    }
    Ok(())
}
