//! The headers by which a client ties a write to a time on the node's own clock.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// In a reply to `/healthz`, or to a request with [`UNTIL_HEADER`]: a [`Reading`] from before it was sent.
pub const CLOCK_HEADER: &str = "ringkeep-clock";
/// Beside [`CLOCK_HEADER`]: the port's deadline, in milliseconds.
pub const DEADLINE_HEADER: &str = "ringkeep-deadline";
/// In a write: [`Reading`]s, with commas between. It is begun before the one of the node's own run, or never.
pub const UNTIL_HEADER: &str = "ringkeep-until";
/// Beside [`UNTIL_HEADER`]: a random number of 64 bits, in hexadecimal. A node takes up only the first write with both.
pub const WRITE_ID_HEADER: &str = "ringkeep-write-id";

/// A time on the clock of one run of one node, written as `RUN.MILLISECONDS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub run: u64,
    pub time: Duration,
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}.{}", self.run, self.time.as_millis())
    }
}

impl FromStr for Reading {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Reading, Self::Err> {
        let (run, millis) = text.trim().split_once('.').unwrap_or_default();
        Ok(Reading { run: u64::from_str_radix(run, 16)?, time: Duration::from_millis(millis.parse()?) })
    }
}
