//! `recover`: the operator's way out when ranges have lost their quorum for good.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use ringkeep_core::{Boot, Span, codec};
use ringkeep_json::{Blob, LostRange, Recover, RingId};
use ringkeep_net::Authority;
use serde_json::json;

use crate::Exit;
use crate::check::{describe_lost, is_intact, walk};
use crate::http::{Client, Request};
use crate::progress::Progress;
use crate::words::{self, count, note, print_json, print_lines};

const RECOVERIES_AT_ONCE: usize = 32;
/// How long recovered ranges are given to show a quorum.
const SETTLE_TIME: Duration = Duration::from_secs(30);
/// A recovery copies records before it answers.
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
    /// Recover only the ranges that have a majority of intact disks, as after a power cut
    #[arg(long)]
    intact: bool,
    /// Don't ask first
    #[arg(long)]
    yes: bool,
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

    let mut lost = walk(&client).await?.no_quorum;
    if let Some(RangeName(start, end)) =
        args.range.iter().find(|name| !lost.iter().any(|range| name.names(range)))
    {
        anyhow::bail!(
            "{start}..{end} is not among the ranges that have no quorum; `ringkeep check` lists them"
        );
    }
    lost.retain(|range| args.range.is_empty() || args.range.iter().any(|name| name.names(range)));
    let is_passed_over = |range: &LostRange| args.intact && !is_intact(range);
    let mut passed_over: Vec<LostRange> = lost.extract_if(.., |range| is_passed_over(range)).collect();
    if !lost.is_empty() {
        warning(&lost).iter().for_each(|line| note(line));
        if !args.yes {
            confirm()?;
            // Members may have come back while the question stood.
            let now_lost = walk(&client).await?.no_quorum;
            lost = now_lost.into_iter().filter(|range| is_among(range, &lost)).collect();
            passed_over.extend(lost.extract_if(.., |range| is_passed_over(range)));
        }
    }

    recover(&client, &authority, &lost, args.intact).await?;
    let still_lost = [await_quorum(&client, &lost).await?, passed_over.clone()].concat();
    if json {
        let recovered: Vec<_> = lost.iter().filter(|range| !is_among(range, &still_lost)).collect();
        print_json(&json!({ "recovered": recovered, "still_lost": still_lost }))?;
    } else {
        print_lines(&[outcome(lost.len() + passed_over.len(), still_lost.len())])?;
    }
    Ok(if still_lost.is_empty() { Exit::Done } else { Exit::Problems })
}

fn warning(lost: &[LostRange]) -> Vec<String> {
    let mut lines: Vec<String> = lost.iter().flat_map(describe_lost).collect();
    if lost.iter().all(is_intact) {
        return lines;
    }
    lines.extend(
        [
            "",
            "Recovery keeps the newest state of each key that the copies above hold. So:",
            "  - writes that only the missing nodes have are lost, even acknowledged ones;",
            "  - keys whose deletion only they have come back;",
            "  - a range with no copy starts empty.",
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

async fn recover(
    client: &Client,
    authority: &Authority,
    lost: &[LostRange],
    intact: bool,
) -> anyhow::Result<()> {
    let boot = u64::from_str_radix(&client.status().await?.boot, 16).context("the node's boot is not hex")?;
    let spans = lost.iter().flat_map(|range| {
        Span::of_arc(range.start.0, range.end.0).into_iter().map(move |span| (range, span))
    });
    let mut progress = Progress::spinner();
    progress.update(None, format!("recovering {}", count(lost.len() as u64, "range")));
    let recovery = async |(range, span): (&LostRange, Span)| {
        let order = Blob(authority.sign_order(Boot(boot), &codec::encode(&span)).into());
        let request = Request::post(
            "/v1/recover",
            &Recover { first: RingId(span.first), last: RingId(span.last), intact, order },
        );
        match client.send(&Request { patience: RECOVERY_TIME_MAX, ..request }).await {
            Err(error) if !error.has_code("not_intact") => {
                Err(error).with_context(|| format!("can't recover {}", words::arc(range.start, range.end)))
            }
            _ => Ok(()),
        }
    };
    // One range that fails must not keep the rest down.
    let results: Vec<_> =
        stream::iter(spans).map(recovery).buffer_unordered(RECOVERIES_AT_ONCE).collect().await;
    results.into_iter().collect()
}

/// Those of `recovered` that still have no quorum after a while.
async fn await_quorum(client: &Client, recovered: &[LostRange]) -> anyhow::Result<Vec<LostRange>> {
    let (started, mut lost) = (Instant::now(), recovered.to_vec());
    while !lost.is_empty() && started.elapsed() < SETTLE_TIME {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let now_lost = walk(client).await?.no_quorum;
        lost.retain(|range| is_among(range, &now_lost));
    }
    Ok(lost)
}

fn is_among(range: &LostRange, others: &[LostRange]) -> bool {
    others.iter().any(|other| (other.start, other.end) == (range.start, range.end))
}

fn outcome(tried: usize, still_lost: usize) -> String {
    let recovered = count((tried - still_lost) as u64, "range");
    match (tried, still_lost) {
        (0, _) => "No range is waiting for a quorum. Nothing was changed.".into(),
        (_, 0) => {
            format!("Recovered {recovered}. `ringkeep check --wait 120` shows when the copies are in step.")
        }
        _ => format!("Recovered {recovered}, but not {still_lost} more. See `ringkeep check`."),
    }
}
