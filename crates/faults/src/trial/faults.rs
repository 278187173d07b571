//! What can be done to a ring. Each deed goes on the timeline.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::clock::{self, Micros};
use ringkeep_load::ring::{Signal, Wan};

use super::{HEALING, Trial};
use crate::audit::Service;
use crate::system::copy_folder;

/// Long enough for every node to have read the emulation file.
const EMULATION_LAG: Duration = Duration::from_millis(250);

impl Trial {
    /// From now on, writes that were bound for a silent orderer may end with an unknown outcome.
    pub fn fault(&mut self, what: impl Display) {
        if matches!(self.timeline.services.last(), Some((_, Service::Flawless))) {
            self.expect(Service::Available);
        }
        self.timeline.faults.push(clock::now());
        self.note(what);
    }

    /// A node on a new host, not yet started.
    pub fn create(&mut self) -> Result<usize> {
        self.ring.create(&format!("host{}", self.ring.nodes.len()))
    }

    pub fn join(&mut self) -> Result<usize> {
        let node = self.create()?;
        self.start(node).map(|()| node)
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        let peer = self.spec(node).peer;
        self.note(format!("start {node} at {peer}"));
        self.counts.remove(&node);
        self.proven_ready.remove(&node);
        self.ring.restart(node)?;
        self.spare_if_barred(node);
        Ok(())
    }

    /// A barred release is about to be shut out, so the load goes elsewhere.
    pub fn spare_if_barred(&self, node: usize) {
        let spec = &self.ring.nodes[node].spec;
        if self.barred_binary.as_ref() == Some(&spec.binary) {
            self.ring.targets().remove(spec.endpoint);
        }
    }

    pub fn leave(&mut self, nodes: &[usize]) -> Result<()> {
        self.hand_over(nodes)?;
        nodes.iter().try_for_each(|&node| self.await_clean_exit(node))
    }

    /// Has the nodes leave, and waits only until they hold nothing. They linger for a while after that.
    pub fn hand_over(&mut self, nodes: &[usize]) -> Result<()> {
        self.note(format!("{nodes:?} leave"));
        nodes.iter().try_for_each(|&node| self.ring.leave(node))?;
        self.within(HEALING, "the leavers hold nothing", |trial| {
            let holders =
                nodes.iter().filter(|&&node| trial.status(node).is_ok_and(|it| !it.ranges.is_empty()));
            let holders: Vec<_> = holders.collect();
            ensure!(holders.is_empty(), "{holders:?} still hold ranges");
            Ok(())
        })
    }

    /// SIGTERM.
    pub fn stop(&mut self, node: usize) -> Result<()> {
        self.fault(format!("stop {node}"));
        self.begin_silence(node);
        self.ring.terminate(node);
        self.await_clean_exit(node)?;
        self.end_silence(node);
        Ok(())
    }

    pub fn await_clean_exit(&mut self, node: usize) -> Result<()> {
        let status = self.await_exit(node, 2 * HEALING)?;
        ensure!(status.success(), "node {node} ended with {status}:\n{}", self.spec(node).log_tail());
        Ok(())
    }

    pub fn await_exit(&mut self, node: usize, limit: Duration) -> Result<ExitStatus> {
        let status = self.ring.wait_exit(node, limit)?;
        self.ring.kill(node);
        self.note(format!("{node} exited"));
        Ok(status)
    }

    pub fn kill(&mut self, nodes: &[usize]) {
        self.fault(format!("kill {nodes:?}"));
        // A request may fail with the node, and be recorded only after the node is back.
        nodes.iter().for_each(|&node| self.begin_silence(node));
        self.ring.kill_all(nodes);
        nodes.iter().for_each(|&node| self.end_silence(node));
    }

    /// A process that waits for a frozen disk dies only once `release` lets it go on.
    pub fn kill_while_stuck(&mut self, nodes: &[usize], release: impl FnOnce() -> Result<()>) -> Result<()> {
        for &node in nodes {
            self.begin_silence(node);
            self.ring.nodes[node].process.iter_mut().for_each(|process| process.signal(Signal::KILL));
        }
        release().map(|()| self.kill(nodes))
    }

    pub fn pause(&mut self, node: usize) {
        self.fault(format!("pause {node}"));
        self.begin_silence(node);
        self.ring.pause(node);
    }

    pub fn resume(&mut self, node: usize) {
        self.fault(format!("resume {node}"));
        self.ring.resume(node);
        self.timeline.wakings.push((self.port(node), clock::now()));
        self.end_silence(node);
    }

    /// The node owes no answers until [`Trial::end_silence`].
    pub fn begin_silence(&mut self, node: usize) {
        self.proven_ready.remove(&node);
        let port = self.port(node);
        self.timeline.silences.push((port, clock::now()..Micros::MAX));
    }

    pub fn end_silence(&mut self, node: usize) {
        let port = self.port(node);
        for (_, time) in self.timeline.silences.iter_mut().filter(|(silent, _)| *silent == port) {
            time.end = time.end.min(clock::now());
        }
    }

    /// How records name this entry node.
    pub fn port(&self, node: usize) -> u16 {
        self.ring.nodes[node].spec.endpoint.http.port()
    }

    /// Requests must succeed, unless they enter through these nodes.
    pub fn expect_available_except_through(&mut self, nodes: &[usize]) {
        let ports: Vec<u16> = nodes.iter().map(|&node| self.port(node)).collect();
        self.expect(Service::AvailableTo(Box::new(move |record| !ports.contains(&record.entry))));
    }

    pub fn cut_one_way(&mut self, from: &[usize], to: &[usize]) -> Result<()> {
        self.fault(format!("cut {from:?} to {to:?}"));
        self.ring.cut(from, to)
    }

    pub fn cut(&mut self, side: &[usize], other: &[usize]) -> Result<()> {
        self.cut_one_way(side, other)?;
        self.cut_one_way(other, side)?;
        std::thread::sleep(EMULATION_LAG);
        Ok(())
    }

    pub fn isolate(&mut self, nodes: &[usize]) -> Result<()> {
        self.cut(nodes, &self.all_but(nodes))
    }

    pub fn mend_cuts(&mut self) -> Result<()> {
        self.fault("mend every cut");
        self.ring.heal()
    }

    /// Gives every pair of nodes this round trip, and every node this uplink (0 for no cap). An internet stays as it is.
    pub fn set_network(&mut self, round_trip_ms: f64, uplink_mbit_s: f64) -> Result<()> {
        if self.is_on_internet {
            return Ok(());
        }
        let (share, round_trip_ms) = (vec![1.0], vec![vec![round_trip_ms]]);
        let wan = Wan { regions: vec!["all".into()], share, round_trip_ms, uplink_mbit_s, ..Wan::default() };
        self.ring.emulate(|emulation| emulation.wan = Some(wan))
    }

    /// A copy of the node's folder at one instant, as a file system's snapshot would be.
    pub fn snapshot(&mut self, node: usize) -> Result<PathBuf> {
        self.fault(format!("snapshot {node}"));
        let copy = self.path(&format!("node{node}-at-{}", clock::now()));
        let node = &mut self.ring.nodes[node];
        node.process.iter_mut().for_each(|process| process.signal(Signal::STOP));
        // Its threads take a moment to stop.
        std::thread::sleep(Duration::from_millis(50));
        let copied = copy_folder(&node.spec.data, &copy);
        node.process.iter_mut().for_each(|process| process.signal(Signal::CONT));
        copied.map(|()| copy)
    }

    /// Kills the node, and puts its folder back as it was.
    pub fn restore(&mut self, node: usize, snapshot: &Path) -> Result<()> {
        self.kill(&[node]);
        self.note(format!("restore {node} from its snapshot"));
        copy_folder(snapshot, &self.spec(node).data)
    }
}
