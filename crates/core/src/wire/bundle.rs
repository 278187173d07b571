//! Many writes to one range, sent together. A bundle is only a short way to write its messages: each of its writes has its
//! own serial, stamp, votes and outcome, and goes by the rules of a write that travels alone.

use minicbor::{Decode, Encode};

use super::{Command, Outcome, Submit};
use crate::types::{Id, Serials, Span, Write};

/// About what a write has besides its key and value.
const WRITE_LEN: usize = 40;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Bundled {
    /// Its serial is so many draws above its bundle's.
    #[n(0)] pub place: u32,
    #[n(1)] pub write: Write,
}

/// What became of the writes at some places in a row.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct SharedOutcome {
    #[n(0)] pub place: u32,
    #[n(1)] pub count: u8,
    #[n(2)] pub outcome: Outcome,
}

impl SharedOutcome {
    pub fn add_to(outcomes: &mut Vec<SharedOutcome>, place: u32, outcome: Outcome) {
        let goes_on = |last: &SharedOutcome| place.checked_sub(last.place) == Some(last.count.into());
        match outcomes.last_mut().filter(|it| goes_on(it) && it.count < u8::MAX && it.outcome == outcome) {
            Some(last) => last.count += 1,
            None => outcomes.push(SharedOutcome { place, count: 1, outcome }),
        }
    }
}

impl Bundled {
    pub(crate) fn len(&self) -> usize {
        WRITE_LEN + self.write.key.len() + self.write.change.payload_len()
    }
}

impl Command {
    /// Also returns the place that the first write had, from which the others' are now counted.
    pub(crate) fn bundle_from(mut writes: Vec<Bundled>) -> (u32, Command) {
        let first = writes.first().map_or(0, |first| first.place);
        writes.iter_mut().for_each(|write| write.place -= first);
        (first, Command::Bundle(writes))
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Command::Write(_) | Command::Bundle(_))
    }

    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        let (alone, bundled) = match self {
            Command::Write(write) => (Some(write), &[][..]),
            Command::Bundle(writes) => (None, &writes[..]),
            _ => (None, &[][..]),
        };
        alone.into_iter().chain(bundled.iter().map(|it| &it.write))
    }

    pub(crate) fn writes_mut(&mut self) -> impl Iterator<Item = &mut Write> {
        let (alone, bundled) = match self {
            Command::Write(write) => (Some(write), &mut [][..]),
            Command::Bundle(writes) => (None, &mut writes[..]),
            _ => (None, &mut [][..]),
        };
        alone.into_iter().chain(bundled.iter_mut().map(|it| &mut it.write))
    }

    /// How many serials an attempt at it takes.
    pub(crate) fn places(&self) -> u32 {
        if let Command::Bundle(writes) = self { writes.last().map_or(1, |last| last.place + 1) } else { 1 }
    }

    /// The least span that has all its keys.
    pub(crate) fn span(&self) -> Span {
        let hull = |span: Span, id: Id| Span::new(span.first.min(id), span.last.max(id));
        self.writes().skip(1).map(|it| Id::of_key(&it.key)).fold(Span::point(self.id()), hull)
    }
}

impl Submit {
    /// The attempts that it stands for, each with its place if it is a bundle's.
    pub fn unbundled(mut self) -> impl Iterator<Item = (Option<u32>, Submit)> {
        let writes =
            if let Command::Bundle(writes) = &mut self.command { Some(std::mem::take(writes)) } else { None };
        let (alone, shared) = if writes.is_some() { (None, Some(self)) } else { (Some((None, self)), None) };
        let bundled = writes.into_iter().flatten().filter_map(move |Bundled { place, write }| {
            let shared = shared.clone()?;
            let serial = Serials::after(shared.serial, place);
            Some((Some(place), Submit { serial, command: Command::Write(write), ..shared }))
        });
        alone.into_iter().chain(bundled)
    }
}
