//! Reports keys that were stored as typed, but are hardly what the file's author meant.

use std::io;

use super::Mode;
use super::repeats::{Example, Found, Repeats};
use crate::progress::Progress;
use crate::words::{self, count};

/// Past this many, odd keys are only counted.
const NAMED_MAX: u64 = 10;

pub struct Audit {
    mode: Mode,
    /// An error here must not stop the import.
    repeats: io::Result<Repeats>,
    odd_keys: u64,
}

pub struct Findings {
    /// `None` if they could not be counted.
    pub repeats: Option<Found>,
    pub odd_keys: u64,
}

impl Audit {
    pub fn new(mode: Mode) -> Audit {
        Audit { mode, repeats: Ok(Repeats::new()), odd_keys: 0 }
    }

    pub fn add(&mut self, line: u64, key: &[u8], value_hash: u64, progress: &Progress) {
        if let Ok(Err(error)) = self.repeats.as_mut().map(|repeats| repeats.add(line, key, value_hash)) {
            self.repeats = Err(error);
        }
        if let Some(oddity) = oddity(key) {
            self.odd_keys += 1;
            if self.odd_keys <= NAMED_MAX {
                progress.note(&format!("line {line}: the key {} {oddity}", words::quoted(key)));
            }
        }
    }

    pub fn report(self) -> Findings {
        if self.odd_keys > NAMED_MAX {
            words::note(&format!(
                "In all, {} like those above were kept as typed.",
                count(self.odd_keys, "key")
            ));
        }
        let repeats = self.repeats.and_then(Repeats::find).inspect_err(|error| {
            words::note(&format!("Repeated keys could not be counted ({error}); is there room in TMPDIR?"));
        });
        if let Ok(found @ Found { lost: 1.., .. }) = &repeats {
            for Example { line, replaced_by_line, key } in &found.examples {
                let key = words::quoted(key);
                let fate = if self.mode == Mode::IfAbsent { "comes first" } else { "is replaced" };
                words::note(&format!("line {line} {fate}: line {replaced_by_line} has the same key, {key}"));
            }
            let lost = count(found.lost, "record");
            words::note(&match self.mode {
                Mode::IfAbsent => format!(
                    "Keys collided: {lost} had a later line with another value, which was not stored."
                ),
                _ => format!("Keys collided: {lost} gave way to a later line with a different value."),
            });
        }
        Findings { repeats: repeats.ok(), odd_keys: self.odd_keys }
    }
}

fn oddity(key: &[u8]) -> Option<&'static str> {
    let text = str::from_utf8(key).ok()?;
    let is_unseen = |c: char| c.is_whitespace() || matches!(c, '\u{200b}'..='\u{200f}' | '\u{feff}');
    let is_rounded = |(digits, exponent): (&str, &str)| {
        digits.replace(',', ".").parse::<f64>().is_ok() && exponent.parse::<u8>().is_ok()
    };
    if text.ends_with(is_unseen) {
        Some("ends in a space or an invisible character, which is part of the key")
    } else if text.starts_with(is_unseen) {
        Some("starts with a space or an invisible character, which is part of the key")
    } else if text.split_once("E+").is_some_and(is_rounded) {
        Some("looks like a number that a spreadsheet rounded; save that column as text")
    } else {
        None
    }
}
