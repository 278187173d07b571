//! The files' part in an order to erase some keys: first the store, and then each damaged store.

use std::ops::RangeInclusive;
use std::path::Path;

use ringkeep_core::{Id, Row, Table, Wipe, Wiped, key_of_row};
use ringkeep_store::{Choice, DiskFolder, Erasure, Key, Remains, wipe_remains};

use super::damaged::damaged_stores;
use super::engine::all_keys_of;
use super::format1;

pub struct Chosen {
    pub wipe: Wipe,
    keys: Vec<RangeInclusive<Key>>,
}

impl Chosen {
    /// The tables that keep values apart are taken whole. A crash may have come between a row's removal and its wiping,
    /// and then nothing says which row it was.
    pub fn new(wipe: Wipe) -> Chosen {
        let by_key = |table: Table| wipe.ids.iter().map(move |id| Key::new(table as u8, id.0));
        let by_key = Table::WITH_VALUES_BY_KEY.into_iter().flat_map(by_key).map(|key| key..=key);
        Chosen { keys: by_key.chain(Table::WITH_VALUES_APART.map(all_keys_of)).collect(), wipe }
    }

    pub fn erasure(&self, may_wipe: bool) -> Erasure {
        Erasure::new(self.keys.clone(), may_wipe)
    }

    /// It reads all of each.
    pub fn wipe_damaged_stores(&self, data: &Path) -> Wiped {
        if self.wipe.spares_damaged_stores {
            return Wiped::default();
        }
        let Ok(stores) = damaged_stores(data) else { return Wiped { rows: 0, has_nameless_bytes: true } };
        let mut wiped = Wiped::default();
        for store in stores {
            let remains = self.wipe_damaged(&store).unwrap_or_else(|error| {
                tracing::warn!("cannot erase from a damaged store: {error}");
                // It may just have been deleted.
                Remains { wiped_rows: 0, is_in_doubt: !matches!(store.try_exists(), Ok(false)) }
            });
            wiped.rows += remains.wiped_rows;
            wiped.has_nameless_bytes |= remains.is_in_doubt;
        }
        wiped
    }

    fn wipe_damaged(&self, store: &Path) -> super::Result<Remains> {
        // Its engine compresses blocks of rows.
        if format1::is_at(store)? {
            return Ok(Remains { wiped_rows: 0, is_in_doubt: true });
        }
        wipe_remains(&DiskFolder::lock(store)?, self)
    }
}

impl Choice for Chosen {
    fn keys(&self) -> &[RangeInclusive<Key>] {
        &self.keys
    }

    fn chooses(&self, key: Key, value: Option<&[u8]>) -> Option<bool> {
        let (is_kind, id) = (|table: &Table| *table as u8 == key.kind(), Id(key.id()));
        let whose = match Table::WITH_VALUES_APART.into_iter().find(is_kind) {
            Some(table) => key_of_row(Row { table, id }, value?),
            None => Table::WITH_VALUES_BY_KEY.iter().any(is_kind).then_some(id),
        };
        Some(whose.is_some_and(|id| self.wipe.ids.binary_search(&id).is_ok()))
    }
}
