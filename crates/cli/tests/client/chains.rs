//! Every chain that `verify` passes restores what the ring held that night.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use fastrand::Rng;
use ringkeep_core::Id;
use serde_json::Value;

use crate::backups::{export, line};
use crate::shell::{Ran, Shell, records, wait_until};
use crate::stand_in::StandIn;

fn edit_manifest(shell: &Shell, file: &str, edit: impl FnOnce(&mut Value)) {
    let name = format!("{file}.manifest");
    let mut manifest = serde_json::from_str(&shell.read(&name)).unwrap();
    edit(&mut manifest);
    shell.write(&name, manifest.to_string());
}

/// Makes the manifest of some changes as release 0.2.0 wrote it.
pub fn as_released(shell: &Shell, file: &str) {
    edit_manifest(shell, file, |manifest| drop(manifest["since"].as_object_mut().unwrap().remove("chain")));
}

fn start(folders: &[&str]) -> (StandIn, Shell) {
    let (node, shell) = StandIn::start();
    folders.iter().for_each(|folder| fs::create_dir(shell.path(folder)).unwrap());
    shell.run_with_input("import", records("k", 100)).exits(0);
    (node, shell)
}

#[test]
fn quiet_nights_of_one_name_stay_a_chain() {
    for is_released in [false, true] {
        let (_node, shell) = start(&["0", "1", "2", "3"]);
        shell.run("export --out 0/night.gz").exits(0);
        for night in 1..=3 {
            shell.run(&format!("export --out {night}/night.gz --since {}/night.gz", night - 1)).exits(0);
            is_released.then(|| as_released(&shell, &format!("{night}/night.gz")));
        }
        shell.run("verify 3/night.gz").exits(0);
        shell.run("export --out 2/night.gz").exits(2).says("3/night.gz can't be restored");
    }
}

#[test]
fn a_quiet_namesake_is_not_taken_for_the_base() {
    for is_released in [false, true] {
        let (_node, shell) = start(&["1", "2"]);
        shell.run("export --out 1/full").exits(0);
        shell.run("export --out 1/sunday --since 1/full").exits(0);
        shell.run("export --out 2/monday --since 1/sunday").exits(0);
        shell.run_with_input("import", line("k1", "vandalised")).exits(0);
        shell.run("export --out 2/full --reuse 2/monday").exits(0);
        shell.run("export --out 2/sunday --since 2/full").exits(0);
        if is_released {
            ["1/sunday", "2/monday", "2/sunday"].iter().for_each(|file| as_released(&shell, file));
        }
        assert_eq!(shell.run("diff 2/monday").exits(4).text(), "changed k1\n");

        edit_manifest(&shell, "2/sunday", |manifest| manifest["began"] = "2999-01-01T00:00:00Z".into());
        fs::remove_dir_all(shell.path("1")).unwrap();
        shell.run("verify 2/monday").exits(4).says("it has been replaced");
    }
}

#[test]
fn a_quiet_namesake_from_an_earlier_night_does_not_stand_in_for_a_released_base() {
    let (_node, shell) = start(&["1", "2"]);
    shell.run("export --out 2/full").exits(0);
    shell.run("export --out 2/sunday --since 2/full").exits(0);
    shell.run_with_input("import", line("k1", "edited")).exits(0);
    shell.run("export --out 1/full").exits(0);
    shell.run("export --out 1/sunday --since 1/full").exits(0);
    shell.run("export --out 2/monday --since 1/sunday").exits(0);
    ["1/sunday", "2/monday", "2/sunday"].iter().for_each(|file| as_released(&shell, file));
    shell.run("verify 2/monday").exits(0);
    fs::remove_dir_all(shell.path("1")).unwrap();
    shell.run("verify 2/monday").exits(4).says("which is gone");
}

#[test]
fn a_long_chain_of_short_files_takes_little_memory() {
    let (_node, shell) = start(&[]);
    shell.run("export --out 0.zst").exits(0);
    shell.run_with_input("import", line("k1", "edited")).exits(0);
    shell.run("export --out 1.zst --since 0.zst").exits(0);
    shell.run_with_input("import", line("k1", "again")).exits(0);
    shell.run("export --out 2.zst --since 1.zst").exits(0);
    // Each further night makes the same change.
    for night in 3..=1000 {
        let name = format!("{night}.zst");
        fs::copy(shell.path("2.zst"), shell.path(&name)).unwrap();
        shell.write(&format!("{name}.manifest"), shell.read("2.zst.manifest"));
        edit_manifest(&shell, &name, |manifest| {
            manifest["since"]["file"] = format!("{}.zst", night - 1).into();
            manifest["since"]["sha256"] = manifest["sha256"].clone();
            manifest["since"]["chain"] = Value::Null;
        });
    }
    let (mut verify, mut peak_kib) = (shell.command(["verify", "1000.zst"]).spawn().unwrap(), 0);
    while verify.try_wait().unwrap().is_none() {
        let status = fs::read_to_string(format!("/proc/{}/status", verify.id())).unwrap_or_default();
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:")?.trim_end_matches("kB").trim().parse().ok());
        peak_kib = kib.unwrap_or(peak_kib);
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert!(verify.wait().unwrap().success() && peak_kib < 80_000, "{peak_kib} KiB");
}

#[test]
fn a_chain_may_have_more_files_than_can_be_open() {
    let (node, shell) = start(&[]);
    let run = |line: String| {
        let mut limited = Command::new("sh");
        limited.args(["-c", &format!("ulimit -n 64 && exec \"$0\" {line} --node {}", shell.node)]);
        limited
            .arg(env!("CARGO_BIN_EXE_ringkeep"))
            .current_dir(shell.path(""))
            .env_clear()
            .env("HOME", shell.path(""));
        Ran::of(&mut limited).exits(0);
    };
    shell.run("export --out 0").exits(0);
    let mut before = BTreeMap::new();
    for night in 1..=70 {
        before = node.world().records.clone();
        shell.run_with_input("import", line("k1", &night.to_string())).exits(0);
        run(format!("export --out {night} --since {}", night - 1));
    }
    let now = export(&shell);
    node.world().records = before;
    run("import 70".into());
    assert_eq!(export(&shell), now);
}

/// An export that exited 0: what the ring then held, and the file that it builds on.
struct Made {
    ring: String,
    base: Option<String>,
}

struct Archivist {
    node: StandIn,
    shell: Shell,
    random: Rng,
    made: BTreeMap<String, Made>,
}

impl Archivist {
    fn edit(&mut self) {
        let edits = [0, 0, 1, 30][self.random.usize(..4)];
        let lines = (0..edits).map(|_| match format!("k{}", self.random.u8(..120)) {
            key if self.random.u8(..4) == 0 => format!("{{\"key\":\"{key}\",\"change\":\"deleted\"}}\n"),
            key => line(&key, &self.random.u8(..2).to_string()),
        });
        self.shell.run_with_input("import --ignore-base", lines.collect::<String>()).exits(0);
    }

    /// Few names in few folders, so that namesakes and replacements are common.
    fn plan(&mut self) -> (String, Option<String>, String) {
        let name = format!("{}/{}", self.random.u8(..8), ["a", "b.gz"][self.random.usize(..2)]);
        let earlier = self.random.choice(self.made.keys()).cloned();
        let (base, flags) = match (self.random.u8(..6), earlier) {
            (0, _) | (_, None) => (None, String::new()),
            (1, Some(earlier)) => (None, format!(" --reuse {earlier}")),
            (_, Some(earlier)) => (Some(earlier.clone()), format!(" --since {earlier}")),
        };
        (name.clone(), base, format!("export --out {name}{flags}"))
    }

    fn interrupt(&mut self, name: &str, command: &str) {
        self.node.world().lost_from = Some(Id(self.random.u128(..u128::MAX / 2)));
        if self.random.bool() {
            self.shell.run(&format!("{command} --retry-for 0"));
        } else {
            let mut export =
                self.shell.command(command.split(' ')).stderr(std::process::Stdio::null()).spawn().unwrap();
            let partial = self.shell.path(&format!("{name}.partial"));
            wait_until("it had begun", || partial.exists() || export.try_wait().unwrap().is_some());
            let _ = export.kill();
            export.wait().unwrap();
        }
        self.node.world().lost_from = None;
    }

    fn spend_a_night(&mut self) {
        self.edit();
        let ring = export(&self.shell);
        let plans: Vec<_> = (0..self.random.u8(1..=3)).map(|_| self.plan()).collect();
        let plans =
            BTreeMap::from_iter(plans.into_iter().map(|(name, base, command)| (name, (base, command))));
        for (name, (_, command)) in &plans {
            // Only a new name, since a run may end before it can be stopped.
            if !self.made.contains_key(name) && self.random.bool() {
                self.interrupt(name, command);
                let _ = fs::remove_file(self.shell.path(name));
            }
        }
        let copies = self.random.usize(1..=2);
        let done: Vec<_> = std::thread::scope(|scope| {
            let runs = plans.iter().flat_map(|plan| std::iter::repeat_n(plan, copies)).map(
                |(name, (base, command))| {
                    let mut command = self.shell.command(command.split(' '));
                    scope.spawn(move || command.output().unwrap().status.success().then_some((name, base)))
                },
            );
            runs.collect::<Vec<_>>().into_iter().filter_map(|run| run.join().unwrap()).collect()
        });
        for (name, base) in done {
            self.made.insert(name.clone(), Made { ring: ring.clone(), base: base.clone() });
        }
        // An export that is carried on another night holds some of each, as documented.
        for name in plans.keys() {
            let _ = fs::remove_file(self.shell.path(&format!("{name}.partial")));
        }
    }

    fn restore(&self, name: &str, node: &str) {
        self.made[name].base.iter().for_each(|base| self.restore(base, node));
        self.shell.run(&format!("import {name} --node {node}")).exits(0);
    }
}

#[test]
fn every_backup_of_random_nights_restores_what_the_ring_held() {
    let mut chains = 0;
    for seed in 0..6 {
        println!("seed {seed}");
        let ((node, shell), (new_node, new)) =
            (start(&["0", "1", "2", "3", "4", "5", "6", "7"]), StandIn::start());
        let mut archivist = Archivist { node, shell, random: Rng::with_seed(seed), made: BTreeMap::new() };
        (0..14).for_each(|_| archivist.spend_a_night());
        chains += archivist.made.values().filter(|made| made.base.is_some()).count();
        for (name, made) in &archivist.made {
            archivist.shell.run(&format!("verify {name}")).exits(0);
            new_node.world().records.clear();
            archivist.restore(name, &new.node);
            assert_eq!(export(&new), made.ring, "{name}");
            archivist.shell.run(&format!("diff {name} --node {}", new.node)).exits(0);
        }
    }
    assert!(chains > 0);
}
