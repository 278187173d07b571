//! Prints what a store writes a day besides its journals: with no cleanings, with merges alone, and as a node does it.
//!
//!     cargo run --release -p ringkeep-store --example erasure_cost -- FOLDER RECORDS REPLACED_A_DAY

use std::error::Error;
use std::fs;
use std::path::Path;

use ringkeep_store::{DiskFolder, Erasure, Key, Limits, Progress, Store};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// A record of 500 bytes, with its key, trail and sum.
const VALUE: [u8; 600] = [1; 600];
const PERIOD_HOURS: u64 = 42;
const HOURS: u64 = 4 * PERIOD_HOURS;

fn bytes_written() -> Result<u64> {
    let counts = fs::read_to_string("/proc/self/io")?;
    Ok(counts.lines().find_map(|line| line.strip_prefix("wchar: ")).ok_or("no count")?.parse()?)
}

fn put(store: &mut Store, numbers: impl Iterator<Item = u64>) -> Result<()> {
    let key = |number| Key::new(4, fastrand::Rng::with_seed(number).u128(..));
    Ok(store.writer.commit(numbers.map(|number| (key(number), Some(&VALUE[..]))))?)
}

fn tidy(store: &mut Store) -> Result<()> {
    store.keeper.flush()?;
    while store.keeper.merge_if_due(true)? {}
    Ok(())
}

fn megabytes_a_day(path: &Path, records: u64, replaced: u64, may_wipe: Option<bool>) -> Result<f64> {
    fs::create_dir(path)?;
    let folder = DiskFolder::lock(path)?;
    ringkeep_store::create(&folder)?;
    let mut store = ringkeep_store::open(Box::new(folder), None, Limits::default())?;
    for first in (0..records).step_by(50_000) {
        put(&mut store, first..records.min(first + 50_000))?;
        tidy(&mut store)?;
    }
    let (mut random, mut written) = (fastrand::Rng::with_seed(1), 0);
    for hour in 1..=HOURS {
        let count = replaced * hour / 24 - replaced * (hour - 1) / 24;
        if count > 0 {
            put(&mut store, (0..count).map(|_| random.u64(..records)))?;
        }
        let before = bytes_written()?;
        store.keeper.set_time(hour);
        // As often as a journal fills, at a page a write.
        if replaced * hour / 24 / 8192 > replaced * (hour - 1) / 24 / 8192 {
            tidy(&mut store)?;
        }
        if let Some(may_wipe) = may_wipe.filter(|_| hour >= store.keeper.clean_as_of() + PERIOD_HOURS) {
            let mut cleaning = Erasure::new([Key::new(4, 0)..=Key::new(4, u128::MAX)], may_wipe).cleaning();
            while cleaning.step(&mut store.keeper, 4 << 20)? != Progress::Done {
                store.keeper.merge_if_due(true)?;
            }
        }
        written += bytes_written()? - before;
    }
    fs::remove_dir_all(path)?;
    Ok(written as f64 / 1e6 * 24.0 / HOURS as f64)
}

fn main() -> Result<()> {
    let [_, folder, records, replaced] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a folder to make, the records, and how many are replaced a day".into());
    };
    for (name, may_wipe) in [("no cleanings", None), ("merges alone", Some(false)), ("either", Some(true))] {
        let written = megabytes_a_day(Path::new(folder), records.parse()?, replaced.parse()?, may_wipe)?;
        println!("{name}: {written:.1} MB a day");
    }
    Ok(())
}
