//! Empty files whose names say which rows are void, for a salvage that has no manifest.
//!
//! A merge drops a removal while the row that it hid is still in an older table, under a floor. A name is as durable as
//! that table's own, and takes no room.

use std::collections::BTreeSet;
use std::fmt;

use crate::Result;
use crate::files::{Folder, Name};
use crate::key::Key;
use crate::view::View;

/// Every row with a key under `below`, in a file from before `age`. Once that is void, it stays so.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Void {
    pub age: u64,
    pub below: Key,
}

impl Void {
    pub fn parse(name: &str) -> Option<Void> {
        let (age, below) = name.strip_suffix(".void")?.split_once('-')?;
        let (kind, id) = below.split_at_checked(2)?;
        let below = Key::new(u8::from_str_radix(kind, 16).ok()?, u128::from_str_radix(id, 16).ok()?);
        Some(Void { age: age.parse().ok()?, below })
    }
}

impl fmt::Display for Void {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08}-{:02x}{:032x}.void", self.age, self.below.kind(), self.below.id())
    }
}

/// A key is void in every file that is older than the oldest run or journal in which it can be read.
fn voids_of(view: &View) -> Vec<Void> {
    let runs = view.runs.iter().filter_map(|run| Some((run.tables.first()?.file.name.age, run.floor)));
    let journals = view.journals.iter().map(|journal| (journal.file.name.age, Key::MIN));
    let (mut voids, mut below) = (Vec::new(), Key::new(Key::OWN_KIND, 0));
    for (age, floor) in runs.chain(journals) {
        if floor < below {
            voids.push(Void { age, below });
            below = floor;
        }
    }
    voids
}

/// Call it once the view's manifest and the folder are synced, and before any file that it lacks is removed.
pub fn mark(folder: &dyn Folder, view: &View) -> Result<()> {
    let names = folder.list()?;
    let oldest = names.iter().filter_map(|name| Some(Name::parse(name)?.age)).min().unwrap_or(u64::MAX);
    let wanted: BTreeSet<_> = voids_of(view).into_iter().filter(|void| oldest < void.age).collect();
    let marked: BTreeSet<_> = names.iter().filter_map(|name| Void::parse(name)).collect();
    for void in wanted.difference(&marked) {
        folder.create(&void.to_string())?;
        folder.sync()?;
    }
    Ok(marked.difference(&wanted).try_for_each(|void| folder.remove(&void.to_string()))?)
}
