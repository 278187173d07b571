//! `recover`: the operator's way out when ranges have lost their quorum for good.

mod gone;
mod outstanding;

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, stream};
use ringkeep_core::{Boot, Doubtful, RecoveryOrder, RecoveryPlan, Span, codec, hosts_min};
use ringkeep_json::{Blob, Bounds, Check, Doubts, LostRange, Recover, RingId};
use ringkeep_net::Authority;
use serde_json::json;

use self::gone::Gone;
use self::outstanding::Outstanding;
use crate::Exit;
use crate::check::{awaits_upgrade, describe_lost, is_intact, walk};
use crate::http::{Client, Request};
use crate::progress::Progress;
use crate::words::{self, count, note, print_json, print_lines};

const ORDERS_AT_ONCE: usize = 32;
const WALK_PAUSE: Duration = Duration::from_secs(1);
/// How long it waits for members to say what is at risk, or for a range that makes no progress.
const PATIENCE: Duration = Duration::from_secs(45);
/// A range starts without its members only if two walks, so far apart, found none of them.
const SECOND_LOOK: Duration = Duration::from_secs(4);
/// A recovery copies records before its range serves.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that holds the ring's authority key
    #[arg(long, value_name = "DIR", required_unless_present = "authority")]
    data: Option<PathBuf>,
    /// The authority key's file, in place of --data
    #[arg(long, value_name = "FILE", conflicts_with = "data")]
    authority: Option<PathBuf>,
    /// Recover only this range, named as `check` names it [default: every range with no quorum]
    #[arg(long, value_name = "START..END")]
    range: Vec<RangeName>,
    /// Recover only the ranges that have a majority of intact disks, as after a power cut. Pass it only if no disk was put back to an older copy
    #[arg(long)]
    intact: bool,
    /// Don't ask first
    #[arg(long)]
    yes: bool,
    /// The missing members, which you know to be off for good and not behind a cut; or `all`, for every node that doesn't answer
    #[arg(long, value_name = "NODE_ID,...", value_delimiter = ',', conflicts_with = "intact")]
    gone: Vec<Gone>,
    /// What to do with keys that only a cache has, or that a damaged disk may have seen deleted [default: name them, and leave their ranges alone]
    #[arg(long, value_name = "CHOICE", conflicts_with = "intact")]
    doubtful: Option<Choice>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Choice {
    /// Serve them all, though some may have been deleted
    Keep,
    /// Serve none, and keep their records for `ringkeep set-aside`
    SetAside,
}

/// The leading hex digits of a range's bounds.
#[derive(Clone, Debug)]
struct RangeName(String, String);

impl FromStr for RangeName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<RangeName, Self::Err> {
        text.split_once("..")
            .filter(|(start, end)| start.len() >= 8 && end.len() >= 8)
            .map(|(start, end)| RangeName(start.to_lowercase(), end.to_lowercase()))
            .ok_or("give a range as `ringkeep check` prints it, such as 1a2b3c4d..5e6f7a8b")
    }
}

impl RangeName {
    fn names(&self, range: &LostRange) -> bool {
        range.start.to_string().starts_with(&self.0) && range.end.to_string().starts_with(&self.1)
    }
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    ensure!(client.node_count() == 1, "name one node with --node; it finds the surviving copies");
    let key_file = args.authority.or(args.data.map(|folder| folder.join(Authority::FILE)));
    let authority = Authority::load(&key_file.context("pass --data or --authority")?)?;

    let mut check = walk_until_explained(&client).await?;
    let seen_at = Instant::now();
    let mut listed = check.no_quorum.clone();
    if let Some(RangeName(start, end)) =
        args.range.iter().find(|name| !listed.iter().any(|range| name.names(range)))
    {
        anyhow::bail!(
            "{start}..{end} is not among the ranges that have no quorum; `ringkeep check` lists them"
        );
    }
    listed.retain(|range| args.range.is_empty() || args.range.iter().any(|name| name.names(range)));
    let doubtful = args.doubtful.map(|choice| match choice {
        Choice::Keep => Doubtful::Keep,
        Choice::SetAside => Doubtful::SetAside,
    });
    let (mut tasks, mut doubts) = (Vec::new(), Doubts::default());
    let is_wanted = |range: &&LostRange| is_intact(range) || !args.intact;
    let is_ready = |range: &&LostRange| can_be_seated(&check, range) && !awaits_upgrade(range);
    for range in listed.iter().filter(is_wanted).filter(is_ready) {
        let agreed = plan_of(range)?;
        date(&agreed, &check)?;
        tasks.push(Task { range, agreed, is_over: false });
    }
    if !tasks.is_empty() {
        warning(&tasks).iter().for_each(|line| note(line));
        if !args.intact
            && let Err(advice) = gone::ensure_vouched(&check, &args.gone)
        {
            advice.iter().for_each(|line| note(line));
            bail!("nothing was changed: nodes behind a cut may still serve these ranges");
        }
        if !args.yes {
            confirm()?;
        }
        if tasks.iter().any(|task| task.agreed.members.is_empty()) {
            tokio::time::sleep(SECOND_LOOK.saturating_sub(seen_at.elapsed())).await;
        }
        let outstanding = Outstanding::default();
        let work = async {
            let result = carry_out(&client, &authority, &mut tasks, doubtful, &outstanding).await;
            // An error ends no order that was given before it.
            outstanding.await_end().await;
            result.context(match client.has_changed_records() {
                true => {
                    "some ranges may have been recovered, as `ringkeep check` will show, but then it failed"
                }
                false => "nothing was changed",
            })
        };
        (check, doubts) = tokio::select! {
            result = work => result?,
            never = outstanding.watch(&client) => match never {},
        };
    }

    let is_of_concern = |bounds| args.range.is_empty() || listed.iter().any(|it| overlaps(it, bounds));
    check.no_quorum.retain(|range| is_of_concern(bounds_of(range)));
    check.awaiting_hosts.retain(|bounds| is_of_concern(*bounds));
    let recovered: Vec<_> = listed.iter().filter(|range| serves(&check, range)).collect();
    if json {
        let Check { no_quorum, awaiting_hosts, .. } = &check;
        print_json(&json!({
            "recovered": recovered, "still_lost": no_quorum, "awaiting_hosts": awaiting_hosts, "doubtful": doubts,
        }))?;
    } else {
        print_lines(&[outcome(recovered.len(), &check, is_wanted), describe_doubts(&doubts)].concat())?;
    }
    Ok(if check.serves_every_range() { Exit::Done } else { Exit::Problems })
}

/// A range that the operator was shown.
struct Task<'a> {
    range: &'a LostRange,
    agreed: RecoveryPlan,
    /// Whether it has had a quorum since. Losing that again would be a new question.
    is_over: bool,
}

fn bounds_of(range: &LostRange) -> Bounds {
    Bounds { start: range.start, end: range.end }
}

/// Bounds move as nodes come and go, so ranges of two walks are matched by what they share.
fn shared(range: &LostRange, Bounds { start, end }: Bounds) -> Vec<Span> {
    let others = Span::of_arc(start.0, end.0);
    let overlaps = |span: Span| others.iter().filter_map(move |other| span.overlap(*other));
    Span::of_arc(range.start.0, range.end.0).into_iter().flat_map(overlaps).collect()
}

fn overlaps(range: &LostRange, bounds: Bounds) -> bool {
    !shared(range, bounds).is_empty()
}

fn serves(check: &Check, range: &LostRange) -> bool {
    let mut unserved = check.no_quorum.iter().map(bounds_of).chain(check.awaiting_hosts.iter().copied());
    !unserved.any(|bounds| overlaps(range, bounds))
}

fn has_hosts(check: &Check) -> bool {
    check.hosts >= hosts_min(check.replicas) as u64
}

/// Two members of three need no third host.
fn can_be_seated(check: &Check, range: &LostRange) -> bool {
    has_hosts(check) || check.hosts == 2 && range.survivors.len() >= 2 && range.waiting_for.len() == 1
}

fn plan_of(range: &LostRange) -> anyhow::Result<RecoveryPlan> {
    let plan = range.plan.as_ref().context("that node hears no ring node; name another with --node")?;
    codec::decode(&plan.0).context("the node's plan can't be read")
}

/// The time for an order, since 1970, just after that walk.
fn date(plan: &RecoveryPlan, check: &Check) -> anyhow::Result<Duration> {
    let (own, walk_time) =
        (UNIX_EPOCH.elapsed().unwrap_or_default(), Duration::from_millis(check.elapsed_ms));
    plan.date(own, walk_time).map_err(|gap| {
        anyhow::anyhow!(
            "this machine's clock is {} s from that of most of the ring's hosts. Of two recoveries the later must \
             win, so set the wrong clocks right, and run this again",
            gap.as_secs()
        )
    })
}

async fn walk_until_explained(client: &Client) -> anyhow::Result<Check> {
    let began = Instant::now();
    loop {
        let check = walk(client).await?;
        if !check.no_quorum.iter().any(|range| range.is_newly_lost) || began.elapsed() > PATIENCE {
            return Ok(check);
        }
        tokio::time::sleep(WALK_PAUSE).await;
    }
}

fn warning(tasks: &[Task]) -> Vec<String> {
    let mut lines: Vec<String> = tasks.iter().flat_map(|task| describe_lost(task.range)).collect();
    if tasks.iter().all(|task| is_intact(task.range)) {
        return lines;
    }
    lines.extend(
        [
            "",
            "Recovery keeps the newest state of each key that the copies above hold. So:",
            "  - writes that only the missing nodes have are lost, even acknowledged ones;",
            "  - keys whose deletion only they have come back;",
            "  - the same goes for what was only on a disk's damaged pages;",
            "  - a range with no copy starts empty.",
            "A cache can be old, so a key that only a cache has is in doubt, and is not served unless you say so.",
            "If the missing nodes return later, they set their records of these ranges aside.",
            "If they can be brought back now, do that instead: it loses nothing.",
        ]
        .map(String::from),
    );
    lines
}

fn confirm() -> anyhow::Result<()> {
    ensure!(
        io::stdin().is_terminal(),
        "nothing was changed: there is no terminal to ask on; pass --yes to go ahead"
    );
    note("Type `recover` to go ahead:");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "recover", "nothing was changed");
    Ok(())
}

/// Walks the ring and gives orders, until every range serves or nothing has moved for a while, and no order
/// can still act. Returns the last walk, and the keys in doubt for which spans were left alone.
async fn carry_out(
    client: &Client,
    authority: &Authority,
    tasks: &mut [Task<'_>],
    doubtful: Option<Doubtful>,
    outstanding: &Outstanding,
) -> anyhow::Result<(Check, Doubts)> {
    let (mut doubts, mut left_alone) = (Doubts::default(), Vec::<Span>::new());
    let mut progress = Progress::spinner();
    let (began, mut moved_at) = (Instant::now(), Instant::now());
    let mut is_ending = false;
    loop {
        let check = match walk(client).await {
            Err(error) if error.is_passing() && moved_at.elapsed() < PATIENCE => {
                tokio::time::sleep(WALK_PAUSE).await;
                continue;
            }
            check => check?,
        };
        let (mut orders, mut left) = (Vec::new(), 0);
        for task in &mut *tasks {
            let lost: Vec<_> =
                check.no_quorum.iter().filter(|it| overlaps(task.range, bounds_of(it))).collect();
            let is_filling =
                has_hosts(&check) && check.awaiting_hosts.iter().any(|it| overlaps(task.range, *it));
            task.is_over |= lost.is_empty();
            let open_spans = |range| {
                let spans = shared(task.range, bounds_of(range)).into_iter();
                spans.filter(|span| left_alone.iter().all(|it| it.overlap(*span).is_none()))
            };
            left += u64::from(is_filling || lost.iter().any(|range| open_spans(range).next().is_some()));
            if is_filling || lost.iter().any(|range| range.is_recovering) {
                moved_at = Instant::now();
            }
            let is_ready = |range: &&LostRange| !range.is_recovering && !awaits_upgrade(range);
            for range in lost.into_iter().filter(|_| !task.is_over).filter(is_ready) {
                let plan = plan_of(range)?;
                let now = date(&plan, &check)?;
                let agreed = open_spans(range).filter_map(|span| plan.order(span, &task.agreed, now));
                orders.extend(agreed.map(|order| RecoveryOrder { doubtful, ..order }));
            }
        }
        if left == 0 || moved_at.elapsed() > PATIENCE || began.elapsed() > RECOVERY_TIME_MAX {
            if std::mem::replace(&mut is_ending, true) {
                return Ok((check, doubts));
            }
            progress.update(None, "waiting until no order can act".to_owned());
            outstanding.await_end().await;
            // Only a walk that begins now shows what came of them.
            continue;
        }
        is_ending = false;
        progress.update(None, format!("recovering {}", count(left, "range")));
        for (span, found) in give(client, authority, orders, outstanding).await? {
            left_alone.push(span);
            doubts.count = doubts.count.saturating_add(found.count);
            doubts.deleted = doubts.deleted.saturating_add(found.deleted);
            doubts.keys.extend(found.keys);
        }
        tokio::time::sleep(WALK_PAUSE).await;
    }
}

/// An order that is lost or declined is made anew after the next walk, if the operator's word still covers it.
/// Returns the spans that have keys in doubt.
async fn give(
    client: &Client,
    authority: &Authority,
    orders: Vec<RecoveryOrder>,
    outstanding: &Outstanding,
) -> anyhow::Result<Vec<(Span, Doubts)>> {
    let boot = u64::from_str_radix(&client.status().await?.boot, 16).context("the node's boot is not hex")?;
    let give = async |mut order: RecoveryOrder| {
        let (first, last, mut keys) = (RingId(order.span.first), RingId(order.span.last), Vec::new());
        loop {
            order = order.signed(|text| authority.sign_mandate(text));
            let signed = Blob(authority.sign_order(Boot(boot), &codec::encode(&order)).into());
            let body = Recover { first, last, intact: order.is_intact, order: signed };
            let reply = client.send(&Request::post("/v1/recover", &body)).await;
            let is_answered = !reply.as_ref().is_err_and(|error| error.is_passing());
            outstanding.note(&order, is_answered);
            if reply.is_ok() || !is_answered {
                client.note_records_changed();
            }
            let page: Doubts = match reply {
                Err(error) if !error.is_passing() && !error.has_code("range_changed") => {
                    return Err(error).with_context(|| format!("can't recover {}", words::arc(first, last)));
                }
                Ok(reply) if !reply.body.is_empty() => reply.json()?,
                _ => return Ok(None),
            };
            if page.keys.is_empty() || keys.len() as u64 >= page.count {
                return Ok(Some((order.span, Doubts { keys, ..page })));
            }
            keys.extend(page.keys);
            order.names_had = keys.len().try_into()?;
        }
    };
    // One range that fails must not keep the rest down.
    let results: Vec<_> = stream::iter(orders).map(give).buffer_unordered(ORDERS_AT_ONCE).collect().await;
    results.into_iter().filter_map(Result::transpose).collect()
}

fn describe_doubts(doubts: &Doubts) -> Vec<String> {
    if doubts.count == 0 {
        return Vec::new();
    }
    let mut lines =
        Vec::from_iter(doubts.keys.iter().map(|key| format!("in doubt: {}", words::quoted(&key.0))));
    lines.sort();
    let unnamed = doubts.count.saturating_sub(lines.len() as u64);
    lines.extend((unnamed > 0).then(|| format!("and {unnamed} more")));
    lines.push(format!(
        "The copies can't show whether {} should be served. A key is named if:",
        count(doubts.count, "key")
    ));
    lines.push("  - its newest state is only in a former member's cache, and may have been replaced or deleted since;".into());
    lines.push(format!(
        "  - a damaged disk can't tell whether it lost the key or saw it deleted. {}",
        match doubts.deleted {
            0 => "Nothing shows that any was deleted;".into(),
            deleted => format!("By its counts, about {deleted} had been deleted;"),
        }
    ));
    lines.extend(
        [
            "  - or its copies differ, and nothing shows which is right.",
            "Nothing was changed in their ranges. Run this again with one of:",
            "  --doubtful keep       to serve them all, so that any that were deleted come back;",
            "  --doubtful set-aside  to serve none. `ringkeep set-aside` then reads them on the new members.",
        ]
        .map(String::from),
    );
    lines
}

fn outcome(recovered: usize, check: &Check, is_wanted: impl Fn(&&LostRange) -> bool) -> Vec<String> {
    let summary = format!("Recovered {}", count(recovered as u64, "range"));
    if check.serves_every_range() {
        return vec![match recovered {
            0 => "No range is waiting for a quorum. Nothing was changed.".into(),
            _ => format!("{summary}. `ringkeep check --wait 120` shows when the copies are in step."),
        }];
    }
    let mut lines: Vec<String> = check.no_quorum.iter().flat_map(describe_lost).collect();
    if !check.no_quorum.is_empty() {
        lines.push(format!(
            "{summary}, but not the {} above. It leaves a range alone if more is at risk than was agreed to, a \
             listed copy has gone, too few hosts have room, keys are in doubt, or a node must be upgraded first.",
            check.no_quorum.len()
        ));
    }
    if check.no_quorum.iter().any(|range| !range.half_recovered.is_empty()) {
        lines.push(
            "A recovery that has not ended may yet be finished by nodes that return. Later writes are then set aside."
                .into(),
        );
    }
    if !check.no_quorum.iter().all(|range| is_wanted(&range)) {
        lines.push("With --intact, a range that has no intact majority is left alone. Bring back the nodes that it waits for.".into());
    }
    if check.no_quorum.iter().filter(is_wanted).any(|range| !can_be_seated(check, range)) {
        lines.push("A range is recovered onto three hosts. Add nodes that have room, on other hosts, and run this again.".into());
    }
    if !check.awaiting_hosts.is_empty() {
        lines.push(format!(
            "There are no reads or writes in {} until three hosts have the records. Add nodes that have room, on other hosts.",
            count(check.awaiting_hosts.len() as u64, "range")
        ));
    }
    lines
}
