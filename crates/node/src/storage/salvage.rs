//! Makes a new store, empty or from what a damaged one still yields.
//!
//! Votes and promises are never carried over: a missing record under an intact floor would pass for a delete.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use ringkeep_core::{Id, Row, Span, Store, Table};

use super::Fault;
use super::engine::{Engine, Writer};

const BATCH_BYTES: usize = 1 << 20;
/// The first jump over an unreadable stretch of IDs. Each further failure doubles it.
const JUMP_MIN: u128 = 1 << 104;

/// Where the last damaged store waits until the node has caught up again.
pub fn damaged_path(store: &Path) -> PathBuf {
    store.with_extension("damaged")
}

pub fn set_aside(store: &Path) -> Result<(), Fault> {
    if store.try_exists()? {
        remove_if_present(&damaged_path(store))?;
        rename(store, &damaged_path(store))?;
    }
    Ok(())
}

/// The store appears under its name only when whole, so a crash here just starts the work again.
pub fn create(store: &Path) -> Result<(), Fault> {
    let unfinished = store.with_extension("new");
    remove_if_present(&unfinished)?;
    fs::create_dir(&unfinished).map_err(|error| Fault::Failed(error.to_string()))?;
    let mut writer = Writer::new(Engine::open(&unfinished)?)?;
    if let Some(damaged) = open_damaged(&damaged_path(store)) {
        let mut salvaged = 0;
        for table in [Table::Meta, Table::SetAside, Table::Records] {
            salvaged += copy_readable(&damaged, table, &mut writer)?;
        }
        tracing::warn!("salvaged {salvaged} rows from the damaged store");
    }
    drop(writer);
    Ok(rename(&unfinished, store)?)
}

fn open_damaged(path: &Path) -> Option<Engine> {
    let files = fs::read_dir(path).ok()?;
    Engine::open(path).ok().or_else(|| {
        // A journal that will not replay need not cost the tables too.
        for file in files.flatten().map(|file| file.path()) {
            if file.extension().is_some_and(|extension| extension == "jnl") {
                fs::rename(&file, file.with_extension("unreadable")).ok()?;
            }
        }
        Engine::open(path).ok()
    })
}

fn copy_readable(from: &Engine, table: Table, to: &mut Writer) -> Result<usize, Fault> {
    let (mut next, mut jump, mut copied) = (Some(0), JUMP_MIN, 0);
    while let Some(first) = next {
        let (mut rows, mut bytes) = (Vec::<(Row, Option<Bytes>)>::new(), 0);
        let scanned = from.scan(table, Span::new(Id(first), Id::MAX), &mut |id, value| {
            bytes += value.len() + size_of::<Row>();
            rows.push((Row { table, id }, Some(value)));
            if bytes < BATCH_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        next = match rows.last() {
            Some((last, _)) => {
                to.commit(rows.iter().map(|(row, value)| (row, value)))?;
                copied += rows.len();
                jump = JUMP_MIN;
                last.id.0.checked_add(1)
            }
            None if scanned.is_ok() => None,
            None => {
                jump = jump.saturating_mul(2);
                first.checked_add(jump)
            }
        };
    }
    Ok(copied)
}

pub fn remove_if_present(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    File::open(to.join(".."))?.sync_all()
}
