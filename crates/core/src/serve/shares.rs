//! A bundle is cut into one *share* for each range before it is admitted. Each share is then a request of its own, so a
//! range in trouble holds up and refuses only its own writes. The client gets their answers together.

use rustc_hash::FxHashMap;

use super::{Env, Queued};
use crate::types::{Answer, Failure, Id, Request, Response, Span, Ticket, Write};

/// Clients' tickets count up from one, and shares' from here.
const FIRST_TICKET: u64 = 1 << 63;

/// The answers to a bundle's writes, as they come.
pub(super) struct Tally {
    answers: Vec<Answer>,
    open: usize,
}

impl Tally {
    pub fn new(writes: usize) -> Tally {
        Tally { answers: vec![Err(Failure::OutcomeUnknown); writes], open: writes }
    }

    pub fn len(&self) -> usize {
        self.answers.len()
    }

    /// Returns the bundle's answer, if that was the last.
    pub fn note(&mut self, place: usize, answer: Answer) -> Option<Answer> {
        (self.answers[place], self.open) = (answer, self.open - 1);
        let answers = (self.open == 0).then(|| std::mem::take(&mut self.answers))?;
        Some(match answers[0] {
            Err(failure) if answers.iter().all(|it| *it == Err(failure)) => Err(failure),
            _ => Ok(Response::Bundle(answers)),
        })
    }
}

#[derive(Default)]
pub(super) struct Shares {
    /// Each one's bundle, and its writes' places there.
    open: FxHashMap<Ticket, (Ticket, std::ops::Range<usize>)>,
    tallies: FxHashMap<Ticket, Tally>,
    issued: u64,
}

/// The span around an ID that is most likely one range.
fn likely_range(env: &Env, id: Id) -> Option<Span> {
    match env.likely_route(id) {
        Some(route) => Some(route.span),
        None => Span::ALL.part_in(&env.ring.guess(env.cx, id)?, id),
    }
}

/// Neighbours in the list that are of one range stay together. Each group has its first key's ID.
fn by_range(env: &Env, writes: Vec<Write>) -> Vec<(Id, Vec<Write>)> {
    let (mut groups, mut range) = (Vec::<(Id, Vec<Write>)>::new(), None::<Span>);
    for write in writes {
        let (id, may_share) = (Id::of_key(&write.key), env.cx.config.requires_0_5 && write.may_be_bundled());
        match groups.last_mut().filter(|_| may_share && range.is_some_and(|it| it.contains(id))) {
            Some((_, group)) => group.push(write),
            None => {
                range = may_share.then(|| likely_range(env, id)).flatten();
                groups.push((id, vec![write]));
            }
        }
    }
    groups
}

impl Shares {
    /// Takes the writes out of a bundle that has some. A share of one write is a lone write.
    pub fn cut(&mut self, env: &Env, bundle: &mut Queued) -> Option<Vec<Queued>> {
        let Request::Bundle(writes) = &mut bundle.request else { return None };
        let writes = Some(std::mem::take(writes)).filter(|it| !it.is_empty())?;
        self.tallies.insert(bundle.ticket, Tally::new(writes.len()));
        let mut place = 0;
        let share = |(id, mut writes): (Id, Vec<Write>)| {
            let ticket = Ticket(FIRST_TICKET + self.issued);
            self.open.insert(ticket, (bundle.ticket, place..place + writes.len()));
            (self.issued, place) = (self.issued + 1, place + writes.len());
            let request =
                if writes.len() == 1 { Request::Write(writes.remove(0)) } else { Request::Bundle(writes) };
            Queued { ticket, request, key: Some(id), ..*bundle }
        };
        Some(by_range(env, writes).into_iter().map(share).collect())
    }

    /// Returns what a client is to be told. Any answer but a share's is that already.
    pub fn gather(&mut self, ticket: Ticket, answer: Answer) -> Option<(Ticket, Answer)> {
        if ticket.0 < FIRST_TICKET {
            return Some((ticket, answer));
        }
        let (bundle, places) = self.open.remove(&ticket)?;
        let answers = match answer {
            Ok(Response::Bundle(answers)) => answers,
            answer => vec![answer; places.len()],
        };
        let tally = self.tallies.get_mut(&bundle)?;
        let whole = places.zip(answers).find_map(|(place, answer)| tally.note(place, answer))?;
        self.tallies.remove(&bundle);
        Some((bundle, whole))
    }
}
