//! The commands that gather and judge what generators recorded.

use std::fs::File;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::{Value, json};

use super::values;
use crate::archive::{Archive, Reader, list_files};
use crate::clock::{Micros, SECOND};
use crate::collect::{Shipment, collect};
use crate::summary::{FINE, Summary};

#[derive(Args)]
pub struct Check {
    /// Histories of one run, or folders of them. For each key in them, every record must be there
    #[arg(value_name = "HISTORY", required = true)]
    histories: Vec<PathBuf>,
    /// The most that any two generators' clocks differ
    #[arg(long, value_name = "MS", default_value_t = 1)]
    skew_ms: u32,
    /// Fail unless every written key was read at or after this Unix time
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    read_since: Option<Micros>,
    /// Fail unless this many generators' loads are among the histories
    #[arg(long, value_name = "COUNT")]
    generators: Option<usize>,
    /// Also write a summary, finer than those of `run`
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
}

impl Check {
    pub fn run(self) -> Result<Value> {
        let mut archive = Archive::load(&self.histories)?;
        if let Some(path) = &self.summary {
            let mut summary = Summary::new(FINE);
            summary.record(&archive.history.records);
            summary.save(path)?;
        }
        let presumed = archive.presume_lost_writes();
        let verdict = crate::check(&archive.history, Duration::from_millis(self.skew_ms.into()));
        eprintln!("{verdict}");
        let unread = self.read_since.map(|time| archive.history.keys_unread_since(time).len());
        let all_there = self.generators.is_none_or(|count| count == archive.generators);
        let lost: Vec<u16> = archive.unfinished.iter().map(|(plan, _)| plan.generator).collect();
        Ok(json!({
            "passed": verdict.passed() && unread.unwrap_or(0) == 0 && all_there,
            "check": verdict.to_json(),
            "generators": archive.generators,
            "generators_lost": lost,
            "writes_presumed": presumed,
            "written_keys": archive.history.keys_written().len(),
            "written_keys_unread": unread,
        }))
    }
}

#[derive(Args)]
pub struct Merge {
    /// Summaries, or folders of them
    #[arg(value_name = "SUMMARY", required = true)]
    summaries: Vec<PathBuf>,
    /// Count requests due from this Unix time
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    from: Option<Micros>,
    /// Count requests due before this Unix time
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    to: Option<Micros>,
    /// Write every second's figures as JSON Lines, for bench/plot.py
    #[arg(long, value_name = "FILE")]
    series: Option<PathBuf>,
    /// Write the merged summary
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Merge {
    pub fn run(self) -> Result<Value> {
        let mut merged = Summary::new(FINE);
        for path in list_files(&self.summaries)? {
            merged.add(&Summary::load(&path)?);
        }
        self.series.map_or(Ok(()), |path| merged.save_series(&path))?;
        self.out.map_or(Ok(()), |path| merged.save(&path))?;
        Ok(json!(merged.figures(self.from.unwrap_or(0) / SECOND..self.to.unwrap_or(Micros::MAX) / SECOND)))
    }
}

#[derive(Args)]
pub struct Collect {
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7399")]
    listen: String,
    /// Gets a file for each history that arrives
    #[arg(long)]
    dir: PathBuf,
}

impl Collect {
    pub fn run(self) -> Result<Value> {
        let listener =
            TcpListener::bind(&self.listen).with_context(|| format!("cannot listen on {}", self.listen))?;
        eprintln!("collecting on {}", listener.local_addr()?);
        collect(&listener, &self.dir).map(|()| Value::Null)
    }
}

#[derive(Args)]
pub struct Send {
    #[arg(value_name = "HISTORY", required = true)]
    histories: Vec<PathBuf>,
    /// The same list, in the same order, as every other sender's
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    collectors: Vec<String>,
}

impl Send {
    pub fn run(self) -> Result<Value> {
        let files = list_files(&self.histories)?;
        for path in &files {
            let open = || Reader::new(File::open(path)?);
            open().with_context(|| format!("cannot read {}", path.display()))?;
            Shipment::start(path, &self.collectors).finish()?;
        }
        Ok(json!({ "sent": files.len() }))
    }
}
