//! What long commands do while the ring is in trouble, and when they are told to stop.

use std::time::Duration;

use tokio::signal::unix::{Signal, SignalKind, signal};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Patience {
    /// Give up once a record has kept failing for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    retry_for: u32,
}

impl Patience {
    pub fn limit(self) -> Duration {
        Duration::from_secs(self.retry_for.into())
    }
}

/// How long to wait after a failure that follows `failures` others.
pub fn backoff(failures: u32) -> Duration {
    Duration::from_millis(50 << failures.min(6))
}

/// Ctrl-C and SIGTERM.
pub struct Interrupts(Signal, Signal);

impl Interrupts {
    pub fn catch() -> std::io::Result<Interrupts> {
        Ok(Interrupts(signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?))
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.0.recv() => {}
            _ = self.1.recv() => {}
        }
    }
}
