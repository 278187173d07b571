//! Compares changes with the export that they are joined to, as by `cat full changes`.

use xxhash_rust::xxh3::xxh3_64;

use super::extent::Extent;

const FILTER_LEN: usize = 16 << 20;

pub struct Joined {
    /// That of the export, until its first change.
    extent: Option<Extent>,
    /// A bit for each key so far. Keys that share one can hide a fault, but never feign one.
    filter: Vec<u8>,
}

pub enum Verdict {
    Fits,
    /// The input does not begin with a whole export, so it may build on whatever the ring holds.
    Unknown,
    ChangesUnknownKey,
}

impl Joined {
    pub fn new() -> Joined {
        Joined { extent: Some(Extent::default()), filter: vec![0; FILTER_LEN] }
    }

    /// Nothing may follow a line that does not fit.
    pub fn judge(&mut self, key: &[u8], have_changes_begun: bool, replaces_value: bool) -> Verdict {
        if let Some(extent) = self.extent.take()
            && !(have_changes_begun && extent.is_whole_export())
        {
            self.extent = extent.with(key).filter(|_| !have_changes_begun);
            if self.extent.is_none() {
                return Verdict::Unknown;
            }
        }
        let hash = xxh3_64(key);
        let (byte, bit) = (&mut self.filter[(hash / 8) as usize % FILTER_LEN], 1 << (hash % 8));
        let is_new = *byte & bit == 0;
        *byte |= bit;
        if is_new && replaces_value { Verdict::ChangesUnknownKey } else { Verdict::Fits }
    }
}
