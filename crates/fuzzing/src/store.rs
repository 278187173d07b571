//! A store's files, with any damage.

use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use ringkeep_store::{DiskFolder, Error, Key, Limits, Patience, Scrub};

const LIMITS: Limits = Limits {
    journal_len: 16 << 10,
    journal_rows: 64,
    table_len_min: 4 << 10,
    merge_width: 3,
    slow_sync: std::time::Duration::MAX,
};
const BATCHES: u8 = 12;
const KEYS: u8 = 40;

/// Batch `batch` writes every fourth key.
fn rows(batch: u8) -> impl Iterator<Item = (Key, Vec<u8>)> {
    let row = move |key: u8| (Key::new(0, u128::from(key) << 120), [key, batch].repeat(7 * usize::from(key)));
    (batch % 4..KEYS).step_by(4).map(row)
}

fn rows_after(batches: u8) -> BTreeMap<Key, Vec<u8>> {
    (0..batches).flat_map(rows).collect()
}

/// The files of a store with several tables and a journal, the same in every run.
static FILES: LazyLock<BTreeMap<String, Vec<u8>>> = LazyLock::new(|| {
    fastrand::seed(1);
    let path = tempfile::tempdir().unwrap();
    let folder = DiskFolder::lock(path.path()).unwrap();
    ringkeep_store::create(&folder).unwrap();
    let mut store = ringkeep_store::open(Box::new(folder), None, LIMITS).unwrap();
    for batch in 0..BATCHES {
        store.keeper.flush_if_due().unwrap();
        let rows: Vec<_> = rows(batch).collect();
        store.writer.commit(rows.iter().map(|(key, value)| (*key, Some(&value[..])))).unwrap();
    }
    let files = fs::read_dir(path.path()).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect()
});

/// Each six bytes are one harm: the file, the kind, an offset, a byte and a length.
pub fn seeds() -> Vec<Vec<u8>> {
    let harms =
        (0..FILES.len() as u8).flat_map(|file| (0..4).map(move |kind| vec![file, kind, 16, 40, 1, 9]));
    harms.chain([vec![0; 6]]).collect()
}

/// The store has every row, or says that it is damaged. Salvage gives only rows that were written.
pub fn feed(input: &[u8]) {
    let mut files: Vec<_> = FILES.clone().into_iter().collect();
    let mut is_witness_harmed = false;
    for &[file, kind, high, low, byte, len] in input.as_chunks().0 {
        let (name, bytes) = &mut files[usize::from(file) % FILES.len()];
        is_witness_harmed |= name == "witness";
        let start = usize::from(u16::from_be_bytes([high, low])) % bytes.len().max(1);
        let end = bytes.len().min(start + usize::from(len) * 32);
        match kind % 4 {
            0 => bytes.get_mut(start).into_iter().for_each(|old| *old ^= byte),
            1 => bytes[start..end].fill(byte),
            2 => bytes.truncate(start),
            _ => bytes.copy_within(start..end, start * usize::from(byte) / 256),
        }
    }
    let path = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(path.path().join(name), bytes).unwrap());
    let lock = || DiskFolder::lock(path.path()).unwrap();

    let was_written =
        |key, value: &[u8]| (0..BATCHES).flat_map(rows).any(|row| row.0 == key && row.1 == value);
    ringkeep_store::salvage(&lock(), |key, value| {
        assert!(value.is_some_and(|value| was_written(key, value)));
        Ok(())
    })
    .unwrap();

    let mut found = BTreeMap::new();
    let read = ringkeep_store::open(Box::new(lock()), None, LIMITS).and_then(|store| {
        Scrub::default().step(&store.keeper, u64::MAX)?;
        store.reader.scan(Key::new(0, 0)..=Key::new(0, u128::MAX), Patience::Full, |key, value| {
            found.insert(key, value.to_vec());
            ControlFlow::Continue(())
        })
    });
    // With no witness, a journal that has lost its end looks like an old one.
    let mut lengths = if is_witness_harmed { 0..=BATCHES } else { BATCHES..=BATCHES };
    match read {
        Ok(()) => assert!(lengths.any(|batches| found == rows_after(batches))),
        Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
    }
}
