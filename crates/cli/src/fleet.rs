//! Nodes as child processes, for `dev` and `host`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Longer than a node gives itself to stop.
const STOP_WAIT: Duration = Duration::from_secs(8);

/// Where the nodes live: node i has the folder `nodeI`, and three ports from `base_port + 3i`.
pub struct Layout {
    pub dir: PathBuf,
    pub base_port: u16,
    pub client_ip: IpAddr,
    pub listen_ip: IpAddr,
    pub advertise_ip: Option<IpAddr>,
}

/// An entry of `nodes.json`.
#[derive(Clone, Serialize)]
pub struct Member {
    pub index: u16,
    /// `None` while it is not running.
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub log: PathBuf,
    pub http: SocketAddr,
    pub resp: SocketAddr,
    pub peer: SocketAddr,
    #[serde(skip)]
    pub flags: Vec<OsString>,
}

impl Layout {
    pub fn data(dir: &Path, index: u16) -> PathBuf {
        dir.join(format!("node{index}"))
    }

    pub fn member(&self, index: u16) -> anyhow::Result<Member> {
        let last_port = u16::try_from(u32::from(self.base_port) + 3 * u32::from(index) + 2);
        let port = last_port.ok().context("the nodes' ports would pass 65535; lower --base-port")?;
        let (data, listen) = (Layout::data(&self.dir, index), SocketAddr::new(self.listen_ip, port));
        let mut member = Member {
            index,
            pid: None,
            log: data.with_extension("log"),
            http: SocketAddr::new(self.client_ip, port - 2),
            resp: SocketAddr::new(self.client_ip, port - 1),
            peer: SocketAddr::new(self.advertise_ip.unwrap_or(self.listen_ip), port),
            flags: vec!["--data".into(), data.clone().into()],
            data,
        };
        member.flag("--listen", listen.to_string());
        member.flag("--http", member.http.to_string());
        member.flag("--resp", member.resp.to_string());
        if self.advertise_ip.is_some() {
            member.flag("--advertise", member.peer.to_string());
        }
        Ok(member)
    }
}

impl Member {
    pub fn flag(&mut self, name: &str, value: impl Into<OsString>) {
        self.flags.extend([name.into(), value.into()]);
    }

    /// How it ended, in its own words if it failed by itself.
    pub fn describe_exit(&self, status: ExitStatus) -> String {
        let log = if status.code().is_some_and(|code| code != 0) { fs::read(&self.log).ok() } else { None };
        let log = String::from_utf8_lossy(log.as_deref().unwrap_or_default());
        match log.lines().rev().find_map(|line| line.strip_prefix("error: ")) {
            Some(error) => format!("node {} failed: {error}", self.index),
            None => format!("node {} has stopped ({status})", self.index),
        }
    }
}

pub struct Fleet {
    pub members: Vec<Member>,
    /// Noted at the start, since an upgrade replaces the file.
    program: PathBuf,
    list: PathBuf,
    running: JoinSet<(usize, ExitStatus)>,
    stop: watch::Sender<bool>,
    _lock: File,
}

/// The path by which this program was started. An upgrade may move a link in it, and remove the file that it led to.
fn own_path() -> std::io::Result<PathBuf> {
    let (file, name) = (std::env::current_exe()?, std::env::args_os().next().unwrap_or_default());
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let folders = std::env::split_paths(&search_path).chain([std::env::current_dir().unwrap_or_default()]);
    let mut paths = folders.map(|folder| folder.join(&name));
    Ok(paths.find(|path| path.canonicalize().is_ok_and(|target| target == file)).unwrap_or(file))
}

impl Fleet {
    pub fn new(dir: &Path, members: Vec<Member>) -> anyhow::Result<Fleet> {
        crate::process::raise_open_file_limit();
        let lock = fs::create_dir_all(dir).and_then(|()| File::open(dir));
        let lock = lock.with_context(|| format!("cannot open {}", dir.display()))?;
        ensure!(lock.try_lock().is_ok(), "{} is in use by another ringkeep process", dir.display());
        let (list, stop) = (dir.join("nodes.json"), watch::Sender::new(false));
        Ok(Fleet { members, program: own_path()?, list, running: JoinSet::new(), stop, _lock: lock })
    }

    /// Starts `members[at]`.
    pub fn start(&mut self, at: usize) -> anyhow::Result<()> {
        let member = &mut self.members[at];
        let log = File::options().create(true).append(true).open(&member.log);
        let mut child = Command::new(&self.program)
            .args(["node", "--supervised"])
            .args(&member.flags)
            .env_remove("RINGKEEP_CONFIG")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log.with_context(|| format!("cannot write {}", member.log.display()))?)
            .spawn()
            .context("cannot start a node")?;
        member.pid = child.id();
        // The node stops when this closes, so it cannot outlive us even if we are killed.
        let lifeline = child.stdin.take();
        let mut stop = self.stop.subscribe();
        self.running.spawn(async move {
            let overdue = async {
                let _ = stop.wait_for(|stop| *stop).await;
                drop(lifeline);
                tokio::time::sleep(STOP_WAIT).await;
            };
            tokio::select! {
                _ = child.wait() => {}
                () = overdue => drop(child.start_kill()),
            }
            (at, child.wait().await.unwrap_or_default())
        });
        self.write_list();
        Ok(())
    }

    pub fn hang_up(&self) {
        for pid in self.members.iter().filter_map(|member| Pid::from_raw(member.pid? as i32)) {
            // It may have just exited.
            let _ = kill_process(pid, Signal::HUP);
        }
    }

    /// The next member to exit, or `None` if none is running.
    pub async fn exit(&mut self) -> Option<(usize, ExitStatus)> {
        let (at, status) = self.running.join_next().await?.ok()?;
        self.members[at].pid = None;
        self.write_list();
        Some((at, status))
    }

    pub async fn stop(mut self) {
        self.stop.send_replace(true);
        while self.exit().await.is_some() {}
    }

    /// A full disk must not stop the nodes, which have their own way of meeting one.
    fn write_list(&self) {
        let draft = self.list.with_extension("new");
        let write = || {
            fs::write(&draft, serde_json::to_vec_pretty(&self.members)?)?;
            fs::rename(&draft, &self.list)
        };
        if let Err(error) = write() {
            crate::process::say!("cannot write {}: {error}", self.list.display());
        }
    }
}
