//! The way out of the lanes. In a large ring most packets hold one read, so a lane lays those side by side and
//! measures them. The node only lets each pass, and whichever thread sends it makes its packet.

use crate::context::Context;
use crate::node::Node;
use crate::relays::Hint;
use crate::types::{Contact, Lineage, codec};
use crate::wire::{Message, Packet, Peek, Postmark, Read, ToMember, Transmit};

#[derive(Clone, Copy)]
enum Question {
    Read(Read),
    Peek(Peek),
}

#[derive(Clone, Copy)]
pub(super) struct Query {
    to: Contact,
    question: Question,
    /// Of its message, encoded.
    len: usize,
}

impl Query {
    fn message(&self) -> Message {
        match self.question {
            Question::Read(read) => ToMember::Read(read).into(),
            Question::Peek(peek) => ToMember::Peek(peek).into(),
        }
    }
}

/// Which of so many threads sends to a peer, so that its packets keep their order.
pub fn share_of(to: &Contact, shares: usize) -> usize {
    usize::from(to.key.0[20]) * shares / 256
}

/// Takes a lane's lone reads out of its outbox, in the order of their shares.
pub(super) fn take_queries(lane: &mut Context) -> Vec<Query> {
    let mut queries = Vec::with_capacity(lane.outbox.len());
    lane.outbox.retain(|&(to, is_bulk), messages| {
        let question = match messages[..] {
            [Message::Member(ToMember::Read(read))] if !is_bulk => Question::Read(read),
            [Message::Member(ToMember::Peek(peek))] if !is_bulk => Question::Peek(peek),
            _ => return true,
        };
        queries.push(Query { to, question, len: codec::encoded_len(&messages[0]) });
        false
    });
    queries.sort_by_cached_key(|query| share_of(&query.to, 256));
    queries
}

/// Packets that are to leave now.
pub struct Queries {
    lineage: Option<Lineage>,
    postmark: Postmark,
    /// Each shift's.
    shifts: Vec<Vec<Query>>,
}

impl Queries {
    pub fn packet_count(&self) -> usize {
        self.shifts.iter().map(Vec::len).sum()
    }

    fn share(&self, share: usize, shares: usize) -> impl Iterator<Item = &Query> {
        self.shifts.iter().flat_map(move |queries| {
            let start_of = |share| queries.partition_point(|query| share_of(&query.to, shares) < share);
            &queries[start_of(share)..start_of(share + 1)]
        })
    }

    pub fn has_share(&self, share: usize, shares: usize) -> bool {
        self.share(share, shares).next().is_some()
    }

    /// Those whose [`share_of`] so many is that one.
    pub fn transmits(&self, share: usize, shares: usize) -> impl Iterator<Item = Transmit> {
        self.share(share, shares).map(|query| {
            let messages = vec![Message::Postmark(self.postmark), query.message()];
            Transmit { to: query.to, bulk: false, packet: Packet { lineage: self.lineage, messages } }
        })
    }
}

impl Node {
    /// Takes a part of what [`Node::poll_transmits`] is about to give, for a driver that has threads to spare.
    ///
    /// A query that must wait for the line, or needs more ahead of it than the common postmark, goes the usual way.
    pub fn poll_queries(&mut self) -> Option<Queries> {
        if self.lanes.queries.is_empty() {
            return None;
        }
        let Node { cx, replica, trace, lanes, .. } = self;
        let (postmark, crosses_uplink) = (replica.common_postmark(cx), cx.links.policy().meters_uplink);
        let postmark_len = codec::encoded_len(&Message::Postmark(postmark));
        let is_usual = replica.departure().is_none() && replica.disk().fault().is_none();
        let mut shifts = std::mem::take(&mut lanes.queries);
        for queries in &mut shifts {
            queries.retain(|query| {
                let message = query.message();
                let passes = is_usual
                    && replica.needs_only_common_postmark(cx, &query.to, &message)
                    && cx.budget.pass_alone(&message, postmark_len + query.len, crosses_uplink);
                match passes {
                    true => trace.note_sent(cx, &query.to, std::slice::from_ref(&message)),
                    false => cx.send_direct(&query.to, message),
                }
                passes
            });
        }
        Some(Queries { lineage: replica.shown_lineage(), postmark, shifts })
    }

    /// As [`Node::hint`], for each of their receivers.
    pub fn hints<'a>(&'a self, queries: &'a Queries) -> impl Iterator<Item = (&'a Contact, Hint)> {
        let no_ping = Packet { lineage: None, messages: Vec::new() };
        queries.shifts.iter().flatten().map_while(move |it| Some((&it.to, self.hint(&it.to, &no_ping)?)))
    }
}
