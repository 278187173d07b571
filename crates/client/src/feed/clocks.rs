//! Whether this machine's clock may be set against the times of changes, which are by the replicas' clocks.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use indicatif::HumanDuration;

use super::Moment;
use crate::http::{Client, Request};

/// A reply's date is in whole seconds, and may be one old.
const NODE_SLACK: Duration = Duration::from_secs(5);
/// A cursor's ticks are rounded down, and run ahead of the clocks for a while after a change of orderer.
const TICK_LAG_MAX: Duration = Duration::from_secs(60);
const TICK_LEAD_MAX: Duration = Duration::from_secs(1800);

/// The node may share this machine's clock, so the ticks count too. `caught_up` has every change from before `began`.
pub async fn check(client: &Client, caught_up: Option<&Moment>, began: SystemTime) -> anyhow::Result<()> {
    let asked = SystemTime::now();
    let date = client.send(&Request::get("/healthz")).await.context("can't read the node's clock")?.date;
    let now = SystemTime::now();
    let ticks = Vec::from_iter(caught_up.into_iter().flat_map(Moment::ticks));
    let [lowest, highest] = [ticks.iter().min(), ticks.iter().max()]
        .map(|it| it.map(|tick| UNIX_EPOCH + Duration::from_micros(tick.0)));
    for (earlier, later, slack, fault) in [
        (date, Some(asked), NODE_SLACK, "ahead of the node's"),
        (Some(now), date, NODE_SLACK, "behind the node's"),
        (highest, Some(began), TICK_LAG_MAX, "ahead of the ring's"),
        (Some(now), lowest, TICK_LEAD_MAX, "behind the ring's"),
    ] {
        let by = earlier
            .zip(later)
            .and_then(|(earlier, later)| later.duration_since(earlier).ok())
            .unwrap_or_default();
        ensure!(
            by <= slack,
            "this machine's clock is {} {fault}, so nothing was reverted. Set the wrong one right, or give --since a time",
            HumanDuration(by)
        );
    }
    Ok(())
}
