//! The records that an interrupted import stored or may have, and that the ring no longer holds.
//!
//! Nothing tells an edit from a loss, so they are named and not written. A key that differs from one of its lines is
//! *held*: its later lines are only compared too, until the ring turns out to have one that an earlier run sent.

use std::io;

use anyhow::Context;

use super::Mode;
use super::key_set::KeySet;
use super::ledger::Entry;
use super::repeats::Repeats;
use crate::words;

const NO_ROOM: &str = "can't note which records have changed; is there room in TMPDIR?";

pub struct Altered {
    mode: Mode,
    held: KeySet,
    /// Every line that was done from the first such record on, marked with whether it is one.
    lines: Option<Repeats>,
}

impl Altered {
    pub fn new(mode: Mode) -> Altered {
        Altered { mode, held: KeySet::default(), lines: None }
    }

    pub fn holds(&mut self, key: &[u8]) -> anyhow::Result<bool> {
        self.held.contains(key).context(NO_ROOM)
    }

    /// For each line that is done.
    pub fn note(&mut self, entry: &Entry, is_altered: bool) -> anyhow::Result<()> {
        // Where lines add up, a later one makes up for none that is missing.
        let is_held =
            is_altered || entry.is_held_back || self.mode == Mode::Collect && self.holds(&entry.key)?;
        if is_held {
            self.lines.get_or_insert_with(Repeats::new);
        }
        let Some(lines) = &mut self.lines else { return Ok(()) };
        self.held.set(&entry.key, is_held).context(NO_ROOM)?;
        match self.mode {
            Mode::Collect if !is_altered => Ok(()),
            _ => lines.add(entry.line, &entry.key, is_altered.into()).context(NO_ROOM),
        }
    }

    /// Returns how many keys differ from their last lines.
    pub fn report(&self) -> io::Result<u64> {
        let Some(lines) = &self.lines else { return Ok(0) };
        let mut altered = 0;
        lines.each_last(&mut |line, key, is_altered| {
            altered += is_altered;
            if is_altered == 1 {
                let key = words::quoted(key);
                words::note(&format!(
                    "line {line} is left out: {key} has changed since the import stopped, or may have"
                ));
            }
        })?;
        if altered > 0 {
            words::note(&format!(
                "Left {} as the ring has them now, which is not as the input has them. To overwrite them, import it again with --restart.",
                words::count(altered, "key")
            ));
        }
        Ok(altered)
    }
}
