//! Messages that wait for records which are not in memory. To the protocol, they are only late.

use super::Replica;
use super::disk::Disk;
use crate::context::Context;
use crate::ring::Overlay;
use crate::types::{Fetch, Sender, codec};
use crate::wire::{Command, Contents, Message, Sweep, ToMember, ToOwner, ToTransfer};

/// A page of a scan, with room for what a filter leaves out.
const SCAN_LEN: usize = 1 << 20;
const WAITING_MAX: usize = 1024;
const WAITING_LEN_MAX: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Cold {
    waiting: Vec<(Sender, Message)>,
    len: usize,
}

impl Cold {
    /// Gives a message back, unless it must wait for the disk. With no room, another node's is as good as lost.
    pub fn defer(
        &mut self,
        cx: &Context,
        disk: &mut Disk,
        from: &Sender,
        message: Message,
    ) -> Option<Message> {
        if is_warm(cx, disk, &message) {
            return Some(message);
        }
        if self.waiting.len() < WAITING_MAX && self.len < WAITING_LEN_MAX
            || from.contact.key == cx.me.contact.key
        {
            self.len += codec::encoded_len(&message);
            self.waiting.push((*from, message));
        }
        None
    }
}

impl Replica {
    pub fn handle_fetched(&mut self, cx: &mut Context, ring: &mut Overlay, fetch: Fetch) {
        self.holdings.disk.note_fetched(fetch);
        for (from, message) in std::mem::take(&mut self.cold).waiting {
            self.handle_message(cx, ring, &from, message);
        }
    }
}

fn is_warm(cx: &Context, disk: &mut Disk, message: &Message) -> bool {
    match message {
        Message::Member(ToMember::Read(read)) => disk.is_cell_warm(read.id),
        Message::Member(ToMember::Accept(accept)) => disk.is_cell_warm(accept.id),
        Message::Member(ToMember::Fetch { order, .. }) => disk.is_cell_warm(order.span.first),
        Message::Member(ToMember::Sweep(Sweep { order, contents, .. })) => match contents {
            Contents::Digest(_) => disk.is_summary_warm(order.span),
            Contents::Records { .. } => disk.are_records_warm(order.span),
        },
        Message::Member(ToMember::Survey { order, list, .. }) => {
            disk.is_summary_warm(order.span) && (!list || disk.are_records_warm(order.span))
        }
        Message::Owner(ToOwner::Submit(submit)) => match submit.command {
            Command::Scan { span, limit, .. } => {
                let limit = limit.clamp(1, cx.config.tuning.page_records_max);
                disk.are_records_warm_up_to(span, limit as usize, SCAN_LEN)
            }
            ref command => disk.is_cell_warm(command.id()),
        },
        Message::Transfer(ToTransfer::Compare { chunks, .. }) => {
            chunks.iter().all(|(span, _)| disk.is_summary_warm(*span))
        }
        Message::Transfer(ToTransfer::Chunk(chunk)) => disk.are_records_warm(chunk.span),
        _ => true,
    }
}
