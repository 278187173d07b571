//! The Redis-protocol port. Bytes pass through `parser`, `commands` and `pipeline`, driven by `connection`.

mod commands;
mod connection;
mod gathering;
mod glob;
mod keys;
mod output;
mod parser;
mod pipeline;
mod plan;
mod reply;
mod scan;
mod session;
mod sets;

pub(crate) use connection::serve;
pub use glob::glob_matches;
pub use parser::{Parsed, Parser, ProtocolError};
