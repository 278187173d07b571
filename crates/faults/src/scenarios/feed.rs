//! Promise 12: other scenarios' faults, with followers of the change feed that keep copies.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use ringkeep_json::{CURSOR_ALL, Change, Changes, Value};
use ringkeep_load::{Action, Dataset, History, Key, Outcome, Record, Targets, WriteId, dataset, http};
use serde::Deserialize;

use crate::survey::id_of_key;
use crate::trial::{HEALING, Trial};

const PAUSE: Duration = Duration::from_millis(50);

/// The most that a script does to a range.
#[derive(Clone, Copy, PartialEq)]
pub enum Upset {
    SomeMembers,
    /// The range is sent again whole, and still no key goes back.
    AllMembers,
    Recovery,
}

#[derive(Default)]
struct Copy {
    latest: BTreeMap<String, Change>,
    /// Each put that it was shown, with the one of that key before it.
    shown: Vec<(Key, Option<WriteId>, WriteId)>,
    last_put: HashMap<Key, WriteId>,
    rereads: usize,
}

impl Copy {
    fn apply(&mut self, dataset: Dataset, reply: Changes, upset: Upset) -> Result<()> {
        let mut dropped = BTreeMap::new();
        for span in &reply.reread {
            let ids = span.first.to_string()..=span.last.to_string();
            dropped.extend(self.latest.extract_if(.., |name, _| ids.contains(&id_of_key(name))));
        }
        self.rereads += dropped.len();
        // Only a recovery may take a key back.
        for (name, _) in dropped.extract_if(.., |_, _| upset == Upset::Recovery) {
            key_named(dataset, &name).and_then(|key| self.last_put.remove(&key));
        }
        for change in reply.changes {
            let name = String::from_utf8_lossy(&change.key.0).into_owned();
            if let Some(earlier) = self.latest.get(&name).or(dropped.get(&name)) {
                let is_repeat = (change.revision, &change.value) == (earlier.revision, &earlier.value);
                ensure!(change.revision > earlier.revision || is_repeat, "{change:?} came after {earlier:?}");
            }
            if let Some((key, Value { bytes: value, .. })) =
                key_named(dataset, &name).zip(change.value.as_ref())
            {
                let write =
                    dataset.identify(key, value).with_context(|| format!("nobody wrote {change:?}"))?;
                self.shown.push((key, self.last_put.insert(key, write), write));
            }
            self.latest.insert(name, change);
        }
        Ok(())
    }

    /// Every put that it was shown may have been applied, and none had ended before the one shown earlier began.
    fn check_against(&self, history: &History) -> Result<()> {
        let put = |record: &Record| match record.action {
            Action::Put(write) | Action::PutIfAbsent(write) | Action::PutIfValue { write, .. } => {
                Some((write, *record))
            }
            Action::Get | Action::AgedGet { .. } | Action::Delete => None,
        };
        let puts: HashMap<WriteId, Record> = history.records.iter().filter_map(put).collect();
        for &(key, earlier, write) in self.shown.iter().filter(|(.., write)| *write != dataset::PRELOADED) {
            let put =
                puts.get(&write).with_context(|| format!("key {key} showed a put that was never sent"))?;
            let is_applied = put.outcome == Outcome::Applied;
            ensure!(is_applied || put.failure().is_some_and(|it| it.may_have_applied()), "{put:?} was shown");
            if let Some(earlier) = earlier.and_then(|earlier| puts.get(&earlier)) {
                ensure!(!is_applied || put.done() >= earlier.sent, "{put:?} was shown after {earlier:?}");
            }
        }
        Ok(())
    }
}

fn key_named(dataset: Dataset, name: &str) -> Option<Key> {
    name.rsplit('-').next()?.parse().ok().filter(|key| dataset.name(*key) == name)
}

/// Follows until it is told, after `is_over` has been set, that it has everything.
fn follow(
    targets: &Targets,
    dataset: Dataset,
    roams: bool,
    upset: Upset,
    is_over: &AtomicBool,
) -> Result<Copy> {
    let (mut copy, mut cursor, mut entry, mut give_up) = (Copy::default(), CURSOR_ALL.to_owned(), None, None);
    loop {
        give_up = give_up.or(is_over.load(Relaxed).then(|| Instant::now() + HEALING));
        ensure!(give_up.is_none_or(|at| Instant::now() < at), "a follower does not catch up");
        entry = entry.filter(|_| !roams).or_else(|| Some(targets.ready().choose(&mut rand::rng())?.http));
        let path = format!("/v1/changes?limit=10000&cursor={cursor}");
        match entry.map(|entry| http::get_json::<Changes>(entry, &path)) {
            Some(Ok(reply)) if give_up.is_some() && !reply.has_news() && reply.lagging.is_empty() => {
                return Ok(copy);
            }
            Some(Ok(reply)) => {
                cursor.clone_from(&reply.cursor);
                copy.apply(dataset, reply, upset)?;
            }
            _ => entry = None,
        }
        std::thread::sleep(PAUSE);
    }
}

#[derive(Deserialize)]
struct Exported {
    key: String,
    value: Value,
}

/// Runs a script with one follower that keeps to its node, and one that takes another for each request.
pub fn during(trial: &mut Trial, script: fn(&mut Trial) -> Result<()>, upset: Upset) -> Result<()> {
    let (targets, dataset, is_over) = (&trial.ring.targets(), trial.history.dataset, &AtomicBool::new(false));
    let (ending, copies) = std::thread::scope(|threads| {
        let followers =
            [false, true].map(|roams| threads.spawn(move || follow(targets, dataset, roams, upset, is_over)));
        let ending = script(trial).and_then(|()| trial.await_healed()).and_then(|()| trial.await_in_step());
        is_over.store(true, Relaxed);
        (ending, followers.map(|follower| follower.join().expect("a follower does not panic")))
    });
    ending?;
    let export = trial.ring.run(&["export", "--node", &trial.ring.url(trial.ring.any_member()?)])?;
    let exported: Vec<Exported> = export.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    let exported = BTreeMap::from_iter(exported.iter().map(|record| (&record.key, &record.value)));
    for copy in copies {
        let copy =
            copy.and_then(|copy| copy.check_against(&trial.history).map(|()| copy)).context("promise 12")?;
        let live =
            BTreeMap::from_iter(copy.latest.iter().filter_map(|(key, it)| Some((key, it.value.as_ref()?))));
        let unlike = live.keys().chain(exported.keys()).find(|key| live.get(**key) != exported.get(**key));
        ensure!(unlike.is_none(), "promise 12: a follower's copy differs from an export at {unlike:?}");
        ensure!(
            (upset != Upset::SomeMembers) == (copy.rereads > 0),
            "promise 12: {} records were sent again whole",
            copy.rereads
        );
        trial.note(format!("a follower was shown {} puts, and has {} records", copy.shown.len(), live.len()));
    }
    Ok(())
}
