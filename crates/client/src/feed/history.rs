//! `history`: the states of one key that an archive has.

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use ringkeep_core::Id;
use ringkeep_json::Change;

use super::archive::Reader;
use super::{Line, Reread};
use crate::http::Client;
use crate::{Exit, words};

/// No deleted key is forgotten sooner, even on a full disk.
const GRAVE_LIFE_MIN: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Put `--` before one that starts with a dash
    key: OsString,
    /// A folder of `ringkeep follow --out`
    #[arg(long, value_name = "DIR")]
    archive: PathBuf,
}

/// What tells one state of a key from another, and how the two follow.
#[derive(Clone, PartialEq)]
pub(super) struct State {
    /// `None` for a deletion, whose own is not lasting.
    pub version: Option<String>,
    /// It starts again once the ring has forgotten a deleted key.
    pub revision: u64,
    /// That of a deletion.
    pub tick: Option<u64>,
    pub time: Option<SystemTime>,
}

impl State {
    pub fn of(change: &Change) -> State {
        State {
            version: (!change.deleted).then(|| change.version.clone()),
            revision: change.revision,
            tick: change.tick.filter(|_| change.deleted),
            time: change.moment(),
        }
    }

    /// Whether that line of an archive only repeats a state from before this one.
    pub fn is_past(&self, change: &Change) -> bool {
        change.replaced && (change.moment(), change.revision) <= (self.time, self.revision)
    }

    /// Whether the key surely had no state between the two, in a ring that has forgotten no later deletion.
    pub fn follows(&self, earlier: &State, was_reread: bool, forgotten_until: SystemTime) -> bool {
        let is_next = self.revision.checked_sub(1) == Some(earlier.revision);
        let waited = || self.time?.duration_since(earlier.time?).ok();
        let was_kept = earlier.time > Some(forgotten_until) || waited().is_some_and(|it| it < GRAVE_LIFE_MIN);
        !was_reread
            && match earlier.version {
                Some(_) => is_next,
                // The key's next life may have come to the same count.
                None => self.revision == 1 || is_next && was_kept,
            }
    }
}

pub async fn run(_: Client, args: Args, _: bool) -> anyhow::Result<Exit> {
    let (key, archive) = (args.key.as_encoded_bytes(), Reader::open(&args.archive)?);
    let (id, mut last, mut was_reread) = (Id::of_key(key), None::<State>, false);
    archive.find([key].into_iter(), |_, line| {
        match &line {
            Line::Reread(Reread { span, .. }) => was_reread |= (span.first.0..=span.last.0).contains(&id),
            Line::Change(change)
                if change.key.0 == key && !last.as_ref().is_some_and(|it| it.is_past(change)) =>
            {
                let (state, was_reread) = (State::of(change), std::mem::take(&mut was_reread));
                let earlier = last.replace(state.clone());
                if earlier.as_ref() == Some(&state) {
                    return Ok(());
                }
                if earlier.map_or(state.revision > 1, |earlier| {
                    !state.follows(&earlier, was_reread, SystemTime::now())
                }) {
                    words::note(&format!("The archive may lack states before revision {}.", state.revision));
                }
                if change.value.is_none() && !change.deleted {
                    words::note(&format!("The value of revision {} has been erased.", state.revision));
                }
                let mut bytes = Vec::new();
                line.write(&mut bytes);
                words::print_json_lines(&mut io::stdout(), io::stdout().is_terminal(), &bytes)?;
            }
            Line::Change(_) => {}
        }
        Ok(())
    })?;
    let is_damaged = archive.report_damage(SystemTime::UNIX_EPOCH)?;
    match last {
        None if let Some(prefix) = archive.place.prefix.filter(|it| !key.starts_with(&it.0)) => {
            words::note(&format!("the archive follows only the keys under {}", words::quoted(&prefix.0)));
        }
        None => words::note(&format!("the archive has no change of {}", words::quoted(key))),
        Some(State { version: Some(_), .. }) if was_reread => {
            words::note("After that the key was gone, when its range was read again.");
        }
        Some(_) => {}
    }
    Ok(match last {
        _ if is_damaged => Exit::Problems,
        Some(_) => Exit::Done,
        None => Exit::MissingKey,
    })
}
