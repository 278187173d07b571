//! Nodes that come and go as volunteers' machines do.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Pareto};

use crate::clock::{self, Micros, SECOND};
use crate::ring::{Emulation, Ring};

/// Often enough to call [`Churn::tick`].
pub const TICK: Duration = Duration::from_millis(100);

const RETURN_SHARE: f64 = 0.8;
const NEW_ADDRESS_SHARE: f64 = 0.25;
const ABSENCE_MAX_SECONDS: f64 = 3600.0;
const REPLACEMENT_DELAY_MAX: Micros = 5 * SECOND;
/// A node's risk of leaving falls as one over its age plus this, which gives lives a heavy tail.
const YOUTH_SECONDS: f64 = 60.0;
const SLEEPER_SHARE: f64 = 0.3;
const DAY: Micros = 86_400 * SECOND;
const NIGHT: Micros = DAY / 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Style {
    None,
    /// 5% of nodes an hour vanish for good, and as many join.
    Steady,
    /// Ten times that. Most come back with their data. 1% of nodes are slow, and 1% of pairs can't talk.
    Rough,
    /// 5% an hour crash, and most come back in minutes. 30% of nodes also shut down for eight hours of each day.
    Nightly,
}

impl Style {
    fn share_per_hour(self) -> f64 {
        match self {
            Style::None => 0.0,
            Style::Steady | Style::Nightly => 0.05,
            Style::Rough => 0.5,
        }
    }

    /// If nodes come back. Absences are Pareto, so their median is twice this.
    fn absence_min_seconds(self) -> Option<f64> {
        match self {
            Style::None | Style::Steady => None,
            Style::Rough => Some(10.0),
            Style::Nightly => Some(150.0),
        }
    }

    /// Sets the slow nodes and the cut pairs that go with it.
    pub fn impair(self, emulation: &mut Emulation) {
        let percent = if self == Style::Rough { 1.0 } else { 0.0 };
        (emulation.slow_percent, emulation.slow_ms, emulation.cut_pair_percent) = (percent, 500.0, percent);
    }
}

enum Arrival {
    Newcomer { host: String },
    Return { node: usize, moved: bool },
}

pub struct Churn {
    pub style: Style,
    pub departures: usize,
    rng: Xoshiro256PlusPlus,
    ticked: Micros,
    /// Departures are a Poisson process: this is how many are expected before the next one comes.
    countdown: f64,
    arrivals: Vec<(Micros, Arrival)>,
    up_since: HashMap<usize, Micros>,
    /// When each node next shuts down for the night, if it is one that does.
    bedtimes: HashMap<usize, Option<Micros>>,
}

impl Churn {
    pub fn new(style: Style, seed: u64) -> Churn {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (countdown, ticked) = (rng.sample(Exp1), clock::now());
        let (arrivals, up_since, bedtimes) = Default::default();
        Churn { style, departures: 0, rng, ticked, countdown, arrivals, up_since, bedtimes }
    }

    /// Does what is due, and says what that was.
    pub fn tick(&mut self, ring: &mut Ring, now: Micros) -> Result<Vec<String>> {
        let hours = clock::seconds(now.saturating_sub(std::mem::replace(&mut self.ticked, now))) / 3600.0;
        self.countdown -= hours * self.style.share_per_hour() * ring.members().len() as f64;
        let mut events = Vec::new();
        while self.countdown < 0.0 {
            self.countdown += self.rng.sample::<f64, _>(Exp1);
            events.extend(self.depart(ring));
        }
        if self.style == Style::Nightly {
            events.extend(self.switch_off(ring, now));
        }
        for (_, arrival) in self.arrivals.extract_if(.., |(time, _)| *time <= now) {
            let (node, verb) = match arrival {
                Arrival::Newcomer { host } => (ring.add(&host)?, "join"),
                Arrival::Return { node, moved: false } => (ring.restart(node).map(|()| node)?, "return"),
                Arrival::Return { node, moved: true } => {
                    (ring.restart_at_new_address(node).map(|()| node)?, "move")
                }
            };
            self.up_since.insert(node, now);
            events.push(format!("{verb} {}", ring.nodes[node].spec.peer));
        }
        Ok(events)
    }

    /// Shuts down the nodes whose night has begun.
    fn switch_off(&mut self, ring: &mut Ring, now: Micros) -> Vec<String> {
        let mut events = Vec::new();
        for node in ring.members() {
            let draw = || self.rng.random_bool(SLEEPER_SHARE).then(|| now + self.rng.random_range(0..DAY));
            if let Some(bedtime) =
                self.bedtimes.entry(node).or_insert_with(draw).as_mut().filter(|at| **at <= now)
            {
                ring.terminate(node);
                self.arrivals.push((*bedtime + NIGHT, Arrival::Return { node, moved: false }));
                *bedtime += DAY;
                events.push(format!("stop {}", ring.nodes[node].spec.peer));
            }
        }
        events
    }

    /// Kills a node as of the last tick, and plans its return or its replacement.
    pub fn depart(&mut self, ring: &mut Ring) -> Option<String> {
        let (now, rough) = (self.ticked, self.style == Style::Rough);
        let members = ring.members();
        members.iter().for_each(|node| _ = self.up_since.entry(*node).or_insert(now));
        let risk = |node: &usize| {
            if rough { 1.0 / (clock::seconds(now - self.up_since[node]) + YOUTH_SECONDS) } else { 1.0 }
        };
        let node = *members.choose_weighted(&mut self.rng, risk).ok()?;
        ring.kill(node);
        self.departures += 1;
        let spec = &ring.nodes[node].spec;
        let absence_min = self.style.absence_min_seconds().filter(|_| self.rng.random_bool(RETURN_SHARE));
        self.arrivals.push(if let Some(least) = absence_min {
            let absence = self.rng.sample(Pareto::new(least, 1.0).ok()?).min(ABSENCE_MAX_SECONDS);
            let moved = self.rng.random_bool(NEW_ADDRESS_SHARE);
            (now + (absence * 1e6) as Micros, Arrival::Return { node, moved })
        } else {
            // The founder's folder holds the ring's authority key, so it stays.
            if spec.invite.is_some() {
                let _ = std::fs::remove_dir_all(&spec.data);
            }
            (
                now + self.rng.random_range(0..REPLACEMENT_DELAY_MAX),
                Arrival::Newcomer { host: spec.host.clone() },
            )
        });
        Some(format!("kill {}", spec.peer))
    }
}
