//! One stopped member's disk changes what it says of its ranges.

use rayon::prelude::*;
use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::{Ballot, Id, Roster, RosterInfo};
use ringkeep_sim::{Checked, Cut, Ring, Rows, SECOND, Settings, Violation};

use crate::altered::{KEYS, expect_mended, filled, internet, key, one_network};

/// One that the range never had, with the seats that `stays` keeps.
fn later(roster: &Roster, stays: impl Fn(Id) -> bool) -> Roster {
    let seats = roster.seats.iter().filter(|seat| stays(seat.id())).cloned().collect();
    let (epoch, nonce) = (roster.epoch + 8, roster.nonce ^ 1);
    Roster::new(RosterInfo { epoch, nonce, seats, lead: 0, ..RosterInfo::clone(roster) })
}

fn sealed(mut held: Holding, next: Roster) -> Slot {
    held.promised.round += 100;
    (held.seal_state.ballot, held.seal_state.seal) = (held.promised, Some(next));
    Slot::Held(held)
}

/// A member misses a put to every key, and comes back with its slots edited. Gets go through the machine that is so
/// many places after it.
fn edit_slots(
    edit: fn(Holding, Id) -> Slot,
    readers: &[usize],
    ending: fn(Ring, usize) -> Checked,
) -> Checked {
    edit_slots_in(&[one_network, internet], edit, readers, ending)
}

fn edit_slots_in(
    rings: &[fn() -> Settings],
    edit: fn(Holding, Id) -> Slot,
    readers: &[usize],
    ending: fn(Ring, usize) -> Checked,
) -> Checked {
    let cases = Vec::from_iter(rings.iter().flat_map(|it| [0, 1, 2].map(|m| (it, m))));
    cases.into_par_iter().try_for_each(|(settings, m)| {
        let mut ring = filled(settings())?;
        let put_all = |ring: &mut Ring| {
            (0..KEYS).try_for_each(|nth| {
                ring.put((m + 1) % 3, &key(nth))?
                    .map(drop)
                    .map_err(|it| Violation::new("a put fails", it.to_string()))
            })
        };
        ring.world.crash(m);
        put_all(&mut ring)?;
        let me = ring.world.machines[m].id();
        ring.world.alter_holdings(m, |holding| edit(holding, me));
        ring.world.start(m);
        for _ in 0..10 {
            let gets = readers.iter().flat_map(|after| (0..KEYS).map(move |nth| ((m + after) % 3, key(nth))));
            let tags = Vec::from_iter(gets.map(|(reader, key)| ring.begin_get(reader, &key)));
            ring.wait_for(&tags)?;
            ring.run_for(2 * SECOND)?;
        }
        put_all(&mut ring)?;
        ending(ring, m)
    })
}

#[test]
fn a_made_up_roster_undoes_no_put() -> Checked {
    edit_slots(
        |held, _| Slot::Held(Holding::new(later(&held.roster, |_| true), false)),
        &[0, 1],
        expect_mended,
    )
}

#[test]
fn a_made_up_successor_stops_no_range() -> Checked {
    let edit = |held: Holding, me| {
        Slot::Held(Holding { superseded: Some(later(&held.roster, |seat| seat != me)), ..held })
    };
    edit_slots(edit, &[0, 1], expect_mended)
}

fn alone(held: Holding, me: Id) -> Slot {
    Slot::Held(Holding::new(later(&held.roster, |seat| seat == me), false))
}

#[test]
fn a_made_up_roster_of_one_undoes_no_put_for_other_nodes() -> Checked {
    edit_slots(alone, &[1, 2], expect_mended)
}

#[test]
fn a_disk_that_is_made_to_look_lone_is_not_believed_by_its_own_node() -> Checked {
    edit_slots(alone, &[0], expect_mended)
}

#[test]
#[should_panic(expected = "promise 1")]
fn stated_limit_such_a_disk_is_believed_until_the_ring_has_declared_its_growth() {
    let settings = || Settings { declares_growth: false, ..one_network() };
    edit_slots_in(&[settings], alone, &[0], expect_mended).unwrap()
}

#[test]
fn members_refute_such_a_disk_before_the_ring_has_declared_its_growth() -> Checked {
    edit_slots_in(&[|| Settings { declares_growth: false, ..internet() }], alone, &[1, 2], expect_mended)
}

#[test]
fn a_made_up_recovery_onto_one_seat_undoes_no_put() -> Checked {
    let edit = |held: Holding, me| {
        let next = later(&held.roster, |seat| seat == me);
        Slot::Held(Holding::new(
            Roster::new(RosterInfo { recovered_at: next.epoch, ..(*next).clone() }),
            false,
        ))
    };
    edit_slots(edit, &[1, 2], expect_mended)
}

#[test]
fn a_roster_that_is_cut_to_three_seats_gathers_no_quorum() -> Checked {
    let edit = |held: Holding, me| {
        let mut cut = RosterInfo { lead: 0, ..(*held.roster).clone() };
        cut.seats.sort_by_key(|seat| seat.id() != me);
        cut.seats.truncate(3);
        Slot::Held(Holding { roster: Roster::new(cut), ..held })
    };
    edit_slots(edit, &[1, 2], |mut ring, _| ring.finish())
}

#[test]
fn a_made_up_seal_into_one_seat_is_not_installed() -> Checked {
    edit_slots(
        |held, me| sealed(held.clone(), later(&held.roster, |seat| seat == me)),
        &[0, 1],
        expect_mended,
    )
}

#[test]
fn a_made_up_seal_stops_no_write() -> Checked {
    let edit = |held: Holding, _| sealed(held.clone(), later(&held.roster, |_| true));
    edit_slots(edit, &[0, 1], |mut ring, _| ring.finish())
}

/// Machine 0 misses a put to every key, and comes back with made-up seals. The rest are no quorum without it.
fn finish_made_up_seals(settings: Settings, restarted: &[usize], dead: &[usize]) -> Checked {
    let mut ring = filled(settings)?;
    ring.world.crash(0);
    (0..KEYS).try_for_each(|nth| ring.put(1, &key(nth)).map(drop))?;
    restarted.iter().chain(dead).for_each(|m| ring.world.crash(*m));
    ring.world.alter_holdings(0, |held| sealed(held.clone(), later(&held.roster, |_| true)));
    restarted.iter().chain(&[0]).for_each(|m| ring.world.start(*m));
    ring.run_for(20 * SECOND)?;
    for nth in 0..KEYS {
        ring.put(1, &key(nth))?.map_err(|it| Violation::new("a put fails", it.to_string()))?;
    }
    ring.finish()
}

#[test]
fn a_made_up_seal_stops_no_write_beside_other_restarts() -> Checked {
    finish_made_up_seals(one_network(), &[1], &[])?;
    finish_made_up_seals(one_network(), &[1, 2], &[])?;
    finish_made_up_seals(internet(), &[1, 2, 3, 4, 5, 6], &[])
}

#[test]
#[should_panic(expected = "a put fails")]
fn known_issue_a_made_up_seal_stops_a_bare_quorum() {
    finish_made_up_seals(internet(), &[1], &[5, 6]).unwrap()
}

#[test]
#[should_panic(expected = "promise 8")]
fn known_issue_a_made_up_fence_keeps_its_ranges_a_copy_short() {
    edit_slots(|held, _| Slot::Fence(held.roster.epoch + 8), &[0, 1], |mut ring, _| ring.finish()).unwrap()
}

/// Of seven copies on `nodes` machines: those with the seats of `k0`'s range in order, and then the rest.
fn seated(nodes: usize) -> Checked<(Ring, Vec<usize>)> {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..one_network() }, 0..nodes)?;
    ring.fill(KEYS)?;
    ring.run_for(10 * SECOND)?;
    let seats = (0..nodes).find_map(|m| ring.range_at(m, "k0")).unwrap().members;
    let mut machines = Vec::from_iter(0..nodes);
    let seat_of = |m: &usize| seats.iter().position(|it| it.id() == ring.world.machines[*m].id());
    machines.sort_by_key(|m| seat_of(m).unwrap_or(nodes));
    Ok((ring, machines))
}

/// The `few` are cut off, and the first of them is stopped. The rest take a put, and it starts with its slots edited.
fn edit_behind_a_cut(
    ring: &mut Ring,
    few: &[usize],
    writer: usize,
    edit: impl Fn(Holding, Id) -> Slot,
) -> Checked {
    ring.world.crash(few[0]);
    ring.world.cuts = vec![Cut::Apart(few.to_vec())];
    assert!(ring.put(writer, "k0")?.is_ok());
    let me = ring.world.machines[few[0]].id();
    ring.world.alter_holdings(few[0], |held| edit(held, me));
    ring.world.start(few[0]);
    Ok(())
}

#[test]
fn three_of_seven_behind_a_cut_are_no_quorum_though_one_says_so() -> Checked {
    let (mut ring, seats) = seated(7)?;
    edit_behind_a_cut(&mut ring, &[seats[1], seats[0], seats[2]], seats[5], |held, me| {
        let Some(seat) = held.roster.seat_of(me).filter(|seat| *seat < 3) else { return Slot::Held(held) };
        let cut = RosterInfo { seats: held.roster.seats[..3].to_vec(), lead: seat, ..(*held.roster).clone() };
        let promised = Ballot { round: held.promised.round + 9, seat, ..held.promised };
        Slot::Held(Holding { roster: Roster::new(cut), promised, ..held })
    })?;
    for _ in 0..3 {
        ring.run_for(3 * SECOND)?;
        assert!(ring.get(seats[0], "k0")?.is_err(), "a minority has answered");
    }
    ring.finish()
}

#[test]
fn an_emptied_member_seconds_no_made_up_roster() -> Checked {
    let (mut ring, seats) = seated(7)?;
    let (edited, emptied) = (seats[1], seats[2]);
    edit_behind_a_cut(&mut ring, &[edited, emptied], seats[5], |held, _| {
        Slot::Held(Holding::new(later(&held.roster, |_| true), false))
    })?;
    ring.world.replace_disk(emptied, Rows::new());
    ring.world.start(emptied);
    ring.world.offer_seed(emptied, edited);
    ring.run_for(3 * SECOND)?;
    ring.finish()
}

/// An edited member is cut off together with nodes that hold nothing of its range. Its own copy of what the ring has
/// signed is edited too, so only they can tell.
#[test]
fn a_made_up_roster_of_one_grows_onto_no_stranger() -> Checked {
    (10..14).into_par_iter().try_for_each(|nodes| {
        let (mut ring, seats) = seated(nodes)?;
        let strangers = &seats[nodes - 3..];
        ring.world.settings.declares_growth = false;
        edit_behind_a_cut(&mut ring, &[&[seats[1]], strangers].concat(), seats[5], alone)?;
        ring.run_for(60 * SECOND)?;
        assert!(strangers.iter().all(|m| ring.range_at(*m, "k0").is_none()), "a stranger has taken a seat");
        assert!(ring.get(strangers[0], "k0")?.is_err(), "the edited disk has answered");
        ring.finish()
    })
}
