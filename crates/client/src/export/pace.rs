//! How much of a listing may be on its way at once.
//!
//! Pages share the line. Were they too many for it, each would pass its timeout and be asked for again, for ever.

use std::time::{Duration, Instant};

use tokio::sync::{Mutex, watch};

use crate::http::{Client, HttpError, Reach};

const PAGE_RECORDS_MAX: u32 = 2000;
const PAGES_AT_FIRST: u32 = 4;
/// What a member and a gateway have room for.
const PAGES_MAX: usize = 32;
const GATEWAY_PAGES_MAX: usize = 256;
/// Enough to keep a node's line busy.
const PAGES_A_NODE: usize = 4;
/// Replies wait in the node's memory for a slow line.
const BYTES_MAX: usize = 64 << 20;

struct Window {
    /// Under a page's worth, there is one short page at a time.
    records: u32,
    pages_under_way: u32,
    shrunk: Instant,
    /// A moving average.
    page_len: usize,
}

impl Window {
    fn pages(&self) -> usize {
        ((self.records / PAGE_RECORDS_MAX) as usize).min(BYTES_MAX / self.page_len.max(1)).max(1)
    }
}

pub struct Pace {
    window: watch::Sender<Window>,
    /// First come, first served.
    queue: Mutex<()>,
    timeout: Duration,
    pub pages_max: usize,
}

/// The right to ask for one page.
pub struct Turn<'a> {
    pace: &'a Pace,
    began: Instant,
    pub records_max: u32,
}

impl Pace {
    pub fn new(client: &Client) -> Pace {
        let Reach { nodes, is_gateway } = client.reach();
        let pages_max =
            if is_gateway { (PAGES_A_NODE * nodes).clamp(PAGES_MAX, GATEWAY_PAGES_MAX) } else { PAGES_MAX };
        let records = PAGES_AT_FIRST * PAGE_RECORDS_MAX;
        let window = Window { records, pages_under_way: 0, shrunk: Instant::now(), page_len: 0 };
        Pace {
            window: watch::Sender::new(window),
            queue: Mutex::new(()),
            timeout: client.timeout(),
            pages_max,
        }
    }

    /// How many may be on their way now.
    pub fn pages(&self) -> usize {
        self.window.borrow().pages()
    }

    pub async fn turn(&self) -> Turn<'_> {
        let _first = self.queue.lock().await;
        let has_room = |window: &Window| (window.pages_under_way as usize) < window.pages();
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
    /// Growth multiplies the time of a page, so it stops well short of the timeout.
    pub fn end(self, len: Result<usize, &HttpError>) {
        let error = len.err();
        let (took, timeout) = (self.began.elapsed(), self.pace.timeout);
        self.pace.window.send_modify(|window| {
            window.page_len = len.map_or(window.page_len, |len| (7 * window.page_len + len) / 8);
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
                let growth = if took < timeout / 24 { 3 } else { 1 } * self.records_max;
                window.records = (window.records + growth).min(self.pace.pages_max as u32 * PAGE_RECORDS_MAX);
            }
        });
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.pace.window.send_modify(|window| window.pages_under_way -= 1);
    }
}
