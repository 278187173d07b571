//! An orderer goes back to a snapshot from before a put, with both clocks, and is asked for its own copy of that key.

use std::time::Duration;

use ringkeep_core::wire::{Message, ToElection};
use ringkeep_core::{FeedStart, Follow, Id, Record, Request, Response, Span, Tuning, Version};
use ringkeep_sim::{Checked, Clocks, MS, Ring, SECOND, Settings, is};

const ENTRY: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Read {
    Batch,
    Listing,
    Poll,
}

const READS: [Read; 3] = [Read::Batch, Read::Listing, Read::Poll];

/// Every get is a batch, and the key is on machine 0 and the next two.
fn with_a_key() -> Checked<(Ring, String)> {
    let tuning = Tuning { near: Duration::from_secs(1), batch_gets_min: 1, ..Tuning::default() };
    let settings = Settings { tuning, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..4)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(ENTRY, &key)?.is_ok());
    ring.run_for(40 * SECOND)?;
    Ok((ring, key))
}

fn request(read: Read, key: &str) -> Request {
    let span = Span::point(Id::of_key(key.as_bytes()));
    match read {
        Read::Batch => Request::Get { key: key.to_owned().into() },
        Read::Listing => Request::Scan { span, limit: 1, keys_only: false, filter: Default::default() },
        Read::Poll => Request::Follow(Follow {
            client: 0,
            start: FeedStart::Beginning,
            interest: Default::default(),
            limit: 100,
            continues: Default::default(),
        }),
    }
}

fn put(ring: &mut Ring, key: &str) -> Checked<Version> {
    let Ok(Response::Written(written)) = ring.put(ENTRY, key)? else { panic!("a put failed") };
    Ok(written.version.unwrap())
}

/// `None` if the read is refused.
fn shown(ring: &mut Ring, read: Read, key: &str) -> Checked<Option<Version>> {
    let records: Vec<Record> = match ring.ask(ENTRY, request(read, key))? {
        Ok(Response::Value(record)) => Vec::from_iter(record),
        Ok(Response::Page(page)) => page.records,
        Ok(Response::Changes(Ok(changes))) => changes.records,
        _ => return Ok(None),
    };
    Ok(records.iter().find(|record| record.key == key).map(|record| record.version))
}

/// Returns the version that machine 0 forgets. No pulse gives it away.
fn put_and_revert(ring: &mut Ring, key: &str) -> Checked<Version> {
    let version = put(ring, key)?;
    ring.run_for(20 * MS)?;
    ring.world.screen([0], is!(Pulse(_)));
    ring.world.revert(with_a_key()?.0.world.into_snapshot(0).heard(), Clocks::GoBack);
    Ok(version)
}

/// Writes to another key carry its numbers past the put's, and are the last that its members have taken.
#[test]
fn a_reverted_orderer_shows_no_copy_that_lacks_a_put() -> Checked {
    for read in READS {
        for writes in [0, 1, 10] {
            let (mut ring, key) = with_a_key()?;
            let version = put_and_revert(&mut ring, &key)?;
            let other = ring.keys_of(0).nth(1).unwrap();
            for _ in 0..writes {
                let _may_be_found_out = ring.put(ENTRY, &other)?;
            }
            let shown = shown(&mut ring, read, &key)?;
            assert!(shown.is_none_or(|it| it == version), "{read:?} is stale after {writes} writes");
        }
    }
    Ok(())
}

/// They can't say what they were sent before, and no sweep reaches them, so the orderer takes a new ballot.
#[test]
fn a_listing_is_served_though_restarted_members_are_not_seated_again() -> Checked {
    let (mut ring, key) = with_a_key()?;
    let id = Id::of_key(key.as_bytes());
    ring.world.snare([1], is!(Election(Beat { order, .. }) if order.span.contains(id)));
    let &Message::Election(ToElection::Beat { order, .. }) = ring.await_snared(1)?[0].message() else {
        panic!("no beat")
    };
    ring.world.snare(
        [1, 2],
        is!(Member(Sweep(it)) if it.order.ballot == order.ballot && it.order.span.contains(id)),
    );
    for m in [1, 2] {
        ring.world.crash(m);
        ring.world.start(m);
    }
    ring.run_for(2 * SECOND)?;
    assert!(shown(&mut ring, Read::Listing, &key)?.is_some());
    Ok(())
}
