//! The one record of what a command's writes may have done. A write is in doubt from when it is sent, and only a
//! clear answer from the one run of a node that could begin it ends that, or any try's answer to a write with a key.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hyper::Method;
use serde::Deserialize;
use tokio::sync::watch;

use super::error::leaves_doubt;
use super::{Client, HttpError, Reply, Request, Since};

#[derive(Default)]
pub struct Doubts {
    writes: Mutex<Writes>,
    /// If set, no write is sent that could be begun longer than this after that moment.
    allowed: watch::Sender<Option<(Since, Duration)>>,
}

#[derive(Default)]
struct Writes {
    under_way: usize,
    /// The latest fence of all, and of those with no clear answer.
    sent: Option<Instant>,
    unanswered: Option<Instant>,
    longest: Duration,
    has_changed_records: bool,
}

impl Doubts {
    fn lock(&self) -> MutexGuard<'_, Writes> {
        self.writes.lock().expect("nothing panics under this lock")
    }
}

/// A write that has been sent. Unless it is cleared, it stays in doubt, even if its sender is cancelled.
pub struct Sent<'a> {
    doubts: &'a Doubts,
    fence: Instant,
    is_clear: bool,
}

impl Sent<'_> {
    /// For a write that is about to go, and can't be begun after `fence`.
    pub async fn once_allowed(client: &Client, fence: Instant) -> Sent<'_> {
        let doubts = &*client.doubts;
        {
            let writes = &mut *doubts.lock();
            writes.longest = writes.longest.max(fence - Instant::now());
        }
        let is_within = |(since, time): (Since, Duration)| since.age_at(fence) <= time;
        let _ = doubts.allowed.subscribe().wait_for(|limit| limit.is_none_or(is_within)).await;
        let writes = &mut *doubts.lock();
        writes.under_way += 1;
        writes.sent = writes.sent.max(Some(fence));
        Sent { doubts, fence, is_clear: false }
    }

    /// Clears it if the result says what became of all that the request was to write.
    pub fn take_in(&mut self, request: &Request, result: &Result<Reply, HttpError>, may_have_copies: bool) {
        #[derive(Deserialize)]
        struct Item {
            status: u16,
        }
        #[derive(Deserialize)]
        struct Batch {
            results: Vec<Item>,
        }
        let (has_changed, is_clear) = match result {
            Err(error) => (false, !error.may_have_applied()),
            Ok(reply) if request.path.starts_with("/v1/batch/") => {
                let Ok(Batch { results }) = serde_json::from_slice(&reply.body) else { return };
                let is_known = |item: &Item| !leaves_doubt(item.status);
                (results.iter().any(|item| item.status < 300), results.iter().all(is_known))
            }
            Ok(_) => (request.method != Method::POST, true),
        };
        let writes = &mut *self.doubts.lock();
        writes.has_changed_records |= has_changed;
        self.is_clear = is_clear && !may_have_copies;
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        let writes = &mut *self.doubts.lock();
        writes.under_way -= 1;
        if !self.is_clear {
            writes.unanswered = writes.unanswered.max(Some(self.fence));
        }
    }
}

impl Client {
    /// Until when one of the writes that have been given up so far may be begun.
    pub fn doubt(&self) -> Option<Instant> {
        self.doubts.lock().unanswered
    }

    /// Whether one that was sent at that moment, or later, may be among those.
    pub fn has_doubt_after(&self, moment: Instant) -> bool {
        self.doubt() > Some(moment)
    }

    /// Every write has had its answer. Those of its tries that are still on their way have its key, and so are void.
    pub fn note_all_answered(&self) {
        self.doubts.lock().unanswered = None;
    }

    /// The doubt of all writes, were the process to end now.
    pub fn doubt_at_exit(&self) -> Option<Instant> {
        let writes = self.doubts.lock();
        writes.unanswered.max(writes.sent.filter(|_| writes.under_way > 0))
    }

    /// Holds back each write that could be begun over `time` after `since`, until a later call allows it.
    pub fn allow_writes(&self, since: Since, time: Duration) {
        self.doubts.allowed.send_replace(Some((since, time)));
    }

    /// The longest that any write so far, sent or held back, could stay in doubt.
    pub fn longest_doubt(&self) -> Duration {
        self.doubts.lock().longest
    }

    /// For an order that may have changed them, though it is no write.
    pub fn note_records_changed(&self) {
        self.doubts.lock().has_changed_records = true;
    }

    pub fn has_changed_records(&self) -> bool {
        self.doubts.lock().has_changed_records
    }
}
