//! Asking the nodes about themselves, and waiting for what they promise.

use std::net::SocketAddr;
use std::process::Output;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ringkeep_load::http;
use ringkeep_load::ring::Process;

use super::Trial;
use crate::audit::Service;
use crate::survey::{Check, Counters, Location, Status, Survey, id_of_key, short};

/// Promises 7 and 8. Copying is uncapped on loopback, so it gets no time of its own.
pub const HEALING: Duration = Duration::from_secs(30);
const POLL_EVERY: Duration = Duration::from_millis(200);
const POSITIONING_SECONDS: u64 = 90;
const LOOKUPS_PER_NODE: usize = 4;

/// Of a few lookups through one node, each of which must be right.
fn count_hops(node: usize, addr: SocketAddr, survey: &Survey) -> Result<u32> {
    let look_up = |lookup| {
        // The same keys at every poll, so that a wrong route can't be dodged by luck.
        let key = format!("route-{node}-{lookup}");
        let location: Location = http::get_json(addr, &format!("/v1/locate/{key}?route=fingers"))?;
        ensure!(location.key_id == id_of_key(&key), "{key} has the ID {}", short(&location.key_id));
        survey.check_location(&location).with_context(|| format!("through node {node}"))?;
        Ok(location.hops)
    };
    (0..LOOKUPS_PER_NODE).map(look_up).sum()
}

impl Trial {
    pub fn status(&mut self, node: usize) -> Result<Status> {
        let status: Status = http::get_json(self.spec(node).endpoint.http, "/v1/status")?;
        let count = status.counters.roster_changes;
        self.range_moves += count.saturating_sub(self.counts.insert(node, count).unwrap_or(0));
        Ok(status)
    }

    pub fn survey_of(&mut self, nodes: &[usize]) -> Result<Survey> {
        let statuses: Vec<_> = nodes.iter().map(|&node| self.status(node)).collect::<Result<_>>()?;
        let is_barred = |node: usize| Some(&self.ring.nodes[node].spec.binary) == self.barred_binary.as_ref();
        let barred = nodes.iter().zip(&statuses).filter(|(node, _)| is_barred(**node));
        let barred = barred.map(|(_, status)| status.id.clone()).collect();
        let survey = Survey::new(statuses, self.ring.options.replicas.into()).passing_over(barred);
        Ok(if self.is_on_internet { survey.across_an_internet() } else { survey })
    }

    pub fn survey(&mut self) -> Result<Survey> {
        self.survey_of(&self.members())
    }

    /// Across an internet, a range may set out for a better place at any time.
    pub fn survey_at_rest(&mut self) -> Result<Survey> {
        self.within(HEALING, "no range is moving (promise 8)", |trial| {
            let survey = trial.survey()?;
            survey.check_placement().map(|()| survey)
        })
    }

    /// For scenarios that count moves. A young ring on an internet is still learning where its nodes are.
    pub fn await_best_places(&mut self) -> Result<()> {
        if !self.is_on_internet {
            return Ok(());
        }
        self.run_for(POSITIONING_SECONDS);
        self.within(HEALING, "every range in its best place", |trial| {
            let check: Check = http::get_json(trial.spec(0).endpoint.http, "/v1/check")?;
            ensure!(check.awaiting_better_place == 0, "{} wait to move", check.awaiting_better_place);
            trial.survey()?.check_placement()
        })
    }

    /// The members in the order of their IDs.
    pub fn ring_order(&mut self) -> Result<Vec<usize>> {
        let ids = self.members().into_iter().map(|node| Ok((self.status(node)?.id, node)));
        let mut ids = ids.collect::<Result<Vec<_>>>()?;
        ids.sort();
        Ok(ids.into_iter().map(|(_, node)| node).collect())
    }

    /// The members in ring order, from the owner of the longest range of those that their owners order.
    pub fn ring_order_from_longest(&mut self) -> Result<Vec<usize>> {
        self.ring_order_from_longest_past(0)
    }

    /// The same, but never from the range across zero. That is two spans, whose rosters change apart.
    pub fn ring_order_from_longest_unwrapped(&mut self) -> Result<Vec<usize>> {
        self.ring_order_from_longest_past(1)
    }

    fn ring_order_from_longest_past(&mut self, skipped: usize) -> Result<Vec<usize>> {
        let (mut order, survey) = (self.ring_order()?, self.survey()?);
        let number = |id: &str| u128::from_str_radix(id, 16).unwrap_or_default();
        let length = |node: &Status| number(&node.id).wrapping_sub(number(survey.start_of(&node.id)));
        let rank =
            |node: &Status| (node.ranges.iter().any(|it| it.owning && it.end == node.id), length(node));
        let longest = (skipped..order.len()).max_by_key(|&position| rank(&survey.nodes[position]));
        order.rotate_left(longest.unwrap_or(0));
        Ok(order)
    }

    /// The bounds of the range that this node owns.
    pub fn range_of(&mut self, node: usize) -> Result<(String, String)> {
        let end = self.status(node)?.id;
        Ok((self.survey()?.start_of(&end).clone(), end))
    }

    /// Sums over the members.
    pub fn counters(&mut self) -> Result<Counters> {
        let nodes = self.survey()?.nodes;
        let sum = |field: fn(&Counters) -> u64| nodes.iter().map(|node| field(&node.counters)).sum();
        Ok(Counters {
            roster_changes: sum(|counters| counters.roster_changes),
            claims: sum(|counters| counters.claims),
            copied_bytes_received: sum(|counters| counters.copied_bytes_received),
        })
    }

    /// Polls until `test` passes, and gives its last error after `limit`. Fails at once if a node crashes.
    pub fn within<T>(
        &mut self,
        limit: Duration,
        what: &str,
        mut test: impl FnMut(&mut Trial) -> Result<T>,
    ) -> Result<T> {
        let (start, mut last_obstacle) = (Instant::now(), String::new());
        loop {
            self.ring.ensure_no_crash()?;
            let is_last_try = start.elapsed() > limit;
            match test(self) {
                Ok(value) => {
                    self.note(format!("{what}, after {:.1?}", start.elapsed()));
                    return Ok(value);
                }
                Err(error) if is_last_try => {
                    return Err(error.context(format!("not within {limit:?}: {what}")));
                }
                Err(error) => {
                    let obstacle = error.to_string();
                    if obstacle != last_obstacle {
                        self.note(format!("  waiting: {obstacle:.120}"));
                    }
                    last_obstacle = obstacle;
                    std::thread::sleep(POLL_EVERY);
                }
            }
        }
    }

    /// Call when the last fault has stopped. From the ring's healing on, no request may fail.
    pub fn await_healed(&mut self) -> Result<()> {
        self.await_healed_among(&self.members(), Duration::ZERO)?;
        // A ring can heal between two of the load's probes, and its requests would then be sent to no node.
        let targets = self.ring.targets();
        if targets.live().into_iter().all(|(_, is_ready)| !is_ready) {
            for node in self.members() {
                let endpoint = self.ring.nodes[node].spec.endpoint;
                targets.set_ready(endpoint, http::is_ready(endpoint.http));
            }
        }
        self.expect(Service::Flawless);
        Ok(())
    }

    /// These nodes, and no others, must make up a whole ring. `copying` is the time that an upload cap adds.
    pub fn await_healed_among(&mut self, nodes: &[usize], copying: Duration) -> Result<()> {
        let start = Instant::now();
        self.within(HEALING, "one ring with true routes (promise 7)", |trial| {
            let survey = trial.survey_of(nodes)?;
            if let Some(node) = survey.nodes.iter().find(|node| !node.ready) {
                bail!("{} is not ready", short(&node.id));
            }
            survey.check_one_ring().and_then(|()| trial.check_routes(nodes, &survey))
        })?;
        self.proven_ready = nodes.iter().copied().collect();
        let left = (HEALING + copying).saturating_sub(start.elapsed());
        self.await_placement(nodes, left)?;
        self.slowest_healing = self.slowest_healing.max(start.elapsed().saturating_sub(copying));
        Ok(())
    }

    /// The load asks only the nodes that say that they are ready, so one that wrongly denies it fails no request.
    pub(super) fn note_shirkers(&mut self) {
        if !matches!(self.timeline.services.last(), Some((_, Service::Flawless | Service::Available))) {
            return;
        }
        for (endpoint, _) in self.ring.targets().live().into_iter().filter(|(_, is_ready)| !is_ready) {
            let node =
                self.proven_ready.iter().find(|&&node| self.ring.nodes[node].spec.endpoint == endpoint);
            if let Some(&node) = node
                && self.status(node).is_ok_and(|status| !status.ready)
                && self.shirkers.insert(node)
            {
                self.note(format!("{node} says that it is not ready"));
            }
        }
    }

    pub fn await_placement(&mut self, nodes: &[usize], limit: Duration) -> Result<()> {
        self.within(limit, "every range in its place (promise 8)", |trial| {
            trial.survey_of(nodes)?.check_placement()
        })
    }

    fn check_routes(&self, nodes: &[usize], survey: &Survey) -> Result<()> {
        // All at once, as the time that this takes counts toward the ring's time to heal.
        let hops = std::thread::scope(|scope| {
            let ask = |&node: &usize| {
                let addr = self.ring.nodes[node].spec.endpoint.http;
                scope.spawn(move || count_hops(node, addr, survey))
            };
            let askers: Vec<_> = nodes.iter().map(ask).collect();
            askers
                .into_iter()
                .map(|asker| asker.join().expect("a lookup does not panic"))
                .sum::<Result<u32>>()
        })?;
        let mean = f64::from(hops) / (nodes.len() * LOOKUPS_PER_NODE) as f64;
        ensure!(
            mean <= (nodes.len() as f64).log2().ceil(),
            "lookups among {} nodes take {mean} hops",
            nodes.len()
        );
        Ok(())
    }

    pub fn log_of(&mut self, node: usize) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.spec(node).log).unwrap_or_default()).into_owned()
    }

    /// Waits for the node's log or status to name a trouble by one of these words.
    pub fn await_complaint(&mut self, node: usize, limit: Duration, words: &[&str]) -> Result<()> {
        self.within(limit, &format!("node {node} says one of {words:?}"), |trial| {
            let problems = trial.status(node).map(|status| status.problems.concat()).unwrap_or_default();
            let said = trial.log_of(node) + &problems;
            ensure!(words.iter().any(|word| said.contains(word)), "it said: {said}");
            Ok(())
        })
    }

    /// Runs a client command against a node, with nothing on its standard input.
    pub fn command(&self, node: usize, args: &[&str]) -> Result<Output> {
        Ok(self.command_line(node, args).output()?)
    }

    pub fn command_line(&self, node: usize, args: &[&str]) -> std::process::Command {
        let mut command = Process::command();
        command.arg(&self.ring.options.binary).args(args).args(["--node", &self.ring.url(node)]);
        command
    }

    /// The most memory that the node has had resident.
    pub fn peak_memory_mib(&self, node: usize) -> Result<u64> {
        let pid = self.ring.nodes[node].process.as_ref().context("the node is not running")?.pid();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let peak =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("the node has exited")?;
        Ok(peak.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
    }
}
