//! The rows of a former member's cache. They are in no digest, and only a copy reads them.

use std::ops::ControlFlow;

use super::Disk;
use crate::types::{Fetch, Id, Record, Span, Table};

impl Disk {
    pub fn put_cached(&mut self, id: Id, record: &Record) {
        self.rows.put(Table::Cache, id, record);
    }

    pub fn remove_cached(&mut self, id: Id) {
        self.rows.remove(Table::Cache, id);
    }

    /// A span's first cached records, and the part of it that they cover. `None` while they are fetched.
    pub fn first_cached(
        &mut self,
        span: Span,
        limit: usize,
        len_max: usize,
    ) -> Option<(Span, Vec<(Id, Record)>)> {
        let (mut found, mut len, mut covered) = (Vec::new(), 0, span);
        self.rows.scan_records(
            Fetch { table: Table::Cache, span, limit, len_max },
            |id, record: Record| {
                len += record.len();
                found.push((id, record));
                if found.len() < limit && len < len_max {
                    return ControlFlow::Continue(());
                }
                covered.last = id;
                ControlFlow::Break(())
            },
        )?;
        Some((covered, found))
    }
}
