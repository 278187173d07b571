//! Orders to erase, beside values that are on their way and nodes that are away.

use std::collections::BTreeSet;

use ringkeep_core::wire::ring::{News, OverlayMessage};
use ringkeep_core::wire::{self, ChangePage, ToEntry, ToTransfer};
use ringkeep_core::{
    Erased, Erasure, ErasureState, FeedStart, Follow, Id, Intake, Interest, Peer, PeerInfo, Release, Request,
    Response, Span, Table,
};
use ringkeep_sim::{Checked, Cut, MS, Ring, SECOND, Settings, is};

fn ring_of(nodes: usize) -> Checked<Ring> {
    Ring::formed(1, Settings { replicas: 3, table_capacity: usize::MAX, ..Settings::default() }, 0..nodes)
}

/// A key of machine 1 that has a record.
fn written_key(ring: &mut Ring) -> Checked<(String, Id)> {
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    Ok((key.clone(), Id::of_key(key.as_bytes())))
}

/// Through machine 1.
fn erase(ring: &mut Ring, key: &str, machines: impl IntoIterator<Item = usize>) -> Checked {
    assert!(ring.delete(1, key)?.is_ok());
    let (number, ids) = (ring.world.now, vec![Id::of_key(key.as_bytes())]);
    let erasure = Erasure { number, ids, is_of_memory: false };
    for m in machines {
        loop {
            match ring.ask(1, Request::Erase(ring.world.machines[m].contact, erasure.clone()))? {
                Ok(Response::Erasing(ErasureState::Working)) => ring.run_for(20 * MS)?,
                Ok(Response::Erasing(ErasureState::Ended(Erased { is_behind: false, .. }))) => break,
                other => panic!("{other:?}"),
            }
        }
    }
    Ok(())
}

fn is_served(ring: &mut Ring, entry: usize, key: &str) -> Checked<bool> {
    let answer = ring.aged_get(entry, key, 3600)?.map(|it| it.split_age().0);
    Ok(matches!(answer, Ok(Response::Value(Some(_)))))
}

fn add_gateway(ring: &mut Ring) -> Checked<usize> {
    let gateway = ring.world.add(Id(7), 99);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.introduce(gateway);
    ring.run_for(10 * SECOND)?;
    Ok(gateway)
}

#[test]
fn a_chunk_that_was_on_its_way_brings_no_erased_value() -> Checked {
    let mut ring = ring_of(3)?;
    let (key, id) = written_key(&mut ring)?;
    ring.world.snare([3], is!(Transfer(ToTransfer::Chunk(_))));
    let newcomer = ring.join_at(id.next(), 3);
    let chunks = ring.await_snared(newcomer)?;
    ring.world.screen([newcomer], is!(Transfer(ToTransfer::Chunk(_))));
    erase(&mut ring, &key, 0..4)?;
    ring.world.deliver(chunks);
    ring.run_for(200 * MS)?;
    assert!(!ring.world.machines[newcomer].disk.ids(Table::Records).contains(&id));
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn a_page_that_was_on_its_way_gives_a_follower_no_erased_value() -> Checked {
    let mut ring = ring_of(3)?;
    let follow = |start| {
        Request::Follow(Follow {
            client: 0,
            start,
            interest: Interest::default(),
            limit: 9,
            continues: false,
        })
    };
    let Ok(Response::Changes(Ok(start))) = ring.ask(0, follow(FeedStart::Now))? else { panic!() };
    let (key, _) = written_key(&mut ring)?;
    let has_records = |page: &ChangePage| !page.records.is_empty();
    ring.world
        .snare([0], is!(Entry(ToEntry::Polled { reply: wire::Polled::Page(page), .. }) if has_records(page)));
    let following = ring.begin(0, follow(FeedStart::At(start.cursor)));
    ring.watch(following);
    let pages = ring.await_snared(0)?;
    ring.world.screen([0], is!(Entry(ToEntry::Polled { .. })));
    erase(&mut ring, &key, 0..3)?;
    ring.world.deliver(pages);
    ring.world.lift_snares();
    ring.run_for(7 * SECOND)?;
    let Some(Ok(Response::Changes(Ok(changes)))) = ring.take_watched(following) else { panic!() };
    assert_eq!(Vec::from_iter(changes.records.iter().map(|it| it.is_grave())), [true]);
    ring.finish()
}

#[test]
fn a_member_that_missed_the_order_hands_the_value_to_no_node_that_has_heard_it() -> Checked {
    let mut ring = ring_of(5)?;
    let (key, _) = written_key(&mut ring)?;
    is_served(&mut ring, 0, &key)?;
    ring.run_for(5 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![3])];
    erase(&mut ring, &key, [0, 1, 2, 4])?;
    ring.world.cuts = vec![Cut::Apart(vec![0, 3])];
    assert!(!is_served(&mut ring, 0, &key)?);
    ring.finish()
}

#[test]
fn a_gateway_that_is_out_of_touch_drops_its_cache_and_an_idle_one_does_not() -> Checked {
    let mut ring = ring_of(3)?;
    let ((key, _), gateway) = (written_key(&mut ring)?, add_gateway(&mut ring)?);
    assert!(is_served(&mut ring, gateway, &key)?);
    ring.run_for(120 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![gateway])];
    assert!(is_served(&mut ring, gateway, &key)?);
    ring.run_for(11 * SECOND)?;
    ring.world.cuts.clear();
    ring.run_for(10 * SECOND)?;
    ring.world.screen(
        0..3,
        is!(Member(wire::ToMember::Peek(_) | wire::ToMember::Read(_)) | Orderer(GetMany { .. })),
    );
    assert!(!is_served(&mut ring, gateway, &key)?);
    ring.world.lift_snares();
    ring.finish()
}

/// The machines that a running one names as gone, and none as having left.
fn named_as_away(ring: &mut Ring) -> Vec<usize> {
    let gone = Vec::from_iter(
        ring.running().into_iter().flat_map(|m| ring.world.machines[m].status().unwrap().gone),
    );
    ring.world.select(|machine| {
        let latest = gone.iter().filter(|it| it.id() == machine.id()).max_by_key(|it| it.turn);
        !machine.is_running() && latest.is_some_and(|it| !it.has_left())
    })
}

#[test]
fn a_node_that_went_with_all_the_others_is_named_hours_later_and_one_that_left_is_not() -> Checked {
    let mut ring = ring_of(6)?;
    ring.world.leave(5);
    ring.wait(|ring| !ring.world.machines[5].is_running())?;
    ring.run_for(SECOND)?;
    (0..5).for_each(|m| ring.world.crash(m));
    (0..4).for_each(|m| ring.world.start(m));
    ring.run_for(7300 * SECOND)?;
    assert_eq!(named_as_away(&mut ring), [4]);
    ring.world.start(4);
    ring.finish()
}

#[test]
fn a_ring_whose_nodes_have_all_been_replaced_still_names_one_that_is_away() -> Checked {
    let mut ring = ring_of(4)?;
    ring.world.crash(3);
    ring.run_for(4000 * SECOND)?;
    for m in 0..3 {
        ring.join();
        ring.run_for(15 * SECOND)?;
        ring.world.leave(m);
        ring.wait(|ring| !ring.world.machines[m].is_running())?;
    }
    assert_eq!(named_as_away(&mut ring), [3]);
    ring.world.start(3);
    ring.finish()
}

#[test]
fn a_node_and_a_gateway_that_miss_an_order_in_a_short_cut_soon_hear_it() -> Checked {
    let mut ring = ring_of(6)?;
    let ((key, _), gateway) = (written_key(&mut ring)?, add_gateway(&mut ring)?);
    assert!(is_served(&mut ring, gateway, &key)? && is_served(&mut ring, 5, &key)?);
    ring.world.cuts = vec![Cut::Apart(vec![5, gateway])];
    erase(&mut ring, &key, 0..5)?;
    ring.world.cuts.clear();
    ring.run_for(6 * SECOND)?;
    assert!(!is_served(&mut ring, gateway, &key)? && !is_served(&mut ring, 5, &key)?);
    ring.world.screen(0..7, is!(Erasures(wire::ErasureNews::Known(_))));
    ring.run_for(60 * SECOND)?;
    assert!(ring.world.lift_snares().is_empty(), "nodes that have the same orders ask for none");
    ring.finish()
}

/// Machine 3 runs 0.5.0, and has left. Its farewell is as that release's, which does not say that it is for good.
fn left_by_an_old_node() -> Checked<Ring> {
    let mut ring = ring_of(4)?;
    ring.world.crash(3);
    ring.world.machines[3].release = Release::SWITCH;
    ring.world.start(3);
    ring.run_for(30 * SECOND)?;
    let me = ring.world.machines[3].status().unwrap().me;
    let closed =
        Peer::new(PeerInfo { intake: Intake::Closed, incarnation: me.incarnation + 1, ..(*me).clone() });
    let farewell =
        News::Dead { id: me.id(), incarnation: closed.incarnation, departed: true, has_left: None };
    ring.world.screen([3], |_: &wire::Message| true);
    for news in [News::Alive(closed), farewell] {
        (0..3).for_each(|m| ring.world.send_as(3, m, OverlayMessage::Tell(news.clone()).into()));
        ring.run_for(20 * MS)?;
    }
    ring.world.crash(3);
    ring.run_for(5 * SECOND)?;
    Ok(ring)
}

#[test]
fn a_node_of_an_earlier_release_that_has_left_is_not_lost() -> Checked {
    assert_eq!(left_by_an_old_node()?.world.machines[0].status().unwrap().lost.len(), 0);
    Ok(())
}

#[test]
#[should_panic(expected = "is called away")]
fn known_issue_an_old_leaver_is_away_for_good() {
    assert!(named_as_away(&mut left_by_an_old_node().unwrap()).is_empty(), "a leaver is called away");
}

/// No register can have it, so `erase` goes by the recovery.
#[test]
fn a_ring_that_has_forgotten_a_holder_with_its_disks_serves_only_after_a_recovery_that_all_show() -> Checked {
    let mut ring = ring_of(4)?;
    let (key, _) = written_key(&mut ring)?;
    ring.allow_loss();
    (0..4).for_each(|m| ring.world.crash(m));
    for m in 0..3 {
        ring.world.replace_disk(m, Default::default());
        ring.world.start(m);
    }
    (0..3).for_each(|m| ring.introduce(m));
    ring.run_for(30 * SECOND)?;
    assert!(named_as_away(&mut ring).is_empty() && ring.delete(1, &key)?.is_err());
    assert!(ring.recover(0, Span::point(Id::of_key(key.as_bytes())))?);
    assert!((0..3).all(|m| ring.world.machines[m].status().unwrap().stock.latest_recovery() > 0));
    Ok(())
}

/// The ring never has ten calm seconds, and needs no recovery.
#[test]
fn an_absent_holder_is_remembered_while_all_its_neighbours_are_emptied_or_replaced_in_haste() -> Checked {
    for (are_replaced, calm_seconds) in [(false, 60), (true, 60), (false, 6), (true, 6)] {
        let mut ring = ring_of(6)?;
        ring.world.crash(5);
        ring.run_for(calm_seconds * SECOND)?;
        for m in 0..5 {
            ring.world.crash(m);
            ring.run_for(2 * SECOND)?;
            if are_replaced {
                ring.join();
            } else {
                ring.world.replace_disk(m, Default::default());
                ring.world.start(m);
                ring.introduce(m);
            }
            ring.run_for(7 * SECOND)?;
        }
        ring.run_for(30 * SECOND)?;
        assert!(named_as_away(&mut ring).contains(&5), "a node that is off is forgotten");
    }
    Ok(())
}

/// Each newcomer lies just before the node that it replaces.
#[test]
fn an_absent_holder_is_remembered_in_a_wide_ring_whose_nodes_are_all_replaced_in_time() -> Checked {
    let mut ring = ring_of(24)?;
    ring.world.crash(23);
    ring.run_for(60 * SECOND)?;
    for m in (1..23).chain([0]) {
        ring.join_at(ring.world.machines[m].id().previous(), 24 + m);
        ring.run_for(20 * SECOND)?;
        ring.world.crash(m);
        ring.run_for(20 * SECOND)?;
    }
    assert!(named_as_away(&mut ring).contains(&23), "a node that is off is forgotten");
    Ok(())
}

#[test]
fn a_leaver_that_loses_power_at_any_moment_is_called_away_or_never_runs_again() -> Checked {
    let mut endings = BTreeSet::new();
    for delay in (0..).map(|step| step * 150 * MS) {
        let mut ring = ring_of(4)?;
        let (_, id) = written_key(&mut ring)?;
        let has_value = |ring: &Ring| {
            [Table::Records, Table::Cache]
                .iter()
                .any(|table| ring.world.machines[3].disk.ids(*table).contains(&id))
        };
        ring.wait(|ring| has_value(ring))?;
        ring.world.leave(3);
        ring.wait(|ring| !ring.world.machines[0].status().unwrap().left.is_empty())?;
        ring.run_for(delay)?;
        if !ring.world.machines[3].is_running() {
            break;
        }
        ring.world.crash(3);
        ring.run_for(5 * SECOND)?;
        let was_away = named_as_away(&mut ring) == [3];
        assert!(
            was_away || !has_value(&ring),
            "after {delay} µs, a node that has the value is not called away"
        );
        ring.world.start(3);
        ring.run_for(5 * SECOND)?;
        let is_back = ring.world.machines[3].is_running();
        assert!(was_away || !is_back, "after {delay} µs, a node that can start again is not called away");
        assert!(named_as_away(&mut ring).is_empty(), "after {delay} µs");
        endings.insert((was_away, is_back));
    }
    assert!(endings.contains(&(true, true)) && endings.contains(&(false, false)), "{endings:?}");
    Ok(())
}

#[test]
fn a_leaver_whose_last_word_is_lost_is_called_away() -> Checked {
    let mut ring = ring_of(4)?;
    ring.world.screen(0..3, is!(Erasures(wire::ErasureNews::Left { .. })));
    ring.world.leave(3);
    ring.wait(|ring| !ring.world.machines[3].is_running())?;
    assert_eq!(named_as_away(&mut ring), [3]);
    Ok(())
}

#[test]
fn a_newcomer_hears_who_is_away_from_a_node_that_then_dies() -> Checked {
    let mut ring = ring_of(4)?;
    ring.world.crash(3);
    ring.run_for(4000 * SECOND)?;
    for m in 0..3 {
        ring.join();
        ring.run_for(30 * SECOND)?;
        ring.world.crash(m);
        ring.run_for(30 * SECOND)?;
    }
    assert_eq!(named_as_away(&mut ring), [0, 1, 2, 3]);
    Ok(())
}

#[test]
fn a_last_word_alone_hands_a_register_on() -> Checked {
    let mut ring = ring_of(4)?;
    ring.world.crash(3);
    ring.run_for(30 * SECOND)?;
    for m in 0..3 {
        ring.world.screen([4 + m], is!(Erasures(wire::ErasureNews::Gone(_))));
        ring.join();
        ring.run_for(15 * SECOND)?;
        ring.world.leave(m);
        ring.wait(|ring| !ring.world.machines[m].is_running())?;
    }
    assert_eq!(named_as_away(&mut ring), [3]);
    Ok(())
}

#[test]
fn registers_count_the_nodes_that_a_status_has_no_room_for_and_name_them_once_the_rest_are_shut_out()
-> Checked {
    let mut ring = ring_of(4)?;
    ring.world.crash(3);
    for visitor in 4..74 {
        ring.join();
        ring.run_for(15 * SECOND)?;
        ring.world.crash(visitor);
        ring.run_for(10 * SECOND)?;
    }
    let unnamed = |ring: &mut Ring| ring.world.machines[0].status().unwrap().gone_unnamed;
    let first = named_as_away(&mut ring);
    assert!(first.contains(&3), "the first to go is forgotten");
    assert_eq!(unnamed(&mut ring), 71 - 64);

    let shut_out = Vec::from_iter(first.iter().take(64).map(|m| ring.world.machines[*m].id()));
    ring.world.machines[..3].iter_mut().for_each(|machine| machine.hear_of_shut_out(&shut_out));
    assert_eq!((unnamed(&mut ring), named_as_away(&mut ring)), (0, Vec::from_iter(67..74)));
    Ok(())
}
