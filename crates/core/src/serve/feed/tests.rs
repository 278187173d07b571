//! Following a range whose pages are slow to come.

use super::*;
use crate::serve::bench::{Bench, node};
use crate::types::Tick;
use crate::wire::{ChangePage, Message, Poll, Polled, ToOrderer};

fn polls(bench: &mut Bench) -> Vec<Poll> {
    let poll =
        |(_, message)| if let Message::Orderer(ToOrderer::Poll(poll)) = message { Some(poll) } else { None };
    bench.sent().into_iter().filter_map(poll).collect()
}

#[test]
fn a_page_is_not_polled_for_again_while_its_orderers_bytes_arrive_and_its_follower_has_not_caught_up() {
    let (mut bench, mut feed) = (Bench::new(), Feed::default());
    let follower = Follower::new(Interest::default(), whole_ring(), Spans::from_iter([Span::ALL.range()]));
    let asking = Asking {
        ticket: Ticket(1),
        client: 0,
        lineage: Lineage(1),
        limit: 1,
        is_start: false,
        came_at: Time(0),
        unchecked: Some(Id::MIN),
        urge_at: None,
        linger_until: Time(0),
        answer_by: RealTime::default() + WAIT_MAX,
    };
    feed.sessions.insert(1, Session { follower, state: State::Asking(asking) });
    feed.places.open(Id::MIN, Time(0), LAP_MIN);
    feed.handle_timer(&mut bench.env());
    let tag = polls(&mut bench)[0].tag;
    feed.handle_polled(&mut bench.env(), &node(0), tag, Polled::Coming { len: 100_000 });
    bench.stage_inflow(Some(node(0)));
    while polls(&mut bench).is_empty() {
        if bench.cx.now > Time(0) + secs(9) {
            bench.stage_inflow(None);
        }
        bench.go_to(feed.next_timer().max(bench.cx.now + ms(1)));
        feed.handle_timer(&mut bench.env());
        feed.advance(&mut bench.env());
    }
    assert!((secs(9)..secs(11)).contains(&(bench.cx.now - Time(0))), "{:?}", bench.cx.now);
    let reply = bench.cx.events.pop_back();
    let Some(Event::Answer(_, Ok(Response::Changes(Ok(changes))))) = reply else { panic!("{reply:?}") };
    assert!(!changes.is_caught_up);
}

fn whole_ring() -> Frontier {
    Frontier::from_iter([(Span::ALL.range(), Since::Ever)])
}

#[test]
fn a_range_is_read_to_its_end_though_a_refresh_is_due_at_every_poll() {
    let mut follower = Follower::new(Interest::default(), whole_ring(), Spans::new());
    let mut rng = fastrand::Rng::with_seed(0);
    for now in (0..100).map(|poll| Time(0) + poll * secs(6)) {
        let (span, since) = follower.wanted(Span::ALL, now, &mut rng).unwrap();
        // A whole page covers a sixteenth of the ring.
        let is_whole = since == Since::Ever;
        let span = if is_whole { Span::new(span.first, Id(span.first.0 | u128::MAX >> 4)) } else { span };
        let (cut_at, ordered, recovered_at, records, forgotten_until, era, replaced, lead) =
            Default::default();
        let closed = Tick(now.0);
        let page = ChangePage {
            cut_at,
            ordered,
            closed,
            recovered_at,
            is_whole,
            records,
            forgotten_until,
            era,
            replaced,
            lead,
        };
        follower.take_page((span, since), now, &page, (&[], &BTreeMap::new()));
    }
    assert_eq!(follower.unread(Span::ALL, Time(0)).next(), None);
}
