//! Gateways that take all of a ring's load, as a website's do.

use anyhow::{Result, ensure};

use super::{BadLine, JOIN_LIMIT, Ring};
use crate::http;

const UPLINK_KBIT_S: u32 = 1_000_000;

impl Ring {
    /// Starts one, and waits until it is ready. The members take no load from then on.
    pub fn open_gateway(&mut self, cpus: Option<String>) -> Result<()> {
        let node = self.create_gateway()?;
        for member in self.members() {
            self.targets.remove(self.nodes[member].spec.endpoint);
        }
        let spec = &mut self.nodes[node].spec;
        spec.cpus = cpus.or(spec.cpus.take());
        self.gateways.push(node);
        self.restart(node)?;
        self.wait_until(JOIN_LIMIT, |ring| {
            let spec = &ring.nodes[node].spec;
            ensure!(http::is_ready(spec.endpoint.http), "a gateway is not ready:\n{}", spec.log_tail());
            Ok(())
        })
    }

    /// One in the first region, on a wide line, and not yet started.
    pub fn create_gateway(&mut self) -> Result<usize> {
        ensure!(self.links.is_none(), "--gateways needs an emulated network, or none");
        let node = self.create(&format!("gateway{}", self.gateways.len()))?;
        // An address decides its region.
        while self.options.emulation.as_ref().is_some_and(|it| it.region_of(self.nodes[node].spec.peer) != 0)
        {
            (self.nodes[node].spec.endpoint, self.nodes[node].spec.peer) = self.take_ports()?;
        }
        let spec = &mut self.nodes[node].spec;
        spec.args.push("--gateway".into());
        if let Some(emulation) = &mut self.options.emulation {
            emulation
                .bad_lines
                .insert(spec.peer.port(), BadLine { kbit_s: UPLINK_KBIT_S, ..BadLine::default() });
        }
        self.write_emulation().map(|()| node)
    }
}
