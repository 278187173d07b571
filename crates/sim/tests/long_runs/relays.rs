//! Members whose ports are closed.

use ringkeep_core::relays::TENANTS_USUAL_MAX;
use ringkeep_core::{Id, Reach, RelayLack};
use ringkeep_sim::{Checked, Latency, MS, Noise, Ring, SECOND, Settings, Stream};

/// The first `open` machines are open, and the rest hidden.
fn ring(seed: u64, open: usize, hidden: usize) -> Checked<Ring> {
    let settings =
        Settings { replicas: 7, table_capacity: 1_000, latency: Latency::Wan, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..open)?;
    (0..hidden).for_each(|_| _ = join_hidden(&mut ring));
    ring.settle()?;
    ring.fill(100)?;
    ring.run_for(10 * SECOND)?;
    Ok(ring)
}

fn join_hidden(ring: &mut Ring) -> usize {
    let (id, host) = (Id(ring.world.rng.u128(..)), 100 + ring.world.machines.len());
    let m = ring.world.add(id, host);
    ring.world.set_hidden(m, true);
    ring.world.start(m);
    ring.introduce(m);
    m
}

fn relays_of(ring: &mut Ring, m: usize) -> Vec<usize> {
    let me = ring.world.machines[m].status().unwrap().me;
    ring.world.select(|relay| me.relays().contains(&relay.contact.addr))
}

fn holds_ranges(ring: &mut Ring, m: usize) -> bool {
    !ring.world.machines[m].status().unwrap().ranges.is_empty()
}

/// Sends requests through these nodes. None may fail, and no node may be missed but the dead.
fn serve_flawlessly(ring: &mut Ring, entries: &[usize], seconds: u64) -> Checked {
    let targets = entries.iter().flat_map(|&entry| (0..100).map(move |key| (entry, format!("k{key}"))));
    let stream = Stream { targets: targets.collect(), gap: 10 * MS, put_percent: 30 };
    ring.forbid_failures(true);
    let staying = ring.world.select(|machine| machine.is_running() && machine.is_staying());
    let running: Vec<Id> = staying.iter().map(|&m| ring.world.machines[m].id()).collect();
    for _ in 0..20 * seconds {
        ring.stream(&stream, 50 * MS)?;
        for m in ring.running() {
            let lost = ring.world.machines[m].status().unwrap().lost;
            assert!(lost.iter().all(|it| !running.contains(&it.peer.id())), "machine {m} misses {lost:?}");
        }
    }
    Ok(())
}

#[test]
fn a_relays_death_fails_no_request_and_nobody_calls_its_tenants_dead() -> Checked {
    for seed in 0..12 {
        let mut ring = ring(seed, 6, 12)?;
        ring.world.noise = Noise { loss: 0.005, ..Noise::default() };
        // Every other time, both of those that strangers call first.
        let dead = relays_of(&mut ring, 6)[..1 + seed as usize % 2].to_vec();
        let entries: Vec<usize> = (0..18).filter(|m| !dead.contains(m)).collect();
        serve_flawlessly(&mut ring, &entries, 2)?;
        dead.iter().for_each(|relay| ring.world.destroy(*relay));
        serve_flawlessly(&mut ring, &entries, 8)?;
        for hidden in 6..18 {
            let relays = relays_of(&mut ring, hidden);
            assert!(
                relays.len() == 3 && !relays.iter().any(|it| dead.contains(it)),
                "machine {hidden} has {relays:?}"
            );
        }
        ring.finish_quietly()?;
    }
    Ok(())
}

#[test]
fn a_member_hides_when_its_port_closes_and_goes_direct_when_it_opens() -> Checked {
    let mut ring = ring(0, 9, 0)?;
    for is_hidden in [true, false] {
        ring.world.set_hidden(4, is_hidden);
        ring.world.tell_of_port(4);
        ring.run_for(3 * SECOND)?;
        assert_eq!(relays_of(&mut ring, 4).len(), if is_hidden { 3 } else { 0 });
        ring.run_for(40 * SECOND)?;
        serve_flawlessly(&mut ring, &[0, 4, 8], 3)?;
        assert!(holds_ranges(&mut ring, 4));
    }
    ring.finish_quietly()
}

#[test]
fn a_newcomer_serves_as_a_gateway_until_relays_have_room() -> Checked {
    let mut ring = ring(1, 3, TENANTS_USUAL_MAX)?;
    let late = join_hidden(&mut ring);
    ring.run_for(20 * SECOND)?;
    let status = ring.world.machines[late].relay_status().unwrap();
    assert_eq!(
        (status.reach, status.lack, status.is_waiting),
        (Reach::Hidden, Some(RelayLack::AllFull), true)
    );
    serve_flawlessly(&mut ring, &[late], 2)?;
    assert!(!holds_ranges(&mut ring, late));
    ring.forbid_failures(false);
    (0..2).for_each(|_| _ = ring.join());
    ring.settle()?;
    assert!(holds_ranges(&mut ring, late));
    ring.finish_quietly()
}

#[test]
fn a_relay_may_not_leave_its_tenants_with_one_host() -> Checked {
    let mut ring = ring(2, 3, 6)?;
    ring.world.leave(0);
    serve_flawlessly(&mut ring, &[3, 4, 5], 20)?;
    ring.wait(|ring| !ring.world.machines[0].is_running())?;
    ring.world.leave(1);
    assert!(!ring.world.machines[1].is_leaving());
    Ok(())
}

#[test]
fn relays_that_leave_at_once_go_on_until_others_have_come() -> Checked {
    let mut ring = ring(3, 3, 8)?;
    (0..3).for_each(|m| ring.world.leave(m));
    assert_eq!(ring.world.select(|machine| machine.is_leaving()).len(), 3);
    serve_flawlessly(&mut ring, &[3, 4, 5], 40)?;
    assert!(ring.world.machines[..3].iter().all(|it| it.relay_status().is_some_and(|it| it.is_retiring)));
    for _ in 0..3 {
        let newcomer = ring.join();
        ring.world.offer_seed(newcomer, 0);
    }
    serve_flawlessly(&mut ring, &[3, 4, 5], 40)?;
    assert!(ring.world.machines[..3].iter().all(|machine| !machine.is_running()));
    ring.finish_quietly()
}

#[test]
fn hidden_members_find_their_ring_again_after_every_node_and_router_restarts() -> Checked {
    for seed in 0..4 {
        let mut ring = ring(seed, 4, 12)?;
        for m in ring.running() {
            ring.world.crash(m);
            ring.world.reboot_router(m);
        }
        (0..16).for_each(|m| ring.world.start(m));
        ring.settle()?;
        ring.read_back()?;
    }
    Ok(())
}

#[test]
fn of_two_copies_of_a_hidden_node_with_the_same_relays_one_stops() -> Checked {
    for seed in 0..4 {
        let mut ring = ring(seed, 3, 5)?;
        let twin = ring.world.copy_folder(5);
        ring.world.start(twin);
        ring.run_for(15 * SECOND)?;
        assert!(ring.world.machines[5].is_running() && !ring.world.machines[twin].is_running());
    }
    Ok(())
}

#[test]
fn two_open_hosts_and_a_hidden_one_found_a_ring() -> Checked {
    let mut ring = Ring::new(0, Settings { table_capacity: 100, ..Settings::default() });
    ring.join();
    let hidden = join_hidden(&mut ring);
    ring.run_for(20 * SECOND)?;
    assert_eq!(ring.world.machines[hidden].relay_status().unwrap().lack, Some(RelayLack::FewOpenHosts));
    ring.join();
    ring.settle()?;
    assert!(ring.put(hidden, "key")?.is_ok() && holds_ranges(&mut ring, hidden));
    Ok(())
}
