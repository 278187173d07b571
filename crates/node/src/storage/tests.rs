use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use ringkeep_core::{Id, Row, Span, Store, Table};

use super::*;

type Rows = BTreeMap<Row, Option<Bytes>>;

fn rows(table: Table, numbers: std::ops::Range<u32>) -> Rows {
    let row = |number: u32| Row { table, id: Id::of_key(&number.to_be_bytes()) };
    numbers.map(|number| (row(number), Some(format!("{number:0200}").into()))).collect()
}

fn read(engine: &Engine, table: Table) -> Rows {
    let mut rows = Rows::new();
    let mut visit = |id, value| {
        rows.insert(Row { table, id }, Some(value));
        ControlFlow::Continue(())
    };
    engine.scan(table, Span::ALL, &mut visit).unwrap();
    rows
}

fn scratch() -> (tempfile::TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let store = folder.path().join("store");
    (folder, store)
}

fn flip(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
}

fn only_table(engine: &Engine) -> PathBuf {
    fs::read_dir(engine.rows.path().join("tables")).unwrap().next().unwrap().unwrap().path()
}

#[test]
fn tables_stay_apart_and_survive_reopening() {
    let (_folder, store) = scratch();
    let (_, mut writer) = open(&store, false).unwrap();
    writer.commit(rows(Table::Records, 0..10).iter().chain(&rows(Table::Tombstones, 5..20))).unwrap();
    writer.commit(rows(Table::Records, 0..3).keys().map(|row| (row, &None))).unwrap();
    drop(writer);
    let (engine, _) = open(&store, false).unwrap();
    assert_eq!(read(&engine, Table::Records), rows(Table::Records, 3..10));
    assert_eq!(read(&engine, Table::Tombstones), rows(Table::Tombstones, 5..20));
}

#[test]
fn no_flipped_byte_in_the_journal_goes_unnoticed() {
    let (_folder, store) = scratch();
    let row = |id| Row { table: Table::Records, id: Id(id) };
    let batches = [(1, "a"), (2, "b"), (1, "c")].map(|(id, value)| (row(id), Some(Bytes::from(value))));
    let (_, mut writer) = open(&store, false).unwrap();
    for (row, value) in &batches {
        writer.commit([(row, value)]).unwrap();
    }
    drop(writer);
    let (journal, mut refusals) = (store.join("0.jnl"), 0);
    let intact = fs::read(&journal).unwrap();
    for offset in 0..intact.len() {
        flip(&journal, offset as u64);
        match open(&store, false) {
            Ok((engine, _)) => assert_eq!(read(&engine, Table::Records), batches.clone().into(), "{offset}"),
            Err(fault) => refusals += u32::from(matches!(fault, Fault::Damaged(_))),
        }
        fs::write(&journal, &intact).unwrap();
    }
    assert!(refusals > 300, "{refusals} refusals in {} bytes", intact.len());
}

#[test]
fn the_scrub_finds_damage_that_the_cache_hides_and_salvage_keeps_the_other_records() {
    let (_folder, store) = scratch();
    let records = rows(Table::Records, 0..5000);
    let (engine, mut writer) = open(&store, false).unwrap();
    writer.commit(records.iter().chain(&rows(Table::Slots, 0..5)).chain(&rows(Table::Meta, 0..2))).unwrap();
    engine.rows.rotate_memtable_and_wait().unwrap();
    assert_eq!(read(&engine, Table::Records), records);
    assert_eq!(Scrub::new(&engine).step(&engine, u64::MAX), Ok(true));

    flip(&only_table(&engine), 500_000);
    assert_eq!(read(&engine, Table::Records), records);
    assert!(matches!(Scrub::new(&engine).step(&engine, u64::MAX), Err(Fault::Damaged(_))));
    drop((engine, writer));

    set_aside(&store).unwrap();
    let (engine, _) = open(&store, true).unwrap();
    let salvaged = read(&engine, Table::Records);
    assert!((4900..5000).contains(&salvaged.len()), "{} records", salvaged.len());
    assert!(salvaged.iter().all(|(row, value)| records[row] == *value));
    assert_eq!(read(&engine, Table::Meta), rows(Table::Meta, 0..2));
    assert_eq!(read(&engine, Table::Slots), Rows::new());
}

#[test]
fn a_damaged_manifest_is_refused() {
    let (_folder, store) = scratch();
    let (engine, mut writer) = open(&store, false).unwrap();
    writer.commit(&rows(Table::Records, 0..10)).unwrap();
    engine.rows.rotate_memtable_and_wait().unwrap();
    let keyspace = engine.rows.path().to_owned();
    drop((engine, writer));
    flip(&keyspace.join("current"), 10);
    assert!(matches!(open(&store, false), Err(Fault::Damaged(_))));
}

#[test]
fn removed_rows_stop_taking_space() {
    let (_folder, store) = scratch();
    let (engine, mut writer) = open(&store, false).unwrap();
    let records = rows(Table::Records, 0..10_000);
    writer.commit(&records).unwrap();
    engine.rows.rotate_memtable_and_wait().unwrap();
    writer.commit(records.keys().map(|row| (row, &None))).unwrap();
    let before = engine.rows.disk_space();
    let gauges = Gauges { removals: AtomicU64::new(10_000), record_bytes: AtomicU64::new(u64::MAX) };
    let mut upkeep = Upkeep::new(engine.clone(), Arc::new(gauges), DISK_CAP_MIN);
    for _ in 0..8 {
        upkeep.step().unwrap();
        while engine.rows.sealed_memtable_count() > 0 || engine.db.active_compactions() > 0 {
            thread::yield_now();
        }
    }
    let on_disk = Space::measure(engine.rows.path()).unwrap().used;
    assert!(on_disk < before / 10, "{on_disk} of {before} bytes remain");
}

#[test]
fn an_abandoned_first_opening_does_not_spoil_the_next() {
    for head_start in 0..20 {
        let (_folder, path) = scratch();
        let failures = std::thread::scope(|threads| {
            let first = threads.spawn(|| open(&path, false).err());
            std::thread::sleep(std::time::Duration::from_micros(300 * head_start));
            [open(&path, false).err(), first.join().unwrap()]
        });
        // One may find the finished store in the other's hands, and would try again.
        for failure in failures.into_iter().flatten().map(|fault| format!("{fault:?}")) {
            assert!(failure.to_lowercase().contains("lock"), "{failure}");
        }
        assert!(open(&path, false).is_ok());
    }
}
