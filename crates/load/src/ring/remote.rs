//! Nodes that someone else runs, on other machines.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{Node, Ring, RingOptions};
use crate::relay::Listeners;
use crate::targets::Endpoint;

impl Node {
    /// Its client ports, if it runs on another machine.
    pub fn remote(&self) -> Option<Endpoint> {
        self.remote.as_ref().map(|(endpoint, _)| *endpoint)
    }
}

impl Ring {
    /// A ring that runs elsewhere. Returns once all these nodes are ready.
    pub fn elsewhere(options: RingOptions, endpoints: &[Endpoint]) -> Result<Ring> {
        let mut ring = Ring::attach(options, PathBuf::new(), Vec::new())?;
        for endpoint in endpoints {
            ring.adopt(*endpoint, super::JOIN_LIMIT)?;
        }
        ring.wait_ready(super::JOIN_LIMIT)?;
        Ok(ring)
    }

    /// Waits for a node to answer there, and makes it a member. It can be asked to leave, but a kill only
    /// forgets it.
    pub fn adopt(&mut self, remote: Endpoint, limit: Duration) -> Result<usize> {
        let node = self.create("")?;
        // A node without tokens answers only requests that name a loopback address.
        let local = self.nodes[node].spec.endpoint;
        let relay = Listeners::bind(local)?.relay(remote)?;
        let status = self.wait_until(limit, |ring| ring.status(node));
        self.nodes[node].spec.peer =
            status.with_context(|| format!("no node answers at {}", remote.http))?.addr;
        self.nodes[node].remote = Some((remote, relay));
        self.targets.add(local);
        Ok(node)
    }
}
