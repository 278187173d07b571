//! A log of what each of a machine's nodes costs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;

use crate::clock;
use crate::ring::{Cost, Meter, Reading, Ring};

/// It reads on a thread of its own, since a swamped node can take seconds to answer.
pub struct CostLog {
    every: Duration,
    last: Instant,
    reader: SyncSender<Vec<Meter>>,
}

impl CostLog {
    pub fn start(path: &Path, every: Duration) -> Result<CostLog> {
        let mut file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let (reader, orders) = mpsc::sync_channel(0);
        std::thread::spawn(move || {
            let (mut from, mut before) = (clock::now(), BTreeMap::new());
            for meters in orders {
                let (now, after) = (clock::now(), Reading::take(meters));
                let nodes = Cost::between(&before, &after);
                let line = json!({ "from": from / clock::SECOND, "to": now / clock::SECOND, "nodes": nodes });
                file.write_all(format!("{line}\n").as_bytes())?;
                (from, before) = (now, after);
            }
            std::io::Result::Ok(())
        });
        Ok(CostLog { every, last: Instant::now(), reader })
    }

    pub fn tick(&mut self, ring: &Ring) {
        if self.last.elapsed() >= self.every && self.reader.try_send(ring.meters()).is_ok() {
            self.last = Instant::now();
        }
    }
}
