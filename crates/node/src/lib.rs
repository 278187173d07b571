//! Drives Ringkeep's protocol with real sockets, disks and time.

mod handle;
mod report;
mod storage;

pub use handle::{Call, Command, Handle, Inbox, LeaveError, OrderError};
pub use report::{Report, Traffic};
