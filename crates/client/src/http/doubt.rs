//! The one record of what a command's writes may have done. A write is in doubt from when it is sent, and only a
//! clear answer from the one run of a node that could begin it ends that.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hyper::Method;
use serde::Deserialize;
use tokio::sync::watch;

use super::fence::RUNS_MAX;
use super::{Client, HEALTH_PATH, HttpError, Node, Reply, Request};

/// How long a node that checks no fence is given to begin a write that it has. It is above the default deadline.
pub const DOUBT_TIME: Duration = Duration::from_secs(15);
/// With less left than this, a write is not worth sending again.
const RESEND_TIME_MIN: Duration = Duration::from_secs(1);
/// A write's body is first given time at this rate.
const SLOW_BYTES_A_SECOND: f64 = 32_000.0;
/// A shorter body is not what makes a write late.
const SLOW_BODY_LEN_MIN: usize = 8 << 10;

/// Of writes that got no clear answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    /// Until when one may still be begun.
    pub until: Instant,
    /// Whether the nodes see to that. If not, it holds only while nothing on the way keeps a write.
    pub is_fenced: bool,
}

impl Doubt {
    fn and(self, other: Option<Doubt>) -> Doubt {
        let other = other.unwrap_or(self);
        Doubt { until: self.until.max(other.until), is_fenced: self.is_fenced && other.is_fenced }
    }
}

#[derive(Default)]
pub struct Doubts {
    writes: Mutex<Writes>,
    /// If set, no write is sent that could be begun later.
    allowed_until: watch::Sender<Option<Instant>>,
}

#[derive(Default)]
struct Writes {
    under_way: usize,
    /// What to fear of those, at worst.
    sent: Option<Doubt>,
    unanswered: Option<Doubt>,
    /// Until when a copy of a write that one node has answered may be begun by another.
    copies_until: Option<Instant>,
    /// Until when a request with no fence, though given up, may go on leaving this process.
    leaking_until: Option<Instant>,
    longest: Duration,
    has_changed_records: bool,
}

impl Doubts {
    fn lock(&self) -> MutexGuard<'_, Writes> {
        self.writes.lock().expect("nothing panics under this lock")
    }

    async fn await_allowance(&self, Doubt { until, .. }: Doubt) {
        {
            let writes = &mut *self.lock();
            writes.longest = writes.longest.max(until - Instant::now());
        }
        let _ = self.allowed_until.subscribe().wait_for(|limit| limit.is_none_or(|it| until <= it)).await;
    }
}

/// A write that has been sent. Unless it is cleared, it stays in doubt, even if its sender is cancelled.
struct Sent<'a> {
    client: &'a Client,
    fence: Option<Instant>,
    is_clear: bool,
}

fn doubt_from_now(fence: Option<Instant>) -> Doubt {
    Doubt { until: fence.unwrap_or(Instant::now() + DOUBT_TIME), is_fenced: fence.is_some() }
}

impl Sent<'_> {
    fn new(client: &Client, fence: Option<Instant>) -> Sent<'_> {
        let (writes, doubt) = (&mut *client.doubts.lock(), doubt_from_now(fence));
        writes.under_way += 1;
        writes.sent = Some(doubt.and(writes.sent));
        Sent { client, fence, is_clear: false }
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        let writes = &mut *self.client.doubts.lock();
        writes.under_way -= 1;
        if !self.is_clear {
            writes.unanswered = Some(doubt_from_now(self.fence).and(writes.unanswered));
            if self.fence.is_none() {
                writes.leaking_until = Some(Instant::now() + self.client.timeout);
            }
        }
    }
}

impl Client {
    /// Of the writes that have been given up so far.
    pub fn doubt(&self) -> Option<Doubt> {
        self.doubts.lock().unanswered
    }

    /// Until when a write may be begun once more, though it has been answered.
    pub fn copies_until(&self) -> Option<Instant> {
        self.doubts.lock().copies_until
    }

    /// Of all writes, were the process to end now. That resets its connections.
    pub fn doubt_at_exit(&self) -> Option<Doubt> {
        let (writes, now) = (self.doubts.lock(), Instant::now());
        let under_way = writes.sent.filter(|_| writes.under_way > 0);
        let leak_ends = under_way.filter(|it| !it.is_fenced).map(|_| now).or(writes.leaking_until);
        let leaked = leak_ends.map(|end| Doubt { until: end.min(now) + DOUBT_TIME, is_fenced: false });
        [writes.unanswered, under_way, leaked].into_iter().flatten().reduce(|all, one| one.and(Some(all)))
    }

    /// Holds back each write that could be begun after `until`, until a later call allows it.
    pub fn allow_writes(&self, until: Instant) {
        self.doubts.allowed_until.send_replace(Some(until));
    }

    /// The longest that any write so far, sent or held back, could stay in doubt.
    pub fn longest_doubt(&self) -> Duration {
        self.doubts.lock().longest
    }

    pub fn has_changed_records(&self) -> bool {
        self.doubts.lock().has_changed_records
    }

    pub(super) async fn write_to(&self, to: &Node, request: &Request) -> Result<Reply, HttpError> {
        let mut began = Instant::now();
        if !to.clocks.are_fresh() {
            match self.exchange(to, &Request::get(HEALTH_PATH), None, &mut None).await {
                // A proxy may pass only some paths on. What gives no reply in HTTP gets no write.
                Err(HttpError::Refused { .. } | HttpError::Foreign { .. }) if to.clocks.are_fresh() => {}
                result => drop(result?),
            }
        }
        let mut upload = Duration::from_secs_f64(request.body.len() as f64 / SLOW_BYTES_A_SECOND);
        let mut resends = 0..RUNS_MAX;
        loop {
            let (fence, mut run) = (to.clocks.fence(began, upload, self.timeout), None);
            let until = fence.as_ref().map(|fence| fence.until);
            self.doubts.await_allowance(doubt_from_now(until)).await;
            let mut sent = Sent::new(self, until);
            let header = fence.as_ref().map(|fence| fence.header.clone());
            let result = self.exchange(to, request, header, &mut run).await;
            sent.is_clear = self.take_in(request, &result);
            let Some(fence) = fence else { return result };
            if matches!(result, Ok(_) | Err(HttpError::Refused { .. })) && fence.outlives(run) {
                sent.is_clear = false;
                let writes = &mut *self.doubts.lock();
                writes.copies_until = writes.copies_until.max(Some(fence.until));
            }
            if !result.as_ref().is_err_and(|error| error.has_code("overdue")) || resends.next().is_none() {
                return result;
            }
            // With time left, the refusal has brought a reading of the clock that it went by, as after a restart.
            // With none, it has shown how slow the line is.
            if Instant::now() + RESEND_TIME_MIN >= fence.until {
                if request.body.len() < SLOW_BODY_LEN_MIN || fence.until - began >= self.timeout {
                    return result;
                }
                (began, upload) = (Instant::now(), 2 * began.elapsed());
            }
        }
    }

    /// Returns whether the result says what became of all that the request was to write.
    fn take_in(&self, request: &Request, result: &Result<Reply, HttpError>) -> bool {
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
                let Ok(Batch { results }) = serde_json::from_slice(&reply.body) else { return false };
                let is_known = |item: &Item| !super::leaves_doubt(item.status);
                (results.iter().any(|item| item.status < 300), results.iter().all(is_known))
            }
            Ok(_) => (request.method != Method::POST, true),
        };
        self.doubts.lock().has_changed_records |= has_changed;
        is_clear
    }
}
