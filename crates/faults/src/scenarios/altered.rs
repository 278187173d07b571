//! A disk whose records are changed by someone who knows its format.

use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use minicbor::Decoder;
use ringkeep_core::{Record, RecordKind, Summary, Table, codec, is_reserved};
use ringkeep_json::Check;
use ringkeep_store::{DiskFolder, Key, Limits, Patience};

use crate::trial::Trial;

const NAMING: Duration = Duration::from_secs(60);

/// A row with its last value byte flipped, or with its index's sum left for the node to work out again.
fn edited(table: Table, row: &[u8], fits_hashes: bool) -> Option<Vec<u8>> {
    let mut decoder = Decoder::new(row);
    let (head, item) = if table == Table::Records {
        let head = decoder.array().ok().map(|_| decoder.position())?;
        let record: Record = decoder.decode().ok()?;
        let mut value = record.value.to_vec();
        *value.last_mut().filter(|_| record.kind == RecordKind::Plain && !is_reserved(&record.key))? ^= 1;
        let record = Record { value: value.into(), sum: record.sum.filter(|_| !fits_hashes), ..record };
        (head, codec::encode(&record.with_sum()))
    } else {
        (0, codec::encode(&Summary { sum: 0, ..decoder.decode().ok().filter(|_| fits_hashes)? }))
    };
    Some([&row[..head], &item, &row[decoder.position()..]].concat())
}

/// Through the storage engine, so every checksum fits. Returns how many rows it has changed.
fn alter(data: &Path, owner: String, fits_hashes: bool) -> Result<usize> {
    let folder = Box::new(DiskFolder::lock(&data.join("store"))?);
    let (mut store, mut rows) = (ringkeep_store::open(folder, Some(owner), Limits::default())?, Vec::new());
    for table in [Table::Records, Table::Buckets] {
        let all = Key::new(table as u8, 0)..=Key::new(table as u8, u128::MAX);
        store.reader.scan(all, Patience::Full, |key, row| {
            rows.extend(edited(table, row, fits_hashes).map(|row| (key, row)));
            ControlFlow::Continue(())
        })?;
    }
    store.writer.commit(rows.iter().map(|(key, row)| (*key, Some(&row[..]))))?;
    Ok(rows.len())
}

/// The first time only the other members can tell, and the second time the node itself can.
pub fn orderer(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    let mut culprits = Vec::new();
    for fits_hashes in [true, false] {
        let mut statuses = Vec::new();
        for node in trial.members() {
            statuses.push((node, trial.status(node)?));
        }
        statuses.retain(|(_, status)| !culprits.contains(&status.id));
        let ordered = |ranges: &[crate::survey::Range]| {
            ranges.iter().filter(|it| it.owning).map(|it| it.keys).sum::<u64>()
        };
        let (node, status) =
            statuses.into_iter().max_by_key(|(_, it)| ordered(&it.ranges)).context("no members")?;
        trial.kill(&[node]);
        let rows = alter(&trial.spec(node).data, status.id.clone(), fits_hashes)?;
        ensure!(rows > 100, "only {rows} rows were altered");
        trial.fault(format!("alter {rows} rows of node {node}; their hashes fit: {fits_hashes}"));
        culprits.push(status.id);
        culprits.sort();
        trial.expect_available_except_through(&[node]);
        trial.start_and_question(node, &trial.sample_keys())?;
        trial.join()?;
        trial.within(NAMING, "`check` names the altered nodes, and no other", |trial| {
            let output = trial.command(trial.all_but(&[node])[0], &["check", "--json"])?;
            let check: Check = serde_json::from_slice(&output.stdout)?;
            let named = Vec::from_iter(check.altered.iter().map(|it| it.node.id.to_string()));
            ensure!(named == culprits, "it names {named:?}, for {culprits:?}");
            Ok(())
        })?;
        trial.await_complaint(node, NAMING, &["has altered records"])?;
        trial.await_healed()?;
        let ring = trial.command(trial.all_but(&[node])[0], &["ring"])?;
        ensure!(String::from_utf8(ring.stdout)?.contains("has altered records"), "`ring` does not say so");
        if !fits_hashes {
            trial.stop(node)?;
            let data = trial.spec(node).data.display().to_string();
            trial.ring.run(&["set-aside", "--data", &data, "--discard-altered"])?;
            trial.start_and_question(node, &trial.sample_keys())?;
            ensure!(!trial.status(node)?.problems.concat().contains("has altered"), "the warning stays");
        }
    }
    Ok(())
}
