//! A large range moves from one node to another, under puts and deletes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ringkeep_load::ring::Wan;
use ringkeep_load::{Key, Protocol};

use crate::audit::Service;
use crate::trial::{HEALING, Trial};

const RECORD_BYTES: u64 = 500;
/// The upload cap is set so that one copy of the range takes this long.
const COPY_SECONDS: u64 = 5;
/// The fill and the writes of this one range are too much for an internet's usual uplink, even with no handoff.
const UPLINK_MBIT_S: f64 = 100.0;
/// Longer than it takes to give up on a silent peer.
const FAULT_SECONDS: u64 = 6;

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// This percentage of the bytes has arrived.
    Copied(u64),
    /// Another node names the receiver as a member. Across an internet, the sender may be the one that it replaces.
    Seated,
}

struct Handoff {
    sender: usize,
    receiver: usize,
    /// A replica of this range, and of no other that the receiver is to hold.
    last_replica: usize,
    /// Holds the range until the receiver takes its place.
    stand_in: usize,
    receiver_id: String,
    /// The receiver's folder from before the keys existed.
    bare_folder: PathBuf,
    keys: Vec<Key>,
}

impl Handoff {
    /// Leaves the receiver down, and the range that it will own full of keys that it has never seen.
    /// The receiver is the first in the `order`.
    fn prepare(
        trial: &mut Trial,
        keys: usize,
        order: fn(&mut Trial) -> Result<Vec<usize>>,
    ) -> Result<Handoff> {
        let megabits = (keys as u64 * RECORD_BYTES * 8 / COPY_SECONDS / 1_000_000).to_string();
        trial.ring.options.args = vec!["--max-upload".into(), megabits];
        trial.spec(0).args = trial.ring.options.args.clone();
        trial
            .ring
            .emulate(|emulation| emulation.wan.iter_mut().for_each(|wan| wan.set_uplink(UPLINK_MBIT_S)))?;
        trial.start(0)?;
        trial.begin(5)?;
        let order = order(trial)?;
        let replicas = usize::from(trial.ring.options.replicas);
        let (receiver, sender, last_replica, stand_in) =
            (order[0], order[1], order[replicas - 1], order[replicas]);
        let (start, receiver_id) = trial.range_of(receiver)?;
        let bare_folder = trial.snapshot(receiver)?;
        trial.kill(&[receiver]);
        trial.await_healed()?;
        let keys = trial.new_keys(&start, &receiver_id, keys);
        trial.put_all(&trial.members(), &keys)?;
        // Stretches the change of roster, so that a fault can land inside it.
        trial.set_network(30.0, 0.0)?;
        Ok(Handoff { sender, receiver, last_replica, stand_in, receiver_id, bare_folder, keys })
    }

    fn is_seated(&self, trial: &mut Trial) -> Result<bool> {
        for node in trial.members().into_iter().filter(|node| *node != self.receiver) {
            let status = trial.status(node)?;
            let large = status.ranges.iter().filter(|range| range.keys > self.keys.len() as u64 / 2);
            if large.flat_map(|range| &range.members).any(|peer| peer.id == self.receiver_id) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn start_and_reach(&self, trial: &mut Trial, stage: Stage) -> Result<()> {
        trial.start(self.receiver)?;
        let (start, count) = (Instant::now(), self.keys.len() as u64);
        loop {
            let reached = match stage {
                Stage::Copied(percent) => trial.status(self.receiver).is_ok_and(|status| {
                    status.counters.copied_bytes_received * 100 >= count * RECORD_BYTES * percent
                }),
                Stage::Seated => self.is_seated(trial)?,
            };
            if reached {
                trial.note(format!("reached {stage:?}"));
                return Ok(());
            }
            trial.ring.ensure_no_crash()?;
            ensure!(start.elapsed() < 2 * HEALING, "the handoff never reached {stage:?}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// A fault may cost a copy to a stand-in, as well as the handoff itself.
fn await_copied(trial: &mut Trial) -> Result<()> {
    trial.await_healed_among(&trial.members(), Duration::from_secs(3 * COPY_SECONDS))?;
    trial.expect(Service::Flawless);
    Ok(())
}

type Fault = fn(&mut Trial, &Handoff) -> Result<()>;

fn at_each_stage(trial: &mut Trial, fault: Fault) -> Result<()> {
    let handoff = Handoff::prepare(trial, trial.scaled(10_000, 100_000), Trial::ring_order_from_longest)?;
    trial.add_traffic(Protocol::Resp, handoff.keys.clone(), 300.0);
    strike_each_stage(trial, &handoff, fault)
}

fn strike_each_stage(trial: &mut Trial, handoff: &Handoff, fault: Fault) -> Result<()> {
    let every_stage = [Stage::Copied(2), Stage::Copied(50), Stage::Copied(90), Stage::Seated];
    for &stage in trial.scaled(&[Stage::Copied(50), Stage::Seated][..], &every_stage) {
        if trial.members().contains(&handoff.receiver) {
            trial.restore(handoff.receiver, &handoff.bare_folder)?;
            await_copied(trial)?;
        }
        handoff.start_and_reach(trial, stage)?;
        fault(trial, handoff)?;
        await_copied(trial)?;
    }
    Ok(())
}

fn kill(trial: &mut Trial, node: usize) -> Result<()> {
    trial.kill(&[node]);
    trial.run_for(FAULT_SECONDS);
    trial.start(node)
}

fn freeze(trial: &mut Trial, node: usize) -> Result<()> {
    trial.pause(node);
    trial.run_for(FAULT_SECONDS);
    trial.resume(node);
    Ok(())
}

pub fn kill_sender(trial: &mut Trial) -> Result<()> {
    at_each_stage(trial, |trial, handoff| kill(trial, handoff.sender))
}

pub fn kill_sender_on_usual_lines(trial: &mut Trial) -> Result<()> {
    let handoff = Handoff::prepare(trial, 10_000, Trial::ring_order_from_longest)?;
    trial.ring.emulate(|emulation| emulation.wan = Some(Wan::assumed()))?;
    trial.add_traffic(Protocol::Resp, handoff.keys.clone(), 100.0);
    strike_each_stage(trial, &handoff, |trial, handoff| kill(trial, handoff.sender))
}

pub fn kill_receiver(trial: &mut Trial) -> Result<()> {
    at_each_stage(trial, |trial, handoff| kill(trial, handoff.receiver))
}

pub fn freeze_sender(trial: &mut Trial) -> Result<()> {
    at_each_stage(trial, |trial, handoff| freeze(trial, handoff.sender))
}

pub fn freeze_receiver(trial: &mut Trial) -> Result<()> {
    at_each_stage(trial, |trial, handoff| freeze(trial, handoff.receiver))
}

pub fn cut_link(trial: &mut Trial) -> Result<()> {
    at_each_stage(trial, |trial, handoff| {
        trial.cut(&[handoff.sender], &[handoff.receiver])?;
        trial.run_for(FAULT_SECONDS);
        trial.mend_cuts()
    })
}

pub fn deletes_moved_back(trial: &mut Trial) -> Result<()> {
    let handoff = Handoff::prepare(trial, 10_000, Trial::ring_order_from_longest)?;
    let undeleted = trial.snapshot(handoff.stand_in)?;
    handoff.start_and_reach(trial, Stage::Copied(40))?;
    // Some of these have been copied by now, and some have not.
    let doomed = &handoff.keys[..5000];
    trial.delete_all(&[handoff.sender], doomed)?;
    await_copied(trial)?;
    trial.stop_traffic();
    trial.within(4 * HEALING, "no tombstones (promise 3)", |trial| {
        let tombstones = trial.survey()?.tombstones();
        ensure!(tombstones == 0, "{tombstones} remain");
        Ok(())
    })?;
    trial.start_traffic();
    // The range goes back to a node that has every deleted key on its disk.
    trial.restore(handoff.stand_in, &undeleted)?;
    trial.start_and_question(handoff.stand_in, &doomed[..32])?;
    trial.leave(&[handoff.receiver])?;
    trial.get_all(&[handoff.stand_in], doomed)?;
    await_copied(trial)
}

/// The newcomer has none of the records yet, so it must not have taken a live replica's place.
pub fn joiner_and_replica_die(trial: &mut Trial) -> Result<()> {
    let handoff =
        Handoff::prepare(trial, trial.scaled(10_000, 100_000), Trial::ring_order_from_longest_unwrapped)?;
    trial.add_traffic(Protocol::Resp, handoff.keys.clone(), 300.0);
    handoff.start_and_reach(trial, Stage::Copied(2))?;
    trial.kill(&[handoff.receiver, handoff.last_replica]);
    trial.run_for(2 * FAULT_SECONDS);
    trial.start(handoff.last_replica)?;
    await_copied(trial)
}
