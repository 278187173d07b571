//! A batch's writes whose keys lie close together go to the node as one request, and on to their orderer as a bundle.

use std::task::{Context, Poll, ready};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ringkeep_core::{Answer, Failure, Id, Request, Response};
use ringkeep_node::{Call, Deadline};

use crate::endings::Endings;
use crate::sequencer::Action;
use crate::service::Service;

/// Fewer writes gain less from a bundle than from the members' receipts.
const WRITES_MIN: usize = 4;
/// Of keys and values. An orderer's uplink takes three copies or more, and other ranges' bundles wait meanwhile.
const BYTES_MAX: usize = 96 << 10;
/// The widest arc that `import` sends together. The node parts it where the ranges end, and a cut here would add another.
const RANGES_MAX: u128 = 2;
/// Bundles all begin at once, so a longer batch is left to its sequencer, which keeps to the line's pace.
const BATCH_BYTES_MAX: usize = 1 << 20;

/// An item of a batch, with its place there.
pub(super) type Item = (u32, Action);

fn len_of(action: &Action) -> usize {
    let Action::Write(write) = action else { return 0 };
    write.key.len() + write.change.payload_len()
}

/// Returns the bundles, and the other items in their order. Those include all of a key that has several.
fn sort_out(items: Vec<Item>, ranges: usize) -> (Vec<Vec<Item>>, Vec<Item>) {
    let may_share = |action: &Action| matches!(action, Action::Write(write) if write.may_be_bundled());
    let bytes: usize = items.iter().map(|(_, action)| len_of(action)).sum();
    if ranges == 0 || bytes > BATCH_BYTES_MAX || !items.iter().any(|(_, action)| may_share(action)) {
        return (Vec::new(), items);
    }
    let mut order = Vec::from_iter(items.iter().zip(0..).map(|((_, it), at)| (Id::of_key(it.key()), at)));
    order.sort_unstable();
    let (mut groups, mut first, mut bytes) = (Vec::<Vec<usize>>::new(), Id::MIN, 0);
    for same_key in order.chunk_by(|a, b| a.0 == b.0) {
        let &[(id, at)] = same_key else { continue };
        let (_, action): &Item = &items[at];
        if !may_share(action) {
            continue;
        }
        bytes += len_of(action);
        let fits = bytes <= BYTES_MAX && first.distance_to(id) / RANGES_MAX <= u128::MAX / ranges as u128;
        match groups.last_mut().filter(|_| fits) {
            Some(group) => group.push(at),
            None => {
                (first, bytes) = (id, len_of(action));
                groups.push(vec![at]);
            }
        }
    }
    let mut items = Vec::from_iter(items.into_iter().map(Some));
    let take = |group: &Vec<usize>| group.iter().filter_map(|at| items[*at].take()).collect();
    let bundles = groups.iter().filter(|group| group.len() >= WRITES_MIN).map(take).collect();
    (bundles, items.into_iter().flatten().collect())
}

struct Running {
    items: Vec<Item>,
    call: Call,
}

impl Future for Running {
    type Output = Vec<(Item, Answer)>;

    fn poll(mut self: std::pin::Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let answers = match ready!(self.call.poll_unpin(cx)) {
            Ok(Response::Bundle(answers)) if answers.len() == self.items.len() => answers,
            Ok(_) => vec![Err(Failure::OutcomeUnknown); self.items.len()],
            Err(failure) => vec![Err(failure); self.items.len()],
        };
        Poll::Ready(self.items.drain(..).zip(answers).collect())
    }
}

pub(super) struct Bundles<'a> {
    service: &'a Service,
    deadline: Deadline,
    endings: Endings,
    running: FuturesUnordered<Running>,
    answered: Vec<(Item, Answer)>,
    keys_in_hand: usize,
}

impl Bundles<'_> {
    /// Also returns the items that are in no bundle.
    pub fn begin(service: &Service, items: Vec<Item>, deadline: Deadline) -> (Bundles<'_>, Vec<Item>) {
        let node = &service.node;
        let ranges = if node.is_too_busy_for(&deadline) { 0 } else { node.ranges_for_bundles() };
        let (bundles, others) = sort_out(items, ranges);
        let keys_in_hand = bundles.iter().map(Vec::len).sum();
        let begin = |items: Vec<Item>| {
            let write =
                |(_, it): &Item| if let Action::Write(write) = it { Some(write.clone()) } else { None };
            Running {
                call: node.call_by(Request::Bundle(items.iter().filter_map(write).collect()), deadline),
                items,
            }
        };
        let (running, endings) = (bundles.into_iter().map(begin).collect(), Endings::new(node.clone()));
        (Bundles { service, deadline, endings, running, answered: Vec::new(), keys_in_hand }, others)
    }

    /// As how many single writes those in hand count. Each takes less of the node's memory and time.
    pub fn load(&self) -> usize {
        self.keys_in_hand.div_ceil(2)
    }

    /// The next item's place and answer, in any order, or `None` once all have been given.
    pub fn poll_answer(&mut self, cx: &mut Context<'_>) -> Poll<Option<(u32, Answer)>> {
        if self.answered.is_empty() {
            self.answered = ready!(self.running.poll_next_unpin(cx)).unwrap_or_default();
        }
        Poll::Ready(self.answered.pop().map(|((place, action), answer)| {
            self.keys_in_hand -= 1;
            self.service.lookout.note(action.key(), &answer);
            let answer = self.endings.settle(&action, self.deadline, answer);
            self.service.metrics.record(action.operation(), &answer, self.deadline.arrived.elapsed());
            (place, answer)
        }))
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Change, Write};

    use super::*;

    /// The places of the items in each bundle, and of the others.
    fn sorted_out(puts: &[(usize, usize)], ranges: usize) -> (Vec<Vec<u32>>, Vec<u32>) {
        let put = |&(key, len): &(usize, usize)| {
            Action::Write(Write::new(key.to_string().into(), Change::Put(vec![0; len].into()), Vec::new()))
        };
        let places = |items: Vec<Item>| Vec::from_iter(items.into_iter().map(|(place, _)| place));
        let (bundles, others) = sort_out((0..).zip(puts.iter().map(put)).collect(), ranges);
        (bundles.into_iter().map(places).collect(), places(others))
    }

    #[test]
    fn a_repeated_key_and_a_long_value_are_left_to_the_sequencer_in_their_order() {
        let (mut bundles, others) =
            sorted_out(&[(1, 9), (2, 9), (3, 9), (2, 9), (4, 20_000), (5, 9), (6, 9)], 1);
        bundles[0].sort_unstable();
        assert_eq!((bundles, others), (vec![vec![0, 2, 5, 6]], vec![1, 3, 4]));
    }

    #[test]
    fn a_bundle_is_no_wider_than_two_ranges_and_no_longer_than_its_limit() {
        let puts = |len| Vec::from_iter((0..500).map(|key| (key, len)));
        let counts = [(9, 1), (9, 20), (9, 20_000), (9, 0), (1000, 1), (3000, 1)]
            .map(|(len, ranges)| sorted_out(&puts(len), ranges).0.len());
        assert_eq!(counts, [1, 10, 0, 0, 6, 0]);
    }
}
