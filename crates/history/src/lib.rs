//! What clients ask of a store, what they got, and whether that was right.
//!
//! It knows nothing of Ringkeep's code, so the simulator, the load tool and the fault suite can all be judged by it.

pub mod check;
pub mod clock;
pub mod dataset;
pub mod history;
pub mod tally;
pub mod workload;

pub use check::{Verdict, check};
pub use dataset::{Dataset, Key, WriteId};
pub use history::{Action, Failure, History, Outcome, Record};
pub use workload::{Generator, Intent, Request, Workload};
