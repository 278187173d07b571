//! The parts of `/v1/status` and `/v1/locate` that the benchmarks read.

use std::net::SocketAddr;

use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Peer {
    pub id: String,
    pub addr: SocketAddr,
    pub host: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub id: String,
    pub addr: SocketAddr,
    pub predecessor: Option<Peer>,
    pub successors: Vec<Peer>,
    pub ranges: Vec<Range>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Range {
    pub start: String,
    pub end: String,
    pub keys: u64,
    pub bytes: u64,
    pub digest: String,
    pub settled: bool,
    /// Whether this node orders its writes.
    pub owning: bool,
    pub members: Vec<Peer>,
}

impl Range {
    pub fn contains(&self, id: &str) -> bool {
        let (after_start, up_to_end) = (id > self.start.as_str(), id <= self.end.as_str());
        if self.start < self.end { after_start && up_to_end } else { after_start || up_to_end }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Location {
    pub key_id: String,
    pub owner: Peer,
    pub replicas: Vec<Peer>,
    pub hops: u32,
}
