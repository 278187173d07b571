//! Power cuts, and the disks that come back from them.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::{Action, Key};

use super::disks::flip;
use super::recovery::recover_intact;
use crate::audit::Service;
use crate::system::{Volume, copy_folder, files_under};
use crate::trial::Trial;
use crate::wire::exchange;

const PAGE: usize = 4096;

#[derive(Clone, Copy)]
enum Harm {
    Emptied,
    Damaged,
}

/// Three of seven replicas miss some writes. The four that acknowledged them lose power, and those with
/// harmed disks come back first. With the three, they are a majority that knows nothing of the writes.
/// Three harmed disks leave a bare majority, which waits for an operator.
pub fn many_blank_disks(trial: &mut Trial) -> Result<()> {
    use Harm::{Damaged, Emptied};
    trial.begin(7)?;
    let rounds: [&[Harm]; 3] = [&[Emptied, Damaged, Emptied], &[Emptied, Emptied], &[Damaged, Damaged]];
    for harms in &rounds[..trial.scaled(1, rounds.len())] {
        let (order, keys) = (trial.ring_order()?, trial.new_keys("", "", 60));
        let (witnesses, laggards) = order.split_at(4);
        let (harmed, intact) = witnesses.split_at(harms.len());
        trial.put_all(&order, &keys[20..])?;
        trial.expect(Service::Honest);
        trial.kill(laggards);
        trial.put_all(witnesses, &keys[..40])?;
        trial.delete_all(witnesses, &keys[40..])?;
        trial.kill(witnesses);
        for (&node, harm) in harmed.iter().zip(*harms) {
            match harm {
                Emptied => fs::remove_dir_all(trial.spec(node).data.join("store"))?,
                Damaged => keys[..40].iter().try_for_each(|&key| flip(trial, node, key, |_| true))?,
            }
        }
        harmed.iter().chain(laggards).try_for_each(|&node| trial.start(node))?;
        trial.run_for(6);
        ask(trial, &[harmed[0], laggards[0]], &keys)?;
        intact.iter().try_for_each(|&node| trial.start(node))?;
        if harms.len() == 3 {
            recover_intact(trial, harmed)?;
        }
        trial.await_healed()?;
        trial.get_all(&order, &keys)?;
    }
    Ok(())
}

pub fn ask(trial: &mut Trial, nodes: &[usize], keys: &[Key]) -> Result<()> {
    let pending = nodes.iter().map(|&node| trial.force(node, keys, || Action::Get));
    let pending = pending.collect::<Result<Vec<_>>>()?;
    trial.collect(pending.into_iter().flatten().collect());
    Ok(())
}

/// The whole ring loses power in the middle of a sync, and any of the pages under way miss the disks.
///
/// The nodes' volume is a file on another. Freezing that one stops the disk, but not the page cache above it.
/// So the image then holds what was synced, and the files hold what was written, whatever the storage engine.
pub fn torn_pages(trial: &mut Trial) -> Result<()> {
    let platter = Volume::mount(&trial.path("platter"))?;
    let volume = Volume::mount(&platter.root.join("volume"))?;
    trial.stop(0)?;
    for _ in 0..2 {
        trial.create().map(|node| trial.spec(node).join = vec![trial.spec(0).peer])?;
    }
    let nodes = [0, 1, 2];
    copy_folder(&trial.spec(0).data, &volume.root.join("0"))?;
    volume.sync()?;
    for node in nodes {
        trial.spec(node).data = volume.root.join(node.to_string());
        trial.start(node)?;
    }
    trial.begin(nodes.len())?;
    let mut torn = 0;
    for round in 0..trial.scaled(3, 12) {
        // Under traffic the sync that is caught is a short one. Without, it is of a long value.
        if round % 2 == 0 {
            trial.stop_traffic();
        }
        trial.expect(Service::Honest);
        platter.freeze()?;
        let (addr, value) = (trial.spec(0).endpoint.http, "long value ".repeat(6000));
        let put = std::thread::spawn({
            let value = value.clone();
            move || exchange(addr, "PUT", "long", value.as_bytes())
        });
        std::thread::sleep(Duration::from_millis(400));
        let image = volume.copy_image(&trial.path("after"))?;
        trial.kill_while_stuck(&nodes, || platter.thaw())?;
        let reply = put.join().expect("it does not panic");
        ensure!(!reply.is_ok_and(|(status, _)| status < 300), "a put was saved with no disk (promise 2)");

        let after = Volume::mount_image(image)?;
        torn += tear(&after.root, &volume.root, if round % 4 == 0 { 0.85 } else { 0.5 })?;
        for node in nodes {
            copy_folder(&after.root.join(node.to_string()), &trial.spec(node).data)?;
        }
        volume.sync()?;
        // A load that outlived every node would take a moment to learn that they are back.
        trial.stop_traffic();
        nodes[1..].iter().try_for_each(|&node| trial.start(node))?;
        trial.start_and_question(0, &trial.sample_keys())?;
        trial.await_healed()?;
        for node in nodes {
            ensure!(
                !trial.log_of(node).contains("damaged"),
                "node {node} takes a torn tail for damage (promise 2)"
            );
        }
        trial.get_all(&nodes, &trial.history.keys_held())?;
        let (status, body) = exchange(addr, "GET", "long", &[])?;
        ensure!(
            status == 404 || (status == 200 && body == value),
            "the long value reads {status} {body:.80}"
        );
        ensure!(exchange(addr, "DELETE", "long", &[])?.0 < 300, "the long value can't be deleted");
        trial.start_traffic();
        trial.run_for(1);
    }
    ensure!(torn > 0, "no power cut met a sync of several pages");
    // The volumes go when this returns.
    for node in nodes {
        trial.stop(node)?;
        let data = trial.path(&format!("node{node}"));
        copy_folder(&trial.spec(node).data, &data)?;
        trial.spec(node).data = data;
        trial.start(node)?;
        trial.await_healed()?;
    }
    Ok(())
}

/// Adds about this share of the unsynced pages to the synced files. Counts those that landed after one that did not.
fn tear(synced: &Path, written: &Path, share: f64) -> Result<usize> {
    let mut torn = 0;
    for path in files_under(synced)? {
        let cached = written.join(path.strip_prefix(synced)?);
        // A file that was removed or replaced since shares no pages with the one on the disk.
        if cached.metadata().map(|it| it.ino()).ok() != Some(path.metadata()?.ino()) {
            continue;
        }
        let (mut old, new) = (fs::read(&path)?, fs::read(&cached)?);
        old.resize(new.len(), 0);
        let (file, mut has_gap) = (fs::File::options().write(true).open(&path)?, false);
        let pages = old.chunks(PAGE).zip(new.chunks(PAGE)).enumerate();
        for (page, (_, new)) in pages.filter(|(_, (old, new))| old != new) {
            if rand::random_bool(share) {
                file.write_all_at(new, (page * PAGE) as u64)?;
                torn += usize::from(has_gap);
            } else {
                has_gap = true;
            }
        }
    }
    Ok(torn)
}
