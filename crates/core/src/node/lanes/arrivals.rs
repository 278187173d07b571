//! The way in to the lanes. Whichever thread reads the packets sorts them, and the node only looks each reply over.

use super::lane_of;
use super::shift::Input;
use crate::node::{Node, WARMED_TOGETHER};
use crate::types::{Lineage, Sender, Serials, Time};
use crate::wire::{Message, Packet, Postmark, Report, ToEntry};

/// A message for a lane, with the head of its packet.
pub(super) struct Reply {
    pub from: Sender,
    lineage: Option<Lineage>,
    postmark: Option<Postmark>,
    pub message: Message,
}

impl Reply {
    /// One whose packet the node has screened already.
    pub fn screened(from: Sender, message: ToEntry) -> Reply {
        Reply { from, lineage: None, postmark: None, message: message.into() }
    }

    pub fn for_entry(&self) -> Option<&ToEntry> {
        if let Message::Entry(reply) = &self.message { Some(reply) } else { None }
    }
}

/// Packets for [`Node::handle_arrivals`]. In a large ring most hold one reply for a lane. Those lie side by side, so
/// the node neither moves nor frees them.
#[derive(Default)]
pub struct Arrivals {
    replies: [Vec<Reply>; Serials::LANES],
    others: Vec<(Sender, Packet)>,
}

/// The lane of a packet that concerns nobody else. A roster may concern the whole node.
fn sole_lane(packet: &Packet) -> Option<usize> {
    match &packet.messages[..] {
        [.., Message::Entry(ToEntry::Report(Report { route: Some(_), .. }))] => None,
        [Message::Entry(reply)] | [Message::Postmark(_), Message::Entry(reply)] => lane_of(reply),
        _ => None,
    }
}

impl Arrivals {
    pub fn push(&mut self, from: Sender, mut packet: Packet) {
        let Some(lane) = sole_lane(&packet) else { return self.others.push((from, packet)) };
        let message = packet.messages.pop().expect("it has a reply");
        let postmark = if let [Message::Postmark(it)] = packet.messages[..] { Some(it) } else { None };
        self.replies[lane].push(Reply { from, lineage: packet.lineage, postmark, message });
    }

    /// With room for about as many as those of an earlier reading.
    pub fn like(earlier: &Arrivals) -> Arrivals {
        let replies = earlier.replies.each_ref().map(|it| Vec::with_capacity(it.len() + it.len() / 2));
        Arrivals { replies, others: Vec::new() }
    }

    pub fn packet_count(&self) -> usize {
        self.others.len() + self.replies.iter().map(Vec::len).sum::<usize>()
    }
}

impl Node {
    /// As [`Node::handle_packet`] for each, in some order.
    pub fn handle_arrivals(&mut self, now: Time, Arrivals { replies, others }: Arrivals) {
        others.into_iter().for_each(|(from, packet)| self.handle_packet(now, from, packet));
        for (lane, mut replies) in replies.into_iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            self.set_time(now);
            if self.lanes.berths.len() <= lane {
                replies.into_iter().for_each(|reply| self.handle_as_packet(now, reply));
                continue;
            }
            let mut verdicts = Vec::with_capacity(replies.len());
            for replies in replies.chunks(WARMED_TOGETHER) {
                replies.iter().for_each(|reply| self.cx.links.warm(reply.from.id()));
                verdicts.extend(replies.iter().map(|reply| self.screen(reply)));
            }
            let mut verdicts = verdicts.into_iter();
            replies.retain(|_| verdicts.next() == Some(true));
            let berth = &mut self.lanes.berths[lane];
            if berth.has_room_for(replies.len()) {
                berth.inputs.push(Input::Replies(replies));
            }
        }
    }

    /// Takes the steps of [`Node::handle_packet`] that come before the lane's.
    fn screen(&mut self, Reply { from, lineage, postmark, message }: &Reply) -> bool {
        if !self.begin_packet(from, *lineage) || self.replica.distrusts_clock() {
            return false;
        }
        postmark.iter().for_each(|postmark| self.handle_message(from, Message::Postmark(*postmark)));
        !self.disregards(from, message)
    }

    fn handle_as_packet(&mut self, now: Time, Reply { from, lineage, postmark, message }: Reply) {
        let messages = postmark.map(Message::Postmark).into_iter().chain([message]).collect();
        self.handle_packet(now, from, Packet { lineage, messages });
    }
}
