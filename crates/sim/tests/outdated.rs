//! A node of a release that this one refuses, in a seat that the release between gave it.

use ringkeep_sim::{Checked, Cut, Ring, SECOND, Settings};

const KEYS: usize = 24;

#[test]
fn the_rest_serve_its_keys_until_it_is_upgraded() -> Checked {
    for (seed, replicas) in [(1, 3), (2, 3), (3, 7), (4, 7)] {
        let mut ring =
            Ring::formed(seed, Settings { replicas, switch_from: None, ..Settings::default() }, 0..8)?;
        ring.fill(KEYS)?;
        ring.start_clients(KEYS);
        let key = ring.keys_of(3).nth(KEYS).unwrap();
        for (release, is_refused) in [("0.4.0", true), ("0.4.1", false)] {
            ring.world.crash(3);
            ring.world.machines[3].release = release.parse().unwrap();
            ring.world.start(3);
            ring.run_for(60 * SECOND)?;
            assert!(ring.put(0, &key)?.is_ok() && ring.version(5, &key)?.is_some());
            assert_eq!(ring.get(3, &key)?.is_err(), is_refused);
            let (id, range) = (ring.world.machines[3].id(), ring.range_at(4, &key).unwrap());
            assert_eq!(range.members.iter().all(|member| member.id() != id), is_refused);
        }
        ring.finish()?;
    }
    Ok(())
}

/// It has yet to hear that it should close itself. With a seat, it would be a member when the ring shuts it out.
#[test]
fn a_node_that_comes_back_below_the_required_release_gets_no_seat() -> Checked {
    for (switch_from, is_seated) in [(None, true), (Some(0), false)] {
        let mut ring = Ring::formed(1, Settings { switch_from, ..Settings::default() }, 0..6)?;
        ring.fill(KEYS)?;
        ring.world.crash(3);
        ring.run_for(120 * SECOND)?;
        ring.world.machines[3].release = "0.4.1".parse().unwrap();
        ring.world.start(3);
        ring.run_for(120 * SECOND)?;
        assert_eq!(!ring.world.machines[3].status().unwrap().ranges.is_empty(), is_seated);
    }
    Ok(())
}

/// Both were off throughout the switch. The orderer has kept its seats for want of another host, and only it talks to
/// the older node.
#[test]
fn an_orderer_that_has_missed_the_switch_seats_no_older_node() -> Checked {
    let (orderer, older) = (0, 1);
    for seed in 0..4 {
        let mut ring = Ring::formed(seed, Settings { switch_from: None, ..Settings::default() }, 0..4)?;
        ring.fill(KEYS)?;
        for m in [older, orderer] {
            ring.world.crash(m);
            ring.world.machines[m].misses_switch = true;
            ring.run_for(60 * SECOND)?;
        }
        ring.world.settings.switch_from = Some(0);
        ring.run_for(10 * SECOND)?;
        ring.world.machines[older].release = "0.4.1".parse().unwrap();
        ring.world.cuts = vec![Cut::Pair(older, 2), Cut::Pair(older, 3)];
        [orderer, older].into_iter().for_each(|m| ring.world.start(m));
        let (key, id) = (ring.keys_of(orderer).next().unwrap(), ring.world.machines[older].id());
        for _ in 0..300 {
            ring.run_for(SECOND / 10)?;
            let members = ring.range_at(orderer, &key).unwrap().members;
            assert!(members.iter().all(|member| member.id() != id), "seed {seed}");
        }
    }
    Ok(())
}

/// It was meant for the runs before their upgrades.
#[test]
fn a_dismissal_takes_no_vote_from_a_node_of_this_release() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(KEYS)?;
    ring.world.snare(0..3, |_| true);
    ring.run_for(10 * SECOND)?;
    let mut late = ring.world.lift_snares();
    assert!((0..3).all(|m| late.iter().any(|it| it.to == m)));
    let dismissal = ringkeep_core::Packet::dismissal(ring.world.lineage.unwrap());
    late.iter_mut().for_each(|it| *it.message_mut() = dismissal.messages[0].clone());
    ring.world.deliver(late);
    ring.settle()?;
    ring.finish()
}
