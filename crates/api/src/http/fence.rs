//! Lets a client say when its write becomes void, on this node's own clock. Nothing else bounds a wait in a proxy or in
//! the network, which the node can't see.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use ringkeep_core::Failure;
use ringkeep_json::fence::{CLOCK_HEADER, DEADLINE_HEADER, Reading, UNTIL_HEADER};
use ringkeep_node::Moment;

use super::refusal::Refusal;

pub(super) struct Clock {
    run: u64,
    origin: Moment,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { run: fastrand::u64(..), origin: Moment::now() }
    }

    pub fn tell(&self, deadline: Duration, headers: &mut HeaderMap) {
        let reading = Reading { run: self.run, time: self.origin.elapsed() }.to_string();
        headers.insert(CLOCK_HEADER, reading.try_into().expect("a reading is printable"));
        headers.insert(DEADLINE_HEADER, HeaderValue::from(deadline.as_millis() as u64));
    }

    /// The time that a request names, if any. One that was meant for another run or node may be of any age.
    pub fn limit_in(&self, headers: &HeaderMap) -> Result<Option<Moment>, Refusal> {
        if !headers.contains_key(UNTIL_HEADER) {
            return Ok(None);
        }
        let lines = headers.get_all(UNTIL_HEADER).into_iter().map(|line| line.to_str().unwrap_or_default());
        let readings: Result<Vec<Reading>, _> =
            lines.flat_map(|line| line.split(',')).map(str::parse).collect();
        let readings = readings.map_err(|_| {
            Refusal::bad_request(format!("{UNTIL_HEADER} takes times in the form of {CLOCK_HEADER}"))
        })?;
        let own = readings.iter().filter(|reading| reading.run == self.run).map(|reading| reading.time);
        Ok(Some(self.origin + own.min().ok_or(Failure::Overdue)?))
    }
}
