//! Writes are dated on a clock that peers keep, so a machine whose own stands still or is slewed begins none late.

mod forgotten_pauses;
mod gained_time;
mod healing;
mod newcomers;
mod pauses;
mod restarts;
mod sound_nodes;
mod wrong_rates;

use ringkeep_core::wire::{self, Reply, ToOrderer};
use ringkeep_core::{Change, Edit, Failure, Message, Request, TAG_LIFE, Tag, Write, reserved_key};
use ringkeep_sim::{Checked, Clocks, Cut, Latency, MS, Ring, SECOND, Settings, is};

const ENTRY: usize = 0;
const ORDERER: usize = 2;

fn settings() -> Settings {
    let mut settings = Settings {
        table_capacity: 100,
        latency: Latency::Flat(80 * MS),
        wall_clock_error: 600 * SECOND,
        refuses_overtaken_writes: false,
        ..Settings::default()
    };
    (settings.tuning.lanes, settings.tuning.lanes_open_at) = (0, 0);
    settings
}

fn settings_with_lanes() -> Settings {
    let mut settings = settings();
    settings.tuning.lanes = 3;
    settings
}

/// Wall clocks are minutes apart. The entry node holds none of the orderer's keys.
fn ring(seed: u64, hosts: impl IntoIterator<Item = usize>) -> Checked<(Ring, String)> {
    ring_with(seed, hosts, settings())
}

fn ring_with(
    seed: u64,
    hosts: impl IntoIterator<Item = usize>,
    settings: Settings,
) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(seed, settings, hosts)?;
    ring.run_for(20 * SECOND + seed * 370 * MS)?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    Ok((ring, key))
}

/// Whether a put is saved with no reading of its orderer's clock.
fn is_put_direct(ring: &mut Ring, entry: usize, orderer: usize) -> Checked<bool> {
    let key = ring.keys_of(orderer).next().unwrap();
    ring.world.screen([entry], is!(Entry(Outcome { outcome: wire::Outcome::Expired { .. }, .. })));
    let is_saved = ring.put(entry, &key)?.is_ok();
    Ok(ring.world.lift_snares().is_empty() && is_saved)
}

fn win_back_and_write(mut ring: Ring, key: &str, seed: u64) -> Checked {
    if seed % 2 == 1 {
        ring.world.cuts.push(Cut::Apart(vec![ORDERER]));
        ring.run_for(5 * SECOND)?;
    }
    ring.world.freeze(ORDERER);
    ring.world.cuts.clear();
    ring.begin_write(ORDERER, key, true);
    ring.run_for(15 * SECOND)?;
    assert!(ring.put(ENTRY, key)?.is_ok());
    let newer = ring.version(ENTRY, key)?;
    ring.world.screen([ORDERER], is!(Time(_)));
    ring.world.resume(ORDERER);
    // It can't tell these from writes that a proxy has held.
    for _ in 0..15 {
        ring.begin_write(ORDERER, key, true);
        ring.run_for(200 * MS)?;
    }
    ring.world.lift_snares();
    ring.run_for(15 * SECOND)?;
    assert_eq!(ring.version(ENTRY, key)?, newer, "seed {seed}");
    assert!(ring.put(ORDERER, key)?.is_ok(), "seed {seed}");
    ring.finish()
}

fn add_gateway(ring: &mut Ring) -> usize {
    let gateway = ring.world.add(ring.world.machines[0].id().next(), ring.world.machines.len());
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.world.offer_seed(gateway, 0);
    gateway
}

/// Has a put wait past its deadline at the first of these machines.
fn freeze_with_a_put(ring: &mut Ring, frozen: &[usize], key: &str) -> Checked {
    frozen.iter().for_each(|&m| ring.world.freeze(m));
    ring.begin_write(frozen[0], key, true);
    ring.run_for(15 * SECOND)?;
    frozen.iter().for_each(|&m| ring.world.resume(m));
    Ok(())
}
