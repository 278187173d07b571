//! One node's disk or program makes up word of a recovery, of an order, or of its fellows' past. The ring goes on.

use rayon::prelude::*;
use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::wire::{
    Accept, Errand, Order, Rank, Refusal, Tidings, TimeCheck, ToElection, ToEntry, ToMember, ToOrderer,
    ToRecovery,
};
use ringkeep_core::{
    Ballot, Id, Mandate, Message, Progress, ProgressSum, RecoveryOrder, Request, Response, Roster,
    RosterInfo, Span, Tick, TickBounds, UNSIGNED_EPOCH_MAX, codec,
};
use ringkeep_sim::operator::signer;
use ringkeep_sim::{Checked, Cut, Ring, SECOND, Settings, is};

use crate::altered::{KEYS, key};

/// Rows of the table `Meta`.
const FELLOWS: u8 = 5;
const TOP_RANK: u8 = 55;
const RECOVERIES: u8 = 60;
const MANDATES: u8 = 61;
/// It is no authority of the ring.
const THIEF: u8 = 99;
const ODD: usize = 7;

fn settings(is_switched: bool) -> Settings {
    Settings { replicas: 7, switch_0_5_1_from: is_switched.then_some(0), ..Settings::default() }
}

fn filled(settings: Settings) -> Checked<Ring> {
    let mut ring = Ring::formed(1, settings, 0..=ODD)?;
    ring.fill(KEYS)?;
    ring.run_for(10 * SECOND).map(|()| ring)
}

fn add_gateway(ring: &mut Ring) -> Checked<usize> {
    let gateway = ring.world.add(Id(7), ODD + 1);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.introduce(gateway);
    ring.run_for(10 * SECOND).map(|()| gateway)
}

/// Through a sound node, and again and again, as the odd one may yet come to order a range.
fn expect_service(ring: &mut Ring) -> Checked {
    for _ in 0..3 {
        ring.run_for(10 * SECOND)?;
        for nth in 0..KEYS {
            assert_eq!((ring.get(0, &key(nth))?.err(), ring.put(0, &key(nth))?.err()), (None, None));
        }
    }
    Ok(())
}

#[test]
fn a_made_up_recovery_on_one_disk_stops_no_other_node() -> Checked {
    let epochs = [1 << 40, UNSIGNED_EPOCH_MAX, 1 << 63];
    let cases = epochs.into_iter().flat_map(|epoch| (0..4).map(move |it| (epoch, it & 1 == 0, it & 2 == 0)));
    Vec::from_iter(cases).into_par_iter().try_for_each(|(epoch, is_switched, is_gateway)| {
        let mut ring = filled(settings(is_switched))?;
        let odd = if is_gateway { add_gateway(&mut ring)? } else { ODD };
        ring.world.crash(odd);
        ring.world.alter_meta(odd, RECOVERIES, |_| codec::encode(&[(Span::ALL, epoch)]));
        let forged = Mandate::for_past(Span::ALL, epoch, signer(THIEF));
        ring.world.alter_meta(odd, MANDATES, |_| codec::encode(&[forged]));
        ring.world.start(odd);
        ring.introduce(odd);
        ring.run_for(10 * SECOND)?;
        // Its own clients may be refused, and their requests take the word to the members.
        (0..KEYS).try_for_each(|nth| ring.get(odd, &key(nth)).map(drop))?;
        expect_service(&mut ring)
    })
}

/// As 0.5.0 left it: every node has saved the word, and given up its votes.
#[test]
fn a_ring_that_has_saved_a_false_word_is_recovered() -> Checked {
    [1 << 40, UNSIGNED_EPOCH_MAX, 1 << 63].into_par_iter().try_for_each(|epoch| {
        let mut ring = filled(settings(false))?;
        for m in 0..=ODD {
            ring.world.crash(m);
            ring.world.alter_meta(m, RECOVERIES, |_| codec::encode(&[(Span::ALL, epoch)]));
            ring.world.alter_holdings(m, |mut held| {
                held.end_if_recovered(epoch);
                Slot::Held(held)
            });
        }
        (0..=ODD).for_each(|m| ring.world.start(m));
        ring.run_for(30 * SECOND)?;
        assert!(ring.get(0, &key(0))?.is_err() && ring.recover(0, Span::ALL)?);
        expect_service(&mut ring)
    })
}

#[test]
fn a_made_up_recovery_in_a_held_roster_starts_no_word() -> Checked {
    let mut ring = filled(settings(false))?;
    ring.world.crash(ODD);
    ring.world.alter_holdings(ODD, |held| {
        let info = RosterInfo { epoch: 1 << 40, recovered_at: 1 << 40, ..(*held.roster).clone() };
        Slot::Held(Holding::new(Roster::new(info), false))
    });
    ring.world.start(ODD);
    expect_service(&mut ring)
}

#[test]
fn a_made_up_fence_passes_for_no_recovery() -> Checked {
    [false, true].into_par_iter().try_for_each(|is_switched| {
        let mut ring = filled(settings(is_switched))?;
        ring.world.crash(ODD);
        ring.world.alter_holdings(ODD, |_| Slot::Fence(1 << 40));
        ring.world.start(ODD);
        expect_service(&mut ring)
    })
}

#[test]
fn one_nodes_vast_fence_uses_up_no_epochs() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..12)?;
    ring.fill(KEYS)?;
    ring.clear_away()?;
    ring.world.crash(ODD);
    ring.world.alter_holdings(ODD, |_| Slot::Fence(u64::MAX));
    ring.world.start(ODD);
    ring.allow_loss();
    [1, 2].into_iter().for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
    assert!(ring.recover(0, span)?);
    Ok(())
}

type Mark = (u32, Progress, Option<ProgressSum>);

#[test]
fn altered_notes_of_its_fellows_unseat_none_of_them() -> Checked {
    let edits: [fn(Mark) -> Mark; 3] = [
        |(run, progress, sum)| (run ^ 1, progress, sum),
        |(run, progress, _)| (run ^ 1, progress, None),
        |(run, progress, sum)| (run, Progress { batches: u64::MAX, ..progress }, sum),
    ];
    let cases = Vec::from_iter(edits.into_iter().flat_map(|edit| [(edit, false), (edit, true)]));
    cases.into_par_iter().try_for_each(|(edit, is_switched)| {
        let mut ring = filled(settings(is_switched))?;
        for m in 0..ODD {
            ring.world.crash(m);
            ring.world.start(m);
            ring.settle()?;
        }
        expect_service(&mut ring)?;
        ring.world.crash(ODD);
        ring.run_for(15 * SECOND)?;
        ring.world.alter_meta(ODD, FELLOWS, |row| {
            let marks: Vec<(Id, Mark)> = codec::decode(row).unwrap();
            assert_eq!(marks.len(), ODD);
            codec::encode(&Vec::from_iter(marks.into_iter().map(|(id, mark)| (id, edit(mark)))))
        });
        let boots = |ring: &mut Ring| {
            Vec::from_iter(ring.world.machines[..ODD].iter_mut().map(|it| it.status().map(|it| it.me.boot)))
        };
        let before = boots(&mut ring);
        ring.world.start(ODD);
        expect_service(&mut ring)?;
        assert_eq!(boots(&mut ring), before, "a sound node has ended its run");
        Ok(())
    })
}

#[test]
fn a_changed_program_ends_no_roster_by_word_of_a_recovery() -> Checked {
    let (words, forged) = (vec![(Span::ALL, 1 << 40)], Mandate::for_past(Span::ALL, 1 << 40, signer(THIEF)));
    let mut stretched = Mandate::for_past(Span::point(Id(1)), 1 << 40, signer(0));
    stretched.span = Span::ALL;
    let lies: [Message; 5] = [
        Tidings::News(words.clone(), Vec::new()).into(),
        Tidings::Preface(words.clone(), vec![forged]).into(),
        Tidings::News(Vec::new(), vec![stretched]).into(),
        Tidings::Caveat(words).into(),
        ToElection::Recovered { span: Span::ALL, fence: 1 << 40 }.into(),
    ];
    lies.into_par_iter().try_for_each(|lie| {
        let mut ring = filled(settings(true))?;
        (0..ODD).for_each(|m| ring.world.send_as(ODD, m, lie.clone()));
        expect_service(&mut ring)
    })
}

/// A range whose seats are chosen from 8 hosts, and the odd one is the 22nd.
fn far_range() -> Checked<(Ring, Span, Roster, String)> {
    let mut ring = Ring::formed(1, Settings { replicas: 3, table_capacity: 100, ..settings(true) }, 0..24)?;
    ring.run_for(40 * SECOND)?;
    ring.clear_away()?;
    let key = ring.keys_of(ODD + 3).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok(), "the set-up failed");
    let mut held = ring.world.machines[ODD + 3].disk.holdings().into_iter();
    let (span, held) = held.find(|(span, _)| span.contains(Id::of_key(key.as_bytes()))).unwrap();
    Ok((ring, span, held.roster, key))
}

#[test]
fn a_changed_program_claims_no_far_range() -> Checked {
    (0..5).into_par_iter().try_for_each(|nth| {
        let (mut ring, span, true_roster, key) = far_range()?;
        let seats =
            Vec::from_iter((ODD - 2..=ODD).rev().map(|m| ring.world.machines[m].status().unwrap().me));
        let roster = Roster::new(RosterInfo { epoch: 1 << 20, seats, lead: 0, ..(*true_roster).clone() });
        let ballot = Ballot { round: 100, ..Ballot::first(true_roster.epoch) };
        let (order, id) = (Order { span, ballot, tag: 1 }, Id::of_key(key.as_bytes()));
        let lies: [Message; 5] = [
            ToMember::Installed { span, roster: roster.clone() }.into(),
            ToMember::Installed { span: Span::ALL, roster: roster.clone() }.into(),
            ToMember::Retire { span, roster }.into(),
            ToMember::Prepare { order, roster: true_roster.clone() }.into(),
            ToMember::Accept(Accept::new(order, id, None).into()).into(),
        ];
        let (before, answer) = (ring.world.machines[ODD + 3].disk.holdings(), ring.get(0, &key)?);
        for _ in 0..3 {
            (0..24).filter(|m| *m != ODD).for_each(|m| ring.world.send_as(ODD, m, lies[nth].clone()));
            ring.run_for(SECOND)?;
        }
        let terms = |all: Vec<(Span, Holding)>| {
            Vec::from_iter(
                all.into_iter().filter(|it| it.0 == span).map(|(_, it)| (it.promised, it.superseded)),
            )
        };
        assert_eq!(terms(ring.world.machines[ODD + 3].disk.holdings()), terms(before), "lie {nth}");
        assert_eq!((ring.get(0, &key)?, ring.put(0, &key)?.err()), (answer, None), "lie {nth}");
        Ok(())
    })
}

#[test]
fn a_strangers_word_of_a_fork_ends_no_run() -> Checked {
    let (mut ring, span, roster, _) = far_range()?;
    let reason = Refusal::Forked(ring.world.machines[ODD + 3].status().unwrap().me.boot, None);
    ring.world.send_as(ODD, ODD + 3, ToOrderer::Refused { span, epoch: roster.epoch, reason }.into());
    ring.run_for(SECOND)
}

#[test]
fn a_node_that_was_not_asked_gives_no_status() -> Checked {
    let mut ring = filled(settings(true))?;
    ring.world.snare([1], is!(Entry(ToEntry::Inspect { .. })));
    let request = ring.begin(0, Request::Inspect(Some(ring.world.machines[1].contact)));
    ring.watch(request);
    let [Message::Entry(ToEntry::Inspect { tag })] = ring.await_snared(1)?[0].packet.messages[..] else {
        panic!("no question was snared")
    };
    let status = Box::new(ring.world.machines[ODD].status().unwrap());
    ring.world.send_as(ODD, 0, ToEntry::Inspected { tag, status }.into());
    let id = ring.world.machines[1].id();
    assert!(matches!(&ring.wait_for(&[request])?[0], Ok(Response::Status(it)) if it.me.id() == id));
    Ok(())
}

/// Tells machine 0, as if it had asked, that the whole ring's time was broken at that rank.
fn tell_of_a_break(ring: &mut Ring, rank: Rank) -> Checked {
    ring.world.snare([1], is!(Time(TimeCheck::Tell { timeline: Some(_), .. })));
    let mut tell = ring.await_snared(1)?.remove(0).packet.messages.remove(0);
    if let Message::Time(TimeCheck::Tell { timeline: Some(it), .. }) = &mut tell {
        (it.floor, it.led) = (rank, Some(vec![rank]));
    }
    ring.world.send_as(ODD, 0, tell);
    Ok(())
}

#[test]
fn a_told_rank_leaves_room_for_later_breaks() -> Checked {
    let mut ring = filled(settings(true))?;
    tell_of_a_break(&mut ring, Rank(u64::MAX))?;
    ring.world
        .screen(0..ODD, is!(Time(TimeCheck::Tell { timeline: Some(it), .. }) if it.floor == Rank(u64::MAX)));
    expect_service(&mut ring)?;
    assert!(ring.world.lift_snares().is_empty(), "a break has the last rank");
    Ok(())
}

#[test]
#[should_panic(expected = "Overdue")]
fn known_issue_a_changed_program_breaks_the_time_and_has_writes_refused() {
    let story = || {
        let mut ring = filled(settings(true))?;
        tell_of_a_break(&mut ring, Rank(1))?;
        expect_service(&mut ring)
    };
    story().expect("the set-up failed")
}

#[test]
#[should_panic(expected = "Unavailable")]
fn known_issue_a_changed_program_names_a_roster_for_ranges_near_it() {
    let story = || {
        let mut ring = filled(settings(true))?;
        let gateway = add_gateway(&mut ring)?;
        let me = ring.world.machines[gateway].status().unwrap().me;
        let ticks = TickBounds { ceiling: FAR_FUTURE, horizon: FAR_FUTURE, ..Default::default() };
        let roster = RosterInfo { epoch: 1 << 20, ..RosterInfo::first(vec![me; 3]) };
        let roster = Roster::new(roster.with_ticks(Some(ticks)));
        let lie = Message::from(ToMember::Installed { span: Span::ALL, roster });
        (0..=ODD).for_each(|m| ring.world.send_as(gateway, m, lie.clone()));
        expect_service(&mut ring)
    };
    story().expect("the set-up failed")
}

/// Two of machine 1's three members are cut off, and the operator has an order for its range.
fn lost_range() -> Checked<(Ring, RecoveryOrder)> {
    let mut ring = Ring::formed(1, Settings::default(), 0..=ODD)?;
    ring.clear_away()?;
    ring.world.cuts = vec![Cut::Apart(vec![2, 3])];
    ring.allow_loss();
    ring.run_for(20 * SECOND)?;
    let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
    let order = ring.draft_orders(0, &[span])?.remove(0);
    assert_eq!(order.plan.agent.id(), ring.world.machines[1].id());
    Ok((ring, order))
}

#[test]
fn an_agent_takes_only_the_order_that_was_signed() -> Checked {
    let (mut ring, order) = lost_range()?;
    let signed = order.clone().signed(signer(0));
    let altered = RecoveryOrder { doubtful: None, ..signed.clone() };
    let vouched = Mandate::for_past(order.span, order.epoch_min, signer(0));
    let vouched = RecoveryOrder { mandate: Some(vouched), ..order.clone() };
    let forged = [order.clone(), order.signed(signer(THIEF)), altered, vouched];
    for (order, is_taken) in forged.into_iter().map(|it| (it, false)).chain([(signed, true)]) {
        ring.world.send_as(ODD, 1, ToElection::Recover { tag: 1, order: Box::new(order) }.into());
        assert_eq!(!ring.world.machines[1].status().unwrap().stock.ordered.is_empty(), is_taken);
    }
    Ok(())
}

/// The order is given up, and its range comes back whole. One disk then claims that the recovery took effect.
#[test]
#[should_panic(expected = "Unavailable")]
fn known_issue_the_mandate_of_an_order_that_took_no_effect_stops_its_range() {
    let story = || {
        let (mut ring, order) = lost_range()?;
        let (mandate, key) = (order.signed(signer(0)).mandate.unwrap(), ring.keys_of(1).next().unwrap());
        ring.world.cuts.clear();
        ring.settle()?;
        assert!(ring.put(0, &key)?.is_ok(), "the set-up failed");
        ring.world.crash(ODD);
        ring.world.alter_meta(ODD, MANDATES, |_| codec::encode(&[mandate]));
        ring.world.start(ODD);
        ring.run_for(20 * SECOND)?;
        ring.get(0, &key).map(|answer| assert_eq!(answer.err(), None))
    };
    story().expect("the set-up failed")
}

#[test]
fn a_party_stands_still_only_for_the_signed_agent() -> Checked {
    let (mut ring, order) = lost_range()?;
    let parties = Vec::from_iter((0..=ODD).filter(|m| *m != 1));
    ring.world.snare(parties, is!(Recovery(ToRecovery::Errand { errand: Errand::Hold(_), .. })));
    ring.give_orders(0, std::slice::from_ref(&order))?;
    ring.run_for(4 * SECOND)?;
    let held = ring.world.lift_snares().remove(0);
    let [Message::Recovery(ToRecovery::Errand { span, nonce, errand: Errand::Hold(hold) })] =
        &held.packet.messages[..]
    else {
        panic!("no hold was snared")
    };
    let mut stands_still_after = |from, errand| {
        ring.world.send_as(from, held.to, ToRecovery::Errand { span: *span, nonce: *nonce, errand }.into());
        !ring.world.machines[held.to].status().unwrap().stock.recovering.is_empty()
    };
    for order in [None, Some(order.signed(signer(THIEF)))] {
        let forged = ringkeep_core::wire::Hold { order, ..(**hold).clone() };
        assert!(!stands_still_after(1, Errand::Hold(forged.into())));
    }
    assert!(!stands_still_after(ODD, Errand::Hold(hold.clone())));
    assert!(stands_still_after(1, Errand::Hold(hold.clone())));
    assert!(stands_still_after(ODD, Errand::CallOff) && !stands_still_after(1, Errand::CallOff));
    Ok(())
}

/// Returns all that the sound members have held. Only in some seeds is the edited member among the first to answer.
fn elect_beside(edit: fn(&mut Holding)) -> Checked<Vec<Holding>> {
    Ok((1..=8).into_par_iter().map(|seed| elect_once(seed, edit)).collect::<Checked<Vec<_>>>()?.concat())
}

/// One member of five comes back with edited slots, just as another dies. So it is asked for its promise unswept.
fn elect_once(seed: u64, edit: fn(&mut Holding)) -> Checked<Vec<Holding>> {
    let mut ring = Ring::formed(seed, Settings { replicas: 5, ..Settings::default() }, 0..5)?;
    ring.fill(KEYS)?;
    ring.run_for(10 * SECOND)?;
    let boots = |ring: &mut Ring| [0, 3, 4].map(|m| ring.world.machines[m].status().map(|it| it.me.boot));
    let before = boots(&mut ring);
    ring.world.crash(2);
    ring.world.alter_holdings(2, |mut held| {
        edit(&mut held);
        Slot::Held(held)
    });
    ring.world.start(2);
    ring.world.screen([2], is!(Member(Sweep(_))));
    ring.run_for(2 * SECOND)?;
    ring.world.destroy(1);
    let mut seen = Vec::new();
    for _ in 0..100 {
        ring.run_for(SECOND / 10)?;
        seen.extend([0, 3, 4].iter().flat_map(|m| ring.world.machines[*m].disk.holdings()).map(|it| it.1));
    }
    ring.world.lift_snares();
    expect_service(&mut ring)?;
    assert_eq!(boots(&mut ring), before, "a sound node has ended its run");
    Ok(seen)
}

const FAR_FUTURE: Tick = Tick(1 << 62);

#[test]
fn one_members_ceiling_or_horizon_does_not_become_its_ranges() -> Checked {
    let edits: [fn(&mut Holding); 2] = [
        |held| held.ticks = Some(TickBounds { ceiling: FAR_FUTURE, ..Default::default() }),
        |held| held.ticks = Some(TickBounds { horizon: FAR_FUTURE, ..Default::default() }),
    ];
    edits.into_par_iter().try_for_each(|edit| {
        let mut bounds =
            elect_beside(edit)?.into_iter().flat_map(|held| [held.ticks, held.roster.ticks]).flatten();
        assert!(bounds.all(|it| it.ceiling.max(it.horizon) < FAR_FUTURE));
        Ok(())
    })
}

#[test]
fn one_members_round_leaves_room_for_later_bids() -> Checked {
    assert!(elect_beside(|held| held.promised.round = u32::MAX / 2)?.iter().all(Holding::is_possible));
    Ok(())
}

#[test]
fn one_members_raised_floor_ends_no_sound_run() -> Checked {
    elect_beside(|held| held.floor.seq = u64::MAX - 1).map(drop)
}

#[test]
fn one_nodes_saved_rank_leaves_room_for_later_breaks() -> Checked {
    let mut ring = filled(settings(true))?;
    (0..=ODD).for_each(|m| ring.world.crash(m));
    ring.world.alter_meta(ODD, TOP_RANK, |_| codec::encode(&Rank(u64::MAX)));
    let is_last = |it: &ringkeep_core::wire::Timeline| it.ranks().any(|rank| rank == Rank(u64::MAX));
    ring.world.screen(0..ODD, is!(Time(TimeCheck::Tell { timeline: Some(it), .. }) if is_last(it)));
    (0..=ODD).for_each(|m| ring.world.start(m));
    expect_service(&mut ring)?;
    assert!(ring.world.lift_snares().is_empty(), "a break has the last rank");
    Ok(())
}
