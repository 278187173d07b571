//! A node's part in a recovery that has yet to be decided. It stands still, shows what it has, and keeps the draft apart.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::pace::RealTime;
use crate::replica::aside;
use crate::replica::disk::{CachedRow, Disk, Draft};
use crate::replica::env::Env;
use crate::replica::orderer::Orderer;
use crate::replica::transfer::Lead;
use crate::rules::recovery::Trace;
use crate::rules::recovery::bytes::{Credit, Testimony};
use crate::rules::recovery::shortfall::Shortfall;
use crate::rules::{Cell, Holding, Slot};
use crate::types::{BUCKET_LEN_MAX, Contact, Id, Intake, RecoveryOrder, Span, Stamp, Summary, codec, kept};
use crate::wire::{CacheListing, Done, Errand, Hold, Presence, ToRecovery};

pub(super) const LEASE: Duration = RecoveryOrder::LEASE;
/// A span with more has only its summary sent.
const LISTED_BUCKETS_MAX: u64 = 2;
const SHORTFALLS_MAX: usize = 4;

pub(super) fn run(
    env: &mut Env,
    orderer: &mut Orderer,
    agent: &Contact,
    (span, nonce): (Span, u64),
    errand: Errand,
) {
    let now = env.cx.pace.real_now();
    let done = match (errand, live_draft(env, span, nonce)) {
        (Errand::Call(epoch, earlier), draft) => {
            draft.into_iter().for_each(|draft| draft.lapses_at = now + LEASE);
            if let Some(epoch) = epoch.filter(|epoch| *epoch < RecoveryOrder::EPOCH_MAX) {
                let earlier = earlier.into_iter().chain(env.herald.lore.known.within(span));
                env.disk.note_heeded(span, epoch, earlier);
            }
            if env.cx.me.intake == Intake::Full {
                // That cuts the index. It is seated only if it lacks nothing, which a rough summary may not show.
                env.disk.summary(span);
            }
            let done = Done::Present(presence(env, span, nonce));
            return env.send_synced(env.disk.run_barrier(), agent, ToRecovery::Done { span, nonce, done });
        }
        (Errand::CallOff, _) => {
            let ended = env.disk.drafts.within(span).filter(|draft| draft.nonce() == nonce);
            return Vec::from_iter(ended.map(|it| it.span))
                .into_iter()
                .for_each(|it| env.disk.end_drafts(it));
        }
        (Errand::Hold(hold), draft) => (draft.is_some() || stand_still(env, orderer, span, *hold))
            .then(|| Done::Held(presence(env, span, nonce))),
        (_, None) => None,
        (Errand::List, _) => list(env, span),
        (Errand::Lend(keys), _) => {
            let may_send = agent.id() == env.cx.me.id() || env.pacer.permits(env.cx, Lead::Repair);
            if may_send { lend(env, span, &keys) } else { None }
        }
        (Errand::Draft(rows, doubted), _) => {
            let has_room = env.cx.me.intake != Intake::Spent || env.disk.slots.held(span).next().is_some();
            // The records that it would replace stay until it is adopted.
            let len = rows
                .iter()
                .flat_map(|(_, record)| record)
                .chain(&doubted)
                .map(|record| record.len() as u64)
                .sum();
            let has_room = has_room && env.disk.room.may_grow_by(len);
            (has_room && !env.disk.is_congested()).then(|| {
                let rows = rows.into_iter().filter(|(id, _)| span.contains(*id));
                rows.for_each(|(id, record)| env.disk.put_draft_row(id, &(nonce, record)));
                for record in doubted {
                    aside::keep(env, (Id::of_key(&record.key), Stamp::default()), record);
                }
                Done::Drafted
            })
        }
        (Errand::Pledge, Some(draft)) => {
            draft.is_pledged = true;
            env.disk.save_pledges();
            Some(Done::Pledged)
        }
    };
    match done {
        Some(done @ (Done::Listed(_, Some(_), ..) | Done::Lent(_))) => {
            send_long(env, agent, ToRecovery::Done { span, nonce, done })
        }
        Some(done) => env.send_synced(env.disk.full_barrier(), agent, ToRecovery::Done { span, nonce, done }),
        None => {}
    }
}

/// The draft of that attempt, if this run has stood still for it without a break.
pub(super) fn live_draft<'a>(env: &'a mut Env, span: Span, nonce: u64) -> Option<&'a mut Draft> {
    let now = env.cx.pace.real_now();
    let is_live =
        |draft: &&mut Draft| draft.nonce() == nonce && draft.span.covers(span) && now < draft.lapses_at;
    env.disk.drafts.all.iter_mut().find(is_live)
}

/// Whether a draft will come to an end without an operator.
pub(crate) fn is_under_way(env: &Env, draft: &Draft) -> bool {
    env.cx.pace.real_now() < draft.lapses_at || draft.is_chosen()
}

/// Within the upload cap, and behind requests.
pub(super) fn send_long(env: &mut Env, to: &Contact, message: ToRecovery) {
    if to.id() != env.cx.me.id() {
        let len = codec::encoded_len(&message);
        env.cx.counters.copied_bytes_sent += len as u64;
        env.pacer.charge(env.cx, len);
    }
    env.cx.send_bulk(to, message);
}

/// A copy that is pledged to another recovery has no vote, as that one may have been chosen.
fn presence(env: &Env, span: Span, nonce: u64) -> Presence {
    let is_taken = |part| env.disk.drafts.within(part).any(|it| it.is_pledged && it.nonce() != nonce);
    let shown = |(part, slot)| match slot {
        Some(Slot::Held(held)) if is_taken(part) => Some((part, Slot::Held(Holding { blank: true, ..held }))),
        slot => Some((part, slot?)),
    };
    let slots = env.disk.slots.parts(span).into_iter().filter_map(shown).collect();
    let summary = env.disk.rough_summary(span);
    let as_of = env.disk.provable(span).iter().map(|(_, stamp)| *stamp).max();
    Presence {
        peer: env.cx.me.clone(),
        clock: env.cx.pace.real_now().as_micros(),
        slots,
        summary,
        epoch_as_of: as_of.map_or(0, |stamp| stamp.ballot.epoch),
        as_of,
        purged_at: env.disk.history.last_purge(span),
        is_altered: env.disk.has_sums.then(|| env.disk.was_edited()),
    }
}

/// A request is good for less time than the lease that it begins, so a late copy can't hide that one has lapsed.
/// Only a recovery that may lose writes takes the place of one whose seats can't decide.
fn stand_still(env: &mut Env, orderer: &mut Orderer, span: Span, hold: Hold) -> bool {
    let Hold { seen: (boot, seen_at), motion, is_intact, unproven, needed_len, order } = hold;
    let now = env.cx.pace.real_now();
    let gives_way =
        |old: &Draft| !is_intact && !is_under_way(env, old) && old.motion.roster.epoch < motion.roster.epoch;
    let may_hold = boot == env.cx.me.boot
        && (now - RealTime::from_micros(seen_at) < LEASE || !kept("a-late-hold-is-refused"))
        && motion.roster.is_well_formed()
        && env.disk.slots.epoch_max(span) <= motion.epoch_read
        && env.disk.drafts.within(span).all(gives_way)
        // Otherwise it now says that it is full, and the next order seats another.
        && env.disk.room.admits_copy(needed_len, env.cx.now);
    if may_hold {
        orderer.relinquish(env, span);
        // The earlier recovery may have been chosen, so its roster must never get these votes back.
        for pledged in Vec::from_iter(
            env.disk.drafts.within(span).filter(|it| it.is_pledged).filter_map(|it| it.span.overlap(span)),
        ) {
            env.disk.slots.update(pledged, |held| held.blank = true);
        }
        env.disk.end_drafts(span);
        let (lapses_at, tell_at) = (now + LEASE, env.cx.now);
        env.disk.drafts.all.push(Draft {
            span,
            motion,
            unproven,
            is_pledged: false,
            mandate: order.and_then(|order| order.mandate),
            lapses_at,
            tell_at,
            adopted_until: None,
            needed_len,
        });
    }
    may_hold
}

type Cells = BTreeMap<Id, (Cell, Option<Stamp>)>;

/// A span's summary, its cells if they are few, and its first unmatched digests. `None` while they are fetched.
fn read(disk: &mut Disk, span: Span) -> Option<(Summary, Option<Cells>, Vec<Shortfall>)> {
    // No division of a span sheds a digest that covers it.
    let shortfalls_max = SHORTFALLS_MAX + disk.digests_over(span);
    let (summary, shortfalls) = (disk.summary(span)?, disk.shortfalls(span, shortfalls_max + 1)?);
    let lines = disk.tombstones(span).count()
        + disk.as_of(span).skip(1).count()
        + disk.blind_spots(span).skip(1).count();
    let with_tombstones = Summary { count: summary.count + lines as u64, ..summary };
    let is_short = with_tombstones.buckets(disk.bucket_records_max()) <= LISTED_BUCKETS_MAX
        && shortfalls.len() <= shortfalls_max;
    Some((summary, if is_short { Some(disk.dated_cells(span)?) } else { None }, shortfalls))
}

/// A span's first cached rows, and whether they are all. `None` while they are fetched.
fn read_cache(disk: &mut Disk, span: Span) -> Option<(BTreeMap<Id, CachedRow>, bool)> {
    let (limit, len_max) = (LISTED_BUCKETS_MAX * disk.bucket_records_max(), BUCKET_LEN_MAX);
    let (covered, rows) = disk.first_cached(span, limit as usize, len_max as usize)?;
    let is_all = match span.without(covered).next() {
        Some(rest) => disk.first_cached(rest, 1, 1)?.1.is_empty(),
        None => true,
    };
    Some((rows.into_iter().collect(), is_all))
}

/// Reads what an errand will need.
pub(crate) fn warm_up(disk: &mut Disk, span: Span, errand: &Errand) -> Option<()> {
    let reads = matches!(errand, Errand::List | Errand::Lend(_));
    // A second read would forget which fetch the first waits for.
    if reads { read(disk, span).and_then(|_| read_cache(disk, span)).map(drop) } else { Some(()) }
}

fn list(env: &mut Env, span: Span) -> Option<Done> {
    let (summary, cells, shortfalls) = read(env.disk, span)?;
    let (cached, is_all_cached) = read_cache(env.disk, span)?;
    let cells = cells.filter(|_| is_all_cached);
    let cache = (!cached.is_empty()).then(|| CacheListing {
        bytes: cached.values().map(|row| row.record.len() as u64).sum(),
        keys: cells.as_ref().map(|cells| trace_cache(env, cells, cached)).unwrap_or_default(),
        is_long: !is_all_cached,
    });
    let suspect = env.disk.altered_buckets(span);
    let credit = |id, stamp| match () {
        _ if env.disk.swept.contains(&id) && env.disk.slots.holding(id).is_some_and(|(_, it)| !it.hollow) => {
            Credit::Swept
        }
        _ if stamp != Stamp::salvaged() => Credit::Restarted,
        _ if suspect.iter().any(|bucket| bucket.contains(id)) => Credit::Suspect,
        _ => Credit::Salvaged,
    };
    let trace = |(id, (cell, date)): (Id, (Cell, _))| {
        let record = cell.record.as_ref().filter(|_| env.disk.has_sums);
        let bytes = record.map(|record| Testimony::of(record, credit(id, cell.stamp)));
        (id, Trace { bytes, ..Trace::of(id, &cell, date) })
    };
    let as_of = cells.iter().flat_map(|_| env.disk.as_of(span)).collect();
    let blind = env.disk.blind_spots(span).take(if cells.is_some() { usize::MAX } else { 1 }).collect();
    Some(Done::Listed(
        summary,
        cells.map(|cells| cells.into_iter().map(trace).collect()),
        as_of,
        shortfalls,
        blind,
        cache,
    ))
}

/// A record of the node's own came later than any that it cached. A disk that has been altered may have any date.
fn trace_cache(env: &Env, own: &Cells, cached: BTreeMap<Id, CachedRow>) -> BTreeMap<Id, Trace> {
    let trace = |(id, CachedRow { record, date })| {
        let record = env.disk.summed(record);
        let bytes = env.disk.has_sums.then(|| Testimony::of(&record, Credit::Restarted));
        let cell = Cell { record: Some(record), ..Cell::default() };
        (id, Trace { bytes, ..Trace::of(id, &cell, date.filter(|_| !env.disk.was_edited())) })
    };
    cached
        .into_iter()
        .filter(|(id, _)| own.get(id).is_none_or(|(cell, _)| cell.record.is_none()))
        .map(trace)
        .collect()
}

/// All of the records, or none.
fn lend(env: &mut Env, span: Span, keys: &[Id]) -> Option<Done> {
    let (mut cells, mut cached) = (read(env.disk, span)?.1?, read_cache(env.disk, span)?.0);
    let find = |id| {
        let own = cells.remove(id).and_then(|(cell, _)| cell.record);
        own.or_else(|| Some(env.disk.summed(cached.remove(id)?.record)))
    };
    keys.iter().map(find).collect::<Option<_>>().map(Done::Lent)
}

#[test]
fn a_span_under_many_overlapping_digests_is_listed_after_few_divisions() {
    let mut bench = crate::replica::env::Bench::new();
    let disk = &mut bench.holdings.disk;
    let buckets = Vec::from_iter((1..=12).map(|n| Span::new(Id((n << 120) + 7), Id(3 << 126))));
    buckets.iter().for_each(|bucket| disk.add_unmatched_digest(*bucket));
    let mut unread = vec![Span::ALL];
    for _ in 0..1000 {
        let Some(span) = unread.pop() else { return };
        match read(disk, span).unwrap() {
            (_, None, _) => unread.extend(span.divide(2)),
            (_, _, listed) => {
                assert_eq!(listed.len(), buckets.iter().flat_map(|it| it.overlap(span)).count())
            }
        }
    }
    panic!("the division does not end");
}
