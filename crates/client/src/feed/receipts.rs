//! What earlier runs of `revert` have undone. The feed can't say, as it shows a put just as it does an edit.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use ringkeep_json::Blob;
use serde::{Deserialize, Serialize};

use super::sums;

const FILE: &str = "reverted.jsonl";

/// The key's next state after that revision and time had none of the writer's work from `since` on.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub key: Blob,
    pub writer: String,
    pub since: SystemTime,
    pub revision: u64,
    pub time: Option<SystemTime>,
}

/// All of each key's. One that can't be read only leaves its key in doubt.
pub(super) fn load(archive: &Path) -> HashMap<Bytes, Vec<Receipt>> {
    let bytes = fs::read(archive.join(FILE)).unwrap_or_default();
    let receipts = bytes.split(|byte| *byte == b'\n').filter_map(sums::parse::<Receipt>);
    let mut by_key = HashMap::<_, Vec<_>>::new();
    for receipt in receipts {
        by_key.entry(receipt.key.0.clone()).or_default().push(receipt);
    }
    by_key
}

pub(super) fn save(archive: &Path, receipts: &[Receipt]) -> io::Result<()> {
    if receipts.is_empty() {
        return Ok(());
    }
    let mut lines = Vec::new();
    receipts.iter().for_each(|receipt| sums::write(receipt, &mut lines));
    File::options().append(true).create(true).open(archive.join(FILE))?.write_all(&lines)
}
