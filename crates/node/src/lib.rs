//! Drives Ringkeep's protocol with real sockets, disks and time.
//!
//! A [`Runner`] owns a data [`Folder`]. It joins the ring if it has not yet, and then runs one driver after
//! another, each with a new boot, for as long as they end in disk faults. Client ports reach whichever is
//! running through a [`Handle`].

mod alarm;
mod allowance;
mod args;
mod courier;
mod crew;
mod damage;
mod driver;
mod error;
mod folder;
mod handle;
mod hiding;
mod huge_pages;
mod join;
#[cfg(feature = "lies")]
mod lies;
mod life;
mod lost_time;
mod machine;
mod moment;
mod notice_log;
mod permit;
mod pinned;
mod placing;
mod reachability;
mod reply;
mod report;
mod rest;
mod runner;
mod schedule;
mod seeds;
mod sleeper;
mod storage;
mod switch;
mod trim;

pub use alarm::Alarm;
pub use args::{Args, parse_deadline};
pub use error::Error;
pub use folder::Folder;
pub use handle::{Call, Command, Deadline, Handle, Inbox, LeaveError, OrderError};
pub use moment::Moment;
pub use placing::{Site, choose_site};
pub use reply::{Mailbox, Reply};
pub use report::{Report, Rounds, Traffic};
pub use rest::rest_ports;
pub use runner::Runner;
