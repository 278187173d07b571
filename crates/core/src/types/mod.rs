//! The values that every layer speaks in. None of them has behaviour beyond its own arithmetic.

mod clause;
pub mod codec;
mod event;
mod filter;
mod id;
mod mark;
mod neighbourhood;
mod peer;
mod position;
mod profile;
mod recent;
mod request;
mod roster;
mod status;
mod store;
mod summary;
mod time;
mod tuning;

pub use self::clause::*;
pub use self::event::*;
pub use self::filter::*;
pub use self::id::*;
pub use self::mark::*;
pub use self::neighbourhood::*;
pub use self::peer::*;
pub use self::position::*;
pub use self::profile::*;
pub(crate) use self::recent::*;
pub use self::request::*;
pub use self::roster::*;
pub use self::status::*;
pub use self::store::*;
pub use self::summary::*;
pub use self::time::*;
pub use self::tuning::*;
