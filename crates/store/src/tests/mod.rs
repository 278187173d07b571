mod crashes;
mod damage;
mod disk;
mod erasures;
mod room;
mod slow_disks;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use fastrand::Rng;

use self::disk::Disk;
use crate::*;

type Rows = BTreeMap<Key, Vec<u8>>;
type Changes = BTreeMap<Key, Option<Vec<u8>>>;

/// So small that a few dozen batches go through every kind of flush and merge.
const SMALL: Limits = Limits {
    journal_len: 24 << 10,
    journal_rows: 64,
    table_len_min: 6 << 10,
    merge_width: 3,
    slow_sync: Duration::MAX,
};
const ALL: std::ops::RangeInclusive<Key> = Key::MIN..=Key::new(254, u128::MAX);

/// Some IDs differ only in their last bits, which a table's index leaves out.
fn key(number: u64) -> Key {
    let id = if number.is_multiple_of(5) { number.into() } else { Rng::with_seed(number).u128(..) };
    Key::new((number % 3) as u8, id)
}

fn draw_changes(random: &mut Rng, keys: u64) -> Changes {
    let change = |_| {
        let mut value = vec![0; [0, 40, 300, 700, 700, 6000][random.usize(..6)]];
        random.fill(&mut value);
        (key(random.u64(..keys)), (random.u8(..4) > 0).then_some(value))
    };
    (0..8).map(change).collect()
}

fn changed(mut rows: Rows, changes: &Changes) -> Rows {
    for (key, value) in changes.clone() {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
    rows
}

fn new_disk() -> Disk {
    let disk = Disk::default();
    create(&disk).unwrap();
    disk.after_kill()
}

fn reopen(disk: &Disk) -> Result<Store> {
    let slow_sync = if disk.state().is_slow { Duration::ZERO } else { SMALL.slow_sync };
    let store = open_past_torn_pages(Box::new(disk.clone()), None, Limits { slow_sync, ..SMALL })?;
    store.reader.set_cramped(disk.state().is_cramped);
    Ok(store)
}

fn commit(store: &mut Store, changes: &Changes) -> Result<()> {
    store.writer.commit(changes.iter().map(|(key, value)| (*key, value.as_deref())))
}

fn scan(reader: &Reader, keys: std::ops::RangeInclusive<Key>) -> Result<Rows> {
    let mut rows = Rows::new();
    reader.scan(keys, Patience::Full, |key, value| {
        assert!(rows.last_key_value().is_none_or(|(last, _)| *last < key));
        rows.insert(key, value.to_vec());
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

fn get(reader: &Reader, key: Key) -> Result<Option<Vec<u8>>> {
    reader.get(key, Patience::Full, <[u8]>::to_vec)
}

#[test]
fn reads_agree_with_a_map_through_flushes_merges_and_restarts() {
    for seed in 0..12 {
        let (mut random, disk, keys) = (Rng::with_seed(seed), new_disk(), 40 << (seed % 6));
        let (mut store, mut rows) = (reopen(&disk).unwrap(), Rows::new());
        for _ in 0..400 {
            let changes = draw_changes(&mut random, keys);
            commit(&mut store, &changes).unwrap();
            rows = changed(rows, &changes);
            store.keeper.flush_if_due().unwrap();
            for _ in 0..random.usize(..8) {
                store.keeper.merge_if_due(random.bool()).unwrap();
            }
            if random.u8(..50) == 0 {
                store = reopen(&disk).unwrap();
            }
            let mut ends = [0; 2].map(|_| key(random.u64(..keys)));
            ends.sort();
            assert!(scan(&store.reader, ends[0]..=ends[1]).unwrap().iter().eq(rows.range(ends[0]..=ends[1])));
            for key in (0..20).map(|_| key(random.u64(..keys))) {
                assert_eq!(get(&store.reader, key).unwrap().as_ref(), rows.get(&key), "seed {seed}");
            }
        }
    }
}

#[test]
fn readers_on_other_threads_miss_no_committed_row_while_files_come_and_go() {
    let folder = tempfile::tempdir().unwrap();
    let disk = DiskFolder::lock(folder.path()).unwrap();
    create(&disk).unwrap();
    let Store { reader, mut writer, mut keeper } = open(Box::new(disk), None, SMALL).unwrap();
    std::thread::scope(|threads| {
        let writing = threads.spawn(|| {
            for number in 0..300 {
                writer.commit([(key(number), Some(&[7; 900][..]))]).unwrap();
                assert_eq!(get(&reader, key(number / 2)).unwrap(), Some(vec![7; 900]));
                assert_eq!(scan(&reader, ALL).unwrap().len() as u64, number + 1);
            }
        });
        while !writing.is_finished() {
            if !keeper.flush_if_due().unwrap() && !keeper.merge_if_due(false).unwrap() {
                std::thread::yield_now();
            }
        }
    });
}

#[test]
fn removed_rows_stop_taking_space_and_a_merge_needs_little_room() {
    let disk = new_disk();
    let mut store = reopen(&disk).unwrap();
    let all = |value: Option<Vec<u8>>, step| {
        (0..2000).step_by(step).map(|number| (key(number), value.clone())).collect()
    };
    for (changes, share) in [(all(Some(vec![1; 500]), 1), 1.1), (all(None, 2), 0.56), (all(None, 1), 0.01)] {
        commit(&mut store, &changes).unwrap();
        store.keeper.flush().unwrap();
        let room = disk.state().bytes() + store.reader.usage().merge_bytes as usize;
        while store.keeper.merge_if_due(true).unwrap() {
            assert!(disk.state().bytes() <= room);
        }
        // The witness takes a page, however few the rows.
        let bytes = disk.state().bytes() - crate::journal::PAGE;
        assert!(bytes as f64 <= 1_060_000.0 * share, "{bytes} bytes");
    }
}

#[test]
fn a_cramped_store_writes_over_its_old_files_but_over_none_that_a_reader_has() {
    let folder = tempfile::tempdir().unwrap();
    let (path, reserve) = (folder.path().join("store"), Reserve(folder.path().join("reserve")));
    std::fs::create_dir(&path).unwrap();
    reserve.hold(4096).unwrap();
    let disk = DiskFolder::lock(&path).unwrap().drawing_on(reserve.clone());
    create(&disk).unwrap();
    let Store { reader, mut writer, mut keeper } = open(Box::new(disk), None, Limits::default()).unwrap();
    reader.set_cramped(true);
    let mut rewrite = |round: u8| {
        let value = [round; 1000];
        writer.commit((0..500).map(|number| (key(number), Some(&value[..])))).unwrap();
        keeper.flush().unwrap();
        while keeper.merge_if_due(false).unwrap() {}
        reserve.held()
    };
    rewrite(0);
    let mut held = Vec::new();
    let mut visit = |_, value: &[u8]| {
        held.extend((held.len() as u8 + 1..=30).map(&mut rewrite));
        assert_eq!(value, [0; 1000]);
        ControlFlow::Continue(())
    };
    reader.scan(ALL, Patience::Full, &mut visit).unwrap();
    assert!(held[5] > 500_000 && held[29] <= held[5], "{held:?}");
    assert!(scan(&reader, ALL).unwrap().values().eq([&[30; 1000]; 500]));
}

#[test]
fn a_read_with_no_patience_says_that_a_row_is_cold_but_knows_that_one_is_absent() {
    let disk = new_disk();
    let mut store = reopen(&disk).unwrap();
    commit(&mut store, &[(key(1), Some(vec![1]))].into()).unwrap();
    disk.state().is_cold = true;
    for _ in ["journal", "table"] {
        assert_eq!(store.reader.get(key(1), Patience::None, |_| ()), Err(Error::Cold));
        assert_eq!(store.reader.get(key(2), Patience::None, |_| ()), Ok(None));
        store.keeper.flush().unwrap();
    }
}

#[test]
fn another_nodes_store_is_refused_and_left_as_it_is() {
    let disk = new_disk();
    let open_as = |owner: Option<&str>| open(Box::new(disk.clone()), owner.map(String::from), SMALL).err();
    assert_eq!([open_as(None), open_as(Some("a")), open_as(Some("a"))], [None, None, None]);
    let calls = disk.state().calls;
    for owner in [Some("b"), None] {
        assert!(matches!(open_as(owner), Some(Error::Failed(why)) if why.contains("belongs to node a")));
    }
    assert_eq!(disk.state().calls, calls);
}

#[test]
fn removing_the_few_long_rows_among_many_short_ones_frees_their_room() {
    let mut store = open(Box::new(new_disk()), None, Limits::default()).unwrap();
    let value = |n: u64| vec![1; if n % 9 == 1 { 2000 } else { 60 }];
    commit(&mut store, &(0..9000).map(|n| (key(n), Some(value(n)))).collect()).unwrap();
    store.keeper.flush().unwrap();
    let before = store.reader.usage().table_bytes;
    commit(&mut store, &(1..9000).step_by(9).map(|n| (key(n), None)).collect()).unwrap();
    store.keeper.flush().unwrap();
    while store.keeper.merge_if_due(true).unwrap() {}
    assert!(store.reader.usage().table_bytes < before / 2);
}
