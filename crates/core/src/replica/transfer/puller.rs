//! The receiving side of a copy: cuts each span into chunks, and keeps every source busy with them.

use std::time::Duration;

use rangemap::RangeInclusiveMap;
use rustc_hash::FxHashMap;

use super::cache::{Cache, len_of};
use super::pacer::{Lead, Pacer};
use super::source::{CHUNK_LEN_MAX, COMPARED_MAX, QUEUE_LIFE, read_chunk};
use super::window::Window;
use super::{loose, packing};
use crate::replica::disk::DISK_BACKLOG_MAX;
use crate::replica::disk::Room;
use crate::replica::env::Env;
use crate::replica::member;
use crate::types::{Contact, Id, Intake, Record, Sender, Span, Time, ms, secs};
use crate::wire::{Chunk, Fill, Priority, Pull, Reply, ToOrderer, ToTransfer, Unproven};

/// A job that no orderer has asked for in this long is given up. It outlasts a change of orderer.
const JOB_LIFE: Duration = secs(10);
/// A node that starts empty is joining for this long, and then until it has no job left.
const JOINING_TIME: Duration = secs(30);
/// An orderer repeats its order every second.
const WANTED_GAP_MAX: Duration = secs(3);
const JOBS_MAX: usize = 256;
/// From all sources together.
const ON_ORDER_MAX: usize = 8 << 20;
const FLIGHTS_MAX: usize = 512;
/// What a source's turn at its upload cap may add to a round trip.
const LIGHT_SLACK: Duration = ms(150);
/// The bytes a second at which a long chunk is still waited for.
const RATE_MIN: u32 = 32 << 10;
/// No chunk is on its way for longer.
const WAY_MAX: Duration = secs(600);

/// One span that an orderer wants filled.
#[derive(Clone, Debug)]
struct Job {
    span: Span,
    /// All that was asked for. Another orderer's job may since have taken a part of it over.
    whole: Span,
    orderer: Contact,
    /// How the orderer names it: the start of its claim, and a tag.
    name: (Id, u64),
    sources: Vec<Contact>,
    priority: Priority,
    unproven: Option<Unproven>,
    /// A seated node is sent every write. One that has just been seated missed some, so it goes over the span again.
    is_seated: bool,
    epoch: u64,
    /// Chunks end at multiples of two to this power, as buckets do.
    chunk_bits: u32,
    /// What a chunk should hold, as keys are spread evenly.
    chunk_len: usize,
    /// What it had yet to add to the disk, when it was last asked for.
    needed_len: u64,
    is_reported_done: bool,
    expires_at: Time,
    /// When it began, or a chunk last came for it.
    advanced_at: Time,
}

/// What is next for a part that has yet to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Compare,
    Pull,
    Wait,
}

/// A request that a source has yet to answer.
#[derive(Clone, Debug)]
struct Flight {
    tag: u64,
    source: Id,
    span: Span,
    /// For a comparison. A pull has none.
    chunks: Vec<Span>,
    /// The bytes expected.
    len: usize,
    /// Those of the cached records that it offers.
    cached_len: usize,
    priority: Priority,
    sent_at: Time,
    give_up_at: Time,
    /// Whether a second source may be asked as well.
    may_double: bool,
    /// Whether the answer should be short enough to pass the source's queue.
    is_light: bool,
    is_gentle: bool,
}

#[derive(Default)]
pub(super) struct Puller {
    /// They never overlap, and are in order of priority.
    jobs: Vec<Job>,
    missing: RangeInclusiveMap<Id, Step>,
    flights: Vec<Flight>,
    windows: FxHashMap<Id, Window>,
    gentle_pace: Pacer,
    /// Until then, even the copies that can wait go at full speed.
    joining_until: Time,
}

impl Job {
    /// As to the member that it stood in for.
    fn has_lost_its_seat(&self, env: &Env) -> bool {
        let later = env.disk.slots.held(self.span).filter_map(|(_, held)| held.superseded.as_ref());
        self.is_seated && later.map(|roster| roster.epoch).max() > Some(self.epoch)
    }

    /// Cuts the start of a span into chunks.
    fn chunks(&self, span: Span) -> impl Iterator<Item = Span> {
        let low_bits = (1u128 << self.chunk_bits) - 1;
        let chunk_from = move |first: Id| Span::new(first, Id(first.0 | low_bits).min(span.last));
        let next = move |chunk: &Span| (chunk.last < span.last).then(|| chunk_from(chunk.last.next()));
        std::iter::successors(Some(chunk_from(span.first)), next)
    }
}

impl Puller {
    /// Readers go by the ring, so a node that has just joined it should soon have its seats.
    pub fn new(env: &Env) -> Puller {
        let joining_time = if env.disk.slots.holds_any() { Duration::ZERO } else { JOINING_TIME };
        Puller { joining_until: env.cx.now + joining_time, ..Puller::default() }
    }

    fn is_gentle(&self, env: &Env, job: &Job) -> bool {
        job.priority == Priority::GENTLE && env.cx.now >= self.joining_until
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.jobs.iter().map(|job| job.span)
    }

    pub fn handle_fill(&mut self, env: &mut Env, from: &Sender, fill: Fill) {
        let Fill { tag, route, sources, summary, priority, unproven } = fill;
        let Some(own) = env.disk.summary(route.span) else { return };
        let priority = priority.refined_by_size(summary.bytes, own.bytes);
        let (span, roster) = (route.span, &route.roster);
        let is_seated = roster.seat_of(env.cx.me.id()).is_some();
        let (is_under_way, intake) = (self.spans().any(|other| other.covers(span)), env.cx.me.intake);
        let is_willing = is_seated
            || intake == Intake::Open
            || intake == Intake::Full && (is_under_way || env.disk.room.suits_a_full_node(summary, own));
        if !is_willing || !roster.is_well_formed() || !(is_under_way || self.make_room(env.cx.now)) {
            return;
        }
        let needed_len = Room::needed(summary, own);
        if !is_seated && !is_under_way && !env.disk.room.admits_copy(needed_len, env.cx.now) {
            // The node now says that it is full, and the orderer turns to another.
            env.cx.wake_after(Duration::ZERO);
            return;
        }
        // Requests come here already, from those who go by the ring.
        env.announced.learn(&route, env.cx.now);
        if !is_seated && env.disk.slots.held(span).next().is_some() {
            // An earlier roster's copy can't be brought up to date until it has been retired.
            member::learn_roster(env, span, roster);
            let reply = Reply::Filling { is_done: false, fence: env.disk.slots.fence_max(span) };
            return env.cx.send(&from.contact, ToOrderer::Reply { at: span.first, tag, reply });
        }
        loose::mark_as_spare(env, span);

        let width = span.last.0 - span.first.0;
        let buckets = summary.buckets(env.cx.config.tuning.bucket_records_max).max(1);
        let chunk_bits = (width / u128::from(buckets)).saturating_mul(2).max(1).ilog2();
        let chunk_len = summary.bytes / u64::try_from(width >> chunk_bits).unwrap_or(u64::MAX).max(1);
        let seats =
            sources.iter().take(roster.seats.len()).filter_map(|seat| roster.seats.get(usize::from(*seat)));
        let contact_of = |seat| env.latest_contact(seat);
        let sources = seats.map(contact_of).map(|to| if to.id() == from.id() { from.contact } else { to });
        let earlier = self.jobs.iter().filter(|old| old.span.overlap(span).is_some());
        let job = Job {
            span,
            whole: span,
            orderer: from.contact,
            name: (span.first, tag),
            sources: sources.collect(),
            priority,
            unproven: unproven.or((roster.recovered_at != 0).then_some(Unproven::Salvaged)),
            is_seated,
            epoch: roster.epoch,
            chunk_bits,
            chunk_len: (chunk_len as usize).min(CHUNK_LEN_MAX),
            needed_len,
            is_reported_done: false,
            expires_at: env.cx.now + JOB_LIFE,
            advanced_at: earlier.map(|old| old.advanced_at).max().unwrap_or(env.cx.now),
        };

        let first_step =
            if buckets > 1 && own.count > summary.count / 8 { Step::Compare } else { Step::Pull };
        let mut begun = rangemap::RangeInclusiveSet::new();
        // A copy that was done and then not wanted for a while has missed writes, so it is gone over again.
        let is_stale = |old: &Job| old.is_reported_done && old.expires_at + WANTED_GAP_MAX < job.expires_at;
        begun.extend(
            self.jobs
                .iter()
                .filter(|old| old.is_seated == is_seated && !is_stale(old))
                .map(|old| old.span.range()),
        );
        for new in begun.gaps(&span.range()) {
            self.missing.insert(new, first_step);
        }
        self.flights.iter().for_each(|flight| restep(&mut self.missing, flight.span, Step::Wait));
        let mut open = rangemap::RangeInclusiveSet::new();
        open.extend(
            loose::open_parts(env, span).iter().filter(|_| own != summary).map(|(part, _)| part.range()),
        );
        open.gaps(&span.range()).for_each(|needless| self.missing.remove(needless));

        let rest = |old: Job| old.span.without(span).map(move |span| Job { span, ..old.clone() });
        let place = self.jobs.iter().position(|old| old.span.overlap(span).is_some());
        self.jobs = std::mem::take(&mut self.jobs).into_iter().flat_map(rest).collect();
        let is_reported_done = self.report(env, &job);
        self.jobs.insert(place.unwrap_or(self.jobs.len()), Job { is_reported_done, ..job });
        self.jobs.sort_by_key(|job| job.priority);
    }

    /// Whether another job may begin. At the limit, one that is stuck gives way until its orderer asks again.
    fn make_room(&mut self, now: Time) -> bool {
        if self.jobs.len() < JOBS_MAX {
            return true;
        }
        let is_stuck = |job: &Job| {
            now - job.advanced_at >= JOB_LIFE
                && self.missing.overlaps(&job.span.range())
                // Another job that asked for the same span would take it for done.
                && self.jobs.iter().filter(|other| other.whole.overlap(job.span).is_some()).count() == 1
        };
        let stuck = self.jobs.iter().rposition(is_stuck).map(|place| self.jobs.remove(place));
        stuck.map(|job| self.missing.remove(job.span.range())).is_some()
    }

    /// Tells the orderer whether a job is done, and returns that.
    fn report(&self, env: &mut Env, job: &Job) -> bool {
        let ((at, tag), is_done) = (job.name, !self.missing.overlaps(&job.whole.range()));
        let reply = Reply::Filling { is_done, fence: env.disk.slots.fence_max(job.span) };
        // A living member gives up its seat on this word, so the copy must outlast a power cut.
        let barrier = if is_done { env.disk.full_barrier() } else { Default::default() };
        env.send_synced(barrier, &job.orderer, ToOrderer::Reply { at, tag, reply });
        is_done
    }

    fn land(&mut self, tag: u64) -> Option<Flight> {
        self.flights.extract_if(.., |flight| flight.tag == tag).next()
    }

    pub fn handle_compared(&mut self, tag: u64, alike: &[u8]) {
        let Some(flight) = self.land(tag) else { return };
        restep(&mut self.missing, flight.span, Step::Pull);
        for chunk in alike.iter().filter_map(|place| flight.chunks.get(usize::from(*place))) {
            self.missing.remove(chunk.range());
        }
    }

    pub fn handle_coming(&mut self, tag: u64, len: u32) {
        if let Some(flight) =
            self.flights.iter_mut().find(|flight| flight.tag == tag && flight.len < len as usize)
        {
            flight.give_up_at = flight.give_up_at + secs((len / RATE_MIN).min(60).into());
            (flight.len, flight.may_double, flight.is_light) = (len as usize, false, false);
        }
    }

    /// A chunk that was given up on is as good as any other. One that may bring an erased value is pulled again.
    pub fn handle_chunk(&mut self, env: &mut Env, cache: &mut Cache, chunk: Chunk) {
        let Chunk { tag, span, stale, records, is_deflated, dates } = chunk;
        let mut age = WAY_MAX;
        if let Some(flight) = self.land(tag) {
            age = env.cx.pace.stretch(env.cx.now - flight.sent_at);
            if flight.is_gentle {
                let spared = flight.len.saturating_sub(records.len());
                self.gentle_pace.refund(env.cx, spared * env.cx.config.tuning.gentle_copy_slowdown);
            }
            let on_order = flight.len + self.on_order(flight.source, Priority::GENTLE);
            if let Some(window) = self.windows.get_mut(&flight.source).filter(|_| !flight.is_light) {
                let round_trip = env.cx.links.timeout(flight.source);
                window.note_chunk(flight.len, on_order, env.cx.now - flight.sent_at, round_trip);
            }
            restep(&mut self.missing, flight.span, Step::Pull);
        }
        let Some(records) = packing::unpack(&records, is_deflated) else { return };
        env.cx.counters.copied_bytes_received += records.iter().map(Record::len).sum::<usize>() as u64;
        if self.missing.overlaps(&span.range()) && stale.len() <= CHUNK_LEN_MAX / 4 {
            let cached = cache.redeem(env, tag, span, &stale);
            let (erased, now) = (&env.cx.erased, env.cx.pace.real_now());
            let is_barred = |it: &Record| !it.is_grave() && erased.bars(Id::of_key(&it.key), age, now);
            if !erased.is_empty() && records.iter().chain(&cached).any(is_barred) {
                return;
            }
            let mut parts = self.jobs.iter().filter_map(|job| Some((job.span.overlap(span)?, job)));
            if parts.all(|(part, job)| {
                loose::store(
                    env,
                    part,
                    (&records, dates.as_ref()),
                    &cached,
                    &stale,
                    (job.unproven, &job.sources),
                )
                .is_some()
            }) {
                self.missing.remove(span.range());
                cache.note_stored(env, tag, span, &stale);
                let advanced = self.jobs.iter_mut().filter(|job| job.span.overlap(span).is_some());
                advanced.for_each(|job| job.advanced_at = env.cx.now);
            }
        }
    }

    /// The bytes that a source owes, apart from those that it would send after a pull of this priority.
    fn on_order(&self, source: Id, priority: Priority) -> usize {
        let ahead =
            self.flights.iter().filter(|flight| flight.source == source && flight.priority <= priority);
        ahead.map(|flight| flight.len).sum()
    }

    /// Gives up what is overdue, asks for what the windows allow, and reports the jobs that have just ended.
    pub fn pursue(&mut self, env: &mut Env, cache: &mut Cache) {
        for job in self.jobs.extract_if(.., |job| job.expires_at <= env.cx.now || job.has_lost_its_seat(env))
        {
            self.missing.remove(job.span.range());
        }
        for flight in self.flights.extract_if(.., |flight| env.cx.is_due(flight.give_up_at)) {
            self.windows.entry(flight.source).and_modify(Window::note_timeout);
            restep(
                &mut self.missing,
                flight.span,
                if flight.chunks.is_empty() { Step::Pull } else { Step::Compare },
            );
        }
        cache.retain_offers(|span| self.missing.overlaps(&span.range()));
        let unfinished = self.jobs.iter().filter(|job| self.missing.overlaps(&job.span.range()));
        let drafts = env.disk.drafts.all.iter().map(|draft| draft.needed_len);
        env.disk.room.promised =
            unfinished.map(|job| job.needed_len).chain(drafts).fold(0, u64::saturating_add);
        if self.jobs.is_empty() {
            self.windows = FxHashMap::default();
        } else if env.cx.now < self.joining_until {
            self.joining_until = self.joining_until.max(env.cx.now + JOB_LIFE);
        }
        for index in 0..self.jobs.len() {
            if self.missing.overlaps(&self.jobs[index].span.range()) {
                let job = self.jobs[index].clone();
                while self.may_ask(env, &job)
                    && (self.ask_next(env, cache, &job) || self.double_overdue(env, cache, &job))
                {
                }
            } else if !self.jobs[index].is_reported_done
                && !self.missing.overlaps(&self.jobs[index].whole.range())
            {
                self.jobs[index].is_reported_done = self.report(env, &self.jobs[index]);
            }
        }
    }

    fn may_ask(&self, env: &mut Env, job: &Job) -> bool {
        let ahead = || self.flights.iter().filter(|flight| flight.priority <= job.priority);
        let is_wanted = env.cx.now + JOB_LIFE < job.expires_at + WANTED_GAP_MAX;
        (job.is_seated || !env.cx.me.intake.is_closed())
            && (is_wanted || job.priority != Priority::GENTLE)
            && env.disk.room.may_grow_by(job.needed_len)
            && env.disk.backlog() + ahead().map(|flight| flight.cached_len).sum::<usize>() < DISK_BACKLOG_MAX
            && self.flights.len() < FLIGHTS_MAX
            && ahead().map(|flight| flight.len).sum::<usize>() < ON_ORDER_MAX
            && (!self.is_gentle(env, job) || self.gentle_pace.permits(env.cx, Lead::Copy))
    }

    /// The source with the most room in its window.
    fn choose_source(&mut self, env: &mut Env, job: &Job, besides: Option<Id>) -> Option<(Contact, Window)> {
        let mut best = None;
        // A copy between two hidden nodes costs a relay as much again, so it is left to open sources while one is prompt.
        let is_relayed = |source: &Contact| env.cx.me.is_hidden() && env.ring.hidden_at(source).is_some();
        let is_direct = |source: &Contact| {
            !is_relayed(source)
                && !env.ring.is_probing(source.id())
                && self.windows.get(&source.id()).is_none_or(Window::is_wide)
        };
        let spares_relays = besides.is_none() && job.sources.iter().any(is_direct);
        let is_wanted =
            |source: &&Contact| Some(source.id()) != besides && !(spares_relays && is_relayed(source));
        for source in job.sources.iter().filter(is_wanted).collect::<Vec<_>>() {
            let (id, on_order) = (source.id(), self.on_order(source.id(), job.priority));
            let window = *self.windows.entry(id).or_insert_with(|| Window::new(env.cx.links.timeout(id)));
            let rank = ((on_order + job.chunk_len) * 1024 / window.len.max(1), env.cx.rng.u8(..));
            if window.has_room(on_order, job.chunk_len) && best.is_none_or(|(_, _, other)| rank < other) {
                best = Some((*source, window, rank));
            }
        }
        best.map(|(source, window, _)| (source, window))
    }

    fn ask_next(&mut self, env: &mut Env, cache: &mut Cache, job: &Job) -> bool {
        let next = self.missing.overlapping(job.span.range()).find(|(_, step)| **step != Step::Wait);
        let Some((part, step)) = next.and_then(|(part, step)| Some((job.span.overlap(part.into())?, *step)))
        else {
            return false;
        };
        let Some((source, window)) = self.choose_source(env, job, None) else { return false };
        let count = if step == Step::Compare { COMPARED_MAX } else { 1 };
        let last = job.chunks(part).take(count).last().map_or(part.last, |chunk| chunk.last);
        self.ask(env, cache, job, (source, window), Span::new(part.first, last), step).is_some()
    }

    /// Near the end, one slow source or one lost request would hold the whole job up. So an idle source is
    /// also asked for what another has taken twice as long over as it would have.
    fn double_overdue(&mut self, env: &mut Env, cache: &mut Cache, job: &Job) -> bool {
        let is_open = |flight: &&Flight| {
            flight.may_double
                && flight.span.overlap(job.span).is_some_and(|part| self.missing.overlaps(&part.range()))
        };
        let Some(oldest) = self.flights.iter().find(is_open).cloned() else { return false };
        let Some((source, window)) = self.choose_source(env, job, Some(oldest.source)) else { return false };
        let patience = match oldest.is_light {
            true => env.cx.links.timeout(oldest.source) + LIGHT_SLACK,
            false => env.cx.links.timeout(source.id()) + 2 * window.latency,
        };
        let is_idle = self.on_order(source.id(), job.priority) == 0;
        if !(is_idle || oldest.is_light) || !env.cx.is_due(oldest.sent_at + patience) {
            return false;
        }
        self.flights
            .iter_mut()
            .filter(|flight| flight.tag == oldest.tag)
            .for_each(|it| it.may_double = false);
        let step = if oldest.chunks.is_empty() { Step::Pull } else { Step::Compare };
        oldest
            .span
            .overlap(job.span)
            .and_then(|span| self.ask(env, cache, job, (source, window), span, step))
            .is_some()
    }

    /// `None` while what this node has of the span is fetched.
    fn ask(
        &mut self,
        env: &mut Env,
        cache: &mut Cache,
        job: &Job,
        (source, window): (Contact, Window),
        span: Span,
        step: Step,
    ) -> Option<()> {
        let (mut tag, priority, mut cached_len) = (env.cx.next_serial(), job.priority, 0);
        let round_trip = env.cx.links.timeout(source.id());
        let (mut span, mut chunks, mut len) = (span, Vec::new(), job.chunk_len / 16 + 1);
        let patience = if step == Step::Compare {
            chunks.extend(job.chunks(span).take(COMPARED_MAX));
            let digests = chunks
                .iter()
                .map(|chunk| Some((*chunk, env.disk.summary(*chunk)?.digest as u64)))
                .collect::<Option<_>>()?;
            env.cx.send(&source, ToTransfer::Compare { tag, chunks: digests });
            2 * round_trip + window.latency
        } else {
            let own;
            (span, own) = read_chunk(env, span)?;
            let own_len: usize = own.iter().map(|(.., record)| record.len()).sum();
            let mut have = Vec::from_iter(own.into_iter().map(|(print, ..)| print));
            if cache.overlaps(span) {
                let offer;
                (span, offer) = cache.offer(env, span)?;
                (tag, cached_len) = (offer.tag, len_of(offer));
                have.extend(offer.records.iter().map(|(print, _)| print));
            }
            len = len.max(job.chunk_len.saturating_sub(own_len + cached_len));
            env.cx.send(&source, ToTransfer::Pull(Pull { tag, span, have, priority }));
            QUEUE_LIFE + round_trip + 2 * window.latency
        };
        let is_gentle = self.is_gentle(env, job);
        if is_gentle {
            self.gentle_pace.charge(env.cx, len * env.cx.config.tuning.gentle_copy_slowdown);
        }
        restep(&mut self.missing, span, Step::Wait);
        let (source, sent_at, give_up_at) = (source.id(), env.cx.now, env.cx.wake_after(patience));
        self.flights.push(Flight {
            tag,
            source,
            span,
            chunks,
            len,
            cached_len,
            priority,
            sent_at,
            give_up_at,
            may_double: true,
            is_light: len <= job.chunk_len / 4,
            is_gentle,
        });
        Some(())
    }

    pub fn describe(&self) -> String {
        let jobs = self.jobs.iter().map(|job| {
            let missing: Vec<_> = self.missing.overlapping(job.span.range()).collect();
            format!("  {job:?} missing {missing:?}\n")
        });
        jobs.collect()
    }
}

/// Changes the step of the parts of a span that are still missing.
fn restep(missing: &mut RangeInclusiveMap<Id, Step>, span: Span, step: Step) {
    let parts: Vec<Span> =
        missing.overlapping(span.range()).filter_map(|(part, _)| span.overlap(part.into())).collect();
    parts.into_iter().for_each(|part| missing.insert(part.range(), step));
}

#[test]
fn copies_whose_sources_are_silent_keep_no_other_from_beginning() {
    use crate::replica::env::Bench;
    use crate::types::{Ballot, Boot, Roster, RosterInfo, Summary, test_peer};
    use crate::wire::Route;

    let mut bench = Bench::new();
    let (mut puller, mut cache) = (Puller::new(&bench.env()), Cache::load(&mut bench.env()));
    let mut is_begun_at = |second| {
        bench.cx.now = Time(0) + secs(second);
        for (place, source) in (0..JOBS_MAX as u128).map(|place| (place, 3)).chain([(1000, 4)]) {
            let roster = Roster::new(RosterInfo::first(vec![test_peer(source, "b")]));
            let span = Span::new(Id(place << 64), Id(place << 64 | 0xffff));
            let route = Route { span, roster, ballot: Ballot::first(1) };
            let summary = Summary { digest: 1, count: 1, bytes: 100, ..Summary::default() };
            let fill =
                Fill { tag: 1, route, sources: vec![0], summary, priority: Priority(16), unproven: None };
            puller.handle_fill(&mut bench.env(), &Sender::new(Bench::contact(2), Boot(1)), fill);
        }
        puller.pursue(&mut bench.env(), &mut cache);
        assert_eq!(puller.jobs.len(), JOBS_MAX);
        bench.cx.outbox.contains_key(&(Bench::contact(4), false))
    };
    assert_eq!((0..60).find(|second| is_begun_at(*second)), Some(JOB_LIFE.as_secs()));
}
