//! One seed's story: a ring forms, suffers, heals, and is judged.

use std::cell::Cell;
use std::ops::Add;
use std::panic::{self, AssertUnwindSafe};

use ringkeep_core::wire::Lie;
use ringkeep_core::{Modes, Node};

use crate::faults::{Faults, draw_place};
use crate::report::{describe_internals, describe_nodes};
use crate::{Checked, FaultKind, MS, Micros, Plan, Plights, Ring, SECOND, Twist, Violation, pick};

const WATCHED_KEYS: usize = 16;

#[derive(Clone, Debug)]
pub struct Options {
    /// A seed draws its mix from these.
    pub faults: Vec<FaultKind>,
    /// So much of the promised time to heal must be left over. It shows the near misses, which are far more common.
    pub margin: Micros,
    /// In place of the share of hidden nodes that a seed draws.
    pub hidden_share: Option<f64>,
    pub twist: Option<Twist>,
    pub trace_from: Option<Micros>,
    /// Whether a failure comes with the state of every node.
    pub describes: bool,
    /// Whether that includes their claims and misgivings.
    pub dumps: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            faults: FaultKind::all().to_vec(),
            margin: 0,
            hidden_share: None,
            twist: None,
            trace_from: None,
            describes: false,
            dumps: false,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub simulated: Micros,
    /// From the end of faults until promises 7 and 8 held.
    pub healing: Micros,
    pub events: u64,
    pub packets: u64,
    pub requests: u64,
    pub failed_requests: u64,
    pub faults: u64,
    pub roster_changes: u64,
    pub claims: u64,
    /// Runs in which an operator had to recover a range.
    pub recoveries: u64,
    /// Runs in which an operator had to give nodes a new seed.
    pub introductions: u64,
    pub modes: Modes,
    pub plights: Plights,
}

impl Totals {
    pub(crate) fn count(&mut self, node: &mut Node) {
        let counters = node.status().counters;
        self.modes = self.modes | node.modes();
        self.roster_changes += counters.roster_changes;
        self.claims += counters.claims;
    }
}

impl Add for Totals {
    type Output = Totals;

    fn add(self, other: Totals) -> Totals {
        Totals {
            simulated: self.simulated + other.simulated,
            healing: self.healing + other.healing,
            events: self.events + other.events,
            packets: self.packets + other.packets,
            requests: self.requests + other.requests,
            failed_requests: self.failed_requests + other.failed_requests,
            faults: self.faults + other.faults,
            roster_changes: self.roster_changes + other.roster_changes,
            claims: self.claims + other.claims,
            recoveries: self.recoveries + other.recoveries,
            introductions: self.introductions + other.introductions,
            modes: self.modes | other.modes,
            plights: self.plights | other.plights,
        }
    }
}

pub struct Outcome {
    pub plan: Plan,
    pub verdict: Checked,
    pub totals: Totals,
    /// Empty unless the run failed and [`Options::describes`] is set.
    pub nodes: String,
}

thread_local! {
    /// Where a panic hook leaves the place of a panic, which its payload doesn't carry.
    pub(crate) static PANIC_PLACE: Cell<String> = const { Cell::new(String::new()) };
}

/// The same seed and the same kinds of fault give the same run.
pub fn run(seed: u64, options: &Options) -> Outcome {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut story =
        Story { plan: Plan::draw(&mut rng, &options.faults), seed: rng.u64(..), margin: options.margin };
    options.hidden_share.into_iter().for_each(|share| story.plan.settings.hidden_share = share);
    options.twist.into_iter().for_each(|twist| story.plan.twist(twist, &mut rng));
    let mut ring = story.new_ring();
    ring.world.trace_from = options.trace_from.unwrap_or(Micros::MAX);
    let finished = panic::catch_unwind(AssertUnwindSafe(|| {
        // A run that ends early is the likeliest to have answered wrongly.
        let verdict = story.tell(&mut ring).map_err(|miss| ring.judge_after_miss(miss));
        let describes = verdict.is_err() && options.describes;
        let mut nodes =
            if describes && options.dumps { describe_internals(&ring.world) } else { String::new() };
        if describes {
            nodes += &describe_nodes(&mut ring.world);
        }
        (verdict, ring.world.totals(), nodes)
    }));
    let (verdict, totals, nodes) = finished.unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        let violation = Violation::new(format!("panic {}", PANIC_PLACE.take()), text.unwrap_or_default());
        (Err(violation), Totals { simulated: ring.world.now, ..ring.world.totals }, String::new())
    });
    Outcome { plan: story.plan, verdict, totals, nodes }
}

struct Story {
    plan: Plan,
    seed: u64,
    margin: Micros,
}

impl Story {
    fn new_ring(&self) -> Ring {
        Ring::new(self.seed, self.plan.settings.clone())
    }

    fn tell(&self, ring: &mut Ring) -> Checked {
        if let Some(twist) = self.plan.twist.filter(|it| it.has_odd_node()) {
            return crate::odd::tell(ring, &self.plan, twist);
        }
        let may_be_strangers = self.form_and_suffer(ring, None)?;
        ring.world.crash_altered();
        ring.stop_faults();
        ring.margin = self.margin;
        ring.workload = None;
        ring.settle_with_operator(may_be_strangers)?;
        ring.read_back()?;
        ring.world.check_alterations()?;
        if self.plan.lingers {
            ring.clear_away()?;
        }
        if self.plan.is_crushed { ring.crush() } else { Ok(()) }
    }

    /// Returns whether some node may be left with no address that answers.
    fn form_and_suffer(&self, ring: &mut Ring, halt_at: Option<u64>) -> Checked<bool> {
        let plan = &self.plan;
        ring.clients.value_len_max = plan.value_len_max;
        // A key's life is timed by clocks that are taken to be within a twelfth.
        if !plan.faults.contains(&FaultKind::Clock) {
            ring.give_writes_keys(plan.keyed_percent);
        }
        if self.seed.is_multiple_of(3) {
            ring.allow_ages();
        }
        ring.send_bundles(plan.bundled_percent);
        if plan.twist.is_some() {
            ring.send_rare_requests();
        }
        ring.sets_doubts_aside = plan.twist == Some(Twist::Doubts);
        if plan.has_edits {
            ring.begin_edits();
        }
        if plan.rough_start {
            ring.world.noise = plan.noise;
            ring.workload = Some(plan.workload.clone());
        }
        let join_gap = pick(&mut ring.world.rng, &[1, 50 * MS, 500 * MS]);
        for _ in 0..plan.nodes {
            let (id, host) = draw_place(ring, plan);
            ring.join_at(id, host);
            ring.run_for(join_gap)?;
        }
        if !plan.rough_start {
            ring.settle().map_err(|v| Violation { kind: format!("while forming, {}", v.kind), ..v })?;
            if plan.is_graceful() {
                ring.write_and_watch(WATCHED_KEYS)?;
            }
            ring.workload = Some(plan.workload.clone());
            ring.forbid_failures(plan.is_graceful());
            ring.run_for(SECOND)?;
        }
        if plan.twist == Some(Twist::FewCopies) {
            ring.begin_to_grow()?;
        }
        if plan.twist == Some(Twist::Liar) {
            let liar = ring.world.rng.usize(..plan.nodes);
            ring.world.machines[liar].lie = Some(pick(&mut ring.world.rng, &Lie::ALL));
            ring.world.machines[liar].fetches_truly = true;
        }
        let replay = |fault| {
            let mut ring = self.new_ring();
            self.form_and_suffer(&mut ring, Some(fault)).expect("a seed replays exactly");
            ring.world
        };
        if let Some(wait) = plan.switch_after {
            ring.world.settings.switch_from = Some(ring.world.now + wait);
        }
        if let Some(wait) = plan.switch_0_5_1_after {
            ring.world.settings.switch_0_5_1_from = Some(ring.world.now + wait);
        }
        plan.followers.iter().for_each(|habits| _ = ring.start_follower(habits.clone()));
        let mut faults = Faults::new(ring, plan, &replay);
        faults.run(halt_at)?;
        Ok(faults.may_be_strangers)
    }
}
