//! The records that an interrupted import stored or may have, and that the ring no longer holds.
//!
//! Nothing tells an edit from a loss, so they are named and not written. Only a key's last line counts.

use std::io;

use super::ledger::Entry;
use super::repeats::Repeats;
use crate::words;

/// Every line that was done from the first such record on, marked with whether it is one.
#[derive(Default)]
pub struct Altered(Option<Repeats>);

impl Altered {
    pub fn note(&mut self, entry: &Entry, is_altered: bool) -> io::Result<()> {
        if is_altered {
            self.0.get_or_insert_with(Repeats::new);
        }
        self.0.as_mut().map_or(Ok(()), |lines| lines.add(entry.line, &entry.key, is_altered.into()))
    }

    /// Returns how many there are.
    pub fn report(&self) -> io::Result<u64> {
        let Some(lines) = &self.0 else { return Ok(0) };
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
