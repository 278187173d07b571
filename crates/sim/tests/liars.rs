//! One member's program is changed, and lies in its answers. The ring's judges check every answer that a client gets.

use rayon::prelude::*;
use ringkeep_core::wire::Lie;
use ringkeep_core::{Id, Request, Response, Span};
use ringkeep_sim::{Checked, Habits, Ring, SECOND, Settings, is};

use crate::altered::{KEYS, filled, internet, key, one_network, put_tagged};

fn for_each_lie(story: impl Fn(Settings, Lie) -> Checked + Sync) {
    let cases =
        Vec::from_iter([one_network, internet].into_iter().flat_map(|it| Lie::ALL.map(|lie| (it, lie))));
    cases.into_par_iter().for_each(|(settings, lie)| {
        story(settings(), lie).unwrap_or_else(|miss| panic!("{lie:?} of {}: {miss:?}", settings().replicas))
    });
}

/// Every request must succeed.
fn use_every_key(ring: &mut Ring) -> Checked {
    ring.forbid_failures(true);
    let mut tags = Vec::new();
    for m in ring.running() {
        tags.extend((0..KEYS).map(|nth| ring.begin_get(m, &key(nth))));
        tags.extend((m..KEYS).step_by(5).map(|nth| ring.begin_write(m, &key(nth), nth % 4 > 0)));
        tags.extend((m..KEYS).step_by(7).map(|nth| ring.begin_put_if_absent(m, &key(nth))));
    }
    ring.wait_for(&tags)?;
    ring.forbid_failures(false);
    Ok(())
}

#[test]
fn a_liar_forges_and_hides_nothing_for_readers_writers_and_followers() {
    for_each_lie(|settings, lie| {
        let mut ring = filled(settings)?;
        ring.world.machines[1].lie = Some(lie);
        ring.start_follower(Habits::STEADY);
        (0..5).try_for_each(|_| use_every_key(&mut ring))?;
        assert!(ring.world.machines[1].lies_told > KEYS);
        ring.finish()
    });
}

#[test]
fn four_honest_members_of_seven_serve_beside_a_liar() {
    for lie in Lie::ALL {
        let mut ring = filled(internet()).unwrap();
        ring.world.machines[1].lie = Some(lie);
        [5, 6].into_iter().for_each(|m| ring.world.crash(m));
        use_every_key(&mut ring).and_then(|()| ring.finish()).unwrap();
    }
}

#[test]
fn a_liar_spreads_nothing_by_copies_or_to_a_new_orderer() {
    for_each_lie(|settings, lie| {
        let mut ring = filled(settings)?;
        ring.world.machines[1].lie = Some(lie);
        for gone in (0..ring.running().len()).filter(|m| *m != 1) {
            ring.join();
            ring.settle()?;
            ring.world.destroy(gone);
            ring.run_for(SECOND)?;
            ring.settle()?;
        }
        assert!(ring.world.machines[1].lies_told > 0);
        use_every_key(&mut ring)?;
        ring.world.destroy(1);
        ring.finish()
    });
}

/// The liar and the next orderer have missed a put, which the other members are slow to tell of.
#[test]
fn a_liar_is_no_quorum_for_a_new_orderer() -> Checked {
    (0..7).try_for_each(|heir| {
        let mut ring = filled(internet())?;
        let orderer = (0..7).find(|m| ring.range_at(*m, "k0").is_some_and(|it| it.ordering)).unwrap();
        let liar = (0..7).find(|m| ![orderer, heir].contains(m)).unwrap();
        if heir == orderer {
            return Ok(());
        }
        ring.world.machines[liar].lie = Some(Lie::Chorus);
        ring.world.screen([heir, liar], is!(Member(Accept(_) | Sweep(_))));
        assert!(ring.put(heir, "k0")?.is_ok());
        ring.world.destroy(orderer);
        let others = (0..7).filter(|m| ![heir, liar].contains(m));
        ring.world.screen(others, is!(Member(Survey { .. } | Fetch { .. })));
        ring.run_for(4 * SECOND)?;
        ring.world.lift_snares();
        ring.finish()
    })
}

/// A newcomer comes to order a busy key, and is told nothing of its earlier writes until the first is sent again.
#[test]
fn a_liar_has_no_write_applied_twice_or_answered_otherwise() {
    for_each_lie(|settings, lie| {
        let size = usize::from(settings.replicas);
        (0..size).try_for_each(|liar| {
            let mut ring = Ring::formed(1, settings.clone(), 0..size)?;
            let first = put_tagged(&mut ring, 0, 0)?;
            (1..40).try_for_each(|name| put_tagged(&mut ring, 0, name).map(drop))?;
            let orderer = (0..size).find(|m| ring.range_at(*m, "busy").is_some_and(|it| it.ordering));
            if orderer == Some(liar) {
                return Ok(());
            }
            ring.world.machines[liar].lie = Some(lie);
            ring.world.screen((0..size).filter(|m| *m != liar), is!(Member(Recall { .. } | RecallTag(_))));
            let heir = ring.join_at(Id::of_key(b"busy"), 9);
            ring.wait(|ring| ring.range_at(heir, "busy").is_some_and(|it| it.ordering))?;
            let answer = put_tagged(&mut ring, 0, 0)?;
            assert!(answer.is_none() || answer == first, "{lie:?} of {liar}: {answer:?} for {first:?}");
            ring.world.lift_snares();
            ring.run_for(7 * SECOND)?;
            // Of three seats, the liar may have one and the newcomer another.
            let answer = put_tagged(&mut ring, 0, 0)?;
            assert!(answer == first || answer.is_none() && size == 3, "{lie:?} of {liar}: {answer:?}");
            Ok(())
        })
    });
}

#[test]
fn a_liar_changes_no_page_that_it_sends_for_an_orderer() -> Checked {
    for lie in [Lie::Value, Lie::Absence] {
        let mut ring = Ring::formed(1, Settings { copy_rate: Some(50_000), ..internet() }, 0..9)?;
        let keys = Vec::from_iter(ring.keys_of(0).take(600));
        let puts = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, true)));
        ring.wait_for(&puts)?;
        ring.run_for(10 * SECOND)?;
        let liar = (0..9).find(|m| ring.range_at(*m, &keys[0]).is_some_and(|it| !it.ordering)).unwrap();
        // A member that asks is given its own page to send.
        let reader = (0..9).find(|m| ring.range_at(*m, &keys[0]).is_none()).unwrap();
        ring.world.machines[liar].lie = Some(lie);
        let first = keys.iter().map(|key| Id::of_key(key.as_bytes())).min().unwrap();
        let span = Span::new(first, Id::MAX);
        let all = Request::Scan { span, limit: 1000, keys_only: false, filter: Default::default() };
        let tags = Vec::from_iter((0..14).map(|_| ring.begin(reader, all.clone())));
        assert!(ring.wait_for(&tags)?.iter().all(|answer| matches!(answer, Ok(Response::Page(_)))));
        assert!(ring.world.machines[liar].lies_told > 0);
        ring.finish()?;
    }
    Ok(())
}
