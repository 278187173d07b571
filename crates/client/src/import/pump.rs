//! Sends the ledger's records in batches, and deals with the answers.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ringkeep_json::Outcome;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::altered::Altered;
use super::brake::Brake;
use super::flight::{CONDITION_FAILED, Flight, Sender, is_held};
use super::ledger::{Entry, Ledger};
use super::window::Window;
use crate::http::{Client, Foreign, HttpError};

const BATCH_RECORDS_MAX: usize = 500;
const BATCH_BYTES_MAX: usize = 256 << 10;
/// The window is split this many ways, so that one slow record holds up little of it.
const BATCHES_A_WINDOW: usize = 8;
const BATCHES_IN_FLIGHT_MAX: usize = 64;
/// In a slow link's queue, a batch must still arrive within the request's timeout.
const BYTES_A_WINDOW_RECORD: usize = 2048;
const STOP_WAIT: Duration = Duration::from_secs(5);

pub struct Pump {
    pub ledger: Ledger,
    pub flights: JoinSet<Flight>,
    /// Why records are being sent again, if they are.
    pub trouble: Option<String>,
    /// Records that were not stored because their keys exist.
    pub kept: u64,
    /// Lines whose records have changed since their diff or their first try, until the caller takes them.
    pub outdated: Vec<Entry>,
    pub altered: Altered,
    if_absent: bool,
    pub client: Client,
    window: Window,
    brake: Brake,
    /// Lowered to what a proxy lets through.
    batch_bytes_max: usize,
    retry_for: Duration,
    load_in_flight: usize,
    turn: usize,
}

/// What a batch takes of the window. A large record counts as several.
fn load(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.len().div_ceil(BYTES_A_WINDOW_RECORD)).sum()
}

impl Pump {
    pub fn new(client: Client, retry_for: Duration, if_absent: bool) -> Pump {
        let window = Window::new(client.node_count());
        let flights = JoinSet::new();
        Pump {
            ledger: Ledger::default(),
            flights,
            trouble: None,
            kept: 0,
            outdated: Vec::new(),
            altered: Altered::default(),
            if_absent,
            client,
            window,
            brake: Brake::new(Instant::now()),
            batch_bytes_max: BATCH_BYTES_MAX,
            retry_for,
            load_in_flight: 0,
            turn: 0,
        }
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
            && !self.brake.is_on(Instant::now())
        {
            let entries = self.ledger.take(batch_len, self.batch_bytes_max);
            self.load_in_flight += load(&entries);
            self.turn += 1;
            let sender =
                || Sender { client: self.client.clone(), turn: self.turn, if_absent: self.if_absent };
            let (stored, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.was_stored);
            if !stored.is_empty() {
                self.flights.spawn(sender().look_up(stored));
            }
            let (puts, deletions): (Vec<_>, _) = entries.into_iter().partition(|entry| entry.value.is_some());
            for entries in [puts, deletions].into_iter().filter(|entries| !entries.is_empty()) {
                self.flights.spawn(sender().store(entries));
            }
        }
    }

    /// Sends no more. A batch that is answered meanwhile leaves no doubt to wait out, and is not sent by the next run.
    pub async fn stop(&mut self) {
        let land = async {
            while let Some(Ok(flight)) = self.flights.join_next().await {
                let _ = self.handle_landed(flight);
            }
        };
        let _ = timeout(STOP_WAIT, land).await;
        self.flights.shutdown().await;
    }

    pub fn handle_landed(&mut self, Flight { entries, sent, reply }: Flight) -> anyhow::Result<()> {
        let (now, load) = (Instant::now(), load(&entries));
        self.load_in_flight -= load;
        self.ledger.handle_copies(self.client.copies_until());
        let results = match reply {
            Ok(results) => results,
            Err(error) => return self.handle_failed(entries, &error, sent, now),
        };
        ensure!(
            results.len() == entries.len(),
            "the node answered {} of {} records",
            results.len(),
            entries.len()
        );
        if results.iter().flat_map(|it| &it.problem).any(|problem| problem.code == "overloaded") {
            self.window.handle_overload(sent, now);
        } else {
            self.window.handle_stored(load, sent, now);
        }
        match results.iter().all(|outcome| outcome.status >= 500) {
            true => self.brake.handle_refused(now),
            false => self.brake.handle_served(),
        }
        // One line's failure must not hide that the others are stored.
        let mut result = Ok(());
        for (entry, outcome) in entries.into_iter().zip(results) {
            result = result.and(self.handle_outcome(entry, outcome, now));
        }
        result
    }

    fn handle_failed(
        &mut self,
        entries: Vec<Entry>,
        error: &HttpError,
        sent: Instant,
        now: Instant,
    ) -> anyhow::Result<()> {
        self.brake.handle_refused(now);
        if let Some(Foreign::TooLarge(_)) = error.foreign() {
            ensure!(entries.len() > 1, "line {} is too long: {error}", entries[0].line);
            self.batch_bytes_max =
                self.batch_bytes_max.min(entries.iter().map(Entry::len).sum::<usize>() / 2);
        } else {
            ensure!(error.is_passing(), "{error}");
        }
        // A proxy counts requests, and shorter ones would only be more.
        if error.foreign().is_none() || error.may_be_timeout() {
            self.window.handle_overload(sent, now);
        }
        entries.into_iter().try_for_each(|entry| self.retry(entry, error, now))
    }

    fn handle_outcome(&mut self, entry: Entry, outcome: Outcome, now: Instant) -> anyhow::Result<()> {
        let is_refused = outcome.status == CONDITION_FAILED;
        let is_altered = match outcome.problem {
            _ if entry.was_stored && self.if_absent && outcome.status == 200 => false,
            _ if entry.was_stored && matches!(outcome.status, 200 | 404) => !is_held(&entry, &outcome),
            Some(_) if is_refused && entry.found.is_some() && !self.ledger.may_have_stored(&entry) => {
                self.ledger.handle_contested(entry);
                return Ok(());
            }
            Some(_) if is_refused => false,
            Some(problem) => {
                let error = HttpError::Refused { problem, is_write: !entry.was_stored };
                ensure!(error.is_passing(), "{error}");
                return self.retry(entry, &error, now);
            }
            None if (200..300).contains(&outcome.status) => false,
            None => bail!("line {}: the node answered {}", entry.line, outcome.status),
        };
        self.ledger.handle_stored(&entry, now);
        self.altered
            .note(&entry, is_altered)
            .context("can't note which records have changed; is there room in TMPDIR?")?;
        match (is_refused, self.if_absent) {
            (true, true) => self.kept += 1,
            (true, false) => self.outdated.push(entry),
            (false, _) => {}
        }
        Ok(())
    }

    fn retry(&mut self, entry: Entry, error: &HttpError, now: Instant) -> anyhow::Result<()> {
        let line = entry.line;
        let doubt = self.client.doubt().filter(|_| error.may_have_applied());
        let failing_for = self.ledger.handle_failed(entry, doubt, now);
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
