//! An import that meets kills, joins and rival edits. The ring must end as an independent reading of its input does.

use std::collections::BTreeMap;
use std::io::Write as _;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ringkeep_load::ring::Process;

use super::churn::{PREFIX, export, lift_limits};
use crate::audit::Service;
use crate::trial::Trial;
use crate::wire::exchange;

/// Each is long enough to be sorted, and meets one fault.
const STRETCH_KEYS: usize = 9000;
/// One key in so many comes again in the next stretch. Rivals leave those alone.
const REPEAT_GAP: usize = 50;
const RIVALS: usize = 16;
const EDITED: &str = "edited";
const EXIT_PARTIAL: i32 = 4;
/// Longer than a request's deadline.
const OUTAGE_S: u64 = 15;
const PATIENCE: Duration = Duration::from_secs(300);

/// What a rival has left in each key, and whether that write's outcome is unknown.
type Edits = BTreeMap<String, (Option<&'static str>, bool)>;

fn stretch(nth: usize) -> String {
    let again = (nth.saturating_sub(1) * STRETCH_KEYS..nth * STRETCH_KEYS).step_by(REPEAT_GAP);
    let row = |key| format!("{PREFIX}{key},{:032x}\n", rand::random::<u128>());
    (nth * STRETCH_KEYS..(nth + 1) * STRETCH_KEYS).chain(again).map(row).collect()
}

/// Edits or deletes keys as soon as it sees them stored, when their lines are likeliest to be sent again.
fn rival(nth: usize, node: SocketAddr, latest: &AtomicUsize, is_over: &AtomicBool) -> Result<Edits> {
    let mut edits = Edits::new();
    while !is_over.load(Relaxed) {
        let number = latest.load(Relaxed) * STRETCH_KEYS + rand::random_range(0..STRETCH_KEYS);
        let key = format!("{PREFIX}{number}");
        if number % RIVALS != nth
            || number.is_multiple_of(REPEAT_GAP)
            || edits.contains_key(&key)
            || exchange(node, "GET", &key, &[])?.0 != 200
        {
            continue;
        }
        let (method, value) = if rand::random() { ("PUT", Some(EDITED)) } else { ("DELETE", None) };
        match exchange(node, method, &key, value.unwrap_or_default().as_bytes())?.0 {
            503 => {}
            status => _ = edits.insert(key, (value, status == 504)),
        }
    }
    Ok(edits)
}

/// Whether the faults may take a range's quorum away.
#[derive(Clone, Copy, PartialEq)]
enum Harshness {
    KeepsQuorums,
    StopsRanges,
}

/// Node 0 stays up. Node 1 takes half of the import's requests.
fn upset(trial: &mut Trial, nth: usize, harshness: Harshness) -> Result<()> {
    let other = trial.all_but(&[0, 1])[0];
    match nth % 4 {
        0 => trial.join().map(drop),
        // A node that is lost for good would leave some range to `recover`.
        1 if harshness == Harshness::StopsRanges => trial.join().map(drop),
        1 => {
            trial.kill(&[other]);
            trial.join().map(drop)
        }
        2 if harshness == Harshness::StopsRanges => {
            let down = trial.all_but(&[0, other]);
            trial.kill(&down);
            trial.run_for(OUTAGE_S);
            down.into_iter().try_for_each(|node| trial.start(node))
        }
        2 => {
            // With three copies, a range that lost the dead node could not spare this one too.
            if trial.ring.options.replicas <= 3 {
                trial.await_placement(&trial.members(), PATIENCE)?;
            }
            trial.kill(&[1]);
            trial.run_for(2);
            trial.start(1)
        }
        _ => {
            trial.pause(other);
            trial.run_for(3);
            trial.resume(other);
            Ok(())
        }
    }
}

/// Returns the input, and whether the import called itself whole. Each fault comes once some of a stretch has been stored.
fn import(trial: &mut Trial, latest: &AtomicUsize, harshness: Harshness) -> Result<(String, bool)> {
    let (mut command, (reader, mut writer)) = (Process::command(), std::io::pipe()?);
    let (log, nodes) =
        (std::fs::File::create(trial.path("import.log"))?, [0, 1].map(|it| trial.ring.url(it)));
    command.arg(&trial.ring.options.binary).args(["import", "--node", &nodes.join(",")]);
    command.stdin(reader).stdout(log.try_clone()?).stderr(log);
    let (mut import, mut input) = (Process::spawn(command)?, String::from("key,value\n"));
    writer.write_all(input.as_bytes())?;
    for nth in 0..trial.scaled(4, 16) {
        let (lines, node) = (stretch(nth), trial.spec(0).endpoint.http);
        writer.write_all(lines.as_bytes())?;
        input += &lines;
        latest.store(nth, Relaxed);
        trial.within(PATIENCE, "the import comes to a stretch", |_| {
            let key = format!("{PREFIX}{}", nth * STRETCH_KEYS + rand::random_range(0..STRETCH_KEYS));
            ensure!(exchange(node, "GET", &key, &[])?.0 == 200, "{key} is missing; see import.log");
            Ok(())
        })?;
        upset(trial, nth, harshness)?;
    }
    drop(writer);
    let status = import.wait(PATIENCE).context("the import never ended")?;
    let may_be_partial = harshness == Harshness::StopsRanges && status.code() == Some(EXIT_PARTIAL);
    ensure!(status.success() || may_be_partial, "the import ended with {status}; see import.log");
    Ok((input, status.success()))
}

pub fn through_faults(trial: &mut Trial) -> Result<()> {
    beside_rivals(trial, Harshness::KeepsQuorums)
}

pub fn through_outages(trial: &mut Trial) -> Result<()> {
    beside_rivals(trial, Harshness::StopsRanges)
}

/// The import fills the lines, so other requests may be refused. Every answer must be right and in time.
fn beside_rivals(trial: &mut Trial, harshness: Harshness) -> Result<()> {
    trial.begin(5)?;
    trial.expect(Service::Honest);
    let (node, latest, is_over) =
        (trial.spec(0).endpoint.http, &AtomicUsize::new(0), &AtomicBool::new(false));
    let (input, edits) = thread::scope(|scope| {
        let rivals =
            Vec::from_iter((0..RIVALS).map(|nth| scope.spawn(move || rival(nth, node, latest, is_over))));
        let input = import(trial, latest, harshness);
        is_over.store(true, Relaxed);
        let edits = rivals.into_iter().map(|rival| rival.join().expect("a rival does not panic"));
        (input, edits.collect::<Result<Vec<Edits>>>())
    });
    let ((input, is_whole), edits) = (input?, Edits::from_iter(edits?.into_iter().flatten()));
    ensure!(edits.len() >= RIVALS, "the rivals edited only {} keys", edits.len());
    trial.note(format!("the import has ended, beside {} edits", edits.len()));
    if trial.is_on_internet {
        lift_limits(trial)?;
    }
    trial.await_healed()?;

    let mut found = export(trial)?;
    let wanted = BTreeMap::from_iter(input.lines().skip(1).filter_map(|line| line.split_once(',')));
    for (key, value) in wanted {
        let held = found.remove(key);
        // One that says that it left keys out may have, or left a key at its earlier line.
        let is_left_out = || held.as_ref().is_none_or(|it| input.contains(&format!("\n{key},{it}\n")));
        let is_imported = held.as_deref() == Some(value) || !is_whole && is_left_out();
        let is_right = match edits.get(key) {
            Some(&(edited, is_in_doubt)) => held.as_deref() == edited || is_in_doubt && is_imported,
            None => is_imported,
        };
        ensure!(
            is_right,
            "{key} holds {held:?}; its last line has {value}, and its edit was {:?}",
            edits.get(key)
        );
    }
    ensure!(found.is_empty(), "the input has none of {found:?}");
    // The history knows only its own keys, and must find no others.
    trial.ring.run(&["delete", "--prefix", PREFIX, "--yes", "--node", &trial.ring.url(0)]).map(drop)
}
