use ringkeep_core::{Changes, FeedStart, Follow, Interest, Request, Response};
use ringkeep_sim::{Checked, Ring, SECOND, Settings};

fn follow(ring: &mut Ring, entry: usize, start: FeedStart, limit: u32) -> Checked<Changes> {
    match ring.ask(entry, Request::Follow(Follow { start, interest: Interest::default(), limit }))? {
        Ok(Response::Changes(Ok(changes))) => Ok(changes),
        other => panic!("{other:?}"),
    }
}

#[test]
#[should_panic(expected = "an earlier state followed a later one")]
fn known_issue_a_cursor_that_is_used_twice_brings_an_earlier_state() {
    super::assert_behaves("an earlier state followed a later one", |seed| {
        let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
        let start = FeedStart::At(follow(&mut ring, 0, FeedStart::Now, 1)?.cursor);
        ring.fill(1)?;
        ring.run_for(SECOND)?;
        ring.fill(1)?;
        let elsewhere = follow(&mut ring, 1, start.clone(), 1)?.records;
        let again = follow(&mut ring, 0, start, 1)?.records;
        Ok(again[0].changed_at() >= elsewhere[0].changed_at())
    });
}
