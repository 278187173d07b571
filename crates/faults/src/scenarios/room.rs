//! Every disk of a ring fills. Puts are refused, and all else goes on (promise 11).

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use crate::system::Volume;
use crate::trial::{HEALING, Trial};
use crate::wire::exchange;

const VALUE_LEN: usize = 100_000;
const VOLUME_BYTES: u64 = 320 << 20;

/// Three members, each on a small disk, with no traffic but the script's.
fn begin(trial: &mut Trial) -> Result<Vec<Volume>> {
    trial.begin(3)?;
    trial.stop_traffic();
    let mut volumes = Vec::new();
    for node in 0..3 {
        let volume = Volume::mount(&trial.path(&format!("volume{node}")))?;
        volume.shrink_to(VOLUME_BYTES)?;
        trial.stop(node)?;
        let data = std::mem::replace(&mut trial.spec(node).data, volume.root.join("data"));
        crate::system::copy_folder(&data, &trial.spec(node).data)?;
        trial.start(node)?;
        trial.ring.wait_ready(HEALING)?;
        trial.await_in_step()?;
        volumes.push(volume);
    }
    Ok(volumes)
}

fn value(key: usize) -> Vec<u8> {
    format!("{key:010}").repeat(VALUE_LEN / 10).into()
}

fn send(trial: &mut Trial, method: &str, key: usize) -> Result<(u16, String)> {
    let body = if method == "PUT" { value(key) } else { Vec::new() };
    exchange(trial.spec(key % 3).endpoint.http, method, &format!("large-{key}"), &body)
}

/// None may fail.
fn send_all(trial: &mut Trial, method: &str, keys: Range<usize>) -> Result<()> {
    for key in keys {
        let (status, body) = send(trial, method, key)?;
        ensure!(status < 300, "{method} of large-{key}: {status} {body}");
        ensure!(method != "GET" || body.as_bytes() == value(key), "large-{key} has a wrong value");
    }
    Ok(())
}

/// Returns the first key that was refused.
fn put_until_refused(trial: &mut Trial, from: usize) -> Result<usize> {
    for key in from.. {
        match send(trial, "PUT", key)? {
            (..300, _) => {}
            (503, body) if body.contains("no_room") => return Ok(key),
            (status, body) => bail!("PUT of large-{key}: {status} {body}"),
        }
    }
    unreachable!()
}

/// The nodes hand over to three with room, and go before their volumes do.
fn replace_members(trial: &mut Trial) -> Result<()> {
    for _ in 0..3 {
        trial.join()?;
    }
    trial.within(2 * HEALING, "the full nodes hand their ranges over", |trial| {
        (0..3).try_for_each(|node| {
            ensure!(trial.status(node)?.ranges.is_empty(), "node {node} holds ranges");
            Ok(())
        })
    })
}

fn ensure_no_disk_failed(trial: &mut Trial) -> Result<()> {
    ensure!((0..3).all(|node| !trial.log_of(node).contains("the disk failed")), "a node ran out of room");
    Ok(())
}

pub fn filled_by_puts(trial: &mut Trial) -> Result<()> {
    let _volumes = begin(trial)?;
    let end = put_until_refused(trial, 0)?;
    trial.fault(format!("the disks are full, with {end} values"));
    ensure!((end * VALUE_LEN) as u64 > VOLUME_BYTES / 4, "puts were refused after only {end}");
    send_all(trial, "GET", 0..end)?;
    send_all(trial, "DELETE", 0..end - 10)?;
    trial.within(HEALING, "deleting makes room for puts", |trial| send_all(trial, "PUT", end..end + 10))?;
    send_all(trial, "DELETE", end - 10..end + 10)?;
    ensure_no_disk_failed(trial)?;
    (0..3).try_for_each(|_| trial.join().map(drop))?;
    trial.ring.wait_ready(HEALING)?;
    trial.leave(&[0, 1, 2])
}

pub fn filled_by_others(trial: &mut Trial) -> Result<()> {
    let (volumes, is_over) = (begin(trial)?, AtomicBool::new(false));
    send_all(trial, "PUT", 0..600)?;
    volumes.iter().try_for_each(Volume::fill)?;
    trial.fault("other programs take every free block, again and again");
    std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                volumes.iter().for_each(|volume| drop(volume.fill()));
                std::thread::sleep(Duration::from_millis(100));
            }
        });
        let outcome = serve_with_no_room(trial);
        is_over.store(true, Ordering::Relaxed);
        outcome
    })?;
    trial.leave(&[0, 1, 2])
}

fn serve_with_no_room(trial: &mut Trial) -> Result<()> {
    let end = put_until_refused(trial, 600)?;
    send_all(trial, "GET", 0..end)?;
    send_all(trial, "DELETE", 0..200)?;
    let keys = trial.history.keys_held();
    trial.delete_all(&[0, 1, 2], &keys[..keys.len() / 2])?;
    trial.stop(1)?;
    trial.start(1)?;
    trial.ring.wait_ready(HEALING)?;
    send_all(trial, "GET", 200..end)?;
    replace_members(trial)?;
    send_all(trial, "GET", 200..end)?;
    send_all(trial, "DELETE", 200..end)?;
    ensure_no_disk_failed(trial)
}
