//! A seeded simulator for [`ringkeep_core::Node`], the same state machine that the real node drives.
//!
//! [`World`] is the machinery: machines, disks, clocks and a network. [`Ring`] adds clients and the checks
//! of Ringkeep's promises, and is what a script drives. [`run`] draws a whole story from one seed.

mod absence;
mod alterations;
mod audit;
pub mod campaign;
mod clients;
mod crush;
pub mod day;
mod disk;
mod faults;
mod few_copies;
mod heal;
mod history;
mod last_copies;
mod line;
pub mod luck;
mod machine;
mod network;
mod odd;
pub mod operator;
mod plan;
mod plight;
mod queue;
mod report;
mod ring;
mod run;
pub mod scale;
mod script;
mod stream;
mod tuning;
mod twist;
mod uplink;
mod violation;
mod world;

pub use alterations::{Alteration, Cover};
pub use clients::{Follower, Habits, Workload};
pub use disk::{Disk, Rows};
pub use line::Line;
pub use machine::{Fate, Machine};
pub use network::{Cut, Latency, Noise};
pub use plan::{FaultKind, Plan};
pub use plight::{Plight, Plights};
pub use ring::Ring;
pub use run::{Options, Outcome, Totals, run};
pub use stream::{Stream, Waits};
pub use twist::Twist;
pub use violation::{Checked, Violation};
pub use world::{Clocks, Settings, Snapshot, Snared, World};

// In the library, so that the tests have it too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulated time, and lengths of it.
pub type Micros = u64;
pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

pub(crate) fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

pub(crate) fn pick<T: Clone>(rng: &mut fastrand::Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

/// Each order of magnitude between the bounds is as likely as any other.
pub(crate) fn log_uniform(rng: &mut fastrand::Rng, least: Micros, most: Micros) -> Micros {
    let low = least << rng.u32(..=(most / least).ilog2());
    rng.u64(low..=most.min(2 * low))
}
