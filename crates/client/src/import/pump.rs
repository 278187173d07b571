//! Sends the ledger's records in batches, and deals with the answers.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use ringkeep_json::tries::{CANNOT_TELL, NO_TRAILS};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Mode;
use super::altered::Altered;
use super::brake::Brake;
use super::flight::{Answer, CONDITION_FAILED, Flight, Sender, Timing, is_held};
use super::ledger::{Entry, Ledger};
use super::pile::{RECORD_LEN, TURN_LEN};
use super::window::Window;
use crate::backup::Seen;
use crate::http::{Client, Foreign, HttpError, Since};
use crate::words;

const BATCH_BYTES_MAX: usize = 256 << 10;
const BATCHES_IN_FLIGHT_MAX: usize = 192;
/// In a slow link's queue, a batch must still arrive within the request's timeout.
const BYTES_A_WINDOW_RECORD: usize = 2048;
/// A gateway takes as many records at once as so many members.
const NODES_A_GATEWAY: usize = 3;
const STOP_WAIT: Duration = Duration::from_secs(5);

pub struct Pump {
    pub ledger: Ledger,
    pub flights: JoinSet<Flight>,
    /// Why records are being sent again, if they are.
    pub trouble: Option<String>,
    /// Records that were not stored because their keys exist.
    pub kept: u64,
    /// Lines whose records have changed since their diff, and whether they only may have, until the caller takes them.
    pub outdated: Vec<(Entry, bool)>,
    /// How many lines the ring has turned down for good, and why, until the caller takes them.
    pub bad: Vec<(u64, String)>,
    pub altered: Altered,
    /// The keys that a `revert` has written.
    pub reverted: HashSet<Bytes>,
    /// Keys under which this run has stored a line that was in doubt, so their later lines undo no edit.
    settled: HashSet<Bytes>,
    mode: Mode,
    pub client: Client,
    window: Window,
    brake: Brake,
    /// Lowered to what a proxy lets through.
    batch_bytes_max: usize,
    retry_for: Duration,
    load_in_flight: usize,
    turn: usize,
    run: u64,
}

/// What a batch takes of the window. A large record counts as several.
fn load(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.len().div_ceil(BYTES_A_WINDOW_RECORD)).sum()
}

impl Pump {
    pub fn new(client: Client, retry_for: Duration, mode: Mode) -> Pump {
        let window =
            Window::new(client.node_count() * if client.reach().is_gateway { NODES_A_GATEWAY } else { 1 });
        let flights = JoinSet::new();
        Pump {
            ledger: Ledger::new(mode == Mode::Collect),
            flights,
            trouble: None,
            kept: 0,
            outdated: Vec::new(),
            bad: Vec::new(),
            altered: Altered::new(mode),
            reverted: HashSet::new(),
            settled: HashSet::new(),
            mode,
            client,
            window,
            brake: Brake::new(Instant::now()),
            batch_bytes_max: BATCH_BYTES_MAX,
            retry_for,
            load_in_flight: 0,
            turn: 0,
            run: fastrand::u64(..),
        }
    }

    pub fn wants_records(&self) -> bool {
        self.ledger.has_room() && self.ledger.ready() < self.window.records()
    }

    /// Sends full batches while the window has room, and with `flush`, a short one too.
    pub fn send(&mut self, flush: bool) -> anyhow::Result<()> {
        let batch_len = self.window.batch_len();
        let wanted = if flush || !self.ledger.has_room() { 1 } else { batch_len };
        while self.ledger.ready() >= wanted
            && self.ledger.may_send_next()
            && self.load_in_flight < self.window.records()
            && self.flights.len() < BATCHES_IN_FLIGHT_MAX
            && !self.brake.is_on(Instant::now())
        {
            let mut entries = self.ledger.take(batch_len, self.batch_bytes_max);
            for entry in &mut entries {
                if entry.is_in_doubt && self.settled.contains(&entry.key) {
                    (entry.seen, entry.was_stored, entry.is_in_doubt) = (None, false, false);
                }
                if !entry.was_stored && self.altered.holds(&entry.key)? {
                    (entry.was_stored, entry.is_held_back) = (true, !entry.is_in_doubt);
                }
            }
            self.load_in_flight += load(&entries);
            self.turn += 1;
            while let Some(kind) = entries.first().map(Entry::kind) {
                let alike = Vec::from_iter(entries.extract_if(.., |entry| entry.kind() == kind));
                let Pump { turn, mode, run, .. } = *self;
                let sender = Sender { client: self.client.clone(), turn, mode, run };
                match alike[0].was_stored {
                    true => self.flights.spawn(sender.look_up(alike)),
                    false => self.flights.spawn(sender.store(alike)),
                };
            }
        }
        Ok(())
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

    pub fn handle_landed(
        &mut self,
        Flight { entries, sent: Timing { at: sent, tail }, keyed_from, reply }: Flight,
    ) -> anyhow::Result<()> {
        let (now, load) = (Instant::now(), load(&entries));
        self.load_in_flight -= load;
        let results = match reply {
            Ok(results) => results,
            Err(error) => return self.handle_failed(entries, &error, sent, keyed_from),
        };
        ensure!(
            results.len() == entries.len(),
            "the node answered {} of {} records",
            results.len(),
            entries.len()
        );
        if results.iter().flat_map(|it| &it.outcome.problem).any(|problem| problem.code == "overloaded") {
            self.window.handle_overload(sent, now);
        } else {
            let len: u64 = entries.iter().map(|entry| RECORD_LEN + entry.len() as u64).sum();
            self.window.turn = (load as u64 * TURN_LEN / len) as usize;
            self.window.handle_stored(load, sent, tail, now);
        }
        match results.iter().all(|it| it.outcome.status >= 500) {
            true => self.brake.handle_refused(now),
            false => self.brake.handle_served(),
        }
        // One line's failure must not hide that the others are stored.
        let mut result = Ok(());
        for (entry, answer) in entries.into_iter().zip(results) {
            result = result.and(self.handle_answer(entry, answer, keyed_from));
        }
        result
    }

    fn handle_failed(
        &mut self,
        entries: Vec<Entry>,
        error: &HttpError,
        sent: Instant,
        keyed_from: Option<Since>,
    ) -> anyhow::Result<()> {
        let now = Instant::now();
        self.brake.handle_refused(now);
        if let Some(Foreign::TooLarge(_)) = error.foreign() {
            ensure!(entries.len() > 1, "line {} is too long: {error}", entries[0].line);
            self.batch_bytes_max =
                self.batch_bytes_max.min(entries.iter().map(Entry::len).sum::<usize>() / 2);
        } else {
            ensure!(error.is_passing() || error.is_for_lack_of_keys(), "{error}");
        }
        // A proxy counts requests, and shorter ones would only be more.
        if error.foreign().is_none() || error.may_be_timeout() {
            self.window.handle_overload(sent, now);
        }
        entries.into_iter().try_for_each(|entry| self.retry(entry, error, keyed_from))
    }

    fn handle_answer(
        &mut self,
        entry: Entry,
        Answer { is_refused, outcome }: Answer,
        keyed_from: Option<Since>,
    ) -> anyhow::Result<()> {
        let was_read = (entry.was_stored || is_refused) && matches!(outcome.status, 200 | 404);
        let is_missing = outcome.status == 404;
        let differs = match outcome.problem {
            _ if was_read && self.mode == Mode::IfAbsent => is_missing,
            _ if was_read => !is_held(&entry, &outcome, self.mode),
            _ if outcome.status == CONDITION_FAILED => self.mode != Mode::IfAbsent,
            Some(problem)
                if self.mode == Mode::Collect && (problem.code == "wrong_kind" || problem.status == 413) =>
            {
                let (line, key, later) =
                    (entry.line, words::quoted(&entry.key), self.ledger.folded_into(&entry));
                let others = match later {
                    0 => String::new(),
                    _ => format!(", with that key's next {}", words::count(later, "line")),
                };
                self.bad.push((
                    1 + later,
                    format!("line {line} is bad: {key} does not take it{others}: {}", problem.detail),
                ));
                false
            }
            Some(problem) => {
                let error = HttpError::Refused { problem, is_write: !entry.was_stored };
                ensure!(error.is_passing() || error.is_for_lack_of_keys(), "{error}");
                return self.retry(entry, &error, keyed_from);
            }
            None if (200..300).contains(&outcome.status) => false,
            None => bail!("line {}: the node answered {}", entry.line, outcome.status),
        };
        self.ledger.handle_stored(&entry);
        let is_altered =
            differs && (entry.was_stored || entry.is_in_doubt) && entry.seen != Some(Seen::UNDATED);
        if entry.is_in_doubt && !entry.was_stored && !is_refused && self.mode == Mode::Overwrite {
            self.settled.insert(entry.key.clone());
        }
        if self.mode == Mode::Revert && !entry.was_stored && !is_refused && !differs {
            self.reverted.insert(entry.key.clone());
        }
        self.altered.note(&entry, is_altered)?;
        self.kept += u64::from(is_refused && !differs && self.mode == Mode::IfAbsent);
        if differs && !is_altered {
            let is_unsure = is_missing && matches!(entry.seen, Some(Seen::AbsentSince(_)));
            self.outdated.push((entry, is_unsure));
        }
        Ok(())
    }

    fn retry(
        &mut self,
        mut entry: Entry,
        error: &HttpError,
        keyed_from: Option<Since>,
    ) -> anyhow::Result<()> {
        let (line, trouble) = (entry.line, &mut entry.trouble);
        let why_last = match keyed_from {
            None if error.may_have_applied() => {
                Some("Until `ringkeep require-version 0.4.0` is run, no ring can tell")
            }
            Some(_) if error.has_code(CANNOT_TELL) && trouble.first_try.is_some() => {
                Some("The ring can no longer tell")
            }
            _ => None,
        };
        if let Some(why) = why_last {
            bail!(
                "line {line}, and others that were under way, may or may not be stored: {error}. {why}. \
                 Sending them again would undo any edit to their keys since"
            );
        }
        // Behind a balancer, even a clear refusal says nothing of the copy that another node may have had.
        trouble.first_try =
            trouble.first_try.or(keyed_from.filter(|from| self.client.has_doubt_after(from.instant)));
        trouble.goes_without_key |= error.has_code(NO_TRAILS) && trouble.first_try.is_none();
        let failing_for = self.ledger.handle_failed(entry, Instant::now());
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
