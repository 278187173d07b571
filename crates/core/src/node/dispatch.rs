//! Takes each packet apart, and hands its messages to the roles that they are for.

use std::time::Duration;

use super::Node;
use crate::departure::Departure;
use crate::event::Notice;
use crate::id::Span;
use crate::member;
use crate::message::{ToEntry, ToMember};
use crate::overlay::OverlayEvent;
use crate::packet::{Message, Packet};
use crate::peer::{Lineage, Sender};
use crate::time::{Time, secs};

const COMPLAINT_INTERVAL: Duration = secs(2);

impl Node {
    pub fn handle_packet(&mut self, now: Time, from: Sender, packet: Packet) {
        self.set_time(now);
        if !self.is_of_this_archive(&from, packet.lineage) {
            return;
        }
        self.local.cx.links.note_heard_directly(&from, self.local.cx.now);
        if from.contact.key == self.local.cx.me.contact.key && from.boot != self.local.cx.me.boot {
            // A copy of this node may have taken its claims, and what it told its members never came here.
            self.owner.note_pause();
        }
        for message in packet.messages {
            match message {
                Message::Relay { to, message } if to.key != self.local.cx.me.contact.key => {
                    self.local.cx.send_direct(&to, Message::Relayed { from, message });
                }
                Message::Relay { message, .. } => self.handle_encoded(&from, &message),
                Message::Relayed { from: origin, message } => {
                    self.local.cx.links.note_relayed(&origin, from.contact, self.local.cx.now);
                    if self.local.cx.links.should_vouch_for_path(origin.id(), self.local.cx.now) {
                        self.local.cx.send_direct(&origin.contact, Message::DirectPathWorks);
                    }
                    self.handle_encoded(&origin, &message);
                }
                Message::DirectPathWorks => self.local.cx.links.note_path_works(from.id(), self.local.cx.now),
                message => self.handle_message(&from, message),
            }
        }
    }

    fn is_of_this_archive(&mut self, from: &Sender, theirs: Option<Lineage>) -> bool {
        let local = &mut self.local;
        match (local.lineage(), theirs) {
            (Some(ours), Some(theirs)) if ours != theirs => {
                if local.cx.now >= self.complain_at {
                    self.complain_at = local.cx.now + COMPLAINT_INTERVAL;
                    local.notify(Notice::OtherArchive { peer: from.contact, theirs, ours });
                    // An empty packet, so that the other side can say what is wrong too.
                    local.cx.outbox.entry((from.contact, false)).or_default();
                }
                return false;
            }
            (None, Some(theirs)) => {
                local.join_archive(theirs);
                self.steward.follow_disturbances(local, &mut self.owner);
            }
            _ => {}
        }
        true
    }

    fn handle_encoded(&mut self, from: &Sender, message: &[u8]) {
        if let Ok(message) = minicbor::decode(message) {
            self.handle_message(from, message);
        }
    }

    pub(super) fn handle_message(&mut self, from: &Sender, message: Message) {
        let local = &mut self.local;
        message.mark().into_iter().for_each(|mark| local.estates.note_heard(from.boot, mark));
        match message {
            Message::Overlay(message) => local.overlay.handle_message(&mut local.cx, from, message),
            Message::Member(message) => {
                if let ToMember::Read(read) = &message
                    && read.owner_silent
                {
                    self.steward.share_doubt(local, Span::point(read.id));
                }
                member::handle(local, &from.contact, message);
            }
            Message::Steward(message) => self.steward.handle(local, &mut self.owner, from, message),
            Message::Owner(message) => self.owner.handle(local, from, message),
            Message::Entry(ToEntry::Inspect { tag }) => {
                let status = Box::new(self.status());
                self.local.cx.send(&from.contact, ToEntry::Inspected { tag, status });
            }
            Message::Entry(message) => {
                if let ToEntry::Report(report) = &message
                    && let Some(clearance) = self.departure.as_mut().and_then(Departure::clearance)
                {
                    clearance.handle_report(local, from, report);
                }
                self.entry.handle(local, from, message);
            }
            Message::Relay { .. } | Message::Relayed { .. } | Message::DirectPathWorks => {}
        }
        self.steward.follow_disturbances(&mut self.local, &mut self.owner);
    }

    pub(super) fn handle_overlay_event(&mut self, event: OverlayEvent) {
        match event {
            OverlayEvent::Found { tag, result, hops } => {
                self.entry.handle_found(&mut self.local, tag, &result, hops);
                self.owner.handle_found(&mut self.local, tag, &result);
                self.steward.handle_found(&mut self.local, tag, &result);
                if let Some(clearance) = self.departure.as_mut().and_then(Departure::clearance) {
                    clearance.handle_found(&mut self.local, tag, &result);
                }
            }
            OverlayEvent::Lost | OverlayEvent::NeighboursChanged => _ = self.local.wake_after(Duration::ZERO),
        }
    }
}
