//! An ordered map on disk that takes atomic, synced batches: a log-structured merge tree for keys that are hashes.
//!
//! A batch is appended to a *journal*, of which memory holds only an index. A full journal is *flushed* to a *run* of
//! sorted *tables*, and runs are *merged* a table at a time. The *manifest* names the files that are in use.
//!
//! [`open`] gives three handles, for three threads. The [`Reader`] never waits for the other two's input or output.
//! The engine starts no thread, and reaches the disk only through [`Folder`], so tests can cut the power at any call.

mod cursor;
mod doubts;
mod erasure;
mod fetched;
mod files;
mod filter;
mod journal;
mod keeper;
mod key;
mod losses;
mod manifest;
mod opening;
mod policy;
mod remains;
mod reserve;
mod row;
mod salvage;
mod scrub;
mod squeeze;
mod table;
#[cfg(test)]
mod tests;
mod view;
mod voids;
mod wipe;
mod witness;
mod writer;

pub use erasure::{Erasure, Progress};
pub use files::{DiskFolder, File, Folder, Patience};
pub use keeper::Keeper;
pub use key::Key;
pub use opening::{Store, create, open, open_past_torn_pages};
pub use policy::{CRAMPED_GARBAGE_SHARE, Limits};
pub use remains::{Choice, Remains, wipe_remains};
pub use reserve::{Reserve, is_full};
pub use salvage::{Keys, Salvaged, salvage};
pub use scrub::Scrub;
pub use view::{Reader, Usage};
pub use writer::Writer;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// What is stored is wrong, and will stay so.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// A read failed. If that lasts, it is damage.
    #[error("the disk could not be read: {0}")]
    Unreadable(String),
    /// The disk refused, and may work later. Open the store again before going on.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// Only under [`Patience::None`].
    #[error("the row is not in memory")]
    Cold,
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Failed(error.to_string())
    }
}

type Result<T> = std::result::Result<T, Error>;
