//! The requests of one batch.
//!
//! A batch may be sent twice, by this command or by a proxy, and the second copy must undo no edit made in between.
//! So each line has an idempotency key. Where the ring takes none, only one run of one node may take the batch.

use std::time::{Duration, Instant};

use ringkeep_core::Members;
use ringkeep_json::{
    BatchDelete, BatchGet, BatchPatch, BatchPut, BatchReply, Blob, Delete, KeyPatch, Outcome, Patch, Problem,
    Put, Set,
};

use super::Mode;
use super::ledger::Entry;
use crate::backup::Seen;
use crate::http::{Client, HttpError, Request, Since};

pub const CONDITION_FAILED: u16 = 412;
/// No record has it.
const NO_VERSION: &str = "00000000000000000000000000000000";

#[derive(Clone, Copy)]
pub struct Timing {
    pub at: Instant,
    /// How much of the wait was for a few slow items.
    pub tail: Duration,
}

impl Timing {
    fn now() -> Timing {
        Timing { at: Instant::now(), tail: Duration::ZERO }
    }
}

pub struct Flight {
    pub entries: Vec<Entry>,
    pub sent: Timing,
    /// From when the entries' keys may have reached a node, if they went with any.
    pub keyed_from: Option<Since>,
    pub reply: Result<Vec<Answer>, HttpError>,
}

pub struct Answer {
    /// Whether the line's condition failed. The outcome is then that of reading its key.
    pub is_refused: bool,
    pub outcome: Outcome,
}

impl Answer {
    fn all(outcomes: Vec<Outcome>) -> Vec<Answer> {
        let answer = |outcome: Outcome| Answer { is_refused: outcome.status == CONDITION_FAILED, outcome };
        outcomes.into_iter().map(answer).collect()
    }
}

pub struct Sender {
    pub client: Client,
    pub turn: usize,
    pub mode: Mode,
    /// Sets this run's idempotency keys apart from any other's.
    pub run: u64,
}

impl Sender {
    pub async fn look_up(self, entries: Vec<Entry>) -> Flight {
        let mut sent = Timing::now();
        let reply = self.send(&get(&entries), &mut sent).await.map(Answer::all);
        Flight { entries, sent, keyed_from: None, reply }
    }

    /// The entries are [alike](Entry::kind).
    pub async fn store(self, entries: Vec<Entry>) -> Flight {
        let (began, earlier) = (Since::now(), entries.iter().filter_map(|it| it.trouble.first_try).min());
        let (mut sent, mut keyed_from) =
            (Timing::now(), (!entries[0].trouble.goes_without_key).then_some(began));
        let mut reply =
            self.write(&entries, keyed_from.map(|began| earlier.unwrap_or(began)), &mut sent).await;
        let is_untried = earlier.is_none() && !self.client.has_doubt_after(began.instant);
        if is_untried && reply.as_ref().is_err_and(HttpError::is_for_lack_of_keys) {
            (keyed_from, reply) = (None, self.write(&entries, None, &mut sent).await);
        }
        Flight { entries, sent, keyed_from, reply }
    }

    async fn send(&self, request: &Request, sent: &mut Timing) -> Result<Vec<Outcome>, HttpError> {
        let reply = self.client.send_from(self.turn, request).await?;
        *sent = Timing { at: reply.sent, tail: reply.tail };
        Ok(reply.json::<BatchReply>()?.results)
    }

    async fn write(
        &self,
        entries: &[Entry],
        first_try: Option<Since>,
        sent: &mut Timing,
    ) -> Result<Vec<Answer>, HttpError> {
        let mut answers = Answer::all(self.send(&self.request(entries, first_try), sent).await?);
        self.read_refused(entries, &mut answers).await;
        Ok(answers)
    }

    fn request(&self, entries: &[Entry], first_try: Option<Since>) -> Request {
        let place = |entry: &Entry| entry.unwritten_since.filter(|_| entry.seen.is_some());
        let name = |entry: &Entry| first_try.map(|_| format!("{:x}-{:x}", self.run, entry.mark.records));
        let if_version = |entry: &Entry| match &entry.seen {
            Some(Seen::Version(version)) => Some(version.clone()),
            Some(Seen::AbsentSince(_)) if entry.value.is_none() => Some(NO_VERSION.into()),
            _ => None,
        };
        let put = |entry: &Entry| {
            Some(Put {
                key: Blob(entry.key.clone()),
                value: entry.value.clone()?,
                if_version: if_version(entry),
                if_unwritten_since: place(entry),
                if_absent: self.mode == Mode::IfAbsent && entry.seen.is_none(),
                if_absent_since: if let Some(Seen::AbsentSince(tick)) = entry.seen {
                    Some(tick)
                } else {
                    None
                },
                idempotency_key: name(entry),
            })
        };
        let delete = |entry: &Entry| Delete {
            key: Blob(entry.key.clone()),
            if_version: if_version(entry),
            if_unwritten_since: place(entry),
            idempotency_key: name(entry),
        };
        let addition = |entry: &Entry| KeyPatch {
            key: Blob(entry.key.clone()),
            patch: Patch { add: Some(Set(Members::new(entry.members()))), ..Patch::default() },
            idempotency_key: name(entry),
        };
        let request = match entries.iter().map(put).collect() {
            _ if self.mode == Mode::Collect => Request::post(
                "/v1/batch/patch",
                &BatchPatch { records: entries.iter().map(addition).collect() },
            ),
            Some(records) => Request::post("/v1/batch/put", &BatchPut { records }),
            None => Request::post(
                "/v1/batch/delete",
                &BatchDelete { records: entries.iter().map(delete).collect() },
            ),
        };
        Request { may_repeat: first_try.is_some(), first_try, ..request }
    }

    /// A line's own condition also fails where an earlier run has applied the line, or where the ring has forgotten
    /// for how long the key has been missing.
    async fn read_refused(&self, entries: &[Entry], answers: &mut [Answer]) {
        let refused: Vec<_> = entries
            .iter()
            .zip(answers)
            .filter(|(entry, answer)| answer.is_refused && entry.seen.is_some())
            .collect();
        if refused.is_empty() {
            return;
        }
        let request = get(refused.iter().map(|(entry, _)| *entry));
        // The failure is of these lines alone. The others have their outcomes, which may be unknown ones.
        let found = self.send(&request, &mut Timing::now()).await.unwrap_or_else(|error| {
            vec![failure(if error.is_passing() { 503 } else { 400 }, error.to_string()); refused.len()]
        });
        refused.into_iter().zip(found).for_each(|((_, answer), found)| answer.outcome = found);
    }
}

fn get<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Request {
    let keys = entries.into_iter().map(|entry| Blob(entry.key.clone())).collect();
    Request { is_write: false, ..Request::post("/v1/batch/get", &BatchGet { keys }) }
}

fn failure(status: u16, detail: String) -> Outcome {
    let problem = Problem { status, title: String::new(), detail, code: String::new() };
    Outcome { status, problem: Some(problem), ..Outcome::default() }
}

pub fn is_held(entry: &Entry, found: &Outcome, mode: Mode) -> bool {
    if mode == Mode::Collect {
        let held =
            found.value.iter().find(|it| it.is_set).map_or(Vec::new(), |set| Members::within(&set.bytes));
        return entry.members().iter().all(|member| held.binary_search(member).is_ok());
    }
    matches!(found.status, 200 | 404) && found.value == entry.value
}
