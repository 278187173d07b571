//! Clusters of other stores, each with three copies, on a loopback address of its own.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::search::Store;
use crate::dataset::PRELOADED;
use crate::load::until_answered;
use crate::ring::{Process, Usage, own_loopback};
use crate::{Dataset, Endpoint, Failure, History, Intent, Load, LoadOptions, Targets};

const COPIES: u16 = 3;
const VALKEY_SHARDS: u16 = 3;
const FIRST_PORT: u16 = 15000;
const START_LIMIT: Duration = Duration::from_secs(60);

pub struct Rival {
    pub history: History,
    targets: Targets,
    processes: Vec<Process>,
    ip: Ipv4Addr,
    dir: PathBuf,
}

impl Rival {
    pub fn new(dir: &Path, dataset: Dataset) -> Rival {
        let (targets, processes) = Default::default();
        Rival { history: History::new(dataset), targets, processes, ip: own_loopback(), dir: dir.to_owned() }
    }

    /// Each member has an equal part of the CPUs to itself, if they are listed singly. That is faster than sharing.
    pub fn start_etcd(&mut self, program: &Path, cpus: &str) -> Result<()> {
        let (ip, cpus) = (self.ip, cpus.split(',').collect::<Vec<_>>());
        let url = |member: u16, offset: u16| format!("http://{ip}:{}", FIRST_PORT + 2 * member + offset);
        let cluster: Vec<_> = (0..COPIES).map(|member| format!("m{member}={}", url(member, 1))).collect();
        let shares = cpus.chunks(cpus.len().div_ceil(COPIES.into())).cycle();
        for (member, share) in (0..COPIES).zip(shares) {
            let (client, peer) = (url(member, 0), url(member, 1));
            let args = format!(
                "--name m{member} --listen-client-urls {client} --advertise-client-urls {client} \
                 --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster {}",
                cluster.join(",")
            );
            self.spawn(program, &share.join(","), &args)?;
            self.enter_at(FIRST_PORT + 2 * member);
        }
        Ok(())
    }

    /// Every process syncs its log for each write. `valkey-cli` must be beside the server.
    pub fn start_valkey(&mut self, program: &Path, cpus: &str) -> Result<()> {
        let (ip, ports) = (self.ip, FIRST_PORT..FIRST_PORT + VALKEY_SHARDS * COPIES);
        let cli = |args: &str| {
            let output = Command::new(program.with_file_name("valkey-cli")).args(args.split(' ')).output();
            anyhow::Ok(String::from_utf8(output.context("cannot run valkey-cli")?.stdout)?)
        };
        let await_all = |command: &str, has_it: &dyn Fn(&str) -> bool| {
            let start = Instant::now();
            for port in ports.clone() {
                while !has_it(&cli(&format!("-h {ip} -p {port} {command}"))?) {
                    ensure!(
                        start.elapsed() < START_LIMIT,
                        "Valkey on port {port} is not ready: see `{command}`"
                    );
                    std::thread::sleep(crate::churn::TICK);
                }
            }
            Ok(())
        };
        for port in ports.clone() {
            let args = format!(
                "--bind {ip} --bind-source-addr {ip} --port {port} --protected-mode no --cluster-enabled yes \
                 --appendonly yes --appendfsync always"
            );
            self.spawn(program, cpus, &args)?;
        }
        await_all("ping", &|reply| reply.contains("PONG"))?;
        let addrs: Vec<_> = ports.clone().map(|port| format!("{ip}:{port}")).collect();
        cli(&format!(
            "--cluster create {} --cluster-replicas {} --cluster-yes",
            addrs.join(" "),
            COPIES - 1
        ))?;
        await_all("cluster info", &|reply| reply.contains("cluster_state:ok"))?;
        await_all("info replication", &|reply| {
            reply.contains("master_link_status:up")
                || reply.matches("online").count() == usize::from(COPIES - 1)
        })?;
        // The first become the primaries, and split the slots evenly and in order.
        ports.take(VALKEY_SHARDS.into()).for_each(|port| self.enter_at(port));
        Ok(())
    }

    pub fn preload(&mut self, options: &LoadOptions) -> Result<()> {
        let attempts =
            until_answered(&self.targets, options, 0..options.dataset.keys, Intent::Put(PRELOADED))?;
        let doubtful =
            attempts.records.into_iter().filter(|it| it.failure().is_some_and(Failure::may_have_applied));
        self.history.records.extend(doubtful);
        Ok(())
    }

    fn enter_at(&self, port: u16) {
        let addr = SocketAddr::from((self.ip, port));
        self.targets.add_unprobed(Endpoint { http: addr, resp: addr });
    }

    fn spawn(&mut self, program: &Path, cpus: &str, args: &str) -> Result<()> {
        let dir = self.dir.join(self.processes.len().to_string());
        std::fs::create_dir_all(&dir)?;
        let (mut command, log) = (Process::command(), File::create(dir.join("log"))?);
        command.args(["taskset", "-c", cpus]).arg(program).args(args.split(' ')).current_dir(dir);
        command.stdout(log.try_clone()?).stderr(log);
        self.processes.push(Process::spawn(command)?);
        Ok(())
    }
}

impl Store for Rival {
    fn serve(&mut self, options: LoadOptions) -> History {
        let history = Load::start(&self.targets, options).finish();
        self.history.extend(history.clone());
        history
    }

    fn cpu_seconds(&self) -> Result<f64> {
        self.processes.iter().map(|process| Ok(Usage::of(process.pid())?.cpu_seconds)).sum()
    }

    fn recover(&mut self) -> Result<()> {
        ensure!(
            self.processes.iter_mut().all(|process| process.exit_status().is_none()),
            "a server has ended"
        );
        Ok(())
    }
}
