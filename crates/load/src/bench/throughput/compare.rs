//! Ringkeep beside etcd and Valkey, in turn: the same generator, requests, CPUs and search for each.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::{Value, json};

use super::rival::Rival;
use super::search::{Cpus, Search};
use super::{KEYS, STEP_SECONDS, VALUE_LEN, of_ringkeep, shape};
use crate::bench::trial::{Setup, Shape};
use crate::cli::values::{self, WorkloadName};
use crate::{Dataset, LoadOptions, Protocol, Workload};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Contender {
    /// Three members, over gRPC
    Etcd,
    /// A cluster of three shards with three copies. A write waits for two syncs. It is not linearizable
    Valkey,
    /// Ringkeep: six nodes, three copies, the Redis protocol
    R3,
    /// The same over HTTP
    Http,
    /// The same over HTTP/2
    Http2,
    /// The same as r3, with ten times the keys
    ManyKeys,
    /// Seven nodes and seven copies
    R7,
}

#[derive(Args)]
pub struct Rivals {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "etcd,valkey,r3,http,http2,many-keys,r7")]
    measure: Vec<Contender>,
    /// The etcd program. Versions before 3.5 are far slower
    #[arg(long, value_name = "FILE", default_value = "etcd", value_parser = program)]
    etcd: PathBuf,
    /// The Valkey server, with valkey-cli beside it
    #[arg(long, value_name = "FILE", default_value = "valkey-server", value_parser = program)]
    valkey: PathBuf,
    /// The ringkeep program [default: the one beside this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Where to make the stores' folders. It must be on a real disk
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    /// Times to measure them all in turn, each on a new cluster
    #[arg(long, default_value = "1", value_parser = values::count)]
    rounds: usize,
    /// Where each search begins
    #[arg(long, default_value = "30000", value_parser = values::rate)]
    rate: f64,
    #[command(flatten)]
    search: Search,
}

/// A server runs in its own folder, so a relative path would miss.
fn program(text: &str) -> std::io::Result<PathBuf> {
    if text.contains('/') { std::path::absolute(text) } else { Ok(text.into()) }
}

impl Rivals {
    pub fn run(self) -> Result<Value> {
        let programs = [(Contender::Etcd, &self.etcd), (Contender::Valkey, &self.valkey)];
        let needed = programs.into_iter().filter(|(rival, _)| self.measure.contains(rival));
        let versions = needed.map(|(_, program)| version(program)).collect::<Result<Vec<_>>>()?;
        let (cpus, mut runs) = (self.search.pin()?, BTreeMap::<_, Vec<Value>>::new());
        for &contender in self.measure.iter().cycle().take(self.rounds * self.measure.len()) {
            eprintln!("measuring {}", json!(contender));
            runs.entry(contender).or_default().push(self.measure(contender, &cpus)?);
        }
        let median = |runs: &[Value]| {
            let rates = runs.iter().filter_map(|run| run["requests_per_second"].as_f64());
            crate::bench::spread(rates)["median"].as_f64()
        };
        let etcd = runs.get(&Contender::Etcd).and_then(|runs| median(runs));
        let mut report = json!(cpus);
        report["versions"] = versions.into();
        report["passed"] = runs.values().flatten().all(|run| run["passed"] == true).into();
        for (contender, runs) in runs {
            let each = |pointer| runs.iter().map(|run| run.pointer(pointer)).collect::<Vec<_>>();
            report[contender.to_possible_value().expect("none is hidden").get_name()] = json!({
                "requests_per_second": each("/requests_per_second"),
                "server_cpu_us_per_request": each("/best/step/server_cpu_us_per_request"),
                "times_etcd": median(&runs).zip(etcd).map(|(rate, etcd)| (10.0 * rate / etcd).round() / 10.0),
            });
        }
        Ok(report)
    }

    fn measure(&self, contender: Contender, cpus: &Cpus) -> Result<Value> {
        let (usual, cpus) = (Shape { rate: Some(self.rate), ..shape(cpus) }, &cpus.server_cpus);
        let shape = match contender {
            Contender::Etcd => return self.of_rival(Protocol::Etcd, |it| it.start_etcd(&self.etcd, cpus)),
            Contender::Valkey => {
                return self.of_rival(Protocol::ValkeyCluster, |it| it.start_valkey(&self.valkey, cpus));
            }
            Contender::R3 => usual,
            Contender::Http => Shape { protocol: Protocol::Http, ..usual },
            Contender::Http2 => Shape { protocol: Protocol::Http2, ..usual },
            Contender::ManyKeys => Shape { keys: 10 * KEYS, ..usual },
            Contender::R7 => Shape { nodes: 7, replicas: 7, ..usual },
        };
        let setup = Setup::plain(self.binary.clone(), self.dir.clone());
        of_ringkeep(&setup, shape, &self.search, WorkloadName::Rivals)
    }

    fn of_rival(&self, protocol: Protocol, start: impl FnOnce(&mut Rival) -> Result<()>) -> Result<Value> {
        crate::bench::trial::in_new_folder(&self.dir, false, |dir| {
            let dataset = Dataset::new(rand::random::<u32>().into(), KEYS).with_value_len(VALUE_LEN);
            let options =
                LoadOptions { protocol, ..LoadOptions::new(dataset, Workload::rivals(), self.rate) };
            let mut rival = Rival::new(dir, dataset);
            start(&mut rival)?;
            rival.preload(&options)?;
            let mut report = self.search.run(&mut rival, &options, Duration::from_secs(STEP_SECONDS))?;
            let verdict = crate::check(&rival.history, Duration::ZERO);
            eprintln!("{verdict}");
            report["passed"] = verdict.passed().into();
            Ok(report)
        })
    }
}

fn version(program: &Path) -> Result<String> {
    let output = Command::new(program).arg("--version").output();
    let output = output.with_context(|| {
        format!("cannot run {}; name it, or leave it out of --measure", program.display())
    })?;
    ensure!(output.status.success(), "`{} --version`: {}", program.display(), output.status);
    Ok(String::from_utf8_lossy(&output.stdout).lines().next().unwrap_or_default().to_owned())
}
