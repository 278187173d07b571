//! How far the disks had come of the nodes that no longer share a roster with this one.
//!
//! A node that is down is replaced within seconds, and may come back from a backup days later. It then asks the
//! members of its old rosters.

use rustc_hash::FxHashMap;

use super::fellow::{Farthest, Fellow};
use crate::replica::disk::{Disk, Meta};
use crate::types::{Id, kept};

/// A node has some dozens of fellows, so this lasts until they have all been replaced many times over.
const FORMER_MAX: usize = 512;

pub(super) struct FormerFellows {
    /// The latest to go come last.
    marks: Vec<(Id, Farthest)>,
    has_news: bool,
}

impl FormerFellows {
    pub fn load(disk: &mut Disk) -> FormerFellows {
        FormerFellows { marks: disk.meta(Meta::FormerFellows).unwrap_or_default(), has_news: false }
    }

    pub fn get(&self, id: Id) -> Option<Fellow> {
        let mark = self.marks.iter().find(|(former, _)| *former == id);
        mark.filter(|_| kept("former-fellows-are-remembered")).map(|(_, it)| Fellow::remembered(*it))
    }

    pub fn keep(&mut self, gone: FxHashMap<Id, Fellow>) {
        for (id, farthest) in gone.into_iter().filter_map(|(id, fellow)| Some((id, fellow.farthest?))) {
            self.marks.retain(|(former, _)| *former != id);
            self.marks.push((id, farthest));
            self.has_news = true;
        }
        self.marks.drain(..self.marks.len().saturating_sub(FORMER_MAX));
    }

    pub fn save(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            disk.set_meta(Meta::FormerFellows, &self.marks);
        }
    }
}
