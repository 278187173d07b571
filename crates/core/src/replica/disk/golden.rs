//! Rows that simulated rings of release 0.4.1 wrote, each after its table's name. Never record them again.

use super::as_of::BucketRow;
use super::drafts::DraftRow;
use super::{Stored, Tombstone};
use crate::rules::Slot;
use crate::types::codec::assert_keeps;
use crate::types::{Id, Record};

#[test]
fn the_rows_of_release_0_4_1_are_read_and_lose_nothing() {
    for line in include_str!("rows-of-0.4.1.txt").lines() {
        match line.split_once(' ').unwrap() {
            ("Records" | "SetAside", row) => _ = assert_keeps::<Stored>(row),
            ("Slots", row) => _ = assert_keeps::<(Id, Slot)>(row),
            ("Buckets" | "UnmatchedBuckets", row) => _ = assert_keeps::<BucketRow>(row),
            ("Tombstones", row) => _ = assert_keeps::<Tombstone>(row),
            ("Drafts", row) => _ = assert_keeps::<DraftRow>(row),
            ("Cache", row) => _ = assert_keeps::<Record>(row),
            ("Notes", row) => _ = assert_keeps::<(Id, Record, bool, Vec<(u64, Record)>)>(row),
            (table, _) => panic!("no table is named {table}"),
        }
    }
}
