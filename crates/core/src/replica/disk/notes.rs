//! The rows of busy keys' dropped notes. They are in no digest, and only a node that starts reads them.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::Disk;
use crate::types::{Id, Table};

impl Disk {
    pub fn put_notes<T: Encode<()>>(&mut self, row: Id, notes: &T) {
        self.rows.put(Table::Notes, row, notes);
    }

    pub fn remove_notes(&mut self, row: Id) {
        self.rows.remove(Table::Notes, row);
    }

    pub fn load_notes<T: for<'a> Decode<'a, ()>>(&mut self) -> BTreeMap<Id, T> {
        self.rows.load(Table::Notes)
    }
}
