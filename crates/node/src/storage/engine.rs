//! The core's rows in one fjall keyspace, and the checks that fjall leaves to us.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fjall::compaction::Leveled;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, LsmError, PersistMode};
use ringkeep_core::{Id, Row, Span, Store, StoreError, Table};

use super::Fault;
use super::chain::Chain;

const CACHE_BYTES: u64 = 4 << 20;
const MEMTABLE_BYTES: u64 = 4 << 20;
/// While flushes lag, the memtable may grow to this before writes wait.
const MEMTABLE_BYTES_MAX: u64 = 16 << 20;
const TABLE_BYTES: u64 = 16 << 20;
const FILLER_KEY: [u8; 1] = [0xfe];

/// Clones read the same store. It closes when the last is dropped.
#[derive(Clone)]
pub struct Engine {
    pub(super) rows: Keyspace,
    pub(super) db: Database,
    pub(super) path: PathBuf,
}

impl Engine {
    /// Creates the store if there is none. Its rows are not to be trusted before [`Writer::new`] succeeds.
    pub fn open(path: &Path) -> Result<Engine, Fault> {
        super::scrub::verify_manifests(path)?;
        let db = Database::builder(path)
            .cache_size(CACHE_BYTES)
            .worker_threads(1)
            .max_cached_files(Some(128))
            .open()?;
        let rows = db.keyspace("rows", || {
            KeyspaceCreateOptions::default()
                // `Writer` rotates memtables. fjall's own requests to do so can fill the queue of its only
                // worker, which then blocks for good on sending itself a flush.
                .max_memtable_size(u64::MAX)
                .compaction_strategy(Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES)))
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(false))
        })?;
        Ok(Engine { rows, db, path: path.to_owned() })
    }

    /// Fails if a background flush or compaction has.
    pub(super) fn check_health(&self) -> Result<(), Fault> {
        Ok(self.db.persist(PersistMode::Buffer)?)
    }

    /// Starts to write the memtable out. Only then does fjall let go of old memtables and replaced tables,
    /// and only of those that are two writes behind.
    pub(super) fn flush(&self) -> Result<(), Fault> {
        self.rows.insert(FILLER_KEY, [])?;
        self.rows.insert(FILLER_KEY, [])?;
        self.rows.rotate_memtable()?;
        Ok(())
    }

    pub(super) fn memtable_bytes(&self) -> u64 {
        self.rows.tree.active_memtable().size()
    }
}

fn key(table: Table, id: Id) -> [u8; 17] {
    let mut key = [table as u8; 17];
    key[1..].copy_from_slice(&id.0.to_be_bytes());
    key
}

impl Store for Engine {
    fn get(&self, row: Row) -> Result<Option<Bytes>, StoreError> {
        // A copy, since a slice would keep its whole block alive in the core's cache.
        let value = self.rows.get(key(row.table, row.id)).map_err(Fault::from)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        for row in self.rows.range(key(table, span.first)..=key(table, span.last)) {
            let (key, value) = row.into_inner().map_err(Fault::from)?;
            let id = key[1..].try_into().map_err(|_| StoreError::Damaged("a row's key is cut".into()))?;
            if visit(Id(u128::from_be_bytes(id)), Bytes::copy_from_slice(&value)).is_break() {
                break;
            }
        }
        Ok(())
    }
}

/// The store's one writer.
pub struct Writer {
    engine: Engine,
    chain: Chain,
}

impl Writer {
    /// Fails with [`Fault::Damaged`] if the store has lost a batch that was synced.
    pub fn new(engine: Engine) -> Result<Writer, Fault> {
        Ok(Writer { chain: Chain::verify(&engine)?, engine })
    }

    /// Writes all the rows or none, and syncs them.
    pub fn commit<'a>(
        &mut self,
        rows: impl IntoIterator<Item = (&'a Row, &'a Option<Bytes>)>,
    ) -> Result<(), Fault> {
        self.make_room()?;
        let mut batch = self.engine.db.batch().durability(Some(PersistMode::SyncData));
        for (row, value) in rows {
            let key = key(row.table, row.id);
            match value {
                Some(value) => batch.insert(&self.engine.rows, key, &value[..]),
                None => batch.remove(&self.engine.rows, key),
            }
        }
        self.chain.extend(&self.engine, batch)
    }

    /// Waits here rather than in fjall's write stall, which never ends if its worker has failed.
    fn make_room(&self) -> Result<(), Fault> {
        let rows = &self.engine.rows;
        while self.engine.memtable_bytes() >= MEMTABLE_BYTES {
            if rows.sealed_memtable_count() < 2 && rows.tree.l0_run_count() < 16 {
                rows.rotate_memtable()?;
            } else if self.engine.memtable_bytes() < MEMTABLE_BYTES_MAX {
                break;
            } else {
                self.engine.check_health()?;
                std::thread::sleep(Duration::from_millis(2));
            }
        }
        Ok(())
    }
}

impl From<fjall::Error> for Fault {
    fn from(error: fjall::Error) -> Fault {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => error.into(),
            fjall::Error::Poisoned => Fault::Failed("a background write failed".into()),
            fjall::Error::Locked => Fault::Failed("the store is still open elsewhere".into()),
            fjall::Error::Storage(LsmError::ChecksumMismatch { .. }) => {
                Fault::Damaged("a table fails its checksum".into())
            }
            other => Fault::Damaged(format!("{other:?}")),
        }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Fault {
        match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::NotFound => {
                Fault::Damaged(error.to_string())
            }
            _ => Fault::Failed(error.to_string()),
        }
    }
}
