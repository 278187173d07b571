//! How much of a listing may be on its way at once.
//!
//! Pages share the line. Were they too many for it, each would pass its timeout and be asked for again, for ever.

use std::time::{Duration, Instant};

use tokio::sync::{Mutex, watch};

use crate::http::HttpError;

const PAGE_RECORDS_MAX: u32 = 2000;
const PAGES_AT_FIRST: u32 = 4;
const PAGES_MAX: u32 = 32;

struct Window {
    /// Under a page's worth, there is one short page at a time.
    records: u32,
    pages_under_way: u32,
    shrunk: Instant,
}

pub struct Pace {
    window: watch::Sender<Window>,
    /// First come, first served.
    queue: Mutex<()>,
    timeout: Duration,
}

/// The right to ask for one page.
pub struct Turn<'a> {
    pace: &'a Pace,
    began: Instant,
    pub records_max: u32,
}

impl Pace {
    /// For pages that are given up after `timeout`.
    pub fn new(timeout: Duration) -> Pace {
        let window =
            Window { records: PAGES_AT_FIRST * PAGE_RECORDS_MAX, pages_under_way: 0, shrunk: Instant::now() };
        Pace { window: watch::Sender::new(window), queue: Mutex::new(()), timeout }
    }

    pub async fn turn(&self) -> Turn<'_> {
        let _first = self.queue.lock().await;
        let has_room = |window: &Window| window.pages_under_way < (window.records / PAGE_RECORDS_MAX).max(1);
        drop(self.window.subscribe().wait_for(has_room).await);
        self.window.send_modify(|window| window.pages_under_way += 1);
        Turn {
            pace: self,
            began: Instant::now(),
            records_max: self.window.borrow().records.min(PAGE_RECORDS_MAX),
        }
    }
}

impl Turn<'_> {
    /// Growth doubles the time of a page, so it stops well short of the timeout.
    pub fn end(self, error: Option<&HttpError>) {
        let (took, timeout) = (self.began.elapsed(), self.pace.timeout);
        self.pace.window.send_modify(|window| {
            // An older page tells of a window that has already been cut.
            if self.began < window.shrunk {
                return;
            }
            if took > timeout / 2 || error.is_some_and(HttpError::may_be_timeout) {
                (window.records, window.shrunk) = ((window.records / 2).max(1), Instant::now());
            } else if error.is_none()
                && took < timeout / 6
                && window.pages_under_way * PAGE_RECORDS_MAX * 2 >= window.records
            {
                window.records = (window.records + self.records_max).min(PAGES_MAX * PAGE_RECORDS_MAX);
            }
        });
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.pace.window.send_modify(|window| window.pages_under_way -= 1);
    }
}
