use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use bytes::Bytes;
use ringkeep_core::{Id, Row, Span, Store as _, Table};
use ringkeep_store::Error;
use tempfile::{TempDir, tempdir};

use super::*;

type Rows = BTreeMap<Row, Option<Bytes>>;

const TABLES: [Table; 6] =
    [Table::Meta, Table::Slots, Table::Buckets, Table::Tombstones, Table::Records, Table::SetAside];

fn rows(table: Table, numbers: std::ops::Range<u32>) -> Rows {
    let row = |number: u32| Row { table, id: Id::of_key(&number.to_be_bytes()) };
    numbers.map(|number| (row(number), Some(format!("{number:0200}").into()))).collect()
}

fn read(store: &Store, table: Table) -> Rows {
    let mut rows = Rows::new();
    let mut visit = |id, value| {
        rows.insert(Row { table, id }, Some(value));
        ControlFlow::Continue(())
    };
    Engine(store.reader.clone()).scan(table, Span::ALL, &mut visit).unwrap();
    rows
}

fn read_all(data: &Path) -> [Rows; 6] {
    let store = open(data, None, true).unwrap();
    TABLES.map(|table| read(&store, table))
}

fn flip(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
}

fn file_ending(data: &Path, extension: &str) -> PathBuf {
    let mut files = fs::read_dir(data.join("store")).unwrap().map(|file| file.unwrap().path());
    files.find(|file| file.extension().is_some_and(|its| its == extension)).unwrap()
}

#[test]
fn tables_stay_apart_and_survive_reopening() {
    let data = tempdir().unwrap();
    let mut store = open(data.path(), None, false).unwrap();
    commit(&mut store.writer, rows(Table::Records, 0..10).iter().chain(&rows(Table::Tombstones, 5..20)))
        .unwrap();
    commit(&mut store.writer, rows(Table::Records, 0..3).keys().map(|row| (row, &None))).unwrap();
    drop(store);
    let store = open(data.path(), None, false).unwrap();
    assert_eq!(read(&store, Table::Records), rows(Table::Records, 3..10));
    assert_eq!(read(&store, Table::Tombstones), rows(Table::Tombstones, 5..20));
}

#[test]
fn damage_of_any_shape_ends_in_a_store_with_every_readable_record_and_no_vote() {
    // Each harm, and how many of the records it leaves.
    type Harm = fn(&Path);
    let harms: [(Harm, usize); 6] = [
        (|data| flip(&file_ending(data, "table"), 500_000), 5999),
        (|data| flip(&file_ending(data, "jnl"), 4096 + 29 + 24), 5999),
        (|data| fs::write(file_ending(data, "table"), "").unwrap(), 1000),
        (|data| fs::remove_file(file_ending(data, "jnl")).unwrap(), 5000),
        (|data| fs::write(data.join("store/manifest"), "").unwrap(), 6000),
        (
            |data| {
                fs::remove_dir_all(data.join("store"))
                    .and_then(|()| fs::write(data.join("store"), ""))
                    .unwrap()
            },
            0,
        ),
    ];
    for (harm, count) in harms {
        let (folder, records) = (tempdir().unwrap(), rows(Table::Records, 0..6000));
        let (data, mut store) = (folder.path(), open(folder.path(), None, false).unwrap());
        commit(&mut store.writer, rows(Table::Records, 0..5000).iter().chain(&rows(Table::Slots, 0..5)))
            .unwrap();
        store.keeper.flush().unwrap();
        commit(&mut store.writer, rows(Table::Records, 5000..6000).iter().chain(&rows(Table::Slots, 5..9)))
            .unwrap();
        drop(store);
        harm(data);
        assert!(matches!(open(data, None, true), Err(Error::Damaged(_))), "{count}");
        set_aside(data).unwrap();
        let [_, slots, _, _, salvaged, _] = read_all(data);
        assert_eq!((salvaged.len(), slots.len()), (count, 0));
        assert!(salvaged.iter().all(|(row, value)| records[row] == *value));
    }
}

#[test]
fn removed_rows_stop_taking_space() {
    assert_space_is_returned(Table::Records, 2_000_000);
}

#[test]
fn a_cache_or_a_draft_that_is_dropped_stops_taking_space() {
    [Table::Cache, Table::Drafts].into_iter().for_each(|table| assert_space_is_returned(table, 0));
}

fn assert_space_is_returned(table: Table, record_bytes: u64) {
    let (folder, records) = (tempdir().unwrap(), rows(table, 0..10_000));
    let Store { reader, mut writer, mut keeper } = open(folder.path(), None, false).unwrap();
    commit(&mut writer, &records).unwrap();
    keeper.flush().unwrap();
    let gauges = Arc::new(Gauges { record_bytes: record_bytes.into(), ..Gauges::default() });
    let meter = Meter::new(reader.clone(), Pinned::open(folder.path()).unwrap(), DISK_CAP_MIN);
    let mut upkeep = Upkeep::new(keeper, reader, meter.into(), Arc::clone(&gauges));
    let taken = |space: Space| space.used - space.held;
    let before = taken(upkeep.review().unwrap());
    let removals = records.keys().map(|row| (row, &None));
    commit(&mut writer, removals.clone()).unwrap();
    gauges.note_written(removals);
    gauges.record_bytes.store(0, Ordering::Relaxed);
    for _ in 0..2 {
        upkeep.review().unwrap();
        while upkeep.work().unwrap() {}
    }
    let after = taken(upkeep.review().unwrap());
    assert!(after < before / 10, "{after} of {before} bytes remain");
}

#[test]
fn an_abandoned_first_opening_does_not_spoil_the_next() {
    for head_start in 0..20 {
        let data = tempdir().unwrap();
        std::thread::scope(|threads| {
            let first = threads.spawn(|| open(data.path(), None, false).err());
            std::thread::sleep(Duration::from_micros(300 * head_start));
            assert_eq!([open(data.path(), None, false).err(), first.join().unwrap()], [None, None]);
        });
    }
}

fn folder_of_format_1() -> TempDir {
    let data = tempdir().unwrap();
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/fixtures/format-1.tar.gz");
    let tar = Command::new("tar").args(["-xzf", fixture, "--strip-components=2"]).current_dir(&data).status();
    assert!(tar.unwrap().success());
    data
}

#[test]
fn an_upgrade_that_is_cut_short_at_any_step_ends_with_every_row() {
    let whole = folder_of_format_1();
    assert_eq!(prepare_upgrade(whole.path()), Ok(None));
    let expected = read_all(whole.path());
    assert_eq!(expected[Table::Records as usize].len(), 301);
    assert!(expected[..3].iter().all(|rows| !rows.is_empty()));

    // What a crash leaves, and whether `state.json` names the new format by then.
    type Crash = fn(&Path);
    let crashes: [(Crash, bool); 4] = [
        (|data| fs::rename(data.join("store.upgraded"), data.join("store.new")).unwrap(), false),
        (|_| (), false),
        (|data| fs::remove_dir_all(data.join("store/keyspaces")).unwrap(), true),
        (|data| fs::remove_dir_all(data.join("store")).unwrap(), true),
    ];
    for (crash, is_committed) in crashes {
        let data = folder_of_format_1();
        prepare_upgrade(data.path()).unwrap();
        crash(data.path());
        if !is_committed {
            assert_eq!(prepare_upgrade(data.path()), Ok(None));
        }
        assert!(read_all(data.path()) == expected);
        assert!(!data.path().join("store.upgraded").exists() && !data.path().join("store.new").exists());
    }
}

#[test]
fn a_damaged_store_of_format_1_is_salvaged_and_not_upgraded() {
    for (file, offset) in [("0.jnl", 60_000), ("keyspaces/1/tables/1", 60_000)] {
        let data = folder_of_format_1();
        flip(&data.path().join("store").join(file), offset);
        assert!(matches!(prepare_upgrade(data.path()), Ok(Some(Error::Damaged(_)))), "{file}");
        let [_, slots, _, _, records, _] = read_all(data.path());
        assert!(slots.is_empty() && records.len() > 250, "{file}: {} records", records.len());
    }
}

#[test]
fn a_copy_that_would_fill_the_disk_is_not_begun() {
    let disk = |free: u64| Space { free: free << 20, total: 4000 << 20, ..Space::default() };
    let lack = |free| opening::lack_of_room(disk(free), 800 << 20, "upgrade");
    assert!(lack(1000).is_some_and(|words| words.contains("needs 1.1 GB") && words.contains("to upgrade")));
    assert_eq!(lack(1100), None);
    assert_eq!(UpgradeRoom::default().lack(folder_of_format_1().path()), Ok(None));
}

#[test]
fn blocks_past_a_files_end_are_not_counted() {
    let data = tempdir().unwrap();
    fs::write(data.path().join("table"), [1; 1 << 20]).unwrap();
    let file = fs::File::options().write(true).open(data.path().join("table")).unwrap();
    rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, 8 << 20).unwrap();
    assert_eq!(space::blocks_used(data.path()), 1 << 20);
}

/// A store of 2,000 records whose manifest has gone bad, set aside.
fn damage(data: &Path) {
    let mut store = open(data, None, false).unwrap();
    commit(&mut store.writer, &rows(Table::Records, 0..2000)).unwrap();
    store.keeper.flush().unwrap();
    drop(store);
    flip(&data.join("store/manifest"), 60);
    set_aside(data).unwrap();
}

/// Makes a damaged store's files fail to open, as a link to itself does. Returns where each went.
fn hide(data: &Path, extensions: &[&str]) -> Vec<(PathBuf, PathBuf)> {
    let files = fs::read_dir(data.join(DAMAGED)).unwrap().map(|file| file.unwrap().path());
    let files: Vec<_> =
        files.filter(|file| extensions.iter().any(|end| file.extension() == Some(end.as_ref()))).collect();
    let hide = |file: PathBuf| {
        let hidden = data.join(file.file_name().unwrap());
        fs::rename(&file, &hidden).and_then(|()| std::os::unix::fs::symlink(&file, &file)).unwrap();
        (hidden, file)
    };
    files.into_iter().map(hide).collect()
}

#[test]
fn a_salvage_that_can_read_nothing_is_tried_again() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    let hidden = hide(data, &["table", "jnl"]);
    assert!(matches!(open(data, None, true), Err(Error::Failed(_))));
    assert!(exists(data).unwrap());
    hidden.iter().for_each(|(hidden, file)| fs::rename(hidden, file).unwrap());
    assert_eq!(read_all(data)[Table::Records as usize].len(), 2000);
}

#[test]
fn a_damaged_store_that_was_not_all_read_outlasts_a_repair_and_a_second_damage() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    hide(data, &["jnl"]);
    damage(data);
    read_all(data);
    assert_eq!(damaged_stores(data).unwrap().len(), 2);
    assert_eq!(discard_salvaged(data).unwrap(), [data.join("store.damaged.1")]);
}

#[test]
fn a_damaged_store_stays_if_the_store_that_it_was_rescued_into_is_damaged_too() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    damage(data);
    read_all(data);
    assert_eq!(discard_salvaged(data).unwrap(), [data.join("store.damaged.1")]);
}

#[test]
fn what_a_person_has_made_of_a_damaged_store_is_left_alone() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    read_all(data);
    let (packed, copy) = (data.join("store.damaged.tar.gz"), data.join("store.damaged.keep"));
    fs::write(&packed, "packed").unwrap();
    assert!(
        Command::new("cp").arg("-a").args([data.join(DAMAGED), copy.clone()]).status().unwrap().success()
    );
    assert_eq!(discard_salvaged(data).unwrap(), [] as [PathBuf; 0]);
    assert!(packed.exists() && copy.exists());
}

#[test]
fn a_damaged_store_does_not_count_against_the_cap() {
    let folder = tempdir().unwrap();
    damage(folder.path());
    fs::write(folder.path().join(DAMAGED).join("long"), vec![1; 4 << 20]).unwrap();
    let store = open(folder.path(), None, false).unwrap();
    let space =
        Meter::new(store.reader, Pinned::open(folder.path()).unwrap(), DISK_CAP_MIN).measure().unwrap();
    assert!(space.used - space.held < 4 << 20, "{space:?}");
}

#[test]
fn a_wrong_count_in_a_table_of_format_1_is_refused_before_it_is_used() {
    let data = folder_of_format_1();
    let table = data.path().join("store/keyspaces/1/tables/1");
    let count_ends = fs::read(&table).unwrap().windows(4).rposition(|bytes| bytes == b"TOC!").unwrap() + 7;
    flip(&table, count_ends as u64);
    let found = prepare_upgrade(data.path());
    assert!(
        matches!(&found, Ok(Some(Error::Damaged(what))) if what.contains("list of contents")),
        "{found:?}"
    );
}

#[test]
fn a_damaged_store_of_format_1_outlasts_a_repair_whatever_was_salvaged() {
    for (file, offset) in [("keyspaces/1/tables/1", 60_000), ("keyspaces/1/current", 10)] {
        let folder = folder_of_format_1();
        let data = folder.path();
        flip(&data.join("store").join(file), offset);
        let table = fs::read(data.join("store/keyspaces/1/tables/1")).unwrap();
        assert!(matches!(prepare_upgrade(data), Ok(Some(Error::Damaged(_)))), "{file}");
        read_all(data);
        assert_eq!(discard_salvaged(data).unwrap(), [data.join(DAMAGED)], "{file}");
        assert!(fs::read(data.join(DAMAGED).join("keyspaces/1/tables/1")).unwrap() == table, "{file}");
    }
}

#[test]
fn a_copy_needs_little_more_room_than_its_rows_and_takes_no_more_than_it_asks_for() {
    let disk = Space { free: 150_000_000, total: 500_000_000, ..Space::default() };
    assert_eq!(opening::lack_of_room(disk, 115_000_000, "upgrade"), None);

    let (data, value, rows_len) = (tempdir().unwrap(), vec![1; 10_000], 50_000_000);
    let draft = data.path().join("store.new");
    let taken_max = std::thread::scope(|threads| {
        let filling = threads.spawn(|| {
            let mut new = filling::Filling::begin(&draft, rows_len).unwrap();
            let key = |number: u32| ringkeep_store::Key::new(4, Id::of_key(&number.to_be_bytes()).0);
            (0..5000).for_each(|number| new.add(key(number), Some(&value)).unwrap());
        });
        std::iter::from_fn(|| (!filling.is_finished()).then(|| space::blocks_used(&draft))).max()
    });
    assert!(taken_max <= Some(filling::room_to_fill(rows_len)), "{taken_max:?}");
}

#[test]
fn salvage_keeps_digests_and_tombstones_apart_and_swept_tombstones_too() {
    let folder = tempdir().unwrap();
    let (data, mut store) = (folder.path(), open(folder.path(), None, false).unwrap());
    let written = [Table::Buckets, Table::Tombstones].map(|table| rows(table, 0..10));
    let removed = [Table::Buckets, Table::Tombstones].map(|table| rows(table, 4..10).into_keys());
    commit(&mut store.writer, written.iter().flatten()).unwrap();
    commit(&mut store.writer, Rows::from_iter(removed.into_iter().flatten().map(|row| (row, None))).iter())
        .unwrap();
    drop(store);
    set_aside(data).unwrap();
    let store = open(data, None, false).unwrap();
    assert!([Table::Buckets, Table::Tombstones].iter().all(|table| read(&store, *table).is_empty()));
    for (table, count) in [(Table::SalvagedBuckets, 4), (Table::SalvagedTombstones, 10)] {
        assert_eq!(read(&store, table), rows(table, 0..count));
    }
}

#[test]
fn a_damaged_store_stays_if_the_damage_may_have_hit_set_aside_records() {
    for (records, set_aside_records, stays) in [(10, 5000, true), (5000, 10, false)] {
        let folder = tempdir().unwrap();
        let data = folder.path();
        let mut store = open(data, None, false).unwrap();
        commit(&mut store.writer, &rows(Table::Records, 0..records)).unwrap();
        commit(&mut store.writer, &rows(Table::SetAside, 0..set_aside_records)).unwrap();
        store.keeper.flush().unwrap();
        drop(store);
        flip(&file_ending(data, "table"), 500_000);
        set_aside(data).unwrap();
        read_all(data);
        assert_eq!(discard_salvaged(data).unwrap() == [data.join(DAMAGED)], stays);
    }
}

#[test]
fn a_second_salvage_reads_the_first_damaged_store_too() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    read_all(data);
    set_aside(data).unwrap();
    for file in fs::read_dir(data.join(DAMAGED)).unwrap() {
        fs::write(file.unwrap().path(), "").unwrap();
    }
    assert_eq!(read_all(data)[4].len(), 2000, "the first store's records are left out");
}

#[test]
fn a_second_salvage_takes_no_row_from_the_first_that_is_known_to_have_been_removed() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    let mut store = open(data, None, false).unwrap();
    commit(&mut store.writer, &rows(Table::Buckets, 0..1)).unwrap();
    commit(&mut store.writer, rows(Table::Records, 0..1500).keys().map(|row| (row, &None))).unwrap();
    store.keeper.flush().unwrap();
    while store.keeper.merge_if_due(true).unwrap() {}
    commit(&mut store.writer, &rows(Table::Records, 3000..3001)).unwrap();
    drop(store);
    fs::write(file_ending(data, "jnl"), "").unwrap();
    set_aside(data).unwrap();
    assert!(read_all(data)[4] == rows(Table::Records, 1500..2000));
}

#[test]
fn an_earlier_damaged_store_that_cannot_be_opened_stays_and_stops_no_salvage() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    // Unlike a permission, a link to itself stops root too.
    let link = data.join(format!("{DAMAGED}.1/keyspaces"));
    fs::create_dir(link.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&link, &link).unwrap();
    assert_eq!(read_all(data)[4].len(), 2000);
    assert!(link.is_symlink());
}

#[test]
fn an_earlier_damaged_store_stays_if_a_later_salvage_could_not_read_it_again() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    read_all(data);
    hide(data, &["table", "jnl"]);
    set_aside(data).unwrap();
    for file in fs::read_dir(data.join(DAMAGED)).unwrap() {
        fs::write(file.unwrap().path(), "").unwrap();
    }
    assert!(read_all(data)[Table::Records as usize].is_empty());
    assert_eq!(discard_salvaged(data).unwrap(), [data.join("store.damaged.1")]);
}

#[test]
fn an_earlier_store_names_its_records_unless_some_cannot_be_read() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    damage(data);
    let mut ids = Contents::of(&data.join(DAMAGED)).unwrap().records;
    ids.dedup();
    assert_eq!(ids, Vec::from_iter(rows(Table::Records, 0..2000).keys().map(|row| row.id)));
    hide(data, &["table"]);
    assert_eq!(Contents::of(&data.join(DAMAGED)), None);
}

#[test]
fn an_earlier_stores_set_aside_records_are_spare_once_the_live_store_has_them_all() {
    let folder = tempdir().unwrap();
    let data = folder.path();
    let mut store = open(data, None, false).unwrap();
    commit(&mut store.writer, &rows(Table::SetAside, 0..5000)).unwrap();
    store.keeper.flush().unwrap();
    drop(store);
    let table = data.join("store.damaged.1").join(file_ending(data, "table").file_name().unwrap());
    for _ in 0..2 {
        set_aside(data).unwrap();
        read_all(data);
    }
    let (contents, mut live) =
        (Contents::of(table.parent().unwrap()).unwrap(), open(data, None, false).unwrap());
    assert!(contents.are_set_aside_in(&Engine(live.reader.clone())));
    commit(&mut live.writer, rows(Table::SetAside, 7..8).keys().map(|row| (row, &None))).unwrap();
    assert!(!contents.are_set_aside_in(&Engine(live.reader.clone())));
    flip(&table, 500_000);
    assert_eq!(Contents::of(table.parent().unwrap()), None, "the damage has hit one");
}

/// A data folder whose store has some records, and is now `mine` on the other disk.
fn with_moved_store() -> [TempDir; 2] {
    let [data, disk] = [(); 2].map(|()| tempdir().unwrap());
    let mut store = open(data.path(), None, false).unwrap();
    commit(&mut store.writer, rows(Table::Records, 0..10).iter()).unwrap();
    drop(store);
    fs::rename(data.path().join("store"), disk.path().join("mine")).unwrap();
    std::os::unix::fs::symlink(disk.path().join("mine/"), data.path().join("store")).unwrap();
    [data, disk]
}

fn names_in(folder: &TempDir) -> Vec<String> {
    let names = fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    Vec::from_iter(std::collections::BTreeSet::from_iter(names))
}

#[test]
fn a_store_behind_a_link_is_set_aside_rescued_and_discarded_on_its_own_disk() {
    let [data, disk] = with_moved_store();
    for _ in 0..2 {
        set_aside(data.path()).unwrap();
        drop(open(data.path(), None, false).unwrap());
    }
    assert_eq!(names_in(&data), ["store"]);
    assert_eq!(names_in(&disk), ["mine", "mine.damaged", "mine.damaged.1"]);
    assert_eq!(reserve_in(data.path()).0, disk.path().join("mine.reserve"));
    assert_eq!(discard_salvaged(data.path()).unwrap(), [disk.path().join("mine.damaged.1")]);
    assert_eq!(earlier_stores(data.path()).unwrap(), [disk.path().join("mine.damaged.1")]);
}

#[test]
fn no_empty_store_is_made_while_the_disk_behind_a_link_is_away() {
    let [data, disk] = with_moved_store();
    let elsewhere = tempdir().unwrap();
    fs::rename(disk.path().join("mine"), elsewhere.path().join("mine")).unwrap();
    assert!(
        matches!(open(data.path(), None, false), Err(Error::Failed(why)) if why.contains("mount its disk"))
    );
    assert!(exists(data.path()).unwrap() && names_in(&disk).is_empty());
}

#[test]
fn a_damaged_store_that_an_earlier_release_left_behind_a_link_stays_in_reach() {
    let [data, _disk] = with_moved_store();
    fs::rename(data.path().join("store"), data.path().join(DAMAGED)).unwrap();
    drop(open(data.path(), None, false).unwrap());
    assert_eq!(discard_salvaged(data.path()).unwrap(), [data.path().join(DAMAGED)]);
}

#[test]
fn a_link_stands_for_a_store_that_cannot_be_renamed() {
    let data = tempdir().unwrap();
    // Any mount point will do. Only the link is touched.
    std::os::unix::fs::symlink("/proc", data.path().join("store")).unwrap();
    assert_eq!(reserve_in(data.path()).0, data.path().join("reserve"));
    set_aside(data.path()).unwrap();
    assert_eq!(names_in(&data), [DAMAGED]);
}

#[test]
fn a_batch_that_waits_for_a_merge_says_so_only_as_that_goes_on() {
    let data = tempdir().unwrap();
    let Store { reader, mut writer, mut keeper } = open(data.path(), None, false).unwrap();
    for run in 0..6 {
        commit(&mut writer, &rows(Table::Records, run..run + 1)).unwrap();
        keeper.flush().unwrap();
    }
    let removals = rows(Table::Tombstones, 0..140_000);
    commit(&mut writer, removals.keys().map(|row| (row, &None))).unwrap();
    let meter = Arc::new(Meter::new(reader.clone(), Pinned::open(data.path()).unwrap(), 1 << 40));
    let ((report, mut events), (nudge, _nudges)) = (mpsc::channel(EVENTS_MAX), std_mpsc::sync_channel(1));
    let syncer = Syncer { writer, reader, meter, gauges: Arc::default(), nudge, report };
    thread::scope(|scope| {
        scope.spawn(move || syncer.wait_for_upkeep(0));
        assert!(matches!(events.blocking_recv(), Some(DiskEvent::Busy)));
        thread::sleep(2 * BUSY_REPORT_GAP);
        let (is_silent, has_merged) = (events.is_empty(), keeper.merge_if_due(true).unwrap());
        let report = has_merged.then(|| events.blocking_recv());
        drop(events);
        assert!(is_silent && matches!(report, Some(Some(DiskEvent::Busy))));
    });
}
