//! Promises 7 and 8, judged from every node's `status` and `locate`.
//!
//! The shapes and the placement rule are written out here, and not taken from the product, so that a
//! mistake there can't excuse itself.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::Deserialize;
use sha2::{Digest, Sha256};

/// Nodes that are far apart choose a range's holders among so many of the next hosts.
const CANDIDATES_MAX: usize = 16;

/// Lower-case hex of one width, so it sorts as text.
pub type Id = String;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Peer {
    pub id: Id,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Status {
    pub id: Id,
    pub host: String,
    pub ready: bool,
    pub relays: Option<Vec<std::net::SocketAddr>>,
    pub predecessor: Option<Peer>,
    pub successors: Vec<Peer>,
    pub ranges: Vec<Range>,
    pub problems: Vec<String>,
    pub has_set_aside: bool,
    pub counters: Counters,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Range {
    pub start: Id,
    pub end: Id,
    pub keys: u64,
    pub tombstones: u64,
    pub bytes: u64,
    pub digest: String,
    pub settled: bool,
    /// Whether this node orders its writes.
    pub owning: bool,
    pub phase: String,
    pub members: Vec<Peer>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Counters {
    pub roster_changes: u64,
    pub claims: u64,
    pub copied_bytes_received: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Location {
    pub key_id: Id,
    pub owner: Peer,
    pub replicas: Vec<Peer>,
    pub hops: u32,
}

#[derive(Deserialize)]
pub struct Check {
    pub awaiting_better_place: u64,
}

pub fn id_of_key(key: &str) -> Id {
    format!("{:032x}", u128::from_be_bytes(*Sha256::digest(key).first_chunk().expect("16 of 32 bytes")))
}

/// Whether `id` lies after `start`, up to and including `end`.
pub fn is_within(id: &str, start: &str, end: &str) -> bool {
    if start < end { start < id && id <= end } else { start < id || id <= end }
}

pub fn short(id: &str) -> &str {
    id.get(..8).unwrap_or(id)
}

/// What every live node said of itself, in ring order.
pub struct Survey {
    pub nodes: Vec<Status>,
    replicas: usize,
    /// How many of the next hosts may hold a range.
    reach: usize,
    /// They bound ranges, but are to hold none.
    passed_over: Vec<Id>,
}

impl Survey {
    pub fn new(mut nodes: Vec<Status>, replicas: usize) -> Survey {
        nodes.sort_by(|a, b| a.id.cmp(&b.id));
        Survey { nodes, replicas, reach: replicas, passed_over: Vec::new() }
    }

    pub fn across_an_internet(self) -> Survey {
        Survey { reach: CANDIDATES_MAX.min(3 * self.replicas - 1), ..self }
    }

    pub fn passing_over(self, passed_over: Vec<Id>) -> Survey {
        Survey { passed_over, ..self }
    }

    /// Adds a node whose disk has failed.
    pub fn with_passed_over(mut self, id: Id) -> Survey {
        self.nodes.push(Status { id: id.clone(), ..Status::default() });
        self.passed_over.push(id);
        Survey { passed_over: self.passed_over, reach: self.reach, ..Survey::new(self.nodes, self.replicas) }
    }

    fn at(&self, position: usize) -> &Status {
        &self.nodes[position % self.nodes.len()]
    }

    /// The ID at which the range of the node `owner` starts.
    pub fn start_of(&self, owner: &str) -> &Id {
        &self.at(self.nodes.partition_point(|node| *node.id < *owner) + self.nodes.len() - 1).id
    }

    /// The clockwise successor of `id`, then the next successors on distinct hosts.
    fn candidates(&self, id: &str) -> Vec<&Status> {
        let first = self.nodes.partition_point(|node| *node.id < *id);
        let mut hosts = BTreeSet::new();
        let successors = (first..first + self.nodes.len()).map(|position| self.at(position));
        let able = successors.filter(|node| !self.passed_over.contains(&node.id));
        able.filter(|node| hosts.insert(&node.host)).take(self.reach).collect()
    }

    /// They must be the successor and other candidates, R in all if there are as many.
    fn check_holders(&self, id: &str, holders: &BTreeSet<&str>, what: &str) -> Result<()> {
        let candidates: Vec<_> = self.candidates(id).iter().map(|node| short(&node.id)).collect();
        let count = self.replicas.min(candidates.len());
        ensure!(
            holders.len() == count
                && holders.contains(candidates[0])
                && holders.iter().all(|holder| candidates.contains(holder)),
            "{what} {holders:?}, not {count} of {candidates:?} with the first"
        );
        Ok(())
    }

    pub fn holders(&self, id: &str) -> Vec<&Status> {
        let holds = |node: &&Status| node.ranges.iter().any(|range| is_within(id, &range.start, &range.end));
        self.nodes.iter().filter(holds).collect()
    }

    pub fn check_one_ring(&self) -> Result<()> {
        for (position, node) in self.nodes.iter().enumerate() {
            let neighbours = [
                ("successor", node.successors.first(), &self.at(position + 1).id),
                ("predecessor", node.predecessor.as_ref(), self.start_of(&node.id)),
            ];
            for (role, named, actual) in neighbours {
                let named = named.map_or("nobody", |peer| &peer.id);
                ensure!(
                    named == actual,
                    "{}'s {role} is {}, not {}",
                    short(&node.id),
                    short(named),
                    short(actual)
                );
            }
        }
        Ok(())
    }

    pub fn check_location(&self, location: &Location) -> Result<()> {
        let successor = short(&self.at(self.nodes.partition_point(|node| node.id < location.key_id)).id);
        let named = location.replicas.iter().map(|peer| short(&peer.id)).collect();
        let (key, owner) = (short(&location.key_id), short(&location.owner.id));
        ensure!(owner == successor, "{key} was routed to {owner}, not {successor}");
        self.check_holders(&location.key_id, &named, &format!("{key}'s replicas were named as"))
    }

    fn copies(&self) -> BTreeMap<(&Id, &Id), Vec<(&Status, &Range)>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for node in &self.nodes {
            for range in &node.ranges {
                copies.entry((&range.start, &range.end)).or_default().push((node, range));
            }
        }
        copies
    }

    /// They tile a node's range. Across an internet its parts reach a better place apart, so each is judged alone.
    fn pieces_of<'a>(&'a self, owner: &'a Status) -> Vec<(&'a Id, &'a Id)> {
        let (mut start, mut pieces) = (self.start_of(&owner.id), Vec::new());
        while self.reach > self.replicas
            && let Some(Range { end, .. }) = owner.ranges.iter().find(|range| range.start == *start)
            && *end != owner.id
            && is_within(end, start, &owner.id)
        {
            pieces.push((std::mem::replace(&mut start, end), end));
        }
        pieces.push((start, &owner.id));
        pieces
    }

    /// Every range is settled on its rightful holders, one of which orders it, and is nowhere else.
    pub fn check_placement(&self) -> Result<()> {
        let mut copies = self.copies();
        for (start, end) in self.nodes.iter().flat_map(|owner| self.pieces_of(owner)) {
            let name = format!("range {}..{}", short(start), short(end));
            let held = copies.remove(&(start, end)).unwrap_or_default();
            let holders: BTreeSet<_> = held.iter().map(|(node, _)| short(&node.id)).collect();
            self.check_holders(end, &holders, &format!("{name} is on"))?;
            for (node, range) in &held {
                ensure!(range.settled, "{name} is not settled on {}: {}", short(&node.id), range.phase);
            }
            let orderers = held.iter().filter(|(_, range)| range.owning).count();
            ensure!(orderers == 1, "{name} has {orderers} orderers");
        }
        for ((start, end), held) in copies {
            ensure!(
                held.is_empty(),
                "{} holds {}..{}, nobody's range",
                short(&held[0].0.id),
                short(start),
                short(end)
            );
        }
        Ok(())
    }

    /// Only holds while no write is in flight.
    pub fn check_digests(&self) -> Result<()> {
        for ((start, end), held) in self.copies() {
            let states: BTreeSet<_> = held.iter().map(|(_, range)| (range.keys, &range.digest)).collect();
            ensure!(states.len() == 1, "copies of {}..{} differ: {states:?}", short(start), short(end));
        }
        Ok(())
    }

    /// Live records, each counted once.
    pub fn keys(&self) -> u64 {
        self.copies().values().map(|held| held[0].1.keys).sum()
    }

    pub fn tombstones(&self) -> u64 {
        self.nodes.iter().flat_map(|node| &node.ranges).map(|range| range.tombstones).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(start: &str, end: &str) -> Range {
        Range { start: start.into(), end: end.into(), settled: true, ..Range::default() }
    }

    fn ordered(start: &str, end: &str) -> Range {
        Range { owning: true, ..range(start, end) }
    }

    /// Nodes 2 and 4 share a host, so with R = 2 the range of 2 passes over 4.
    fn healthy() -> Survey {
        let node = |before: &str, id: &str, after: &str, host: &str, ranges| Status {
            id: id.into(),
            host: host.into(),
            predecessor: Some(Peer { id: before.into() }),
            successors: vec![Peer { id: after.into() }],
            ranges,
            ..Status::default()
        };
        let nodes = vec![
            node("6", "2", "4", "a", vec![ordered("6", "2"), ordered("4", "6")]),
            node("2", "4", "6", "a", vec![ordered("2", "4")]),
            node("4", "6", "2", "b", vec![range("6", "2"), range("2", "4"), range("4", "6")]),
        ];
        Survey::new(nodes, 2)
    }

    fn judge(survey: &Survey) -> Result<()> {
        survey.check_one_ring().and(survey.check_placement()).and(survey.check_digests())
    }

    #[test]
    fn only_across_an_internet_may_a_range_pass_over_hosts_and_never_its_successor() {
        let node = |id: char| Status { id: id.into(), host: id.into(), ..Status::default() };
        let survey = || Survey::new(('1'..='9').map(node).collect(), 3);
        let allows =
            |survey: Survey, ids: &str| survey.check_holders("1", &ids.split(' ').collect(), "").is_ok();
        assert!(allows(survey(), "1 2 3") && !allows(survey(), "1 2 4"));
        assert!(allows(survey().across_an_internet(), "1 4 8"));
        for wrong in ["2 3 4", "1 4 9", "1 2", "1 2 3 4"] {
            assert!(!allows(survey().across_an_internet(), wrong), "{wrong}");
        }
    }

    #[test]
    fn only_across_an_internet_may_a_range_be_in_pieces_and_each_needs_all_its_copies() {
        let in_pieces = |pieces: &[Range]| {
            let mut survey = healthy();
            survey.nodes[0].ranges.splice(..1, [ordered("6", "f"), ordered("f", "2")]);
            survey.nodes[2].ranges.splice(..1, pieces.to_vec());
            survey
        };
        let both = [range("6", "f"), range("f", "2")];
        assert!(judge(&in_pieces(&both)).is_err());
        judge(&in_pieces(&both).across_an_internet()).unwrap();
        for wrong in [&both[..1], &both[1..], &[range("6", "2")]] {
            assert!(judge(&in_pieces(wrong).across_an_internet()).is_err());
        }
    }

    #[test]
    fn each_flaw_is_named() {
        judge(&healthy()).unwrap();
        type Spoil = fn(&mut [Status]);
        let flaws: [(&str, Spoil); 9] = [
            ("successor", |nodes| nodes[0].successors[0].id = "6".into()),
            ("predecessor", |nodes| nodes[1].predecessor = None),
            ("is on", |nodes| nodes[1].ranges.clear()),
            ("is on", |nodes| nodes[1].ranges.push(range("6", "2"))),
            ("nobody's range", |nodes| nodes[1].ranges.push(range("6", "1"))),
            ("not settled", |nodes| nodes[2].ranges[0].settled = false),
            ("0 orderers", |nodes| nodes[1].ranges[0].owning = false),
            ("2 orderers", |nodes| nodes[2].ranges[0].owning = true),
            ("differ", |nodes| nodes[2].ranges[1].digest = "other".into()),
        ];
        for (complaint, spoil) in flaws {
            let mut survey = healthy();
            spoil(&mut survey.nodes);
            let error = judge(&survey).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
