//! The requests of one batch.
//!
//! A batch may be sent twice, by this command or by a proxy, and the second copy must undo no edit made in between.
//! So each key is read first, and every copy applies only while the key is as it was then.

use std::time::Instant;

use hyper::header::{HeaderName, HeaderValue};
use ringkeep_json::{
    BatchDelete, BatchGet, BatchPut, BatchReply, Blob, Delete, NO_VALUES_HEADER, Outcome, Problem, Put,
};

use super::ledger::Entry;
use crate::backup::Seen;
use crate::http::{Client, HttpError, Request};

pub const CONDITION_FAILED: u16 = 412;
/// No record has it. A deletion on this condition deletes nothing, but settles any write of unknown outcome.
const NO_VERSION: &str = "00000000000000000000000000000000";

pub struct Flight {
    pub entries: Vec<Entry>,
    pub sent: Instant,
    pub reply: Result<Vec<Outcome>, HttpError>,
}

pub struct Sender {
    pub client: Client,
    pub turn: usize,
    pub if_absent: bool,
}

impl Sender {
    pub async fn look_up(self, entries: Vec<Entry>) -> Flight {
        let mut sent = Instant::now();
        let reply = self.send(&get(&entries), &mut sent).await;
        Flight { entries, sent, reply }
    }

    /// The entries are all puts, or all deletions.
    pub async fn store(self, mut entries: Vec<Entry>) -> Flight {
        let mut sent = Instant::now();
        let (unread, failures): (Vec<_>, Vec<_>) = match self.read_first(&mut entries, &mut sent).await {
            Ok(failed) => failed.into_iter().unzip(),
            Err(error) => return Flight { entries, sent, reply: Err(error) },
        };
        let outcomes =
            if entries.is_empty() { Ok(Vec::new()) } else { self.write(&entries, &mut sent).await };
        entries.extend(unread);
        Flight { entries, sent, reply: outcomes.map(|it| it.into_iter().chain(failures).collect()) }
    }

    async fn send(&self, request: &Request, sent: &mut Instant) -> Result<Vec<Outcome>, HttpError> {
        let reply = self.client.send_from(self.turn, request).await?;
        *sent = reply.sent;
        Ok(reply.json::<BatchReply>()?.results)
    }

    /// Finds a condition for each entry that has none. Takes out those whose keys can't be read.
    async fn read_first(
        &self,
        entries: &mut Vec<Entry>,
        sent: &mut Instant,
    ) -> Result<Vec<(Entry, Outcome)>, HttpError> {
        let is_unread = |entry: &Entry| !self.if_absent && entry.seen.is_none() && entry.found.is_none();
        if !entries.iter().any(is_unread) {
            return Ok(Vec::new());
        }
        let mut request = get(entries.iter().filter(|entry| is_unread(entry)));
        let (name, value) = NO_VALUES_HEADER;
        request.headers.push((HeaderName::from_static(name), HeaderValue::from_static(value)));
        let (outcomes, mut failures) = (self.send(&request, sent).await?, Vec::new());
        for (entry, outcome) in entries.iter_mut().filter(|entry| is_unread(entry)).zip(outcomes) {
            match outcome {
                Outcome { status: 200, version: Some(it), .. } => entry.found = Some(Seen::Version(it)),
                Outcome { status: 404, .. } => entry.found = Some(Seen::Absent),
                Outcome { status: ..400, .. } => failures.push(failure(400, "a read gave no version".into())),
                failure => failures.push(failure),
            }
        }
        let failures =
            failures.into_iter().chain(std::iter::repeat(failure(400, "a read was left out".into())));
        Ok(entries.extract_if(.., |entry| is_unread(entry)).zip(failures).collect())
    }

    async fn write(&self, entries: &[Entry], sent: &mut Instant) -> Result<Vec<Outcome>, HttpError> {
        let if_version = |entry: &Entry| match entry.condition() {
            Some(Seen::Version(version)) => Some(version.clone()),
            Some(Seen::Absent) if entry.value.is_none() => Some(NO_VERSION.into()),
            _ => None,
        };
        let put = |entry: &Entry| {
            Some(Put {
                key: Blob(entry.key.clone()),
                value: Blob(entry.value.clone()?),
                if_version: if_version(entry),
                if_absent: self.if_absent || entry.condition() == Some(&Seen::Absent),
            })
        };
        let delete = |entry: &Entry| Delete { key: Blob(entry.key.clone()), if_version: if_version(entry) };
        let request = match entries.iter().map(put).collect() {
            Some(records) => Request::post("/v1/batch/put", &BatchPut { records }),
            None => Request::post(
                "/v1/batch/delete",
                &BatchDelete { records: entries.iter().map(delete).collect() },
            ),
        };
        let mut outcomes = self.send(&Request { may_repeat: true, ..request }, sent).await?;
        self.excuse_those_done(entries, &mut outcomes).await;
        Ok(outcomes)
    }

    /// A condition also fails where an earlier try or run has applied the line. The record then shows it.
    async fn excuse_those_done(&self, entries: &[Entry], outcomes: &mut [Outcome]) {
        let refused: Vec<_> = entries
            .iter()
            .zip(outcomes)
            .filter(|(entry, it)| it.status == CONDITION_FAILED && (!self.if_absent || entry.is_in_doubt()))
            .collect();
        if refused.is_empty() {
            return;
        }
        let request = get(refused.iter().map(|(entry, _)| *entry));
        // The failure is of these lines alone. The others have their outcomes, which may be unknown ones.
        let found = self.send(&request, &mut Instant::now()).await.unwrap_or_else(|error| {
            vec![failure(if error.is_passing() { 503 } else { 400 }, error.to_string()); refused.len()]
        });
        for ((entry, outcome), found) in refused.into_iter().zip(found) {
            if !matches!(found.status, 200 | 404) {
                *outcome = found;
            } else if is_held(entry, &found) {
                *outcome = Outcome { status: 204, ..Outcome::default() };
            }
        }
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

pub fn is_held(entry: &Entry, found: &Outcome) -> bool {
    matches!(found.status, 200 | 404) && found.value.as_ref().map(|Blob(value)| value) == entry.value.as_ref()
}
