//! Benchmarks. Each starts a ring of real processes, checks every answer, and returns its figures as JSON.

mod acceptance;
mod failover;
mod footprint;
mod handoff;
mod links;
mod storm;
mod throughput;
mod trial;
mod waits;

pub use acceptance::Acceptance;
pub use failover::Failover;
pub use footprint::{Idle, Memory};
pub use handoff::{Handoff, Repair};
pub use links::Links;
pub use storm::Storm;
pub use throughput::{Rivals, Throughput};
pub use waits::{Flat, Hot, Wan};

/// 68,000 requests a second over 20,000 nodes.
const RATE_PER_NODE: f64 = 3.4;

/// The median, the mean and the greatest of some figures.
pub(crate) fn spread(figures: impl IntoIterator<Item = f64>) -> serde_json::Value {
    let mut figures: Vec<f64> = figures.into_iter().map(|figure| (figure * 1e3).round() / 1e3).collect();
    figures.sort_by(f64::total_cmp);
    let mean = (figures.iter().sum::<f64>() * 1e3 / figures.len() as f64).round() / 1e3;
    serde_json::json!({ "median": figures.get(figures.len() / 2), "mean": mean, "max": figures.last() })
}
