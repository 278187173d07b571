//! One scenario's ring, the load on it, and the record of what was done to it.

mod faults;
mod observe;
mod traffic;
mod verdict;
mod website;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write as _};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use ringkeep_load::clock::{self, Micros};
use ringkeep_load::load::Reasons;
use ringkeep_load::ring::{Emulation, Wan};
use ringkeep_load::{Dataset, History, Load, NodeSpec, Ring, RingOptions};

use crate::audit::{Service, Timeline};
pub use observe::HEALING;
pub use verdict::Figures;

const PRELOADED_KEYS: u64 = 2000;
/// Seven replicas, and two nodes to take a lost one's place.
const INTERNET_NODES_MIN: usize = 9;

/// Where and how a scenario runs.
#[derive(Clone)]
pub struct Site {
    pub binary: PathBuf,
    pub previous: Option<PathBuf>,
    /// The latest of the earlier releases that were given.
    pub last_release: Option<PathBuf>,
    pub dir: PathBuf,
    pub base_port: u16,
    pub short: bool,
    pub is_on_internet: bool,
    pub has_website: bool,
}

/// Nodes are named by their numbers in [`Ring::nodes`].
pub struct Trial {
    pub ring: Ring,
    /// The program under test. New nodes run the one in the ring's options.
    pub binary: PathBuf,
    /// See [`Site::last_release`].
    pub last_release: Option<PathBuf>,
    /// A release that the ring no longer allows to hold ranges.
    pub barred_binary: Option<PathBuf>,
    pub short: bool,
    pub is_on_internet: bool,
    has_website: bool,
    website: Option<website::Website>,
    pub history: History,
    reasons: Reasons,
    loads: Vec<Load>,
    timeline: Timeline,
    started: Micros,
    diary: String,
    /// Each node's count of roster changes when it was last read.
    counts: BTreeMap<usize, u64>,
    /// Nodes that were ready when the ring last healed, and have not been stopped or started since.
    proven_ready: BTreeSet<usize>,
    /// Those of them that then said otherwise, and so turned the load away.
    shirkers: BTreeSet<usize>,
    /// A lower bound, since a node's count goes with its process.
    pub range_moves: u64,
    slowest_healing: Duration,
    /// Whether its traffic has gets that allow an age too.
    pub allows_ages: bool,
}

impl Trial {
    /// Starts the founder, node 0.
    pub fn found(site: &Site, binary: &Path, replicas: u8) -> Result<Trial> {
        let wan = site.is_on_internet.then(Wan::assumed);
        let options = RingOptions {
            replicas,
            base_port: site.base_port,
            emulation: Some(Emulation { wan, watch: true, ..Emulation::default() }),
            ..RingOptions::new(binary, &site.dir)
        };
        let started = clock::now();
        Ok(Trial {
            ring: Ring::found(options, "host0")?,
            binary: site.binary.clone(),
            last_release: site.last_release.clone(),
            barred_binary: None,
            short: site.short,
            is_on_internet: site.is_on_internet,
            has_website: site.has_website,
            website: None,
            allows_ages: false,
            history: History::new(Dataset::new(rand::random::<u32>().into(), PRELOADED_KEYS)),
            reasons: Reasons::default(),
            loads: Vec::new(),
            timeline: Timeline {
                services: vec![(started, Service::Flawless)],
                // An orderer of 0.4.1 can't tell whether it has applied a write.
                is_strict: !site.short && site.previous.is_none(),
                ..Timeline::default()
            },
            started,
            diary: String::new(),
            counts: BTreeMap::new(),
            proven_ready: BTreeSet::new(),
            shirkers: BTreeSet::new(),
            range_moves: 0,
            slowest_healing: Duration::ZERO,
        })
    }

    /// Grows the ring to this many nodes, each on a host of its own, loads it and starts the traffic.
    pub fn begin(&mut self, nodes: usize) -> Result<()> {
        let nodes = if self.is_on_internet { nodes.max(INTERNET_NODES_MIN) } else { nodes };
        while self.members().len() < nodes {
            self.join()?;
        }
        self.ring.wait_ready(HEALING)?;
        self.await_healed()?;
        self.preload()?;
        if self.has_website {
            self.open_website()?;
        }
        self.start_traffic();
        self.run_for(2);
        self.await_lanes()
    }

    pub fn members(&self) -> Vec<usize> {
        self.ring.members()
    }

    pub fn all_but(&self, nodes: &[usize]) -> Vec<usize> {
        self.members().into_iter().filter(|node| !nodes.contains(node)).collect()
    }

    pub fn spec(&mut self, node: usize) -> &mut NodeSpec {
        &mut self.ring.nodes[node].spec
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.ring.options.dir.join(name)
    }

    /// The first of two sizes in the short form, and the second in the full suite.
    pub fn scaled<T>(&self, short: T, full: T) -> T {
        if self.short { short } else { full }
    }

    pub fn expect(&mut self, service: Service) {
        self.timeline.services.push((clock::now(), service));
    }

    /// For the whole run.
    pub fn forbid_unknown_outcomes(&mut self) {
        self.timeline.is_strict = true;
    }

    pub fn run_for(&mut self, seconds: u64) {
        let end = Instant::now() + Duration::from_secs(seconds);
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            std::thread::sleep(left.min(Duration::from_secs(1)));
            self.note_shirkers();
        }
    }

    /// A line for the report of a failure.
    pub fn note(&mut self, what: impl Display) {
        let _ = writeln!(self.diary, "{:8.2} {what}", self.age(clock::now()));
    }

    fn age(&self, time: Micros) -> f64 {
        clock::seconds(time.saturating_sub(self.started))
    }
}
