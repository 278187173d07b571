//! Ringkeep's client ports: HTTP and the Redis protocol, on top of a node's [`ringkeep_node::Handle`].

mod access;
mod alarms;
mod args;
mod arrival;
mod bundle;
mod check;
mod credentials;
mod endings;
mod expected;
mod http;
mod listener;
mod lobby;
mod local_user;
mod lookout;
mod memory;
mod merged;
mod metrics;
mod outflow;
mod pages;
mod permit;
mod readiness;
pub mod resp;
mod sequencer;
mod server;
mod service;
mod stint;
mod swap;
mod tls;
mod write_window;

pub use args::Args;
pub use server::{Server, StartError};
