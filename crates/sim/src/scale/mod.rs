//! Thousands of nodes on a modelled internet, measured as their clients and their volunteers would see them.

mod blame;
mod churn;
mod feed;
mod fleet;
#[cfg(test)]
mod floors;
mod matrix;
mod ordeal;
mod positions;
mod progress;
mod relays;
mod report;
mod shard;
mod start;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use clap::{Args, ValueEnum, value_parser};
use ringkeep_core::{Id, Request, Response};
use ringkeep_wan::Wan;
use serde::Serialize;

use self::churn::Churner;
use self::fleet::Fleet;
pub use self::matrix::Matrix;
use self::ordeal::Trial;
pub use self::report::Report;
use self::report::{Hops, Recovery, Window};
use crate::network::REGIONS_MAX;
use crate::violation::demand;
use crate::{Checked, MS, Micros, SECOND, Violation, seconds};

/// The time that a router remembers an address.
const WINDOW: Micros = 30 * SECOND;
/// How long the end of a run waits for the ring to be right.
const MENDING_MAX: Micros = 120 * SECOND;
const LOOKUPS: usize = 2_000;
const LOOKUPS_AT_ONCE: usize = 50;
const HOST_CUT_SECONDS: u64 = 120;

#[derive(Args, Clone, Debug, Serialize)]
pub struct Options {
    #[arg(long, default_value_t = 1_000, value_parser = value_parser!(u32).range(8..=1_000_000))]
    pub nodes: u32,
    /// How long to measure
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=86_400))]
    pub seconds: u64,
    /// How long the load runs before that
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(..=86_400))]
    pub warm_up: u64,
    /// How long the load takes to rise, before the warm-up
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=86_400))]
    pub ramp: u64,
    #[arg(long, value_enum, default_value_t = Mix::Catalog)]
    pub workload: Mix,
    /// Requests a second, in all [default: 3.4 for each node]
    #[arg(long)]
    pub rate: Option<u32>,
    /// Let gets allow this age
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=86_400))]
    pub max_age: Option<u64>,
    /// The share of gets that allow it. The others are plain, and read the same keys
    #[arg(long, value_name = "SHARE", requires = "max_age", default_value_t = 1.0, value_parser = ringkeep_wan::parse_share)]
    pub aged_share: f64,
    /// Send all requests through this many gateways in the first region, with 1 Gbit/s each
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000))]
    pub gateways: u32,
    /// So many follow the change feed, through one more such gateway
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=8))]
    pub followers: u32,
    /// Spread popularity over this many keys, as the load tool does [default: 250 for each node]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1 << 40))]
    pub keys: Option<u64>,
    /// Records at the start [default: 50 for each node]
    #[arg(long, value_parser = value_parser!(u32).range(2..))]
    pub records: Option<u32>,
    #[arg(long, value_enum, default_value_t = Churn::Steady)]
    pub churn: Churn,
    /// Let rough churn's slow nodes and deaf pairs begin with the measured time, as under the load tool
    #[arg(long)]
    pub sudden: bool,
    /// Regions, their shares and their round trips, in the format of wan.json [default: that file]
    #[arg(long, value_name = "FILE", conflicts_with = "flat")]
    pub network: Option<PathBuf>,
    /// One round trip between all nodes and no loss, in place of wan.json
    #[arg(long, value_name = "MICROSECONDS", value_parser = value_parser!(u64).range(2..=10_000_000))]
    pub flat: Option<Micros>,
    /// Each node's uplink [default: the network's]
    #[arg(long, value_name = "MBIT/S", value_parser = value_parser!(u64).range(1..))]
    pub uplink: Option<u64>,
    /// The most peers in a node's table. With 0, every lookup goes by fingers
    #[arg(long, default_value_t = usize::MAX, hide_default_value = true)]
    pub table: usize,
    #[arg(long, default_value_t = 7, value_parser = value_parser!(u8).range(3..=7))]
    pub replicas: u8,
    /// The share of nodes whose port is closed
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = ringkeep_wan::parse_share)]
    pub hidden: f64,
    /// Let --kill take only nodes whose port is open
    #[arg(long)]
    pub kill_open: bool,
    /// Kill this many nodes at once, a third of the way through, and probe their ranges
    #[arg(long, default_value_t = 0)]
    pub kill: u32,
    /// What befalls the hottest key's members as the measured time begins
    #[arg(long, value_enum, group = "strikes", conflicts_with_all = ["cut", "cut_region"])]
    pub hottest: Option<Strike>,
    /// Faults that follow one another. The run fails if the ring is slow to get over one
    #[arg(long, value_enum, value_delimiter = ',', value_name = "FAULTS", group = "strikes")]
    #[arg(conflicts_with_all = ["seconds", "cut", "cut_for"])]
    pub ordeal: Vec<Trial>,
    /// How many of the hottest key's members are struck, from its orderer on
    #[arg(long, requires = "strikes", default_value_t = 1, value_parser = value_parser!(u8).range(1..=7))]
    pub hottest_members: u8,
    /// Puts a second to the hottest key, besides the workload's
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=10_000))]
    pub hottest_puts: u32,
    /// Join this many nodes through one seed, spread over the measured time
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub storm: u32,
    /// Spread those joins over only so much of it
    #[arg(long, value_name = "SECONDS", requires = "storm", value_parser = value_parser!(u64).range(1..=86_400))]
    pub storm_for: Option<u64>,
    /// Spread the nodes over this many hosts [default: a host for each node]
    #[arg(long, value_parser = value_parser!(u32).range(8..=1_000))]
    pub hosts: Option<u32>,
    /// As on rented machines: put all of a host's nodes in one region, and let their start take no work
    #[arg(long, requires = "hosts")]
    pub regional_hosts: bool,
    /// The cores that each host's nodes share [default: work takes no time]
    #[arg(long, requires = "hosts", value_parser = value_parser!(u64).range(1..=64))]
    pub cores: Option<u64>,
    /// So many of the hosts have cores of half the speed
    #[arg(long, requires = "cores", default_value_t = 0)]
    pub weak_hosts: u32,
    /// So many of the hosts stand still for a third of the time, 60 ms at once on average. Their own clients are left out
    #[arg(long, requires = "cores", default_value_t = 0)]
    pub stalling_hosts: u32,
    /// Cut this many hosts off from the rest as the measured time begins. Their own clients are left out
    #[arg(long, requires = "hosts", default_value_t = 0)]
    pub cut: u32,
    /// Cut these regions off together as the measured time begins. Their own clients are left out
    #[arg(long, value_name = "NAME", value_delimiter = ',', conflicts_with = "cut")]
    pub cut_region: Vec<String>,
    /// How long a cut lasts [default: 120 for hosts, and all of the measured time for regions]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=86_400))]
    pub cut_for: Option<u64>,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Print a line to stderr for each simulated second
    #[arg(long)]
    #[serde(skip)]
    pub progress: bool,
    /// Print the messages of the node whose ID starts with these eight digits
    #[arg(long, value_name = "ID", value_parser = |hex: &str| u32::from_str_radix(hex, 16))]
    #[serde(skip)]
    pub trace: Option<u32>,
}

impl Options {
    /// `None` if the cut lasts until the last measured request has been answered.
    fn cut_length(&self) -> Option<Micros> {
        let seconds = self.cut_for.or((self.cut > 0).then_some(HOST_CUT_SECONDS))?;
        Some(seconds.min(self.seconds) * SECOND)
    }

    fn cut_regions(&self, wan: &Wan) -> Checked<Vec<usize>> {
        let number = |name: &String| {
            wan.region_named(name).ok_or_else(|| {
                Violation::new(
                    "--cut-region is unknown",
                    format!("{name} is not one of {}", wan.regions.join(", ")),
                )
            })
        };
        self.cut_region.iter().map(number).collect()
    }
}

fn read_network(path: Option<&Path>) -> Checked<Wan> {
    let wan = path.map_or_else(|| Ok(Wan::assumed()), Wan::read);
    let wan = wan.map_err(|error| Violation::new("--network is unusable", error.to_string()))?;
    demand!(wan.share.len() <= REGIONS_MAX, "--network is unusable", "it has over {REGIONS_MAX} regions");
    Ok(wan)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Mix {
    /// No requests
    Idle,
    /// 60 gets to 8 writes, with Zipf 0.99 gets
    Catalog,
    /// The keys that are read most are also written most
    Contended,
    /// Nearly a fifth of the gets go to one key
    Flash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Churn {
    None,
    /// 5% of nodes an hour vanish for good, and as many join
    Steady,
    /// Ten times that, and most come back. 1% of nodes are slow by 500 ms, and 1% of pairs can't talk
    Rough,
    /// 5% an hour crash, and most come back in minutes. 30% of nodes also shut down for eight hours of each day
    Nightly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Strike {
    Die,
    /// They crash, and are back in 200 ms
    Restart,
    Leave,
    /// New nodes join just after the key
    Displaced,
    /// Their uplinks fall to 1 Mbit/s
    Throttled,
}

/// The result depends on the options alone, and not on the number of threads.
pub fn measure(options: &Options) -> Checked<Report> {
    demand!(options.kill < options.nodes / 2, "--kill is too large", "it must be under half of --nodes");
    let open = f64::from(options.nodes) * (1.0 - options.hidden);
    demand!(options.hidden <= 0.8, "--hidden is too large", "relays have room for a share of at most 0.8");
    let spares_half = !options.kill_open || f64::from(options.kill) < open / 2.0;
    demand!(spares_half, "--kill is too large", "it must be under half of the open nodes");
    let is_minority = options.cut == 0 || options.hosts.is_some_and(|hosts| options.cut <= hosts / 2);
    demand!(is_minority, "--cut is too large", "it must be at most half of --hosts");
    let is_ordeal = !options.ordeal.is_empty();
    let seconds = if is_ordeal { ordeal::length(options) / SECOND } else { options.seconds };
    let options = &Options { seconds, ..options.clone() };
    let mut wan = read_network(options.network.as_deref())?;
    options.uplink.into_iter().for_each(|mbit_s| wan.set_uplink(mbit_s as f64));
    let mut cut_regions = options.cut_regions(&wan)?;
    cut_regions.retain(|_| !is_ordeal);
    let mut fleet = start::converged(options, &Arc::new(wan));
    let ages = options.max_age.map(|it| (std::time::Duration::from_secs(it), options.aged_share));
    fleet.shards.iter_mut().for_each(|shard| shard.ages = ages);
    // Rented machines start their nodes in turn. At one instant, crowded ones would stay behind for the whole run.
    let rented = fleet.shards.iter_mut().filter(|_| options.regional_hosts);
    let hosts = Vec::from_iter(rented.map(|shard| shard.world.processors.take()));
    fleet.set_troubles(!options.sudden);
    fleet.run_for(3 * SECOND)?;
    fleet.start_followers(options.followers)?;
    fleet.open_gateways(options.gateways)?;
    let (began, length) = (fleet.now() + (options.ramp + options.warm_up) * SECOND, options.seconds * SECOND);
    let mut churner = Churner::new(options, &mut fleet, began, cut_regions);
    for second in 0..options.ramp {
        fleet.set_load(options, (second + 1) as f64 / options.ramp as f64);
        let until = fleet.now() + SECOND;
        churner.run_until(&mut fleet, until)?;
    }
    fleet.shards.iter_mut().zip(hosts).for_each(|(shard, host)| shard.world.processors = host);
    fleet.set_load(options, 1.0);
    churner.run_until(&mut fleet, began)?;
    fleet.set_troubles(true);
    let before = fleet.totals();
    let (mut windows, mut stages) = (Vec::new(), Vec::new());
    while fleet.now() < began + length {
        let window = Window::open(&mut fleet);
        if is_ordeal {
            stages = ordeal::run(options, &mut fleet, &mut churner)?;
        } else {
            let until = (fleet.now() + WINDOW).min(began + length);
            churner.run_until(&mut fleet, until)?;
        }
        windows.push(window.close(&mut fleet));
    }
    let roster_changes = fleet.totals().roster_changes - before.roster_changes;
    let news_bytes = fleet.news_bytes() - churner.news_bytes_before_healing;
    fleet.set_load(options, 0.0);
    if !options.cut_region.is_empty() {
        fleet.drain()?;
        fleet.set_cut(0, &[]);
    }
    fleet.set_troubles(false);
    let recovery = mend(&mut fleet)?;
    let hops = count_hops(&mut fleet)?;
    let followers = fleet.stop_followers()?;
    let history = fleet.finish()?;
    let kill = churner.kill.as_ref();
    let mut report = Report::new(options, &history, began, &windows, &stages, kill, news_bytes);
    report.feed = (options.followers > 0).then(|| feed::judge(&followers, &history, began));
    report.conclude(&history, roster_changes, churner.counts, recovery, hops);
    Ok(report)
}

fn mend(fleet: &mut Fleet) -> Checked<Recovery> {
    let (ended, mut recovery) = (fleet.now(), Recovery::default());
    loop {
        let (audit, waited) = (fleet.audit(), fleet.now() - ended);
        let verdict = audit.check_ring().and_then(|()| {
            recovery.ring_right_after_s.get_or_insert(seconds(waited));
            audit.check_placement()
        });
        if verdict.is_ok() || waited >= MENDING_MAX {
            recovery.replicas_right_after_s = verdict.is_ok().then_some(seconds(waited));
            recovery.fault = verdict.err().map(|violation| violation.to_string());
            return Ok(recovery);
        }
        fleet.run_for(SECOND)?;
    }
}

fn count_hops(fleet: &mut Fleet) -> Checked<Hops> {
    let audit = fleet.audit();
    for asked in 1..=LOOKUPS {
        let (entry, id) = (fleet.random_node(), Id(fleet.rng.u128(..)));
        fleet.shards[entry.shard].ask(entry.machine, Request::Locate { id, by_fingers: true });
        if asked % LOOKUPS_AT_ONCE == 0 {
            fleet.run_for(10 * MS)?;
        }
    }
    fleet.drain()?;
    let mut hops = Hops { log2_nodes: (audit.nodes.len() as f64).log2(), ..Hops::default() };
    for (request, answer) in fleet.shards.iter_mut().flat_map(|shard| shard.answered.drain(..)) {
        match (request, answer) {
            (Request::Locate { id, .. }, Ok(Response::Located(at)))
                if at.owner.id() == audit.successor(id) =>
            {
                hops.right += 1;
                hops.mean += f64::from(at.hops);
                hops.max = hops.max.max(at.hops);
            }
            (_, Ok(_)) => hops.wrong += 1,
            (_, Err(_)) => hops.failed += 1,
        }
    }
    hops.mean /= f64::from(hops.right.max(1));
    Ok(hops)
}
