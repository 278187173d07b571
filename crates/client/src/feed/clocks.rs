//! Whether this machine's clock may be set against the times of changes, which are by the replicas' clocks.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use indicatif::HumanDuration;

use super::Moment;
use crate::http::{Client, Request};

/// A reading is in whole seconds, and may have waited for a quorum.
const READING_SLACK: Duration = Duration::from_secs(10);
/// A cursor's ticks are rounded down, and run ahead of the clocks for a while after a change of orderer.
const TICK_LAG_MAX: Duration = Duration::from_secs(60);
const TICK_LEAD_MAX: Duration = Duration::from_secs(1800);

/// Another clock's time, which was read between two of this machine's.
#[derive(Clone, Copy)]
pub struct Reading {
    pub asked: SystemTime,
    pub time: Option<SystemTime>,
    pub answered: SystemTime,
}

/// A ring of 0.5.0 tells no time. The node's clock then stands in, and as that may be this machine's, the ticks count
/// too. `caught_up` has every change from before `began`.
pub async fn check(
    client: &Client,
    rings: Reading,
    caught_up: Option<&Moment>,
    began: SystemTime,
) -> anyhow::Result<()> {
    let (Reading { asked, time, answered }, ticks) = match rings.time {
        Some(_) => (rings, Vec::new()),
        None => {
            let asked = SystemTime::now();
            let time =
                client.send(&Request::get("/healthz")).await.context("can't read the node's clock")?.date;
            let ticks = caught_up.into_iter().flat_map(Moment::ticks).collect();
            (Reading { asked, time, answered: SystemTime::now() }, ticks)
        }
    };
    let [lowest, highest] = [ticks.iter().min(), ticks.iter().max()]
        .map(|it| it.map(|tick| UNIX_EPOCH + Duration::from_micros(tick.0)));
    for (earlier, later, slack, fault) in [
        (time, Some(asked), READING_SLACK, "ahead of"),
        (Some(answered), time, READING_SLACK, "behind"),
        (highest, Some(began), TICK_LAG_MAX, "ahead of"),
        (Some(answered), lowest, TICK_LEAD_MAX, "behind"),
    ] {
        let by = earlier
            .zip(later)
            .and_then(|(earlier, later)| later.duration_since(earlier).ok())
            .unwrap_or_default();
        ensure!(
            by <= slack,
            "this machine's clock is {} {fault} the ring's, so nothing was reverted. Set the wrong one right, or give --since a time",
            HumanDuration(by)
        );
    }
    Ok(())
}
