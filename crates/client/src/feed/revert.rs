//! `revert`: puts back what keys held before one writer changed them.
//!
//! It makes the lines that `diff --undo` would, and imports them. Each applies only while its key is as the writer left it.

use std::collections::BTreeMap;
use std::io::{BufWriter, Seek, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail};
use ringkeep_core::{FeedStart, Id, Since, Tick, parse_integer};
use ringkeep_json::{Blob, Change, ChangesRequest, cursor_text, parse_cursor};

use super::archive::{Reader, Spot};
use super::coverage::Coverage;
use super::history::State;
use super::source::Source;
use super::{Line, Reread, describe_lag};
use crate::backup::{self, Seen, Trust, prefix_parser};
use crate::http::Client;
use crate::import::{self, Job, Mode};
use crate::input::InputOptions;
use crate::retry::Patience;
use crate::{Exit, words};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A folder of `ringkeep follow --out`
    #[arg(long, value_name = "DIR")]
    archive: PathBuf,
    /// The name of the token whose changes are undone
    #[arg(long, value_name = "NAME")]
    writer: String,
    /// Undo those from this time on: 2027-01-08T09:30:00Z, a date in UTC, seconds since 1970, or how long ago, as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: SystemTime,
    /// Only keys that start with P
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
    /// Change nothing, and print what would be written, as `import` would read it
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    patience: Patience,
}

fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    // A year, or an age without its unit, would reach back to the archive's beginning.
    let is_date = text.parse::<jiff::civil::Date>().is_ok();
    if !is_date && text.parse().is_ok_and(|seconds: f64| seconds > 0.0 && seconds < 1e9) {
        return Err(
            "as seconds since 1970, that is decades ago; give a date such as 2027-01-08, or an age such as 2h",
        );
    }
    let in_utc = || format!("{}Z", text.parse::<jiff::civil::DateTime>().ok()?).parse().ok();
    let date = text.parse().ok().or_else(in_utc).map(|time: jiff::Timestamp| time.as_millisecond().max(0));
    let since_1970 = || UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(text.parse().ok()?).ok()?);
    let ago =
        || SystemTime::now().checked_sub(humantime::parse_duration(text.trim_end_matches(" ago")).ok()?);
    let time = date.map(|it| UNIX_EPOCH + Duration::from_millis(it as u64)).or_else(since_1970).or_else(ago);
    if time.is_some_and(|time| time > SystemTime::now()) {
        return Err(
            "that is in the future; a number counts seconds since 1970, and a time with no offset is in UTC",
        );
    }
    // A change's time is cut to milliseconds.
    let millis = time.map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64);
    millis
        .map(|millis| UNIX_EPOCH + Duration::from_millis(millis))
        .ok_or("give a time such as 2027-01-08T09:30:00Z, or how long ago, such as 2h")
}

impl Args {
    fn blames(&self, change: &Change) -> bool {
        change.writer.as_ref() == Some(&self.writer)
            && change.moment() >= Some(self.since)
            && self.prefix.as_ref().is_none_or(|prefix| change.key.0.starts_with(&prefix.0))
    }
}

/// Whether it shows a set or a counter. Unlike a put, an edit of those keeps what others have done.
fn takes_edits(line: &Line) -> bool {
    matches!(line, Line::Change(Change { value: Some(it), .. }) if it.is_set || parse_integer(&it.bytes).is_some())
}

/// What a key held before the writer's latest run of changes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Before {
    Nothing,
    Value(Spot),
    Unknown,
}

/// One key that the writer has changed, as its lines are gone through.
struct Case {
    key: Blob,
    latest: Option<State>,
    is_blamed: bool,
    before: Before,
    /// Whether a state may have come between `before` and the latest that the archive lacks.
    has_gap: bool,
    was_reread: bool,
    takes_edits: bool,
}

impl Case {
    fn new(key: Blob) -> Case {
        Case {
            key,
            latest: None,
            is_blamed: false,
            before: Before::Unknown,
            has_gap: false,
            was_reread: false,
            takes_edits: false,
        }
    }

    /// `spot` is `None` for a change that is newer than the archive.
    fn note(&mut self, change: &Change, is_blamed: bool, spot: Option<Spot>) {
        let (state, was_reread) = (State::of(change), std::mem::take(&mut self.was_reread));
        let earlier = self.latest.replace(state.clone());
        if earlier.as_ref() == Some(&state) {
            return;
        }
        if !is_blamed {
            let kept = spot.map_or(Before::Unknown, Before::Value);
            (self.before, self.has_gap) = (if change.deleted { Before::Nothing } else { kept }, false);
        } else if state.revision == 1 && earlier.is_none() {
            self.before = Before::Nothing;
        } else {
            self.has_gap |= earlier.is_none_or(|earlier| !state.follows(&earlier, was_reread));
        }
        self.is_blamed = is_blamed;
    }
}

#[derive(Default)]
struct Cases(BTreeMap<Id, Case>);

impl Cases {
    fn open(&mut self, change: &Change) {
        self.0.entry(Id::of_key(&change.key.0)).or_insert_with(|| Case::new(change.key.clone()));
    }

    fn note(&mut self, args: &Args, line: &Line, takes_edits: bool, spot: Option<Spot>) {
        match line {
            Line::Change(change) => {
                if let Some(case) = self.0.get_mut(&Id::of_key(&change.key.0)) {
                    case.note(change, args.blames(change), spot);
                    case.takes_edits = takes_edits;
                }
            }
            Line::Reread(Reread { span, .. }) => {
                let cases = self.0.range_mut(span.first.0..).take_while(|(id, _)| **id <= span.last.0);
                cases.for_each(|(_, case)| case.was_reread = true);
            }
        }
    }
}

/// What the ring has seen since the archive's cursor.
struct News {
    /// The writer's changes, and those of keys that it has changed. Of a value, only [`takes_edits`] is kept.
    lines: Vec<(Line, bool)>,
    is_lagging: bool,
    end: FeedStart,
}

impl News {
    /// The tick up to which a key has had no other change. It dates an absence whose grave has gone.
    fn known_until(&self, id: Id) -> Option<u64> {
        let FeedStart::At(cursor) = &self.end else { return None };
        match cursor.steps[cursor.steps.partition_point(|(first, _)| *first <= id) - 1].1 {
            Since::Tick { tick, .. } => Some(tick.0),
            _ => None,
        }
    }
}

/// A cursor that also brings the changes from a time on. Their ticks are no lower than their times.
fn rewind(cursor: &str, time: SystemTime) -> anyhow::Result<String> {
    let FeedStart::At(mut earlier) = parse_cursor(Some(cursor))? else { return Ok(cursor.into()) };
    let before = Tick((time.duration_since(UNIX_EPOCH)?.as_micros() as u64).saturating_sub(1));
    for (_, since) in &mut earlier.steps {
        if let Since::Tick { tick, .. } = since {
            *tick = before.min(*tick);
        }
    }
    Ok(cursor_text(&earlier))
}

/// This also shows that the archive is of this ring.
async fn catch_up(
    client: &Client,
    args: &Args,
    archive: &Reader,
    cases: &mut Cases,
    coverage: &mut Coverage,
) -> anyhow::Result<News> {
    let prefixes = archive.place.prefix.iter().chain(&args.prefix);
    let prefix = prefixes.clone().max_by_key(|prefix| prefix.0.len()).cloned();
    if prefixes.clone().any(|one| prefix.as_ref().is_some_and(|longest| !longest.0.starts_with(&one.0))) {
        bail!("the archive follows no key with that prefix");
    }
    let (mut lines, mut cursor, mut has_begun) = (Vec::new(), archive.place.cursor.clone(), false);
    if !coverage.reaches_back() {
        cursor = rewind(&cursor, args.since)?;
    }
    let mut source = Source::new(client);
    loop {
        let (prefix, continues) = (prefix.clone(), Some(std::mem::replace(&mut has_begun, true)));
        let request = ChangesRequest { cursor: Some(cursor), prefix, continues, ..ChangesRequest::default() };
        let mut reply = source.next(request, args.patience.limit()).await?;
        for mut line in Line::take_from(&mut reply) {
            let takes_edits = takes_edits(&line);
            match &mut line {
                Line::Change(change) => {
                    args.blames(change).then(|| cases.open(change));
                    change.value = None;
                }
                Line::Reread(reread) => coverage.note(reread, SystemTime::now()),
            }
            if !matches!(&line, Line::Change(change) if !cases.0.contains_key(&Id::of_key(&change.key.0))) {
                lines.push((line, takes_edits));
            }
        }
        if reply.caught_up {
            reply.lagging.first().inspect(|_| words::note(&describe_lag(&reply.lagging)));
            return Ok(News {
                lines,
                is_lagging: !reply.lagging.is_empty(),
                end: parse_cursor(Some(&reply.cursor))?,
            });
        }
        cursor = reply.cursor;
    }
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let (archive, mut cases) = (Reader::open(&args.archive)?, Cases::default());
    archive.scan_since(args.since, |line| match line {
        Line::Change(change) if args.blames(&change) => cases.open(&change),
        _ => {}
    })?;
    let mut coverage = Coverage::of(&archive, args.since)?;
    let news = catch_up(&client, &args, &archive, &mut cases, &mut coverage).await?;
    let keys = Vec::from_iter(cases.0.values().map(|case| case.key.clone()));
    archive.find(keys.iter().map(|key| &key.0[..]), |spot, line| {
        cases.note(&args, &line, takes_edits(&line), Some(spot));
        Ok(())
    })?;
    news.lines.iter().for_each(|(line, takes_edits)| cases.note(&args, line, *takes_edits, None));

    let mut plan = BufWriter::new(tempfile::tempfile().context("can't make a temporary file")?);
    let (mut planned, mut doubtful, mut overtaken) = (0, 0, 0);
    for (id, case) in cases.0 {
        let key = words::quoted(&case.key.0);
        let Some(latest) =
            case.latest.filter(|it| case.is_blamed && !(case.was_reread && it.version.is_some()))
        else {
            overtaken += 1;
            words::note(&format!("{key} is left as it is: it has changed since"));
            continue;
        };
        if case.was_reread && case.before != Before::Nothing {
            doubtful += 1;
            words::note(&format!(
                "{key} is left as it is: the archive may have missed another writer's deletion"
            ));
            continue;
        }
        doubtful += u64::from(case.before == Before::Unknown || case.has_gap);
        let value = match case.before {
            Before::Unknown => {
                words::note(&format!("{key} is left as it is: the archive has missed its earlier value"));
                continue;
            }
            _ if case.has_gap && case.takes_edits => {
                words::note(&format!(
                    "{key} is left as it is: it may hold another writer's edit, which the archive has missed"
                ));
                continue;
            }
            Before::Value(spot)
                if let Line::Change(Change { value: Some(value), .. }) = archive.line_at(spot)? =>
            {
                Some(value)
            }
            Before::Value(_) => bail!("the archive has no value for {key}"),
            Before::Nothing => None,
        };
        if case.has_gap {
            words::note(&format!(
                "{key} goes back to its last archived state: the archive may have missed a later one"
            ));
        }
        let (change, seen) = match (&value, latest.version) {
            (None, None) => continue,
            (Some(_), None) => {
                let since = latest.tick.max(news.known_until(id)).unwrap_or_default();
                (backup::Change::Added, Seen::AbsentSince(since))
            }
            (None, Some(version)) => (backup::Change::Deleted, Seen::Version(version)),
            (Some(_), Some(version)) => (backup::Change::Changed, Seen::Version(version)),
        };
        let mut line = Vec::new();
        backup::Line::new(case.key, value, Some(change), Some(seen)).write(&mut line);
        plan.write_all(&line)?;
        planned += 1;
    }
    let blind_spans = coverage.doubts().inspect(|doubt| words::note(doubt)).count() as u64;
    let besides = if blind_spans > 0 {
        format!(", besides {}", words::count(blind_spans, "span"))
    } else {
        String::new()
    };
    let since = humantime::format_rfc3339_seconds(args.since);
    words::note(&format!(
        "{} has changed {} since {since}: {planned} to revert, {overtaken} changed by others since, {doubtful} in doubt{besides}.",
        words::quoted(args.writer.as_bytes()),
        words::count(keys.len() as u64, "key"),
    ));
    let mut plan = plan.into_inner()?;
    plan.rewind()?;
    let job = Job {
        file: "the reverts".into(),
        mode: Mode::Revert,
        prefix: None,
        dry_run: args.dry_run,
        checkpoint: None,
        restart: true,
        trust: Trust { ignore_manifest: true },
        patience: args.patience,
        input: InputOptions::default(),
    };
    let exit = match planned > 0 || json && !args.dry_run {
        true => import::apply(client, import::Source::piped(plan), job, None, json).await?,
        false => Exit::Done,
    };
    Ok(if exit == Exit::Done && (doubtful + blind_spans > 0 || news.is_lagging) {
        Exit::Problems
    } else {
        exit
    })
}

#[test]
fn a_time_may_be_written_in_the_usual_ways() {
    let time = UNIX_EPOCH + Duration::from_secs(1_736_294_400);
    for text in ["2025-01-08", "2025-01-08T00:00:00Z", "2025-01-08 01:00:00.0004+01:00", "1736294400.0"] {
        assert_eq!(parse_time(text), Ok(time), "{text}");
    }
    assert_eq!(parse_time("2h").unwrap().elapsed().unwrap().as_secs() / 60, 120);
    assert!(
        ["", "yesterday", "-1", "1e99", "2027", "30", "202701"].iter().all(|text| parse_time(text).is_err())
    );
}

#[test]
fn a_time_in_the_future_is_refused() {
    let soon = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(1800)).to_string();
    for text in ["1736294400000", "202501082307", soon.trim_end_matches('Z')] {
        assert!(parse_time(text).is_err_and(|why| why.contains("future")), "{text}");
    }
}

#[test]
fn a_forgotten_keys_next_life_is_told_from_its_last() {
    let after = |states: [(u64, Option<u64>, bool); 2]| {
        let mut case = Case::new(Blob("k".into()));
        for (revision, tick, is_blamed) in states {
            let (key, version, deleted) = (case.key.clone(), is_blamed.to_string(), tick.is_some());
            let change =
                Change { key, version, time: None, writer: None, revision, value: None, deleted, tick };
            case.note(&change, is_blamed, None);
        }
        case
    };
    assert!(!after([(2, Some(10), true), (2, Some(99), false)]).is_blamed);
    let spam = after([(1, None, false), (1, None, true)]);
    assert!(spam.has_gap && spam.before != Before::Nothing);
}
