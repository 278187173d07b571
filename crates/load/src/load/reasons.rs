//! What the nodes said of the requests that they failed. A history has only the kind of each failure.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::worker::Pending;
use crate::clock::Micros;
use crate::dataset::Key;
use crate::history::Record;

/// Its clones share one collection.
#[derive(Clone, Debug, Default)]
pub struct Reasons(Arc<Mutex<HashMap<(Key, Micros), String>>>);

impl Reasons {
    /// Takes the body of a problem over HTTP, or an error's line.
    pub(super) fn note(&self, request: &Pending, reply: &[u8]) {
        let problem: serde_json::Value = serde_json::from_slice(reply).unwrap_or_default();
        let reason = problem["detail"].as_str().map_or_else(|| String::from_utf8_lossy(reply), Into::into);
        self.0.lock().insert((request.key, request.sent), reason.into_owned());
    }

    pub fn of(&self, record: &Record) -> Option<String> {
        self.0.lock().get(&(record.key, record.sent)).cloned()
    }
}
