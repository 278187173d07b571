//! Asking a ring about itself, and waiting for it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::seq::IndexedRandom;
use ringkeep_wan::Lateness;

use super::Ring;
use super::status::{Location, Status};
use crate::http;

const POLL_EVERY: Duration = Duration::from_millis(200);
const RECORDS_KEPT: Duration = Duration::from_secs(40);

impl Ring {
    pub fn status(&self, node: usize) -> Result<Status> {
        http::get_json(self.nodes[node].spec.endpoint.http, "/v1/status")
    }

    /// Of the members that answer. They are asked all at once.
    pub fn statuses(&self) -> Vec<Status> {
        let addrs = self.members().into_iter().map(|node| self.nodes[node].spec.endpoint.http);
        let asked: Vec<_> =
            addrs.map(|addr| std::thread::spawn(move || http::get_json(addr, "/v1/status"))).collect();
        asked.into_iter().filter_map(|answer| answer.join().ok()?.ok()).collect()
    }

    /// `name` must need no escaping.
    pub fn locate(&self, via: usize, name: &str) -> Result<Location> {
        http::get_json(self.nodes[via].spec.endpoint.http, &format!("/v1/locate/{name}"))
    }

    /// The member with this peer address.
    pub fn node_at(&self, peer: std::net::SocketAddr) -> Option<usize> {
        self.members().into_iter().find(|&node| self.nodes[node].spec.peer == peer)
    }

    /// Of the emulated network, since the last call.
    pub fn take_lateness(&self) -> Option<Lateness> {
        let of_links = self.links.as_ref().map(|links| links.internet.take_lateness());
        of_links.or_else(|| Some(self.delay_line.as_ref()?.take_lateness()))
    }

    pub fn any_member(&self) -> Result<usize> {
        self.members().choose(&mut rand::rng()).copied().context("no node is running")
    }

    /// Fails, with its log, if a node has exited unasked, or has failed when asked to stop. That node is
    /// then no longer a member.
    pub fn ensure_no_crash(&mut self) -> Result<()> {
        for index in self.all() {
            let node = &mut self.nodes[index];
            let exit = node.process.as_mut().and_then(|process| process.exit_status());
            if let Some(status) = exit.filter(|status| !(node.dismissed && status.success())) {
                node.process = None;
                self.dismiss(index);
                bail!("node {index} ended by itself, {status}:\n{}", self.nodes[index].spec.log_tail());
            }
        }
        Ok(())
    }

    /// Until every member's `/readyz` has answered 200.
    pub fn wait_ready(&mut self, limit: Duration) -> Result<()> {
        let mut waiting = self.members();
        self.wait_until(limit, |ring| {
            waiting.retain(|&node| !http::is_ready(ring.nodes[node].spec.endpoint.http));
            let Some(&node) = waiting.first() else { return Ok(()) };
            bail!("nodes {waiting:?} are not ready. Node {node} says:\n{}", ring.nodes[node].spec.log_tail())
        })
    }

    /// Until `ringkeep check` passes.
    pub fn wait_whole(&mut self, limit: Duration) -> Result<()> {
        self.wait_until(limit, |ring| ring.run(&["check", "--node", &ring.url(ring.any_member()?)]).map(drop))
    }

    /// Waits until no range has moved, or awaited a move, for as long as a former holder keeps its records.
    /// A copy to such a node would cost nothing.
    pub fn wait_at_rest(&mut self, limit: Duration) -> Result<()> {
        let (mut rosters, mut since) = (Vec::new(), Instant::now());
        self.wait_until(limit, |ring| {
            let held =
                ring.members().into_iter().map(|node| ring.status(node)).collect::<Result<Vec<_>>>()?;
            let seats = held.iter().flat_map(|status| &status.ranges).flat_map(|range| &range.members);
            let seats: Vec<_> = seats.map(|member| member.addr).collect();
            if seats != rosters {
                (rosters, since) = (seats, Instant::now());
            }
            ensure!(since.elapsed() > RECORDS_KEPT, "ranges are still moving");
            let check = ring.run(&["check", "--json", "--node", &ring.url(ring.any_member()?)])?;
            let awaiting =
                serde_json::from_str::<serde_json::Value>(&check)?["awaiting_better_place"].as_u64();
            ensure!(awaiting.unwrap_or(0) == 0, "ranges await a better place");
            Ok(())
        })
    }

    /// Polls until `test` passes. Gives its last error after `limit`, and fails at once if a node crashes.
    pub fn wait_until<T>(&mut self, limit: Duration, mut test: impl FnMut(&Ring) -> Result<T>) -> Result<T> {
        let start = Instant::now();
        loop {
            self.ensure_no_crash()?;
            match test(self) {
                Err(_) if start.elapsed() < limit => std::thread::sleep(POLL_EVERY),
                result => return result.with_context(|| format!("still so after {limit:?}")),
            }
        }
    }
}
