//! What a member with a changed program might send in place of its answers. For tests: a real node has no way to it.

use bytes::Bytes;

use super::{
    Content, KeyState, Message, Outcome, Packet, Reply, Report, Surveyed, TagQuestion, ToEntry, ToOrderer,
    ToTransfer,
};
use crate::replica::packing;
use crate::types::{Boot, Note, Past, Record, RecordKind, Tick, Trail, Version, Vote, is_reserved};

/// Of the rosters that it is tried in.
const SEATS_MAX: u8 = 7;

/// Its stamps stay true, so it hides no write from a get whose other members have missed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Other bytes, with a sum that fits, under the true version.
    Value,
    /// Other bytes under a version of its own.
    Version,
    Absence,
    /// An absence, from the only member of its roster.
    Alone,
    /// An absence, from every seat.
    Chorus,
}

fn forge(record: &mut Record, version: Version) {
    if record.kind == RecordKind::Plain && !is_reserved(&record.key) {
        let value = Bytes::from_iter(record.value.iter().map(u8::to_ascii_uppercase));
        *record = Record { value, version, sum: None, ..record.clone() }.with_sum();
    }
}

impl Lie {
    pub const ALL: [Lie; 5] = [Lie::Value, Lie::Version, Lie::Absence, Lie::Alone, Lie::Chorus];

    /// Changes a packet's reports, receipts, pages, copies, notes, promises, surveys and fetched records, but for those that it `spares`. Returns
    /// how many.
    pub fn tell(self, packet: &mut Packet, spares: impl Fn(&Message) -> bool) -> usize {
        let mut changed = 0;
        for message in std::mem::take(&mut packet.messages) {
            let told =
                if spares(&message) { vec![message.clone()] } else { self.in_place_of(message.clone()) };
            changed += usize::from(told != [message]);
            packet.messages.extend(told);
        }
        changed
    }

    /// The records that a packet copies to another node.
    pub fn copies_in(packet: &Packet) -> Vec<Record> {
        let copies = |message: &Message| match message {
            Message::Transfer(ToTransfer::Chunk(chunk)) => packing::unpack(&chunk.records, chunk.is_deflated),
            _ => None,
        };
        packet.messages.iter().filter_map(copies).flatten().collect()
    }

    fn version(self, version: Version) -> Version {
        if self == Lie::Version { Version { boot: Boot(!version.boot.0), ..version } } else { version }
    }

    fn record(self, mut record: Record) -> Option<Record> {
        let version = self.version(record.version);
        forge(&mut record, version);
        matches!(self, Lie::Value | Lie::Version).then_some(record)
    }

    /// Its hash stays the same.
    fn note(self, note: Note) -> Option<Note> {
        match self {
            Lie::Value => Some(Note { tag: None, ..note }),
            Lie::Version => Some(Note { version: note.version.map(|it| self.version(it)), ..note }),
            _ => None,
        }
    }

    fn content(self, content: Content) -> Content {
        match (self, content) {
            (Lie::Value | Lie::Version, Content::Present { version, len }) => {
                Content::Present { version: self.version(version), len }
            }
            (Lie::Value | Lie::Version, _) => content,
            _ => Content::Absent,
        }
    }

    /// The sizes and votes that it claims.
    fn seats(self, size: u8, vote: Vote) -> Vec<(u8, Vote)> {
        match self {
            Lie::Alone => vec![(1, vote)],
            Lie::Chorus => {
                (0..size).map(|nth| (size, Vote { seat: (vote.seat + nth) % size, ..vote })).collect()
            }
            _ => vec![(size, vote)],
        }
    }

    fn in_place_of(self, mut message: Message) -> Vec<Message> {
        match &mut message {
            Message::Entry(ToEntry::Report(report @ Report { state: Some(_), .. })) => {
                let (record, sum) = (report.record.take().and_then(|it| self.record(it)), None);
                let claims = report.state.into_iter().flat_map(|state| {
                    let content = self.content(state.content);
                    let claim = move |(size, vote)| Some(KeyState { size, vote, content, ..state });
                    self.seats(state.size, state.vote).into_iter().map(claim)
                });
                let report = |state| Report { state, record: record.clone(), sum, ..report.clone() };
                return claims.map(|state| ToEntry::Report(report(state)).into()).collect();
            }
            Message::Entry(ToEntry::Receipt { serial, size, vote, written }) => {
                written.applied = !written.applied;
                written.previous = written.previous.take().and_then(|it| self.record(it));
                let receipt =
                    |(size, vote)| ToEntry::Receipt { serial: *serial, size, vote, written: written.clone() };
                return self.seats(*size, *vote).into_iter().map(|seat| receipt(seat).into()).collect();
            }
            Message::Entry(ToEntry::Outcome { outcome: Outcome::Page(page), .. }) => {
                page.records = page.records.drain(..).filter_map(|it| self.record(it)).collect();
            }
            Message::Transfer(ToTransfer::Chunk(chunk)) => {
                let records = packing::unpack(&chunk.records, chunk.is_deflated).unwrap_or_default();
                let records = Vec::from_iter(records.into_iter().filter_map(|it| self.record(it)));
                (chunk.records, chunk.is_deflated) = packing::pack(&records, chunk.is_deflated);
            }
            Message::Orderer(ToOrderer::Reply { reply: Reply::Fetched { content, record, .. }, .. })
                if *content != Content::Unknown =>
            {
                *record = record.take().and_then(|it| self.record(it));
                *content = crate::rules::Cell { record: record.clone(), ..Default::default() }.content();
            }
            Message::Orderer(ToOrderer::Reply { at, tag, reply: Reply::Surveyed(own) })
                if self == Lie::Chorus =>
            {
                let votes = own.vote.into_iter().flat_map(|vote| self.seats(SEATS_MAX, vote));
                let reply = |(_, vote)| Reply::Surveyed(Surveyed { vote: Some(vote), ..own.clone() });
                return votes
                    .map(|it| ToOrderer::Reply { at: *at, tag: *tag, reply: reply(it) }.into())
                    .collect();
            }
            Message::Orderer(ToOrderer::Recalled { id, excerpt, swapped, is_floor_old }) => {
                let Some(salt) = excerpt.trail.as_ref().map(|trail| trail.salt) else { return vec![message] };
                if self == Lie::Chorus {
                    let (id, names) = (*id, excerpt.notes().filter_map(|note| Some(note.tag?.name())));
                    let questions = names.flat_map(|name| [TagQuestion { id, name, salt }; 2]);
                    let deny = |question| ToOrderer::Untried { question, floor: Tick(0), is_floor_old: true };
                    return questions.map(|question| deny(question).into()).collect();
                }
                let notes = excerpt.notes().filter_map(|note| self.note(note)).collect();
                *excerpt = excerpt.clone().with_trail(Trail::of_excerpt(salt, Tick(0), Tick(0)), notes);
                swapped.iter_mut().for_each(|(_, old)| forge(old, old.version));
                *is_floor_old = true;
            }
            Message::Orderer(ToOrderer::Reply {
                reply: Reply::Promised { ticks: Some(report), .. }, ..
            }) => {
                report.bounds.past = Past { recent: report.bounds.ceiling, old: report.bounds.ceiling };
            }
            _ => {}
        }
        vec![message]
    }
}
