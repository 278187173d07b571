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

/// Ctrl-C, SIGTERM and the loss of the terminal.
pub struct Interrupts(Vec<Signal>);

/// False under `nohup`, which a handler would defeat, and where the system does not tell.
fn is_ended_by_hangup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored =
        status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    ignored.is_some_and(|signals| signals & 1 == 0)
}

impl Interrupts {
    pub fn catch() -> std::io::Result<Interrupts> {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
        let kinds = kinds.into_iter().chain(is_ended_by_hangup().then(SignalKind::hangup));
        kinds.map(signal).collect::<Result<_, _>>().map(Interrupts)
    }

    pub async fn next(&mut self) {
        futures_util::future::select_all(self.0.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}
