//! Load, churn and history checking for Ringkeep, which it treats as a black box.
//!
//! ```no_run
//! use std::time::Duration;
//! use ringkeep_load::{Dataset, Load, LoadOptions, Ring, RingOptions, Workload, check};
//!
//! let mut ring = Ring::start(RingOptions::new("target/release/ringkeep", "/tmp/ring"), 8, 8)?;
//! let options = LoadOptions::new(Dataset::new(1, 10_000), Workload::catalog(), 1000.0);
//! let mut history = ringkeep_load::preload(&ring.targets(), &options, 0..10_000)?;
//! let load = Load::start(&ring.targets(), options.clone());
//! ring.kill(3);
//! std::thread::sleep(Duration::from_secs(5));
//! history.extend(load.stop());
//! history.extend(ringkeep_load::read_back(&ring.targets(), &options, history.keys_held())?);
//! assert!(check(&history, Duration::ZERO).passed());
//! # anyhow::Ok(())
//! ```

pub mod archive;
pub mod bench;
pub mod churn;
pub mod cli;
pub mod collect;
pub mod http;
pub mod links;
pub mod load;
mod priority;
pub mod ring;
pub mod summary;
pub mod targets;

pub use load::{Ages, Load, LoadOptions, Protocol, keys_within, preload, read_back, run_script};
pub use ring::{NodeSpec, Ring, RingOptions};
pub use ringkeep_history::*;
pub use summary::Summary;
pub use targets::{Endpoint, Targets};
