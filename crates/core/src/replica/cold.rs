//! Messages that wait for records which are not in memory. To the protocol, they are only late.
//! One that has waited for as long as a request may take is dropped, as if it were lost.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Replica;
use super::comparisons::{Comparisons, reads_in_turn, warm_comparison};
use super::env::Env;
use crate::context::Context;
use crate::replica::transfer::pages::READ_LEN_MAX;
use crate::ring::Overlay;
use crate::types::{Fetch, Id, Sender, Span, Time, codec};
use crate::wire::{Command, Message, ToMember, ToOrderer, ToRecovery, ToTransfer};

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
    /// The wait of the message that is being handled again.
    resumed: Option<Wait>,
    comparisons: Comparisons,
    /// Whether the message that is being handled comes from those.
    has_had_turn: bool,
}

#[derive(Clone, Copy)]
struct Wait {
    until: Time,
    has_fetched: bool,
}

struct Waiting {
    from: Sender,
    message: Message,
    len: usize,
    wait: Wait,
}

impl Cold {
    /// Gives a message back, unless it must wait for the disk. With no room, another node's is as good as lost.
    pub fn defer(&mut self, env: &mut Env, from: &Sender, message: Message) -> Option<Message> {
        if !std::mem::take(&mut self.has_had_turn) && reads_in_turn(env, &message) {
            return self.comparisons.defer(env, from, message);
        }
        let until = env.cx.now + env.cx.config.deadline;
        let wait = self.resumed.unwrap_or(Wait { until, has_fetched: false });
        if warm_up(env, &message, wait.has_fetched).is_some() {
            return Some(message);
        }
        let Env { cx, disk, .. } = env;
        let has_room = self.count < WAITING_MAX && self.len < WAITING_LEN_MAX;
        if cx.now < wait.until && (has_room || from.contact.key == cx.me.contact.key) {
            let len = codec::encoded_len(&message);
            self.len += len;
            self.count += 1;
            let awaited = disk.fetches().awaited;
            let waiting =
                Waiting { from: *from, message, len, wait: Wait { has_fetched: awaited.is_some(), ..wait } };
            match awaited {
                Some(span) => self.for_fetch.entry(span.first).or_default().push(waiting),
                None => self.for_room.push_back(waiting),
            }
        }
        None
    }

    /// Frees the room of messages whose fetches hang.
    pub fn tidy(&mut self, now: Time) {
        let mut keep = |waiting: &Waiting| {
            if now >= waiting.wait.until {
                (self.count, self.len) = (self.count - 1, self.len - waiting.len);
            }
            now < waiting.wait.until
        };
        self.for_room.retain(&mut keep);
        self.for_fetch.values_mut().for_each(|all| all.retain(&mut keep));
    }
}

impl Replica {
    /// Call it at each tick.
    pub(super) fn answer_in_turn(&mut self, cx: &mut Context, ring: &mut Overlay) {
        while let Some((from, message)) = self.cold.comparisons.pop(&mut self.holdings.env(cx, ring)) {
            self.cold.has_had_turn = true;
            self.hand_to_role(cx, ring, &from, message);
            self.cold.has_had_turn = false;
        }
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, ring: &mut Overlay, fetch: Fetch) {
        self.holdings.disk.note_fetched(fetch);
        let mut due = self.cold.for_fetch.remove(&fetch.span.first).unwrap_or_default().into_iter();
        while let Some(waiting) = due
            .next()
            .or_else(|| self.cold.for_room.pop_front_if(|_| self.holdings.disk.fetches().has_room()))
        {
            (self.cold.count, self.cold.len) = (self.cold.count - 1, self.cold.len - waiting.len);
            self.cold.resumed = Some(waiting.wait);
            self.hand_to_role(cx, ring, &waiting.from, waiting.message);
            self.cold.resumed = None;
        }
    }
}

/// Reads what a message will need. Its handler drops it, as if it were lost, if anything is cold after all.
fn warm_up(env: &mut Env, message: &Message, has_fetched: bool) -> Option<()> {
    let disk = &mut *env.disk;
    match message {
        Message::Member(ToMember::Read(read)) => disk.warm_cell(read.id),
        Message::Member(ToMember::Peek(peek)) => disk.warm_cell(peek.id),
        Message::Member(ToMember::Vouch(vouch)) => disk.summary(vouch.span).map(drop),
        Message::Member(ToMember::Accept(accept)) => disk.warm_cell(accept.id),
        Message::Member(ToMember::CheckNotes(stretch)) => disk.warm_cell(stretch.id),
        Message::Member(ToMember::Fetch { order, .. }) => disk.warm_cell(order.span.first),
        Message::Member(ToMember::Sweep(_) | ToMember::Survey { .. }) => warm_comparison(env, message),
        // A page is read when its turn has come, and a bundle's writes wait one by one at their orderer.
        Message::Orderer(ToOrderer::Submit(submit))
            if matches!(submit.command, Command::Write(_) | Command::Get(_)) =>
        {
            disk.warm_cell(submit.command.id())
        }
        // They may never fit in memory together. So each is fetched once, and any that has gone again is declined.
        Message::Orderer(ToOrderer::GetMany { ids, .. }) if has_fetched => {
            (!ids.iter().any(|id| disk.fetches().wait_if_under_way(Span::point(*id)))).then_some(())
        }
        Message::Orderer(ToOrderer::GetMany { ids, .. }) => {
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
        Message::Transfer(ToTransfer::SendPage(page)) if !has_fetched => {
            disk.records_up_to(page.covered, usize::MAX, READ_LEN_MAX).map(drop)
        }
        Message::Transfer(ToTransfer::Chunk(chunk)) => disk.records(chunk.span).map(drop),
        Message::Recovery(ToRecovery::Errand { span, errand, .. }) => {
            super::recovery::warm_up(disk, *span, errand)
        }
        _ => Some(()),
    }
}
