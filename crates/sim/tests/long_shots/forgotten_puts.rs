//! An orderer is put back with its memory and both clocks, to before a put that no trail of its own can show.

use std::time::Duration;

use ringkeep_core::rules::echo::print_of;
use ringkeep_core::wire::{Reply, ToMember, ToOrderer};
use ringkeep_core::{Id, Message, Summary, Tick, TrailTuning, Version};
use ringkeep_sim::{Checked, Clocks, MS, Micros, Ring, SECOND, Settings, Snapshot, is};

/// A ring of three, a snapshot of machine 0, and two keys of that machine. The first is absent.
fn with_snapshot(seed: u64) -> Checked<(Ring, Snapshot, [String; 2])> {
    let story = || {
        // As beside a full disk.
        let trails = TrailTuning { grave_life: Duration::from_secs(60), ..TrailTuning::default() };
        let mut ring = Ring::formed(seed, Settings { trails, ..Settings::default() }, 0..3)?;
        let keys = [0, 1].map(|n| ring.keys_of(0).nth(n).unwrap());
        assert!(ring.put(1, &keys[1])?.is_ok());
        ring.run_for(40 * SECOND)?;
        Ok((ring, keys))
    };
    let (ring, keys) = story()?;
    Ok((ring, story()?.0.world.into_snapshot(0).heard(), keys))
}

fn put(ring: &mut Ring, key: &str) -> Checked<Option<Version>> {
    assert!(ring.put(1, key)?.is_ok());
    ring.run_for(50 * MS)?;
    ring.version(1, key)
}

fn hide_the_revert(ring: &mut Ring) {
    ring.world.screen([0], is!(Pulse(_) | Orderer(Reply { reply: Alive { .. }, .. })));
}

/// No pulse arrives, and members answer heartbeats as restarted ones do, which can't say what they were sent.
fn run_unseen(ring: &mut Ring, time: Micros) -> Checked {
    let end = ring.world.now + time;
    while ring.world.now < end {
        ring.run_for(time.min(10 * MS))?;
        let mut answers = ring.world.lift_snares();
        answers.retain_mut(|answer| match answer.message_mut() {
            Message::Orderer(ToOrderer::Reply { reply: Reply::Alive { seen: Some(seen), .. }, .. }) => {
                seen.ends = None;
                true
            }
            _ => false,
        });
        ring.world.deliver(answers);
        hide_the_revert(ring);
    }
    Ok(())
}

fn revert_unseen(ring: &mut Ring, snapshot: Snapshot) {
    hide_the_revert(ring);
    ring.world.revert(snapshot, Clocks::GoBack);
}

fn demand_put(mut ring: Ring, key: &str, version: Option<Version>) -> Checked {
    ring.world.lift_snares();
    ring.world.crash(0);
    ring.world.start(0);
    ring.run_for(15 * SECOND)?;
    assert!(ring.version(1, key)? == version, "the put is undone");
    ring.finish()
}

/// Each get takes one of the orderer's serials, which are its stamps.
fn use_serials(ring: &mut Ring, count: usize) -> Checked {
    for n in 0..count {
        ring.begin_get(0, &format!("g{n}"));
        run_unseen(ring, MS / 2)?;
    }
    Ok(())
}

/// With serials to catch up on, its first sweeps have lower stamps than the put, and leave it alone.
#[test]
fn the_horizon_passes_no_forgotten_put() -> Checked {
    for (seed, serials) in [(1, 0), (2, 0), (3, 2_000), (4, 2_000)] {
        let (mut ring, snapshot, [key, other]) = with_snapshot(seed)?;
        use_serials(&mut ring, serials)?;
        let version = put(&mut ring, &key)?;
        revert_unseen(&mut ring, snapshot);
        run_unseen(&mut ring, 70 * SECOND)?;
        _ = ring.delete(1, &other)?;
        run_unseen(&mut ring, 10 * SECOND)?;
        use_serials(&mut ring, serials)?;
        run_unseen(&mut ring, 20 * SECOND)?;
        demand_put(ring, &key, version)?;
    }
    Ok(())
}

/// A reverted orderer's tags meet the forgotten ones only by luck. So a member is sent another sweep with the seal's tag.
#[test]
fn an_answer_to_a_forgotten_sweep_installs_no_seal() -> Checked {
    for seed in 1..=3 {
        let (mut ring, _, [_, key]) = with_snapshot(seed)?;
        let id = Id::of_key(key.as_bytes());
        let is_seal = is!(Member(Sweep(sweep)) if sweep.seal.is_some() && sweep.order.span.contains(id));
        ring.world.crash(2);
        ring.world.start(2);
        ring.world.snare([1, 2], is_seal);
        let mut forgotten = ring.await_snared(1)?;
        if let Message::Member(ToMember::Sweep(sweep)) = forgotten[0].message_mut() {
            let print = print_of(sweep.order, Summary::default(), None, (Tick(0), sweep.ticks));
            (sweep.seal, sweep.print) = (None, Some(print));
        }
        ring.world.screen([1, 2], is_seal);
        ring.world.screen([1, 2], is!(Member(Installed { span, .. }) if span.contains(id)));
        ring.world.deliver(forgotten);
        ring.run_for(500 * MS)?;
        assert!(ring.world.lift_snares().iter().all(|it| is_seal(it.message())), "the seal is installed");
        ring.finish()?;
    }
    Ok(())
}
