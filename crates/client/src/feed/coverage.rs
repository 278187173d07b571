//! What an archive, with the changes that are newer, may lack altogether of the time from some moment on.

use std::time::SystemTime;

use rangemap::RangeInclusiveSet;
use ringkeep_core::Id;
use ringkeep_json::RingId;

use super::archive::Reader;
use super::{Line, Reread};
use crate::words;

pub(super) struct Coverage {
    since: SystemTime,
    /// IDs that were sent whole, and so have their latest states.
    whole: RangeInclusiveSet<u128>,
    /// Those of them where a key may have been deleted since, and forgotten.
    forgotten: RangeInclusiveSet<u128>,
    was_following: bool,
}

impl Coverage {
    pub fn of(archive: &Reader, since: SystemTime) -> anyhow::Result<Coverage> {
        let (whole, forgotten) = Default::default();
        let mut coverage = Coverage { since, whole, forgotten, was_following: false };
        archive.find(std::iter::empty(), |spot, line| {
            if let Line::Reread(reread) = line {
                coverage.note(&reread, archive.written_by(spot)?);
            }
            Ok(())
        })?;
        if !coverage.reaches_back() {
            // A span that is sent whole has records of any age.
            let mut times = Vec::new();
            archive.scan_oldest_file(|line| match line {
                Line::Change(it) if !coverage.whole.contains(&Id::of_key(&it.key.0).0) => {
                    times.extend(it.moment())
                }
                _ => {}
            })?;
            // Keys come in no order, so files that were deleted may have had changes as late as any in this one.
            let began_by = if archive.has_its_first_file() { times.iter().min() } else { times.iter().max() };
            coverage.was_following = began_by.is_some_and(|time| *time < since);
        }
        Ok(coverage)
    }

    pub fn note(&mut self, reread: &Reread, written_by: SystemTime) {
        let ids = reread.span.first.0.0..=reread.span.last.0.0.max(reread.span.first.0.0);
        let until = reread.forgotten_until().unwrap_or(written_by);
        if until >= self.since && until > SystemTime::UNIX_EPOCH {
            self.forgotten.insert(ids.clone());
        }
        self.whole.insert(ids);
    }

    /// Whether it has some state of each key that has changed since, but for forgotten deletions.
    pub fn reaches_back(&self) -> bool {
        self.was_following || self.whole.gaps(&(0..=u128::MAX)).next().is_none()
    }

    /// One for each span that may lack deletions.
    pub fn doubts(&self) -> impl Iterator<Item = String> {
        self.forgotten.iter().map(|ids| {
            let span = words::arc(RingId(Id(*ids.start())), RingId(Id(*ids.end())));
            format!(
                "Keys of {span} may have been deleted and forgotten before the archive heard by whom. `ringkeep diff` with a backup shows which are gone."
            )
        })
    }
}
