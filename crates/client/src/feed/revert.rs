//! `revert`: puts back what keys held before one writer changed them.
//!
//! It makes the lines that `diff --undo` would, and imports them. Each applies only while its key is as the writer left it.

use std::io::{BufWriter, Seek, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail};
use ringkeep_core::{FeedStart, Id, Since, Tick};
use ringkeep_json::{Blob, Change, ChangesRequest, cursor_text, parse_cursor};

use super::archive::Reader;
use super::cases::{Before, Blame, Cases, Content};
use super::coverage::Coverage;
use super::receipts::{self, Receipt};
use super::source::Source;
use super::{Line, Moment, clocks, describe_lag};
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
    since: Start,
    /// Only keys that start with P
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
    /// Change nothing, and print what would be written, as `import` would read it
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Clone, Copy, Debug)]
struct Start {
    time: SystemTime,
    /// Whether it rests on this machine's clock.
    is_age: bool,
}

fn parse_time(text: &str) -> Result<Start, &'static str> {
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
    let given = date.map(|it| UNIX_EPOCH + Duration::from_millis(it as u64)).or_else(since_1970);
    let time = given.or_else(ago);
    if time.is_some_and(|time| time > SystemTime::now()) {
        return Err(
            "that is in the future by this machine's clock; a number counts seconds since 1970, and a time with no offset is in UTC",
        );
    }
    // A change's time is cut to milliseconds.
    let millis = time.map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64);
    millis
        .map(|millis| Start { time: UNIX_EPOCH + Duration::from_millis(millis), is_age: given.is_none() })
        .ok_or("give a time such as 2027-01-08T09:30:00Z, or how long ago, such as 2h")
}

impl Args {
    fn blame(&self, change: &Change) -> Blame {
        let is_asked_about = self.prefix.as_ref().is_none_or(|prefix| change.key.0.starts_with(&prefix.0));
        match change.writer.as_ref() == Some(&self.writer) {
            _ if !is_asked_about || !change.may_be_from(self.since.time) => Blame::None,
            true if change.moments().is_some_and(|[earliest, _]| earliest < self.since.time) => {
                Blame::Undated
            }
            true => Blame::Writer,
            false => Blame::Other,
        }
    }
}

/// What the ring has seen since the archive's cursor.
struct News {
    /// The writer's changes, and those of keys that it has changed. Of a value, only its [`Content`] is kept.
    lines: Vec<(Line, Content)>,
    forgotten_until: SystemTime,
    is_lagging: bool,
    end: Option<Moment>,
    clock: clocks::Reading,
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
        cursor = rewind(&cursor, args.since.time)?;
    }
    let (mut source, mut forgotten_until) = (Source::new(client), UNIX_EPOCH);
    loop {
        let (prefix, continues) = (prefix.clone(), Some(std::mem::replace(&mut has_begun, true)));
        let request = ChangesRequest { cursor: Some(cursor), prefix, continues, ..ChangesRequest::default() };
        let asked = SystemTime::now();
        let mut reply = source.next(request, args.patience.limit()).await?;
        let time = reply.now.as_ref().and_then(|time| humantime::parse_rfc3339(time).ok());
        let clock = clocks::Reading { asked, time, answered: SystemTime::now() };
        let told = reply.forgotten_until.as_ref().and_then(|time| humantime::parse_rfc3339(time).ok());
        forgotten_until = forgotten_until.max(told.unwrap_or_else(SystemTime::now));
        for mut line in Line::take_from(&mut reply) {
            let mut content = Content::default();
            match &mut line {
                Line::Change(change) => {
                    cases.open(change, args.blame(change));
                    content = Content::of(change);
                    change.value = None;
                }
                Line::Reread(reread) => coverage.note(reread, SystemTime::now()),
            }
            if !matches!(&line, Line::Change(change) if !cases.0.contains_key(&Id::of_key(&change.key.0))) {
                lines.push((line, content));
            }
        }
        if reply.caught_up {
            reply.lagging.first().inspect(|_| words::note(&describe_lag(&reply.lagging)));
            return Ok(News {
                lines,
                forgotten_until,
                is_lagging: !reply.lagging.is_empty(),
                end: Moment::of(&reply.cursor),
                clock,
            });
        }
        cursor = reply.cursor;
    }
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let (began, archive, mut cases) = (SystemTime::now(), Reader::open(&args.archive)?, Cases::default());
    archive.scan_since(args.since.time, |line| {
        if let Line::Change(change) = line {
            cases.open(&change, args.blame(&change));
        }
    })?;
    let mut coverage = Coverage::of(&archive, args.since.time)?;
    let news = catch_up(&client, &args, &archive, &mut cases, &mut coverage).await?;
    if args.since.is_age {
        clocks::check(&client, news.clock, news.end.as_ref(), began).await?;
    }
    let mut earlier = receipts::load(&args.archive);
    for case in cases.0.values_mut() {
        case.all_receipts = earlier.remove(&case.key.0).unwrap_or_default();
        let covers_this_run = |it: &&Receipt| it.writer == args.writer && it.since <= args.since.time;
        case.receipts = case.all_receipts.iter().filter(covers_this_run).cloned().collect();
    }
    let keys = Vec::from_iter(cases.0.values().map(|case| case.key.clone()));
    let mut note = |line: &Line, content, spot| match line {
        Line::Change(change) => cases.note(change, content, args.blame(change), spot, news.forgotten_until),
        Line::Reread(reread) => cases.note_reread(reread, args.since.time),
    };
    archive.find(keys.iter().map(|key| &key.0[..]), |spot, line| {
        let content = if let Line::Change(change) = &line { Content::of(change) } else { Content::default() };
        note(&line, content, Some(spot));
        Ok(())
    })?;
    news.lines.iter().for_each(|(line, content)| note(line, *content, None));

    let mut plan = BufWriter::new(tempfile::tempfile().context("can't make a temporary file")?);
    let (mut planned, mut doubtful, mut overtaken) = (0, 0, 0);
    let mut receipts = Vec::new();
    let changed = cases.0.values().filter(|case| case.was_ever_blamed).count();
    for case in cases.0.into_values() {
        let key = words::quoted(&case.key.0);
        if case.is_mixed {
            doubtful += 1;
            words::note(&format!(
                "{key} is left as it is: another writer's edit has kept this one's work in it, unless that was a repair"
            ));
            continue;
        }
        if case.is_undated {
            doubtful += 1;
            words::note(&format!(
                "{key} is left as it is: its replicas' clocks disagreed, so its change may be from before --since. An earlier time takes it in"
            ));
            continue;
        }
        if case.has_writers_value && !case.is_blamed {
            doubtful += 1;
            words::note(&format!(
                "{key} is left as it is: another writer has put back a value of this one's, perhaps from a backup"
            ));
            continue;
        }
        if case.may_be_mixed {
            words::note(&format!(
                "{key} may keep an edit of this writer's: the archive has missed some of its states"
            ));
        }
        let Some(latest) =
            case.latest.filter(|it| case.is_blamed && !(case.was_reread && it.version.is_some()))
        else {
            if case.may_be_mixed {
                doubtful += 1;
            } else if case.was_ever_blamed && case.is_erased {
                doubtful += 1;
                words::note(&format!("{key} is left as it is: it has been erased"));
            } else if case.was_ever_blamed {
                overtaken += 1;
                words::note(&format!("{key} is left as it is: it has changed since"));
            }
            continue;
        };
        if case.was_reread && case.before != Before::Nothing {
            doubtful += 1;
            words::note(&format!(
                "{key} is left as it is: the archive may have missed another writer's deletion"
            ));
            continue;
        }
        doubtful += u64::from(case.before == Before::Unknown || case.has_gap || case.may_be_mixed);
        let value = match case.before {
            Before::Unknown => {
                words::note(&format!("{key} is left as it is: the archive has missed its earlier value"));
                continue;
            }
            Before::Value(_) if case.may_have_been_gone => {
                words::note(&format!(
                    "{key} is left as it is: the archive may have missed another writer's deletion"
                ));
                continue;
            }
            _ if case.has_gap && case.editable.is_some() => {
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
            Before::Value(_) => {
                doubtful += u64::from(!case.has_gap && !case.may_be_mixed);
                words::note(&format!("{key} is left as it is: its earlier value has been erased"));
                continue;
            }
            Before::Nothing => None,
        };
        if case.has_writers_value {
            doubtful += u64::from(!case.has_gap && !case.may_be_mixed);
            words::note(&format!("{key} goes back to a value that this writer had written too"));
        }
        if case.has_gap {
            words::note(&format!(
                "{key} goes back to its last archived state: the archive may have missed a later one"
            ));
        }
        let (change, seen) = match (&value, latest.version) {
            (None, None) => continue,
            // No later tick will do, as the feed shows no delete of a key that the ring has forgotten.
            (Some(_), None) => (backup::Change::Added, Seen::AbsentSince(latest.tick.unwrap_or_default())),
            (None, Some(version)) => (backup::Change::Deleted, Seen::Version(version)),
            (Some(_), Some(version)) => (backup::Change::Changed, Seen::Version(version)),
        };
        if !case.has_gap && !case.may_be_mixed {
            let (key, writer) = (case.key.clone(), args.writer.clone());
            receipts.push(Receipt {
                key,
                writer,
                since: args.since.time,
                revision: latest.revision,
                time: latest.time,
            });
        }
        let mut line = Vec::new();
        let end = news.end.as_ref().filter(|_| change == backup::Change::Added);
        let place = end.map(|end| end.until_a_recovery(&case.key.0));
        backup::Line::new(case.key, value, Some(change), Some(seen))
            .if_unwritten_since(place)
            .write(&mut line);
        plan.write_all(&line)?;
        planned += 1;
    }
    let is_damaged = archive.report_damage(args.since.time)?;
    let blind_spans = coverage.doubts().inspect(|doubt| words::note(doubt)).count() as u64;
    let besides = if blind_spans > 0 {
        format!(", besides {}", words::count(blind_spans, "span"))
    } else {
        String::new()
    };
    let since = humantime::format_rfc3339_seconds(args.since.time);
    words::note(&format!(
        "{} has changed {} since {since}: {planned} to revert, {overtaken} changed by others since, {doubtful} in doubt{besides}.",
        words::quoted(args.writer.as_bytes()),
        words::count(changed as u64, "key"),
    ));
    let asked = args.prefix.clone().unwrap_or_default();
    let narrower = archive.place.prefix.as_ref().filter(|followed| !asked.0.starts_with(&followed.0));
    if let Some(followed) = narrower {
        words::note(&format!(
            "That is only of the keys under {}, as the archive follows no others. If that is meant, pass it as --prefix.",
            words::quoted(&followed.0)
        ));
    }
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
    let source = import::Source::piped(plan);
    let tally = Arc::clone(&source.tally);
    let exit = match planned > 0 || json && !args.dry_run {
        true => import::apply(client, source, job, None, json).await,
        false => Ok(Exit::Done),
    };
    receipts.retain(|it| tally.reverted.get().is_some_and(|keys| keys.contains(&it.key.0)));
    if let Err(error) = receipts::save(&args.archive, &receipts) {
        words::note(&format!("Another run may doubt these keys, as the archive can't note them: {error}"));
    }
    let exit = exit?;
    let may_have_missed = blind_spans > 0 || is_damaged || news.is_lagging || narrower.is_some();
    Ok(if exit == Exit::Done && (doubtful > 0 || may_have_missed) { Exit::Problems } else { exit })
}

#[test]
fn a_time_may_be_written_in_the_usual_ways() {
    let time = UNIX_EPOCH + Duration::from_secs(1_736_294_400);
    for text in ["2025-01-08", "2025-01-08T00:00:00Z", "2025-01-08 01:00:00.0004+01:00", "1736294400.0"] {
        assert_eq!(parse_time(text).map(|it| it.time), Ok(time), "{text}");
    }
    assert_eq!(parse_time("2h").unwrap().time.elapsed().unwrap().as_secs() / 60, 120);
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
