//! Many nodes join at once through one seed, under load.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Value, json};

use super::trial::{Network, SETTLE_LIMIT, Setup, Shape, WARM_UP};
use crate::cli::values::{self, NetworkFile};
use crate::ring::status::Location;
use crate::summary::Figures;
use crate::{Ring, clock, http};

const LOOKUPS: usize = 300;

/// The joins are spread over `--seconds`.
#[derive(Args)]
pub struct Storm {
    #[arg(long, default_value = "500", value_parser = values::count)]
    joins: usize,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    setup: Setup,
}

impl Storm {
    pub fn run(self) -> Result<Value> {
        self.setup.run(
            Shape { network: Network::Emulated(self.network.emulation()), ..Shape::default() },
            |trial| {
                let load = trial.start(trial.options.clone());
                trial.watch(2 * WARM_UP, None)?;
                let (seed, began) =
                    (trial.ring.nodes[trial.ring.any_member()?].spec.peer, trial.note("storm"));
                trial.measuring(|trial| {
                    for join in 0..self.joins {
                        let offset = trial.seconds.mul_f64(join as f64 / self.joins as f64);
                        std::thread::sleep(clock::until(began + clock::micros(offset)));
                        let node = trial.ring.create(&format!("newcomer{join}"))?;
                        trial.ring.nodes[node].spec.join = vec![seed];
                        trial.ring.restart(node)?;
                    }
                    anyhow::Ok(())
                })?;
                let ended = trial.note("last join");
                trial.ring.wait_ready(SETTLE_LIMIT)?;
                let ready = trial.note("ready");
                let id = |node| Ok(trial.ring.status(node)?.id);
                let ids: BTreeSet<String> =
                    trial.ring.members().into_iter().map(id).collect::<Result<_>>()?;
                let hops =
                    trial.ring.wait_until(SETTLE_LIMIT, |ring| mean_hops_to_true_owners(ring, &ids))?;
                let routed = trial.note("routes right");
                trial.ring.wait_whole(SETTLE_LIMIT)?;
                let whole = trial.note("whole");
                let records = trial.stop(load).records;
                trial.read_back(trial.history.keys_held())?;
                Ok(json!({
                    "joins": self.joins,
                    "before": Figures::of(&records, began - clock::micros(WARM_UP)..began).gets,
                    "waits": Figures::of(&records, began..),
                    "ready_after_s": clock::seconds(ready - ended),
                    "routes_right_after_s": clock::seconds(routed - ended),
                    "whole_after_s": clock::seconds(whole - ended),
                    "mean_hops": hops,
                }))
            },
        )
    }
}

/// Fails unless lookups by fingers, of random keys from random nodes, all find the key's successor.
fn mean_hops_to_true_owners(ring: &Ring, ids: &BTreeSet<String>) -> Result<f64> {
    let look_up = || {
        let path = format!("/v1/locate/{:x}?route=fingers", rand::random::<u64>());
        let found: Location = http::get_json(ring.nodes[ring.any_member()?].spec.endpoint.http, &path)?;
        let successor = ids.range(found.key_id.clone()..).next().or(ids.first());
        ensure!(successor == Some(&found.owner.id), "{} was routed to {}", found.key_id, found.owner.id);
        Ok(f64::from(found.hops) / LOOKUPS as f64)
    };
    std::thread::scope(|scope| {
        let lookups: Vec<_> = (0..LOOKUPS).map(|_| scope.spawn(look_up)).collect();
        lookups.into_iter().map(|lookup| lookup.join().expect("a lookup panicked")).sum()
    })
}
