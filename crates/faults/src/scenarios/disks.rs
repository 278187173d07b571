//! Disks that forget, rot, fill and hang.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ringkeep_load::{Action, Key};

use crate::audit::Service;
use crate::system::{Volume, files_under};
use crate::trial::{HEALING, Trial};
use crate::wire::exchange;

/// The scrub reads 100 KB a second on average, and these stores hold a few megabytes.
const SCRUB_PASS: Duration = Duration::from_secs(120);

/// With three hosts, no other node can take a replica's place.
pub fn forgets_write(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    for round in 0..trial.scaled(1, 3) {
        let [forgetful, witness, absent] = [0, 1, 2].map(|role| (role + round) % 3);
        let keys = trial.new_keys("", "", 60);
        trial.put_all(&[forgetful], &keys[20..])?;
        let snapshot = trial.snapshot(forgetful)?;
        trial.expect_available_except_through(&[absent]);
        trial.isolate(&[absent])?;
        trial.put_all(&[forgetful], &keys[..40])?;
        trial.delete_all(&[forgetful], &keys[40..])?;
        trial.expect(Service::Honest);
        trial.restore(forgetful, &snapshot)?;
        trial.mend_cuts()?;
        trial.cut(&[witness], &[forgetful, absent])?;
        trial.start(forgetful)?;
        // Neither of these two knows of the writes, and together they are a majority.
        for _ in 0..2 {
            trial.run_for(2);
            let mut pending = trial.force(absent, &keys, || Action::Get)?;
            pending.extend(trial.force(forgetful, &keys, || Action::Get)?);
            trial.collect(pending);
        }
        trial.mend_cuts()?;
        trial.await_healed()?;
    }
    Ok(())
}

pub fn wiped(trial: &mut Trial) -> Result<()> {
    trial.begin(5)?;
    let data = trial.spec(2).data.clone();
    for folder in [data.join("store"), data] {
        trial.kill(&[2]);
        fs::remove_dir_all(folder)?;
        trial.start_and_question(2, &trial.sample_keys())?;
        trial.await_healed()?;
    }
    Ok(())
}

pub fn old(trial: &mut Trial) -> Result<()> {
    trial.begin(7)?;
    let snapshots =
        trial.members().into_iter().map(|node| trial.snapshot(node)).collect::<Result<Vec<_>>>()?;
    let keys = trial.sample_keys();
    trial.delete_all(&trial.members(), &keys)?;
    for (node, snapshot) in snapshots.iter().enumerate() {
        trial.restore(node, snapshot)?;
        trial.start_and_question(node, &keys)?;
        trial.await_healed()?;
    }
    Ok(())
}

fn is_log(file: &Path) -> bool {
    file.extension().is_some_and(|extension| extension == "jnl")
}

/// Flips a bit in the key's last value, wherever the chosen files have it.
pub fn flip(trial: &mut Trial, node: usize, key: Key, is_chosen: fn(&Path) -> bool) -> Result<()> {
    let last_write = trial.history.records.iter().rev().find_map(|record| match record.action {
        Action::Put(write) if record.key == key => Some(write),
        _ => None,
    });
    let value = trial.history.dataset.value(key, last_write.context("the key was never written")?);
    let (needle, mut flipped) = (&value[64..96], Vec::new());
    for path in files_under(&trial.spec(node).data)?.into_iter().filter(|path| is_chosen(path)) {
        if let Some(at) = fs::read(&path)?.windows(needle.len()).position(|window| window == needle) {
            File::options().write(true).open(&path)?.write_all_at(&[needle[0] ^ 4], at as u64)?;
            flipped.push(path);
        }
    }
    ensure!(!flipped.is_empty(), "no such file holds the value");
    trial.fault(format!("flip a bit in {flipped:?}"));
    Ok(())
}

/// Writes keys that the background load never touches, and lets the nodes flush them to tables.
fn write_to_tables(trial: &mut Trial) -> Result<Vec<Key>> {
    trial.begin(3)?;
    let keys = trial.new_keys("", "", 500);
    trial.put_all(&[0], &keys)?;
    trial.await_in_step()?;
    trial.run_for(10);
    trial.start_traffic();
    Ok(keys)
}

pub fn flip_in_table(trial: &mut Trial) -> Result<()> {
    let keys = write_to_tables(trial)?;
    trial.kill(&[1]);
    flip(trial, 1, keys[0], |file| !is_log(file))?;
    // It may find the damage at any time, and refuses requests while it mends its store.
    trial.expect_available_except_through(&[1]);
    trial.start_and_question(1, &keys[..16])?;
    trial.await_complaint(1, SCRUB_PASS, &["damaged"])?;
    // A node that is not ready is sent nothing, and these gets must reach it.
    trial.ring.wait_ready(HEALING)?;
    trial.get_all(&[1], &keys)
}

pub fn flip_in_log(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let keys = trial.new_keys("", "", 100);
    // Node 1 must have acknowledged the damaged write, and those after it.
    trial.expect_available_except_through(&[2]);
    trial.isolate(&[2])?;
    trial.put_all(&[1], &keys[..1])?;
    trial.put_all(&[1], &keys[1..])?;
    trial.expect(Service::Honest);
    trial.kill(&[1]);
    flip(trial, 1, keys[0], is_log)?;
    trial.mend_cuts()?;
    trial.start_and_question(1, &keys[..32])?;
    trial.await_complaint(1, HEALING, &["damaged"])
}

pub fn scrub(trial: &mut Trial) -> Result<()> {
    let keys = write_to_tables(trial)?;
    trial.stop_traffic();
    flip(trial, 1, keys[0], |file| !is_log(file))?;
    trial.await_complaint(1, SCRUB_PASS, &["damaged"])
}

fn with_volume(trial: &mut Trial, fault: fn(&mut Trial, usize, &Volume) -> Result<()>) -> Result<()> {
    let (node, volume) = (trial.create()?, Volume::mount(&trial.path("volume"))?);
    trial.spec(node).data = volume.root.join("data");
    trial.start(node)?;
    trial.begin(5)?;
    trial.fault("the disk fails");
    trial.expect_available_except_through(&[node]);
    fault(trial, node, &volume)?;
    trial.fault("the disk works again");
    trial.await_healed()?;
    trial.await_in_step()?;
    trial.get_all(&[node], &trial.history.keys_held())?;
    // The volume goes when this returns.
    trial.leave(&[node])
}

/// The node must say what is wrong and answer in time, and the others must do without it.
fn carry_on_without(trial: &mut Trial, node: usize, complaint: &[&str]) -> Result<()> {
    let id = trial.status(node)?.id;
    let (others, keys) = (trial.all_but(&[node]), trial.new_keys("", "", 20_000));
    trial.put_all(&others, &keys)?;
    trial.await_complaint(node, HEALING, complaint)?;
    let mut pending = trial.force(node, &keys[..32], || Action::Get)?;
    pending.extend(trial.force(node, &keys[32..64], || Action::Put(rand::random()))?);
    trial.collect(pending);
    // It may stay on the ring, or drop off it.
    trial.within(HEALING, "every range on the other nodes (promise 8)", |trial| {
        let survey = trial.survey_of(&others)?;
        survey.check_placement().or_else(|_| survey.with_passed_over(id.clone()).check_placement())
    })
}

pub fn full(trial: &mut Trial) -> Result<()> {
    with_volume(trial, |trial, node, volume| {
        volume.fill()?;
        trial.fault("the disk is full");
        carry_on_without(trial, node, &["full", "No space"])?;
        volume.free()
    })
}

pub fn hung(trial: &mut Trial) -> Result<()> {
    with_volume(trial, |trial, node, volume| {
        volume.freeze()?;
        carry_on_without(trial, node, &["disk has stopped"])?;
        volume.thaw()
    })
}

pub fn deletes_free_space(trial: &mut Trial) -> Result<()> {
    const VALUES: u64 = 300;
    trial.begin(3)?;
    let (addr, data) = (trial.spec(0).endpoint.http, trial.spec(0).data.clone());
    let megabytes_used = || {
        let blocks = files_under(&data)?.into_iter().flat_map(fs::metadata).map(|file| file.blocks());
        anyhow::Ok(blocks.sum::<u64>() >> 11)
    };
    let send_all = |method, len| {
        (0..VALUES).try_for_each(|index| {
            let value: Vec<u8> = rand::random_iter().take(len).collect();
            let (status, body) = exchange(addr, method, &format!("large-{index}"), &value)?;
            ensure!(status < 300, "{method} of a large value: {status} {body}");
            Ok(())
        })
    };
    send_all("PUT", 1 << 20)?;
    ensure!(megabytes_used()? >= VALUES * 9 / 10, "the values are not on the disk");
    send_all("DELETE", 0)?;
    trial.within(4 * HEALING, "deleted records take no space (promise 3)", |_| {
        let used = megabytes_used()?;
        ensure!(used < VALUES / 3, "the folder still takes {used} MiB");
        Ok(())
    })
}

/// The node's invitation and seeds are still on its command line, so on the bare mount point it joins anew.
/// Renaming one folder over another does to its paths and open files what the late mount does.
pub fn mounted_late(trial: &mut Trial) -> Result<()> {
    trial.begin(4)?;
    let (node, disk) = (3, trial.path("disk"));
    let (id, data) = (trial.status(node)?.id, trial.spec(node).data.clone());
    let contents = |folder: &Path| {
        let files = files_under(folder)?.into_iter();
        files
            .map(|file| Ok((file.strip_prefix(folder)?.to_owned(), fs::read(&file)?)))
            .collect::<Result<BTreeMap<_, _>>>()
    };
    trial.stop(node)?;
    fs::rename(&data, &disk)?;
    let before = contents(&disk)?;
    trial.start_and_question(node, &trial.sample_keys())?;
    trial.await_healed()?;

    trial.fault("the disk is mounted");
    trial.begin_silence(node);
    fs::rename(&data, trial.path("hidden"))?;
    fs::rename(&disk, &data)?;
    // Enough for new logs and tables.
    let keys = trial.new_keys("", "", 30_000);
    trial.put_all(&[0, 1, 2], &keys)?;
    trial.run_for(8);
    trial.kill(&[node]);
    ensure!(contents(&data)? == before, "a node wrote to another node's folder");
    trial.start_and_question(node, &trial.sample_keys())?;
    ensure!(trial.status(node)?.id == id, "the node on the real disk has another ID");
    ensure!(!trial.log_of(node).contains("damaged"), "it calls its store damaged");
    Ok(())
}
