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
    /// One for each life. The latest to go come last.
    marks: Vec<(Id, Farthest)>,
    has_news: bool,
}

impl FormerFellows {
    pub fn load(disk: &mut Disk) -> FormerFellows {
        FormerFellows { marks: disk.meta(Meta::FormerFellows).unwrap_or_default(), has_news: false }
    }

    pub fn get(&self, id: Id) -> Option<Fellow> {
        let lives: Vec<Farthest> = self.marks.iter().filter(|mark| mark.0 == id).map(|mark| mark.1).collect();
        (!lives.is_empty() && kept("former-fellows-are-remembered")).then(|| Fellow::remembered(lives))
    }

    pub fn keep(&mut self, gone: FxHashMap<Id, Fellow>) {
        for (id, fellow) in gone.into_iter().filter(|(_, fellow)| !fellow.lives.is_empty()) {
            self.marks.retain(|(former, _)| *former != id);
            self.marks.extend(fellow.lives.into_iter().map(|life| (id, life)));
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
