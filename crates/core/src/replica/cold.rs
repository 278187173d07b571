//! Messages that wait for records which are not in memory. To the protocol, they are only late.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Replica;
use super::disk::Disk;
use crate::context::Context;
use crate::ring::Overlay;
use crate::types::{Fetch, Id, Sender, codec};
use crate::wire::{Command, Contents, Message, Sweep, ToMember, ToOwner, ToTransfer};

const WAITING_MAX: usize = 1024;
const WAITING_LEN_MAX: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Cold {
    /// By the first ID of the fetch that they wait for.
    for_fetch: FxHashMap<Id, Vec<Waiting>>,
    /// Those for whose fetch there was no room.
    for_room: VecDeque<Waiting>,
    count: usize,
    len: usize,
}

struct Waiting {
    from: Sender,
    message: Message,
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
        if warm_up(disk, &message).is_some() {
            return Some(message);
        }
        if self.count < WAITING_MAX && self.len < WAITING_LEN_MAX || from.contact.key == cx.me.contact.key {
            let len = codec::encoded_len(&message);
            self.len += len;
            self.count += 1;
            let waiting = Waiting { from: *from, message, len };
            match disk.fetches().awaited {
                Some(span) => self.for_fetch.entry(span.first).or_default().push(waiting),
                None => self.for_room.push_back(waiting),
            }
        }
        None
    }
}

impl Replica {
    pub fn handle_fetched(&mut self, cx: &mut Context, ring: &mut Overlay, fetch: Fetch) {
        self.holdings.disk.fetches().note_done(fetch);
        let mut due = self.cold.for_fetch.remove(&fetch.span.first).unwrap_or_default().into_iter();
        while let Some(waiting) = due
            .next()
            .or_else(|| self.cold.for_room.pop_front_if(|_| self.holdings.disk.fetches().has_room()))
        {
            (self.cold.count, self.cold.len) = (self.cold.count - 1, self.cold.len - waiting.len);
            self.handle_message(cx, ring, &waiting.from, waiting.message);
        }
    }
}

/// Reads what a message will need. Its handler drops it, as if it were lost, if anything is cold after all.
fn warm_up(disk: &mut Disk, message: &Message) -> Option<()> {
    match message {
        Message::Member(ToMember::Read(read)) => disk.warm_cell(read.id),
        Message::Member(ToMember::Accept(accept)) => disk.warm_cell(accept.id),
        Message::Member(ToMember::Fetch { order, .. }) => disk.warm_cell(order.span.first),
        Message::Member(ToMember::Sweep(Sweep { order, contents, .. })) => match contents {
            Contents::Digest(_) => disk.summary(order.span).map(drop),
            Contents::Records { .. } => disk.records(order.span).map(drop),
        },
        Message::Member(ToMember::Survey { order, list, .. }) => {
            disk.summary(order.span)?;
            if *list { disk.records(order.span).map(drop) } else { Some(()) }
        }
        // A page is read when its turn has come.
        Message::Owner(ToOwner::Submit(submit)) if !matches!(submit.command, Command::Scan { .. }) => {
            disk.warm_cell(submit.command.id())
        }
        Message::Owner(ToOwner::GetMany { ids, .. }) => {
            let mut awaited = None;
            for id in ids.iter().take(u8::MAX.into()) {
                if disk.warm_cell(*id).is_none() {
                    awaited = Some(disk.fetches().awaited?);
                }
            }
            disk.fetches().awaited = awaited;
            awaited.is_none().then_some(())
        }
        Message::Transfer(ToTransfer::Fill(fill)) => disk.summary(fill.route.span).map(drop),
        Message::Transfer(ToTransfer::Compare { chunks, .. }) => {
            chunks.iter().try_for_each(|(span, _)| disk.summary(*span).map(drop))
        }
        Message::Transfer(ToTransfer::Chunk(chunk)) => disk.records(chunk.span).map(drop),
        _ => Some(()),
    }
}
