//! Runs `ringkeep` as a user would, in a folder of its own.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use ringkeep_load::ring::Process;
use serde_json::Value;
use tempfile::TempDir;

pub struct Shell {
    folder: TempDir,
    pub node: String,
}

impl Shell {
    pub fn new(node: String) -> Shell {
        Shell { folder: TempDir::new().unwrap(), node }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ringkeep"));
        command.args(args).current_dir(&self.folder).env_clear().env("HOME", self.folder.path());
        command.env("RINGKEEP_NODE", &self.node).stdin(Stdio::null());
        command
    }

    /// Runs a command whose arguments hold no spaces.
    pub fn run(&self, line: &str) -> Ran {
        Ran::of(&mut self.command(line.split(' ')))
    }

    pub fn run_with_input(&self, line: &str, input: impl AsRef<[u8]>) -> Ran {
        self.write("stdin", input);
        Ran::of(self.command(line.split(' ')).stdin(File::open(self.path("stdin")).unwrap()))
    }

    pub fn spawn(&self, line: &str) -> Process {
        let mut command = self.command(line.split(' '));
        command.env("RINGKEEP_LOG", "error").stdout(Stdio::null());
        Process::spawn(command).unwrap()
    }
}

pub struct Ran(Output);

impl Ran {
    pub fn of(command: &mut Command) -> Ran {
        Ran(command.output().unwrap())
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Ran {
        assert_eq!(self.0.status.code(), Some(code), "{:.2000}\n{}", self.text(), self.errors());
        self
    }

    #[track_caller]
    pub fn says(self, words: &str) -> Ran {
        let all = self.text() + &self.errors();
        assert!(all.contains(words), "no {words:?} in:\n{all}");
        self
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0.stdout
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.0.stdout).into()
    }

    pub fn records(&self) -> String {
        unmarked(&self.text())
    }

    pub fn errors(&self) -> String {
        String::from_utf8_lossy(&self.0.stderr).into()
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.0.stdout).unwrap()
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < Duration::from_secs(90), "never saw that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Lines as `export` writes them, for the keys `PREFIX0` and on.
pub fn records(prefix: &str, count: usize) -> String {
    (0..count)
        .map(|number| format!("{{\"key\":\"{prefix}{number}\",\"value\":\"{number:0100}\"}}\n"))
        .collect()
}

/// An export as releases up to 0.4.1 wrote it.
pub fn unmarked(export: &str) -> String {
    export
        .split_inclusive('\n')
        .map(|line| line.trim().to_owned() + if line.ends_with('\n') { "\n" } else { "" })
        .collect()
}

pub fn sorted(text: &str) -> Vec<&str> {
    let mut lines: Vec<&str> = text.lines().map(str::trim).collect();
    lines.sort_unstable();
    lines
}
