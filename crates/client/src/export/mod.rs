//! `export`: every record of the ring, or of one part of it, as JSON Lines in ID order.

mod output;
mod walk;

use std::io::{self, Write};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::Context;
use flate2::Compression;
use flate2::write::GzEncoder;
use ringkeep_core::{Id, Span};
use ringkeep_json::RingId;
use serde_json::json;

use crate::Exit;
use crate::http::Client;
use crate::progress::Progress;
use crate::retry::{Interrupts, Patience};
use crate::words::{self, count, print_json};
use output::{Output, Position, Safeguards};
pub use walk::write_line;
use walk::{Source, Walk};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Write this file, gzipped if it ends in .gz [default: standard output, which can't resume]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Write only the Ith of N equal parts of the ring, counting from 1
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    /// Leave the values out
    #[arg(long)]
    keys_only: bool,
    #[command(flatten)]
    safeguards: Safeguards,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Clone, Copy, Debug)]
struct Part {
    number: u32,
    of: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        text.split_once('/')
            .and_then(|(number, of)| Some(Part { number: number.parse().ok()?, of: of.parse().ok()? }))
            .filter(|part| (1..=part.of).contains(&part.number))
            .ok_or("give I/N with I from 1 to N, as in 3/64")
    }
}

impl Part {
    fn span(self) -> Span {
        let start = |index: u32| Id(u128::MAX / u128::from(self.of) * u128::from(index));
        let last = if self.number == self.of { Id::MAX } else { start(self.number).previous() };
        Span::new(start(self.number - 1), last)
    }
}

/// One gzip member. Members that follow each other read as one file, so a resumed export can append.
fn gzip(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
    encoder.write_all(bytes)?;
    encoder.finish()
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let started = Instant::now();
    let Args { part, keys_only, .. } = args;
    let ring = client.ring().await?;
    let name = args.out.filter(|name| name.as_os_str() != "-");
    let contents = if keys_only { "keys" } else { "records" };
    let job = format!("{contents} of ring {ring}, part {}/{}", part.number, part.of);
    let (output, position) =
        name.as_ref().map(|name| Output::open(name, job, args.safeguards)).transpose()?.unzip();
    let mut export = Export { span: part.span(), output, position: position.unwrap_or_default() };
    if export.position.through.is_some() {
        words::note(&format!("Carrying on after {}.", count(export.position.records, "record")));
    }

    let gzip = name.as_ref().is_some_and(|name| name.extension().is_some_and(|extension| extension == "gz"));
    let source = Source { client, keys_only, gzip, retry_for: args.patience.limit() };
    let result = export.copy(source).await;
    let Export { output, position, .. } = export;
    match (&result, output) {
        (Ok(Exit::Done), Some(output)) => output.finish(&position)?,
        (_, Some(output)) => match output.save(&position) {
            Ok(()) => words::note("The export is not complete. The same command carries on from here."),
            Err(error) => words::note(&format!("The export is not complete: {error:#}")),
        },
        (_, None) => {}
    }
    if result.context("the export is not complete")? == Exit::Interrupted {
        return Ok(Exit::Interrupted);
    }

    let seconds = started.elapsed().as_secs_f64();
    if json && name.is_some() {
        print_json(&json!({ "records": position.records, "bytes": position.bytes, "seconds": seconds }))?;
    } else {
        words::note(&format!(
            "Exported {} in {seconds:.1} s.",
            words::records(position.records, position.bytes)
        ));
    }
    Ok(Exit::Done)
}

struct Export {
    span: Span,
    output: Option<Output>,
    position: Position,
}

impl Export {
    async fn copy(&mut self, source: Source) -> anyhow::Result<Exit> {
        let Span { first, last } = self.span;
        let rest = match self.position.through {
            Some(RingId(through)) => self.span.without(Span::new(Id::MIN, through)).next(),
            None => Some(self.span),
        };
        let mut walk = Walk::new(source, rest);
        // With nothing to save, the signals keep their usual effect, even on a blocked pipe.
        let mut interrupts = self.output.as_ref().map(|_| Interrupts::catch()).transpose()?;
        let mut progress = if self.output.is_none() && io::IsTerminal::is_terminal(&io::stdout()) {
            None
        } else {
            Some(Progress::bar())
        };
        let mut saved = Instant::now();
        loop {
            let chunk = tokio::select! {
                chunk = walk.next() => chunk?,
                Some(()) = async { interrupts.as_mut()?.next().await; Some(()) } => return Ok(Exit::Interrupted),
            };
            let Some(chunk) = chunk else { return Ok(io::stdout().flush().map(|()| Exit::Done)?) };
            match &mut self.output {
                Some(output) => output.write(&chunk.bytes)?,
                None => io::stdout().write_all(&chunk.bytes)?,
            }
            self.position.through = Some(RingId(chunk.covered.last));
            self.position.records += chunk.records;
            self.position.bytes += chunk.bytes.len() as u64;
            if let Some(output) = self.output.as_ref().filter(|_| saved.elapsed() >= SAVE_INTERVAL) {
                output.save(&self.position)?;
                saved = Instant::now();
            }
            if let Some(progress) = &mut progress {
                let share = first.distance_to(chunk.covered.last) as f64 / first.distance_to(last) as f64;
                progress.update(Some(share), words::records(self.position.records, self.position.bytes));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_cover_the_ring_once() {
        for of in [1, 2, 3, 7, 64, 1000] {
            let spans: Vec<Span> = (1..=of).map(|number| Part { number, of }.span()).collect();
            assert_eq!((spans[0].first, spans[spans.len() - 1].last), (Id::MIN, Id::MAX));
            assert!(spans.windows(2).all(|pair| pair[0].abuts(pair[1])));
        }
    }

    #[test]
    fn parts_count_from_one() {
        for bad in ["0/4", "5/4", "1/0", "2", "a/b"] {
            assert!(bad.parse::<Part>().is_err(), "{bad}");
        }
    }
}
