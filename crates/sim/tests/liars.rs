//! One member's program is changed, and lies in its answers. The ring's judges check every answer that a client gets.

use rayon::prelude::*;
use ringkeep_core::wire::Lie;
use ringkeep_core::{Id, Request, Response, Span};
use ringkeep_sim::{Checked, Habits, Ring, SECOND, Settings};

use crate::altered::{KEYS, filled, internet, key, one_network};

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
