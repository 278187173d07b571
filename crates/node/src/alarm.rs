//! Where the survivor of a range with no quorum leaves its name, for nodes that would not otherwise come upon that range.
//!
//! A name is only a lead: whoever reads it asks that node. There are two posts, as one may be in the lost range.

use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{Change, Condition, Id, Record, Request, Response, Write, reserved_key};

use crate::handle::{Deadline, Handle};
use crate::notice_log::PAGES_MAX;

const WAIT: Duration = Duration::from_millis(1500);

/// One post, as it was read.
pub struct Alarm {
    key: Bytes,
    record: Option<Record>,
}

impl Alarm {
    /// Those that answer.
    pub async fn read_all(node: &Handle) -> Vec<Alarm> {
        let keys = [PAGES_MAX, PAGES_MAX + 1].map(reserved_key);
        let reads = keys.map(|key| (key.clone(), node.submit(Request::Get { key }, Deadline::within(WAIT))));
        let mut alarms = Vec::new();
        for (key, read) in reads {
            if let Ok(Response::Value(record)) = read.await {
                alarms.push(Alarm { key, record });
            }
        }
        alarms
    }

    pub fn raised_by(&self) -> Option<Id> {
        Some(Id(u128::from_be_bytes(self.record.as_ref()?.value[..].try_into().ok()?)))
    }

    /// Does nothing if the post has changed since it was read. `None` clears it.
    pub async fn set(&self, node: &Handle, by: Option<Id>) {
        let change = by.map_or(Change::Delete, |id| Change::Put(id.0.to_be_bytes().to_vec().into()));
        let unchanged =
            self.record.as_ref().map_or(Condition::Absent, |it| Condition::VersionIn(vec![it.version]));
        let write = Request::Write(Write::new(self.key.clone(), change, vec![unchanged]));
        // The next read shows what came of it.
        let _ = node.submit(write, Deadline::within(2 * WAIT)).await;
    }
}
