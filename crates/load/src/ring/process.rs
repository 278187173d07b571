//! One node's process.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};

use crate::targets::Endpoint;

/// How a node is started. It may be altered between starts.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    pub binary: PathBuf,
    pub data: PathBuf,
    /// Standard output and error are appended here.
    pub log: PathBuf,
    pub endpoint: Endpoint,
    pub peer: SocketAddr,
    pub host: String,
    pub invite: Option<PathBuf>,
    pub join: Vec<SocketAddr>,
    pub args: Vec<String>,
    pub env: Vec<(String, String)>,
    /// A list for `taskset -c`.
    pub cpus: Option<String>,
    /// A network namespace to run in.
    pub namespace: Option<PathBuf>,
}

impl NodeSpec {
    pub fn spawn(&self) -> Result<Process> {
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        let mut command = Process::command();
        if let Some(cpus) = &self.cpus {
            command.args(["taskset", "-c", cpus]);
        }
        if let Some(namespace) = &self.namespace {
            command.arg("nsenter").arg(format!("--net={}", namespace.display()));
        }
        command.arg(&self.binary).arg("node").arg("--data").arg(&self.data).args(["--host", &self.host]);
        let Endpoint { http, resp } = self.endpoint;
        let addresses =
            [("--listen", self.peer), ("--advertise", self.peer), ("--http", http), ("--resp", resp)];
        for (flag, addr) in addresses.into_iter().chain(self.join.iter().map(|seed| ("--join", *seed))) {
            command.arg(flag).arg(addr.to_string());
        }
        if let Some(invite) = &self.invite {
            command.arg("--invite").arg(invite);
        }
        command.args(&self.args).envs(self.env.iter().cloned()).stdout(log.try_clone()?).stderr(log);
        Process::spawn(command)
    }

    pub fn log_tail(&self) -> String {
        let log = String::from_utf8_lossy(&std::fs::read(&self.log).unwrap_or_default()).into_owned();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(15)..].join("\n")
    }
}

/// Killed when dropped. If it began as [`Process::command`], also when this program dies in any way.
#[derive(Debug)]
pub struct Process(Child);

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* ends, so one that never ends spawns all.
static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
    let (orders, inbox) = mpsc::channel::<Order>();
    std::thread::spawn(move || {
        for (mut command, reply) in inbox {
            let _ = reply.send(command.spawn());
        }
    });
    orders
});

impl Process {
    /// Runs `setpriv`, from util-linux. Append a program and its arguments, and pass it to [`Process::spawn`].
    pub fn command() -> Command {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).stdin(Stdio::null());
        command
    }

    pub fn spawn(command: Command) -> Result<Process> {
        let (reply, child) = mpsc::channel();
        let program = command.get_program().to_owned();
        SPAWNER.send((command, reply))?;
        Ok(Process(child.recv()?.with_context(|| format!("cannot run {}", program.display()))?))
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// Does nothing if it has exited.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// `None` if it still runs after `limit`.
    pub fn wait(&mut self, limit: Duration) -> Option<ExitStatus> {
        let start = Instant::now();
        while self.exit_status().is_none() && start.elapsed() < limit {
            std::thread::sleep(Duration::from_millis(10));
        }
        self.exit_status()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.0.wait();
    }
}
