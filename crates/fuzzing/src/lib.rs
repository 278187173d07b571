//! Feeds arbitrary bytes to each parser, and panics if it misbehaves.
//!
//! Each module has `feed`, which takes one input, and `seeds`, which are valid inputs to start from.
//! `fuzz/` drives them with libFuzzer, and this crate's tests with seeded mutations.

pub mod import;
pub mod key_files;
pub mod node;
pub mod resp;
pub mod store;
pub mod transport;

pub struct Target {
    pub name: &'static str,
    pub feed: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 7] = [
    Target { name: "import", feed: import::feed, seeds: import::seeds },
    Target { name: "key_files", feed: key_files::feed, seeds: key_files::seeds },
    Target { name: "node", feed: node::feed, seeds: node::seeds },
    Target { name: "packet", feed: node::decode, seeds: node::packets },
    Target { name: "resp", feed: resp::feed, seeds: resp::seeds },
    Target { name: "store", feed: store::feed, seeds: store::seeds },
    Target { name: "transport", feed: transport::feed, seeds: transport::seeds },
];
