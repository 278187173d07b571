//! What each member has yet to acknowledge, and how its differences are narrowed down.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rangemap::RangeInclusiveSet;

use super::super::parts::{HASHED_SPANS_MAX, may_add_request, parts_of};
use crate::replica::disk::{Chore, Records};
use crate::replica::env::Env;
use crate::replica::names::Names;
use crate::replica::transfer::Lead;
use crate::replica::trimming::{hash_of, known_hash, names_of, rested_by, trimmed_records};
use crate::types::{Id, Record, Span, Summary, Tick, Time, ms};
use crate::wire::{Contents, Surveyed};

/// A pass that has sent more than this is a long repair, which nothing waits for.
const SHORT_PASS_LEN: usize = 32 << 10;
/// More than copies leave in the transport's queue, so that repairs go first.
const BACKLOG_MAX: Duration = ms(400);

/// What one member has yet to acknowledge of the current pass.
#[derive(Clone, Debug)]
pub struct Sweeps {
    pub owed: VecDeque<(Span, Means)>,
    pub in_flight: Vec<Flight>,
    pub timeouts: u32,
    pub needed_repair: bool,
    pub sent_len: usize,
    pub pulling: Pulling,
    /// Whether short parts go by hash, for a run that has yet to match one.
    pub is_by_hash: bool,
    /// Whether it was sent a seal that leaves it unswept.
    pub is_unhashed: bool,
    /// Whether it can't take that seal where the orderer has no confirmed records to send.
    pub is_left_out: bool,
    /// The tag of a pass that the orderer's own disk takes once another member has answered.
    pub held_back: Option<u64>,
    /// The parts that a member which is not in step has acknowledged.
    pub swept: RangeInclusiveSet<Id>,
    /// Until when a listing waits for sweeps, so that they don't wait for the member's pull.
    pub listed_until: Time,
}

/// A member pulls records for itself at most once in a pass.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pulling {
    NotYet,
    UnderWay,
    Over,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Means {
    Digest,
    /// Ask which keys differ.
    Sketch,
    /// Write those keys again, ahead of a digest. Writes stay even if the digest then differs.
    Rewrite(Arc<Surveyed>),
    /// One more digest, as the last may have overtaken a write that waited for the disk, or went by way of another member.
    Recheck,
    /// Name every record of a bucket, and send those that the member has said it lacks. Unlike a digest, this is
    /// taken while a key keeps changing.
    Names(Vec<Id>),
    /// The member has few records: send them all.
    Copy,
}

#[derive(Clone, Debug)]
pub struct Flight {
    pub span: Span,
    pub means: Means,
    pub is_hashed: bool,
    pub tag: u64,
    pub print: u64,
    pub timeout: Duration,
    pub resend_at: Time,
}

/// How one member is swept.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub chore: Chore,
    pub is_urgent: bool,
    /// Whether it may take a seal by digests, though it is not swept.
    pub may_stay_unhashed: bool,
    /// Where the orderer's own copy is not.
    pub unhashed: &'a RangeInclusiveSet<Id>,
}

type Writes = Vec<(Id, Option<Record>)>;

/// What a member is sent next about a span.
pub enum Step {
    Ask(Names),
    Sweep { writes: Writes, contents: Contents },
}

impl Sweeps {
    pub fn of(span: Span) -> Sweeps {
        Sweeps {
            owed: [(span, Means::Digest)].into(),
            in_flight: Vec::new(),
            timeouts: 0,
            needed_repair: false,
            sent_len: 0,
            pulling: Pulling::NotYet,
            is_by_hash: false,
            is_unhashed: false,
            is_left_out: false,
            held_back: None,
            swept: RangeInclusiveSet::new(),
            listed_until: Time(0),
        }
    }

    pub fn is_done(&self) -> bool {
        self.owed.is_empty() && self.in_flight.is_empty()
    }

    pub fn is_long(&self) -> bool {
        self.sent_len > SHORT_PASS_LEN
    }

    /// Whether a seal would wait long for this member.
    pub fn is_far_behind(&self) -> bool {
        self.pulling == Pulling::UnderWay || self.is_long() && !self.is_done()
    }

    pub fn is_overdue(&self) -> bool {
        // The first few can be a far member's round trip, before any has been measured.
        self.timeouts > 3
    }

    pub fn restrict(&mut self, span: Span) {
        if !self.is_done() {
            *self = Sweeps::of(span);
        }
    }

    pub fn owe_parts(&mut self, span: Span, count: u64, means: &Means) {
        parts_of(span, count).into_iter().rev().for_each(|part| self.owed.push_front((part, means.clone())));
    }

    /// For a seal that a member could not take, in a span of which the orderer can mend only the hashed parts.
    pub fn owe_hashed_parts_apart(&mut self, span: Span, unhashed: &RangeInclusiveSet<Id>) {
        let hashed = Vec::from_iter(unhashed.gaps(&span.range()).map(|gap| Span::from(&gap)));
        self.is_left_out |= hashed.is_empty();
        let rest = unhashed.overlapping(span.range()).filter_map(|part| span.overlap(part.into()));
        self.owed.extend(rest.chain(hashed).map(|part| (part, Means::Digest)));
    }

    /// Goes on from this key, and leaves those before it for last.
    pub fn skip_to(&mut self, id: Id) {
        let Some(place) = self.owed.iter().position(|(span, _)| span.contains(id)) else { return };
        self.owed.rotate_left(place);
        let (span, means) = self.owed[0].clone();
        if span.first < id {
            self.owed[0].0.first = id;
            self.owed.push_back((Span::new(span.first, id.previous()), means));
        }
    }

    /// Those that were sent later are only behind it in some queue, so their time starts again.
    pub fn land(&mut self, (at, tag): (Id, u64), now: Time) -> Option<Flight> {
        let place = self.in_flight.iter().position(|flight| (flight.span.first, flight.tag) == (at, tag))?;
        self.in_flight[place..].iter_mut().for_each(|later| later.resend_at = now + later.timeout);
        Some(self.in_flight.remove(place))
    }

    pub fn requeue_overdue(&mut self, env: &mut Env, lag: Duration) {
        let overdue: Vec<_> =
            self.in_flight.extract_if(.., |flight| env.cx.is_due(flight.resend_at + lag)).collect();
        if !overdue.is_empty() {
            self.timeouts += 1;
            self.needed_repair = true;
        }
        overdue.into_iter().for_each(|flight| self.owed.push_front((flight.span, Means::Digest)));
    }

    fn may_send_records(&self, env: &mut Env, means: &Means) -> bool {
        let is_backed_up = !self.in_flight.is_empty() && env.cx.uplink.copy_backlog() > BACKLOG_MAX;
        let lead = if *means == Means::Copy { Lead::Copy } else { Lead::Repair };
        let is_listed = env.cx.now < self.listed_until;
        !is_backed_up
            && (env.pacer.permits(env.cx, lead)
                || is_listed && env.cx.is_due(env.cx.now + env.pacer.listed.wait(env)))
    }

    /// The next step that the window, the line and the disk allow.
    pub fn next(&mut self, env: &mut Env, terms: Terms) -> Option<(Span, Summary, Means, Step)> {
        let Terms { chore, is_urgent, .. } = terms;
        (!self.is_left_out).then_some(())?;
        let read = |env: &mut Env, span| match is_urgent {
            true => trimmed_records(env, span),
            false => env.in_turn(chore, |env| trimmed_records(env, span)),
        };
        let window = if self.timeouts > 0 { 1 } else { env.cx.config.tuning.sweeps_in_flight_max };
        while self.in_flight.len() < window && (is_urgent || may_add_request(env, self.in_flight.len())) {
            let (span, means) = self.owed.front()?.clone();
            let hashed = self.in_flight.iter().filter(|flight| flight.is_hashed).count();
            if matches!(means, Means::Digest) && hashed >= HASHED_SPANS_MAX {
                return None;
            }
            let summary = if is_urgent { env.disk.summary(span) } else { env.summary_in_turn(chore, span) }?;
            let carries_records = !matches!(means, Means::Digest | Means::Recheck | Means::Sketch);
            if carries_records && !is_urgent && !self.may_send_records(env, &means) {
                return None;
            }
            let (mut writes, mut load) = (Vec::new(), summary);
            if let Means::Rewrite(theirs) = &means {
                let records = read(env, span)?;
                (writes, load) = writes_for(env, span, &records, theirs);
            }
            let records_max = env.cx.config.tuning.bucket_records_max;
            let buckets = load.buckets(records_max);
            let step = match &means {
                _ if carries_records && buckets > 1 && span.first < span.last => {
                    self.owed.pop_front();
                    self.owe_parts(span, buckets, &means);
                    continue;
                }
                Means::Sketch => {
                    let records = read(env, span)?;
                    Step::Ask(names_of(env, span, &records, env.disk.has_sums))
                }
                Means::Digest | Means::Recheck | Means::Rewrite(_)
                    if terms.may_stay_unhashed && !self.is_by_hash
                        || terms.unhashed.overlaps(&span.range()) =>
                {
                    self.is_unhashed = true;
                    Step::Sweep { writes, contents: Contents::UnhashedDigest(summary) }
                }
                Means::Digest | Means::Recheck | Means::Rewrite(_)
                    if self.is_by_hash && summary.sketches(records_max) == 1 =>
                {
                    let hash = known_hash(env, span, Tick::default())
                        .or_else(|| env.in_turn(chore, |env| hash_of(env, span, Tick::default())))?;
                    Step::Sweep { writes, contents: Contents::Hash(hash, Some(rested_by(env, span))) }
                }
                Means::Digest | Means::Recheck | Means::Rewrite(_) => {
                    Step::Sweep { writes, contents: Contents::Digest(summary) }
                }
                Means::Names(_) | Means::Copy => {
                    let (mut named, mut full) = (Vec::new(), Vec::new());
                    for (id, _, record) in read(env, span)? {
                        match &means {
                            Means::Names(lacking) if !lacking.contains(&id) => {
                                named.push((id, record.name_in(env.disk.has_sums)))
                            }
                            _ => full.push(record),
                        }
                    }
                    Step::Sweep { writes, contents: Contents::Records { named, full } }
                }
            };
            self.owed.pop_front();
            return Some((span, summary, means, step));
        }
        None
    }
}

/// This node's state of each key in which a member differs, and the summary of those.
fn writes_for(env: &mut Env, span: Span, records: &Records, theirs: &Surveyed) -> (Writes, Summary) {
    let own = |id: Id| Some(records[records.binary_search_by_key(&id, |it| it.0).ok()?].2.clone());
    let differences = names_of(env, span, records, env.disk.has_sums).differences(theirs, |_| true);
    let writes: Writes = differences.into_iter().map(|id| (id, own(id))).collect();
    let summaries = writes.iter().filter_map(|(id, record)| Some(Summary::of(*id, record.as_ref()?)));
    let summary = summaries.fold(Summary::default(), Summary::plus);
    (writes, summary)
}
