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
        let was_following = archive.place.follows_from.is_some_and(|time| time < since);
        let mut coverage = Coverage { since, whole, forgotten, was_following };
        archive.find(std::iter::empty(), |spot, line| {
            if let Line::Reread(reread) = line {
                coverage.note(&reread, archive.written_by(spot)?);
            }
            Ok(())
        })?;
        if coverage.was_following && !coverage.is_all_whole() {
            coverage.was_following = !archive.may_be_trimmed_past(since)?;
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
        self.was_following || self.is_all_whole()
    }

    fn is_all_whole(&self) -> bool {
        self.whole.gaps(&(0..=u128::MAX)).next().is_none()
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

#[cfg(test)]
mod tests {
    use ringkeep_core::{Cursor, Lineage, Since, Tick};
    use tempfile::TempDir;

    use super::*;
    use crate::feed::archive::Writer;

    const OLD: &str = r#""2020-01-01T00:00:00Z""#;

    /// Enough lines to fill a file.
    fn append(folder: &TempDir, time: &str) {
        let steps = vec![(Id(0), Since::Tick { tick: Tick(1), recovered_at: 0, era: None })];
        let cursor = ringkeep_json::cursor_text(&Cursor { lineage: Lineage(0), serial: 0, steps });
        let line = format!(r#"{{"key":"k","version":"v","revision":4,"time":{time},"deleted":true}}"#) + "\n";
        Writer::open(folder.path()).unwrap().append(line.repeat(10).as_bytes(), &None, &cursor).unwrap();
    }

    fn reaches(folder: &TempDir, since: SystemTime) -> bool {
        Coverage::of(&Reader::open(folder.path()).unwrap(), since).unwrap().reaches_back()
    }

    #[test]
    fn an_old_line_does_not_make_an_archive_old() {
        let (folder, before) = (TempDir::new().unwrap(), SystemTime::now());
        append(&folder, OLD);
        assert!(!reaches(&folder, before) && reaches(&folder, SystemTime::now()));
    }

    #[test]
    fn old_or_undated_lines_do_not_vouch_for_deleted_files() {
        for time in ["null", OLD] {
            let folder = TempDir::new().unwrap();
            append(&folder, time);
            let since = SystemTime::now();
            // A file's time is by a coarser clock.
            std::thread::sleep(std::time::Duration::from_millis(50));
            (0..2).for_each(|_| append(&folder, time));
            assert!(reaches(&folder, since));
            for name in ["changes-000001.jsonl", "changes-000002.jsonl"] {
                std::fs::remove_file(folder.path().join(name)).unwrap();
            }
            assert!(!reaches(&folder, since) && reaches(&folder, SystemTime::now()), "{time}");
        }
    }
}
