//! Ringkeep's client ports: HTTP and the Redis protocol, on top of a node's [`ringkeep_node::Handle`].

mod args;
pub mod json;
mod server;

pub use args::Args;
pub use server::{Server, StartError};
