//! The power goes as a range changes its roster. The seal that is then found waits for no hashing, and spreads no edit.

use ringkeep_core::wire::{Contents, Message, Sweep, ToMember};
use ringkeep_core::{Id, Table};
use ringkeep_sim::{Alteration, Checked, Cover, MS, Ring, SECOND, Settings, is};

use crate::altered::{KEYS, expect_mended, filled, key, one_network};

fn id() -> Id {
    Id::of_key(b"k0")
}

fn is_sealed(ring: &Ring, m: usize) -> bool {
    let holdings = ring.world.machines[m].disk.holdings();
    holdings.iter().any(|(span, held)| span.contains(id()) && held.seal_state.seal.is_some())
}

/// Five members, all of them off. Returns them from the orderer on. The last has missed a put of `k0`, if it `lags`, and
/// the others have the seal.
fn cut_in_a_seal(lags: bool) -> Checked<(Ring, [usize; 5])> {
    let mut ring = filled(Settings { replicas: 5, ..one_network() })?;
    ring.fill(10 * KEYS)?;
    ring.run_for(10 * SECOND)?;
    let orderer = (0..5).find(|m| ring.range_at(*m, "k0").is_some_and(|range| range.ordering)).unwrap();
    let members = [0, 1, 2, 3, 4].map(|after| (orderer + after) % 5);
    ring.world.screen([members[4]], move |message| {
        lags && matches!(message, Message::Member(ToMember::Accept(_) | ToMember::Sweep(_)))
    });
    assert!(ring.put(orderer, "k0")?.is_ok());
    ring.world.snare(
        members[1..4].to_vec(),
        is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id())),
    );
    ring.world.crash(members[1]);
    ring.world.start(members[1]);
    ring.wait(|ring| is_sealed(ring, orderer))?;
    ring.run_for(20 * MS)?;
    let seals = ring.world.lift_snares().into_iter().filter(|it| it.to != members[4] || !lags);
    ring.world.crash(orderer);
    ring.world.deliver(seals.collect());
    ring.wait(|ring| members[1..4].iter().all(|m| is_sealed(ring, *m)))?;
    ring.run_for(20 * MS)?;
    members[1..].iter().for_each(|m| ring.world.crash(*m));
    Ok((ring, members))
}

/// Whether it has a span hashed that is far from `k0`.
fn hashes_elsewhere(message: &Message) -> bool {
    match message {
        Message::Member(
            ToMember::Survey { order, list: true, .. }
            | ToMember::Sweep(Sweep { order, contents: Contents::Hash(..), .. }),
        ) => !order.span.contains(id()),
        _ => false,
    }
}

#[test]
fn a_seal_that_is_found_waits_for_no_hashing_where_digests_agree() -> Checked {
    for lags in [false, true] {
        let (mut ring, members) = cut_in_a_seal(lags)?;
        ring.world.screen(0..5, hashes_elsewhere);
        members[1..].iter().for_each(|m| ring.world.start(*m));
        ring.run_for(5 * SECOND)?;
        assert!(ring.put(members[1], "k0")?.is_ok());
        ring.world.lift_snares();
        ring.world.start(members[0]);
        ring.finish()?;
    }
    Ok(())
}

/// No digest covers notes, so the edit is found only by the hashing that follows the seal.
#[test]
fn an_edit_that_keeps_every_digest_is_not_spread_by_a_seal_that_is_found() -> Checked {
    for (edited, lags) in (0..5).flat_map(|edited| [(edited, false), (edited, true)]) {
        let (mut ring, members) = cut_in_a_seal(lags)?;
        let ids = ring.world.machines[members[edited]].disk.ids(Table::Records);
        ring.world.alter_disk(members[edited], &ids, Alteration::Notes, Cover::None);
        // It promises too late to be read, so its difference is met only by the seal.
        ring.world.screen([members[4]], is!(Member(Prepare { .. })));
        (0..5).for_each(|m| ring.world.start(m));
        ring.run_for(10 * SECOND)?;
        ring.world.lift_snares();
        assert!(ring.put(members[1], &key(1))?.is_ok());
        expect_mended(ring, members[edited])?;
    }
    Ok(())
}

#[test]
fn a_seal_that_needs_a_member_which_was_left_out_is_finished_by_hashes() -> Checked {
    let (mut ring, members) = cut_in_a_seal(true)?;
    let has_skipped = is!(Member(Sweep(it)) if matches!(it.contents, Contents::UnhashedDigest(_)) && it.order.span.contains(id()));
    ring.world.screen([members[4]], is!(Member(Prepare { .. })));
    ring.world.snare(0..5, has_skipped);
    (0..5).for_each(|m| ring.world.start(m));
    ring.await_snared(members[4])?;
    let is_ordering = |ring: &mut Ring, m| ring.range_at(m, "k0").is_some_and(|range| range.ordering);
    let lost = members[..4].iter().find(|m| !is_ordering(&mut ring, **m)).unwrap();
    ring.world.crash(*lost);
    ring.run_for(5 * SECOND)?;
    assert!(ring.put(members[4], "k0")?.is_ok());
    ring.world.start(*lost);
    ring.finish()
}
