//! What a change of members may never cost: a copy, a quorum, or the loss of a host that a range would survive.

use ringkeep_core::census::{Census, Service};
use ringkeep_core::rules::Slot;
use ringkeep_core::wire::Refusal;
use ringkeep_core::{Failure, Id, RangePhase, Row, Span, Table};
use ringkeep_sim::{Checked, Ring, SECOND, Settings, is};

/// A ring of three whose machines come back, one at a time, under machine 0's host label.
fn relabelled(machines: &[usize]) -> Checked<Ring> {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    assert!(ring.put(0, "k0")?.is_ok());
    for &m in machines {
        ring.world.crash(m);
        ring.world.machines[m].host = 0;
        ring.world.start(m);
        ring.run_for(60 * SECOND)?;
    }
    Ok(ring)
}

#[test]
fn a_range_on_too_few_hosts_keeps_three_copies_and_takes_no_writes_until_it_has_three_hosts() -> Checked {
    for machines in [&[1][..], &[1, 2]] {
        let mut ring = relabelled(machines)?;
        for m in 0..3 {
            assert_eq!(ring.world.machines[m].disk.ids(Table::Records).len(), 1);
            assert_eq!(ring.put(m, "k0")?, Err(Failure::TooFewHosts));
            assert_eq!(ring.delete(m, "k0")?, Err(Failure::TooFewHosts));
        }
        ring.world.crash(2);
        ring.run_for(30 * SECOND)?;
        assert!(ring.version(0, "k0")?.is_some());
        ring.finish()?;
    }
    Ok(())
}

/// A ring whose ranges take about ten seconds to copy, with a newcomer just before machine 1 that has begun to.
fn ring_with_a_newcomer_copying(replicas: u8) -> Checked<(Ring, usize)> {
    let nodes = usize::from(replicas) + 2;
    let mut ring =
        Ring::formed(1, Settings { replicas, copy_rate: Some(400), ..Settings::default() }, 0..nodes)?;
    ring.fill(200 * nodes)?;
    ring.run_for(10 * SECOND)?;
    let newcomer = ring.join_at(ring.world.machines[1].id().previous(), nodes);
    ring.run_for(2 * SECOND)?;
    let copied = ring.world.machines[newcomer].disk.ids(Table::Records).len();
    assert!((1..400).contains(&copied), "the newcomer has {copied} records");
    Ok((ring, newcomer))
}

#[test]
fn a_range_survives_a_newcomer_and_a_minority_of_its_members() -> Checked {
    for replicas in [3, 7] {
        let (mut ring, newcomer) = ring_with_a_newcomer_copying(replicas)?;
        ring.world.destroy(newcomer);
        (1..=usize::from(replicas / 2)).for_each(|m| ring.world.crash(m));
        ring.run_for(5 * SECOND)?;
        for n in 0..100 {
            assert!(ring.put(0, &format!("k{n}"))?.is_ok());
        }
        ring.finish()?;
    }
    Ok(())
}

/// The newcomer is seated without a key that was made after its copy, so the new roster has one copy of it less than the old.
/// At worst only a bare majority took the put, with the member that makes way among them, and that one is leaving.
#[test]
fn a_key_that_is_made_during_a_copy_survives_as_many_losses_once_the_newcomer_is_seated() -> Checked {
    for case in 0..8 {
        let (replicas, is_bare, leaves) = ([3, 7][case % 2], case & 2 != 0, case & 4 != 0);
        let (size, nodes) = (usize::from(replicas), usize::from(replicas) + 2);
        let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..nodes)?;
        let key = ring.keys_of(1).next().unwrap();
        let id = Id::of_key(key.as_bytes());
        ring.world.snare([1], is!(Orderer(Reply { reply: Filling { is_done: true, .. }, .. })));
        let newcomer = match leaves {
            true => {
                ring.world.leave(size);
                size + 1
            }
            false => ring.join_at(ring.world.machines[size].id().previous(), nodes),
        };
        let copied = ring.await_snared(1)?;
        let left_out = Vec::from_iter((size / 2 + 1..size).filter(|_| is_bare));
        ring.world.screen(left_out.clone(), is!(Member(Accept(_))));
        assert!(ring.put(0, &key)?.is_ok());
        let version = ring.version(1, &key)?;
        ring.world.lift_snares();
        ring.world.screen(left_out, is!(Member(Accept(_))));
        ring.world.screen([newcomer], is!(Member(Sweep(_)) | Transfer(Chunk(_))));
        ring.world.deliver(copied);
        ring.wait(|ring| ring.range_at(newcomer, &key).is_some())?;
        ring.run_for(45 * SECOND)?;
        let holders = ring.world.select(|it| it.is_running() && it.disk.ids(Table::Records).contains(&id));
        assert_eq!(holders, Vec::from_iter(1..=size), "{replicas} copies, bare {is_bare}, leaves {leaves}");
        (1..=size / 2).for_each(|m| ring.world.destroy(m));
        ring.world.lift_snares();
        ring.run_for(10 * SECOND)?;
        assert_eq!(ring.version(0, &key)?, version);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_join_does_not_put_off_the_replacement_of_a_dead_member() -> Checked {
    let (mut ring, _) = ring_with_a_newcomer_copying(3)?;
    let (key, dead) = (ring.keys_of(0).next().unwrap(), ring.world.machines[2].id());
    ring.world.destroy(2);
    ring.run_for(10 * SECOND)?;
    let members = ring.range_at(0, &key).unwrap().members;
    assert!(members.len() == 3 && members.iter().all(|member| member.id() != dead));
    ring.finish()
}

/// The first release joined a node's fences into one with the highest epoch, and such disks are still about.
#[test]
fn a_node_whose_fence_is_too_high_is_given_a_roster_that_it_takes() -> Checked {
    for replicas in [3, 5] {
        let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..8)?;
        ring.fill(40)?;
        ring.clear_away()?;
        let (fenced, range) =
            (2 + usize::from(replicas), (ring.world.machines[1].id(), ring.world.machines[2].id()));
        let (first, last) = (range.0.next(), range.1);
        let mut rows = ring.world.machines[fenced].disk.copy();
        rows.retain(|row, _| row.table != Table::Slots || !row.id.is_within(range.0, range.1));
        // That release kept no record of a disk's life.
        rows.remove(&Row { table: Table::Meta, id: Id(3) });
        let fence = ringkeep_core::codec::encode(&(last, Slot::Fence(1_000)));
        rows.insert(Row { table: Table::Slots, id: first }, fence.into());
        ring.world.replace_disk(fenced, rows);
        ring.world.start(fenced);
        ring.settle()?;

        // Were a refusal lost, or its orderer to restart, a roster that is refused could have no quorum for good.
        ring.world.screen(0..8, is!(Orderer(Refused { reason: Refusal::Fenced(_), .. })));
        ring.world.leave(2);
        ring.settle()?;
        let key =
            (0..).map(|n| format!("k{n}")).find(|key| Id::of_key(key.as_bytes()).is_within(range.0, range.1));
        assert!(ring.range_at(fenced, &key.unwrap()).unwrap().epoch > 1_000);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_founder_that_has_let_two_hundred_ranges_go_refuses_no_seat() -> Checked {
    let mut ring = Ring::new(1, Settings { table_capacity: 1000, ..Settings::default() });
    (0..200).for_each(|_| _ = ring.join());
    ring.settle()?;
    ring.fill(200)?;
    ring.run_for(40 * SECOND)?;
    let founder = ring.world.machines[0].id();
    for _ in 0..10 {
        let others = ring.world.select(|m| m.is_staying() && m.id() != founder).into_iter();
        let nearest = others.min_by_key(|&m| ring.world.machines[m].id().distance_to(founder)).unwrap();
        ring.world.leave(nearest);
        ring.run_for(10 * SECOND)?;
    }
    ring.finish()
}

#[test]
fn a_quorum_in_which_nobody_has_the_records_shows_as_lost_and_is_recovered() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    ring.fill(30)?;
    let (key, start) = (ring.keys_of(1).next().unwrap(), ring.world.machines[0].id().next());
    // Only machines 1 and 3 take the seal that gives machine 3's seat to the newcomer.
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
    ring.world.snare([2, newcomer], is!(Member(Sweep(it)) if it.order.span.first == start));
    ring.run_for(3 * SECOND)?;
    assert_eq!(ring.range_at(newcomer, &key).unwrap().phase, RangePhase::Copying);
    ring.world.lift_snares();
    for m in [1, 3] {
        ring.world.replace_disk(m, Default::default());
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
    ring.allow_loss();

    let mut has_shown_as_lost = false;
    for _ in 0..20 {
        ring.run_for(SECOND)?;
        let phases = [1, 2, newcomer].map(|m| ring.range_at(m, &key).map(|range| range.phase));
        assert!(Census::take(&ring.walk(0)?).with(Service::Lost).any(|it| it.voters.are_quorum()));
        has_shown_as_lost |= phases.contains(&Some(RangePhase::NoQuorum));
    }
    assert!(has_shown_as_lost && ring.get(0, &key)?.is_err());
    assert!(ring.recover(0, Span::ALL)?);
    // The newcomer had fetched the records, though they never came to count.
    assert!(ring.version(0, &key)?.is_some());
    ring.finish()
}
