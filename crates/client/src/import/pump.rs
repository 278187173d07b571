//! Sends the ledger's records in batches, and deals with the answers.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use ringkeep_json::{BatchPut, BatchReply, Blob, Put};
use tokio::task::JoinSet;

use super::ledger::{Entry, Ledger};
use super::window::Window;
use crate::http::{Client, HttpError, Request};

const BATCH_RECORDS_MAX: usize = 500;
const BATCH_BYTES_MAX: usize = 256 << 10;
/// The window is split this many ways, so that one slow record holds up little of it.
const BATCHES_A_WINDOW: usize = 8;
const BATCHES_IN_FLIGHT_MAX: usize = 64;
/// In a slow link's queue, a batch must still arrive within the request's timeout.
const BYTES_A_WINDOW_RECORD: usize = 2048;

pub struct Flight {
    entries: Vec<Entry>,
    sent: Instant,
    reply: Result<BatchReply, HttpError>,
}

pub struct Pump {
    pub ledger: Ledger,
    pub flights: JoinSet<Flight>,
    /// Why records are being sent again, if they are.
    pub trouble: Option<String>,
    client: Client,
    window: Window,
    retry_for: Duration,
    load_in_flight: usize,
    turn: usize,
}

/// What a batch takes of the window. A large record counts as several.
fn load(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.len().div_ceil(BYTES_A_WINDOW_RECORD)).sum()
}

impl Pump {
    pub fn new(client: Client, ledger: Ledger, retry_for: Duration) -> Pump {
        let window = Window::new(client.node_count());
        let flights = JoinSet::new();
        Pump { ledger, flights, trouble: None, client, window, retry_for, load_in_flight: 0, turn: 0 }
    }

    pub fn wants_records(&self) -> bool {
        self.ledger.has_room() && self.ledger.ready() < self.window.records()
    }

    /// Sends full batches while the window has room, and with `flush`, a short one too.
    pub fn send(&mut self, flush: bool) {
        let batch_len = (self.window.records() / BATCHES_A_WINDOW).clamp(1, BATCH_RECORDS_MAX);
        let wanted = if flush || !self.ledger.has_room() { 1 } else { batch_len };
        while self.ledger.ready() >= wanted
            && self.load_in_flight < self.window.records()
            && self.flights.len() < BATCHES_IN_FLIGHT_MAX
        {
            let entries = self.ledger.take(batch_len, BATCH_BYTES_MAX);
            self.load_in_flight += load(&entries);
            self.turn += 1;
            self.flights.spawn(fly(self.client.clone(), self.turn, entries));
        }
    }

    pub fn handle_landed(&mut self, Flight { entries, sent, reply }: Flight) -> anyhow::Result<()> {
        let (now, load) = (Instant::now(), load(&entries));
        self.load_in_flight -= load;
        let results = match reply {
            Ok(reply) => reply.results,
            Err(error) => {
                self.window.handle_overload(sent, now);
                return entries.into_iter().try_for_each(|entry| self.retry(entry, &error, now));
            }
        };
        ensure!(
            results.len() == entries.len(),
            "the node answered {} of {} records",
            results.len(),
            entries.len()
        );
        let mut is_overloaded = false;
        for (entry, outcome) in entries.into_iter().zip(results) {
            match outcome.problem {
                Some(problem) => {
                    let error = HttpError::Refused { problem, is_write: true };
                    is_overloaded |= error.has_code("overloaded");
                    self.retry(entry, &error, now)?;
                }
                None if (200..300).contains(&outcome.status) => self.ledger.handle_stored(entry, now),
                None => bail!("line {}: the node answered {}", entry.line, outcome.status),
            }
        }
        if is_overloaded {
            self.window.handle_overload(sent, now);
        } else {
            self.window.handle_stored(load, sent, now);
        }
        Ok(())
    }

    fn retry(&mut self, entry: Entry, error: &HttpError, now: Instant) -> anyhow::Result<()> {
        ensure!(error.is_passing(), "{error}");
        let line = entry.line;
        let failing_for = self.ledger.handle_failed(entry, error.may_have_applied(), now);
        ensure!(
            failing_for < self.retry_for,
            "gave up on line {line} after {} s: {error}",
            failing_for.as_secs()
        );
        if failing_for >= Duration::from_secs(2) {
            self.trouble.get_or_insert_with(|| error.to_string());
        }
        Ok(())
    }
}

async fn fly(client: Client, turn: usize, entries: Vec<Entry>) -> Flight {
    let put = |entry: &Entry| Put {
        key: Blob(entry.key.clone()),
        value: Blob(entry.value.clone()),
        ..Put::default()
    };
    let request = Request::post("/v1/batch/put", &BatchPut { records: entries.iter().map(put).collect() });
    let sent = Instant::now();
    let reply = client.send_from(turn, &request).await.and_then(|reply| reply.json());
    Flight { entries, sent, reply }
}
