//! A member that is long dead, where no other host can take its seat.

use ringkeep_core::wire::ring::{News, OverlayMessage};
use ringkeep_core::{Failure, Span, Table, is_excused};
use ringkeep_sim::{Checked, Cut, MS, Ring, Rows, SECOND, Settings, is};

const KEYS: usize = 12;

/// A ring with a node on each host, of which only the first two have run for the last 30 s.
fn two_left(replicas: u8, hosts: usize) -> Checked<Ring> {
    let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..hosts)?;
    ring.fill(KEYS)?;
    for m in (2..hosts).rev() {
        ring.world.crash(m);
        ring.run_for(30 * SECOND)?;
    }
    Ok(ring)
}

fn serve_every_key(ring: &mut Ring, entry: usize) -> Checked {
    for key in (0..KEYS).map(|n| format!("k{n}")) {
        ring.version(entry, &key)?;
        assert!(ring.put(entry, &key)?.is_ok());
    }
    Ok(())
}

fn reboot(ring: &mut Ring, machines: &[usize]) -> Checked {
    machines.iter().for_each(|&m| ring.world.crash(m));
    ring.run_for(SECOND)?;
    machines.iter().for_each(|&m| ring.world.start(m));
    ring.run_for(10 * SECOND)
}

#[test]
fn the_rest_may_reboot_in_turn_or_together() -> Checked {
    for (replicas, hosts) in [(3, 3), (7, 3), (7, 5)] {
        let mut ring = two_left(replicas, hosts)?;
        for machines in [&[1][..], &[0], &[0, 1], &[1]] {
            reboot(&mut ring, machines)?;
            serve_every_key(&mut ring, 0)?;
        }
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn one_of_the_rest_may_come_back_on_an_old_disk() -> Checked {
    let mut ring = two_left(3, 3)?;
    let backup = ring.world.machines[1].disk.copy();
    // Were it given away, it would be blank, and leave no quorum.
    ring.world.screen([0], is!(Postmark(_) | Pulse(_)));
    let written = ring.put(0, "k0")?;
    assert!(written.is_ok());
    ring.world.replace_disk(1, backup);
    ring.world.crash(0);
    ring.world.lift_snares();
    reboot(&mut ring, &[0, 1])?;
    serve_every_key(&mut ring, 1)?;
    ring.finish()
}

/// One that is given away is blank, and leaves no quorum.
#[test]
fn an_old_disk_among_the_rest_that_may_be_given_away_shows_no_old_value() -> Checked {
    let mut ring = two_left(3, 3)?;
    let backup = ring.world.machines[1].disk.copy();
    assert!(ring.put(0, "k0")?.is_ok());
    let version = ring.version(0, "k0")?;
    ring.world.replace_disk(1, backup);
    reboot(&mut ring, &[0, 1])?;
    for entry in 0..2 {
        match ring.get(entry, "k0")? {
            Ok(ringkeep_core::Response::Value(record)) => assert_eq!(record.map(|it| it.version), version),
            refusal => assert_eq!(refusal, Err(Failure::Unavailable)),
        }
    }
    Ok(())
}

/// If it could make a quorum with machine 1, machine 0 and an old disk of machine 1 would not know what they wrote.
#[test]
fn a_member_that_was_only_cut_off_has_no_vote_until_it_is_seated_again() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(KEYS)?;
    ring.world.cuts = vec![Cut::Apart(vec![2])];
    ring.run_for(30 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.get(1, "k0")?, Err(Failure::Unavailable));
    ring.finish()
}

#[test]
fn a_member_that_returns_has_its_vote_back_before_it_has_the_records() -> Checked {
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(2_000), ..Settings::default() }, 0..3)?;
    ring.world.crash(2);
    ring.run_for(30 * SECOND)?;
    ring.fill(600)?;
    // The last resends of those writes would bring it records.
    ring.world.screen([2], is!(Member(Accept(_))));
    ring.world.start(2);
    let (started_at, ranges) =
        (ring.world.now, |ring: &mut Ring| ring.world.machines[0].status().unwrap().ranges);
    ring.wait(|ring| !ranges(ring).iter().flat_map(|range| &range.members).any(is_excused))?;
    // A status shows a roster as soon as it is proposed, and the old one needs both others until it is chosen.
    let held = |ring: &Ring| ring.world.machines[0].disk.holdings();
    ring.wait(|ring| !held(ring).iter().flat_map(|(_, held)| &held.roster.seats).any(is_excused))?;
    assert!(ring.world.now - started_at <= 2500 * MS && ranges(&mut ring).iter().all(|range| !range.settled));
    assert!(ring.world.machines[2].disk.ids(Table::Records).len() < 300);
    ring.world.crash(1);
    ring.world.lift_snares();
    ring.run_for(3 * SECOND)?;
    serve_every_key(&mut ring, 0)?;
    ring.finish()
}

#[test]
fn an_emptied_disk_among_the_rest_is_refused_and_then_recovered_whole() -> Checked {
    let mut ring = two_left(3, 3)?;
    serve_every_key(&mut ring, 0)?;
    ring.world.replace_disk(1, Rows::new());
    ring.world.start(1);
    ring.world.offer_seed(1, 0);
    ring.refuse_until_recovered()?;
    ring.finish()
}

#[test]
fn two_of_three_that_an_operator_tells_to_go_on_serve_without_a_third_host() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(KEYS)?;
    ring.world.crash(2);
    reboot(&mut ring, &[1])?;
    assert_eq!(ring.get(0, "k0")?, Err(Failure::Unavailable));
    assert!(ring.recover(0, Span::ALL)?);
    serve_every_key(&mut ring, 0)?;
    reboot(&mut ring, &[0])?;
    serve_every_key(&mut ring, 1)?;
    ring.finish()
}

/// The first late answer undoes the verdict, and the second ends the next probe.
#[test]
fn late_answers_put_off_a_second_verdict_only_briefly() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.world.snare([0], is!(Overlay(OverlayMessage::Pong(..))));
    // Machine 0 misses its successor, and pings it.
    ring.world.screen([0], is!(Overlay(OverlayMessage::Steady(..) | OverlayMessage::State(..))));
    ring.run_for(SECOND)?;
    let mut answers = ring.world.lift_snares();
    answers.retain(|it| is!(Overlay(OverlayMessage::Pong(..)))(it.message()));
    ring.world.crash(1);
    ring.run_for(7500 * MS)?;
    ring.world.deliver(answers.clone());
    ring.run_for(1500 * MS)?;
    ring.world.deliver(answers);
    let answered_at = ring.world.now;
    ring.world.snare([2], is!(Overlay(OverlayMessage::Tell(News::Dead { .. }))));
    ring.await_snared(2)?;
    let delay = ring.world.now - answered_at;
    assert!(delay < 14 * SECOND, "the verdict took {delay} microseconds");
    ring.finish()
}

/// By the orderer's clock, the member that was cut off has been dead for all of the pause.
#[test]
fn an_orderer_that_wakes_excuses_no_living_member_beside_an_emptied_one() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(KEYS)?;
    ring.world.cuts = vec![Cut::Apart(vec![2])];
    ring.run_for(10 * SECOND)?;
    ring.world.pause(0);
    ring.world.cuts = (0..3).map(|m| Cut::Apart(vec![m])).collect();
    ring.world.crash(1);
    ring.world.replace_disk(1, Rows::default());
    ring.world.start(1);
    ring.run_for(15 * SECOND)?;
    ring.world.cuts.clear();
    ring.world.offer_seed(1, 0);
    ring.world.resume(0);
    ring.run_for(20 * SECOND)?;
    serve_every_key(&mut ring, 0)?;
    ring.finish()
}

#[test]
fn a_member_that_is_given_the_dead_ones_address_goes_on_taking_writes() -> Checked {
    let mut ring =
        Ring::formed(1, Settings { replicas: 3, names_hosts: false, ..Settings::default() }, 0..3)?;
    ring.fill(KEYS)?;
    ring.world.crash(2);
    ring.run_for(30 * SECOND)?;
    ring.world.crash(1);
    ring.world.move_to(1, ring.world.machines[2].contact.addr);
    ring.world.start(1);
    ring.run_for(10 * SECOND)?;
    serve_every_key(&mut ring, 0)
}
