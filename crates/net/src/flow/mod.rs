//! Carries long messages in acknowledged datagrams, with no I/O and no clock.
//!
//! There is no handshake and no slow start. The rate follows queueing delay rather than loss, so a lossy path runs at
//! full speed and a household's own traffic comes first. Messages may complete out of order, or be given up.

mod findings;
mod gauge;
mod layout;
mod message;
mod pacer;
mod path;
mod receiver;
mod room;
mod sender;
mod soundings;
mod strain;
#[cfg(test)]
mod tests;

pub use layout::{Ack, Header, Shape, write_probe};
pub use receiver::Receiver;
pub use sender::{Next, Sender};

/// On a monotonic clock.
pub type Seconds = f64;

/// Bytes a second, until a queue or a calm spell says otherwise.
const RATE_GUESS: f64 = 1_250_000.0;

/// It wraps around, which differences survive.
fn micros(time: Seconds) -> u32 {
    (time * 1e6) as u64 as u32
}
