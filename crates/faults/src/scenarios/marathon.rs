//! Rounds of churn, until thousands of ranges have moved.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;

use crate::audit::Service;
use crate::trial::{HEALING, Trial};

const TIME_MAX: Duration = Duration::from_secs(1200);

fn run(trial: &mut Trial, moves: u64, mut round: impl FnMut(&mut Trial) -> Result<()>) -> Result<()> {
    let start = Instant::now();
    while trial.range_moves < trial.scaled(moves / 10, moves) {
        ensure!(start.elapsed() < TIME_MAX, "only {} ranges moved in {TIME_MAX:?}", trial.range_moves);
        round(trial)?;
        trial.ring.wait_ready(HEALING)?;
        trial.survey()?;
    }
    let staying = [trial.members(), trial.ring.private_gateway.into_iter().collect()].concat();
    let has_left = |node: &usize| !staying.contains(node) && trial.ring.nodes[*node].process.is_some();
    let leavers: Vec<usize> = (0..trial.ring.nodes.len()).filter(has_left).collect();
    leavers.into_iter().try_for_each(|node| trial.await_clean_exit(node))
}

fn draw(trial: &Trial, count: usize) -> Vec<usize> {
    trial.members().sample(&mut rand::rng(), count).copied().collect()
}

/// The ring is given no time to settle between rounds.
pub fn gentle(trial: &mut Trial) -> Result<()> {
    trial.begin(trial.scaled(12, 20))?;
    run(trial, 4000, |trial| {
        let leavers = draw(trial, 3);
        (0..3).try_for_each(|_| trial.join().map(drop))?;
        trial.hand_over(&leavers)
    })
}

pub fn crowded(trial: &mut Trial) -> Result<()> {
    trial.begin(4)?;
    let anchors = trial.members();
    let add = |trial: &mut Trial| trial.ring.add(&format!("host{}", rand::random_range(0..4))).map(drop);
    (0..20).try_for_each(|_| add(trial))?;
    trial.await_healed()?;
    run(trial, 3000, |trial| {
        let leavers: Vec<_> = trial.all_but(&anchors).sample(&mut rand::rng(), 5).copied().collect();
        (0..5).try_for_each(|_| add(trial))?;
        trial.hand_over(&leavers)
    })
}

/// Of seven replicas, two restarted ones and five others always make a quorum.
pub fn restarts(trial: &mut Trial) -> Result<()> {
    trial.begin(16)?;
    run(trial, 2000, |trial| {
        let victims = draw(trial, 2);
        trial.kill(&victims);
        std::thread::sleep(Duration::from_millis(rand::random_range(0..1500)));
        victims.iter().try_for_each(|&node| trial.start(node))?;
        trial.await_placement(&trial.members(), HEALING)
    })
}

/// Faults overlap, so a key may be without a quorum. Every answer must still be right and in time.
pub fn rough(trial: &mut Trial) -> Result<()> {
    trial.set_network(20.0, 0.0)?;
    trial.begin(16)?;
    run(trial, 1500, |trial| {
        trial.expect(Service::Honest);
        let victims = draw(trial, 8);
        let (&[gone, killed, paused, old], cut_off) = victims.split_first_chunk().expect("8 were drawn");
        let snapshot = trial.snapshot(old)?;
        let rest = || std::thread::sleep(Duration::from_millis(rand::random_range(0..1200)));
        trial.join()?;
        rest();
        trial.kill(&[killed]);
        rest();
        trial.pause(paused);
        match rand::random_range(0..3) {
            0 => trial.isolate(cut_off)?,
            1 => trial.cut_one_way(cut_off, &trial.all_but(cut_off))?,
            _ => trial.cut(cut_off, &draw(trial, 6))?,
        }
        (0..4).for_each(|_| rest());
        trial.restore(old, &snapshot)?;
        trial.start(old)?;
        rest();
        trial.resume(paused);
        trial.start(killed)?;
        rest();
        trial.mend_cuts()?;
        trial.hand_over(&[gone])?;
        std::fs::remove_dir_all(snapshot)?;
        // One old disk at a time is what is promised.
        trial.await_healed()
    })
}
