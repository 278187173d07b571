//! Real `ringkeep` processes in a scratch folder.
//!
//! These tests are about how a node is started, so they write its command line out, and use no ring launcher.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use ringkeep_json::Status;
use ringkeep_node::{Handle, Runner};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open};

const PATIENCE: Duration = Duration::from_secs(60);
/// Below the ports that the kernel hands out by itself.
const PORT_BLOCKS: std::ops::Range<u16> = 8000..10_000;
const BLOCK_LEN: u16 = 32;

pub struct Place {
    folder: tempfile::TempDir,
    pub base_port: u16,
    /// The block's last port, held to keep other tests out of it.
    _claim: TcpListener,
}

impl Place {
    pub fn new() -> Place {
        let is_free = |port| {
            TcpListener::bind(("127.0.0.1", port)).is_ok() && UdpSocket::bind(("127.0.0.1", port)).is_ok()
        };
        let claim = |base_port: u16| {
            let claim = TcpListener::bind(("127.0.0.1", base_port + BLOCK_LEN - 1)).ok()?;
            (base_port..base_port + BLOCK_LEN - 1).all(is_free).then_some((base_port, claim))
        };
        let (base_port, _claim) = PORT_BLOCKS.step_by(BLOCK_LEN.into()).find_map(claim).expect("free ports");
        Place { folder: tempfile::tempdir().unwrap(), base_port, _claim }
    }

    /// A ring in the folder `node0`, with the invitation `invite`.
    pub fn founded(replicas: u8) -> Place {
        let place = Place::new();
        place.ok(&format!("init --data node0 --replicas {replicas}"));
        place.ok("invite --data node0 --out invite");
        place
    }

    /// With the contents of an archive in `fixtures`.
    pub fn unpacked(name: &str) -> Place {
        let place = Place::new();
        let fixture = format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        assert!(
            Command::new("tar")
                .args(["-xzf", &fixture])
                .current_dir(&place.folder)
                .status()
                .unwrap()
                .success()
        );
        place
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ringkeep"));
        command.args(line.split_whitespace()).current_dir(&self.folder).stdin(Stdio::null());
        command
    }

    pub fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        let output = self.run(line);
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts that the command fails, and says `reason`.
    #[track_caller]
    pub fn fails(&self, line: &str, reason: &str) {
        let status = self.spawn(line, "failure").wait();
        let log = self.read("failure.log");
        assert!(status.code() == Some(2) && log.contains(reason), "{line}: {status}: {log}");
    }

    /// Its output goes to `NAME.log`.
    pub fn spawn(&self, line: &str, name: &str) -> Process {
        let log = File::create(self.path(&format!("{name}.log"))).unwrap();
        let mut command = self.command(line);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        Process::spawn(command)
    }

    /// The flags for a node on the `slot`th three ports, joining through slot 0.
    pub fn ports(&self, slot: u16) -> String {
        let (http, seed) = (self.base_port + 3 * slot, self.base_port + 2);
        let peer = http + 2;
        format!("--http 127.0.0.1:{http} --resp off --listen 127.0.0.1:{peer} --join 127.0.0.1:{seed}")
    }

    pub fn node_line(&self, index: u16, slot: u16) -> String {
        format!("node --data node{index} --host host{index} --invite invite {}", self.ports(slot))
    }

    pub fn node(&self, index: u16) -> Process {
        self.spawn(&self.node_line(index, index), &format!("node{index}"))
    }

    /// Runs a node with no client ports on a thread of this process, named `ring`. It needs a runtime.
    pub fn embed(&self, slot: u16, flags: &str) -> Embedded {
        #[derive(Parser)]
        struct Line {
            #[command(flatten)]
            node: ringkeep_node::Args,
        }
        let (data, peer) = (self.path(&format!("node{slot}")), self.base_port + 3 * slot + 2);
        let line = format!("node --data={} --listen=127.0.0.1:{peer} {flags}", data.display());
        let (runner, handle) = Runner::new(Line::parse_from(line.split_whitespace()).node).unwrap();
        let (stop, stopped) = tokio::sync::watch::channel(false);
        let thread = std::thread::Builder::new().name("ring".into()).spawn(|| runner.run(stopped).unwrap());
        Embedded { handle, stop, thread: Some(thread.unwrap()) }
    }

    pub fn ring(&self, nodes: u16) -> Vec<Process> {
        let ring = (0..nodes).map(|index| self.node(index)).collect();
        self.settle(0..nodes);
        ring
    }

    /// The flag that sends a client command to a slot.
    pub fn at(&self, slot: u16) -> String {
        format!("--node http://127.0.0.1:{}", self.base_port + 3 * slot)
    }

    pub fn http_status(&self, slot: u16, path: &str) -> u16 {
        self.send(slot, &format!("GET {path}"), "")
    }

    pub fn send(&self, slot: u16, method_and_path: &str, body: &str) -> u16 {
        self.exchange(slot, method_and_path, body).split(' ').nth(1).unwrap().parse().unwrap()
    }

    /// The whole reply.
    pub fn exchange(&self, slot: u16, method_and_path: &str, body: &str) -> String {
        let mut stream = std::net::TcpStream::connect(("127.0.0.1", self.base_port + 3 * slot)).unwrap();
        write!(stream, "{method_and_path} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    pub fn status(&self, slot: u16) -> Option<Status> {
        serde_json::from_slice(&self.run(&format!("status --json {}", self.at(slot))).stdout).ok()
    }

    /// Waits until these slots are the whole ring, and it is in step.
    #[track_caller]
    pub fn settle(&self, slots: impl IntoIterator<Item = u16>) {
        let slots: Vec<_> = slots.into_iter().collect();
        let knows_all = |status: Status| status.ready && status.successors.len() + 1 >= slots.len();
        self.until("every node has joined", || {
            slots.iter().all(|&slot| self.status(slot).is_some_and(knows_all))
        });
        self.ok(&format!("check --wait 60 {}", self.at(slots[0])));
    }

    #[track_caller]
    pub fn until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Stores `count` records, and returns them as `export` would.
    pub fn load(&self, slot: u16, count: usize) -> Vec<String> {
        let mut lines: Vec<_> =
            (0..count).map(|n| format!(r#"{{"key":"key{n}","value":"{n:0300}"}}"#)).collect();
        fs::write(self.path("records.jsonl"), lines.join("\n")).unwrap();
        self.ok(&format!("import records.jsonl {}", self.at(slot)));
        lines.sort();
        lines
    }

    /// Damages a table of a running node, and waits until the node has noticed.
    pub fn flip_a_stored_byte(&self, index: u16) {
        self.until("a table is written", || {
            let files = fs::read_dir(self.path(&format!("node{index}/store"))).unwrap().flatten();
            let tables = files.filter(|file| file.path().extension().is_some_and(|it| it == "table"));
            let mut large = tables.filter(|table| table.metadata().is_ok_and(|it| it.len() > 100_000));
            large.any(|table| {
                File::options()
                    .write(true)
                    .open(table.path())
                    .is_ok_and(|it| it.write_at(b"?", 50_000).is_ok())
            })
        });
        self.until("the store is set aside", || self.path(&format!("node{index}/store.damaged")).exists());
    }

    /// Leaves the kernel's tally of a node ahead of its memory, as a restore does, and waits for the new run.
    pub fn lose_time(&self, node: &Process, name: &str) {
        let files = fs::read_dir(format!("/proc/{}/fd", node.pid())).unwrap().flatten();
        let mut tallies = files
            .filter(|file| fs::read_link(file.path()).is_ok_and(|to| to.to_string_lossy().contains("tally")));
        let number = tallies.next().unwrap().file_name().to_string_lossy().parse().unwrap();
        let process = pidfd_open(Pid::from_raw(node.pid() as i32).unwrap(), PidfdFlags::empty()).unwrap();
        let tally = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).unwrap();
        File::from(tally).seek_relative(1000).unwrap();
        self.until("it starts a new run", || self.read(&format!("{name}.log")).contains("has lost time"));
    }

    pub fn records(&self, slot: u16) -> Vec<String> {
        let mut lines: Vec<_> = self.export(slot).lines().map(String::from).collect();
        lines.sort();
        lines
    }

    /// Without the marks at its ends, as releases up to 0.4.1 wrote it.
    pub fn export(&self, slot: u16) -> String {
        self.ok(&format!("export {}", self.at(slot)))
            .lines()
            .map(|line| format!("{}\n", line.trim()))
            .collect()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        for file in fs::read_dir(&self.folder).unwrap().flatten().map(|file| file.path()) {
            if std::thread::panicking() && file.extension().is_some_and(|extension| extension == "log") {
                eprintln!("{}:\n{}", file.display(), fs::read_to_string(&file).unwrap_or_default());
            }
        }
    }
}

/// Stopped when dropped.
pub struct Embedded {
    pub handle: Handle,
    stop: tokio::sync::watch::Sender<bool>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.stop.send_replace(true);
        if !std::thread::panicking() {
            self.thread.take().unwrap().join().unwrap();
        }
    }
}

/// Killed with SIGKILL when dropped.
pub struct Process(ringkeep_load::ring::Process);

impl Process {
    pub fn spawn(command: Command) -> Process {
        Process(ringkeep_load::ring::Process::spawn(command).unwrap())
    }

    pub fn pid(&self) -> u32 {
        self.0.pid()
    }

    pub fn terminate(&mut self) -> ExitStatus {
        self.0.signal(Signal::TERM);
        self.wait()
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        self.0.wait(PATIENCE).expect("the process did not exit")
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}
