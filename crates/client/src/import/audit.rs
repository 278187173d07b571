//! Reports keys that were stored as typed, but are hardly what the file's author meant.

use std::io;

use super::repeats::{Example, Found, Repeats};
use super::{Job, Mode};
use crate::progress::Progress;
use crate::words::{self, count};

/// Past this many, odd keys are only counted.
const NAMED_MAX: u64 = 10;

/// What people, spreadsheets and programs put where they have no value.
const STAND_INS: [&str; 10] = ["-", "–", "n/a", "N/A", "NA", "NaN", "nan", "NULL", "None", r"\N"];
const SPREADSHEET_ERRORS: [&str; 7] = ["#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!"];

pub struct Audit {
    mode: Mode,
    /// Of `--key-prefix`, which is no part of what the file holds.
    prefix_len: usize,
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
    pub fn new(job: &Job) -> Audit {
        let prefix_len = job.input.key_prefix.as_ref().map_or(0, String::len);
        Audit { mode: job.mode, prefix_len, repeats: Ok(Repeats::new()), odd_keys: 0 }
    }

    pub fn add(&mut self, line: u64, key: &[u8], value_hash: u64, progress: &Progress) {
        if let Ok(Err(error)) = self.repeats.as_mut().map(|repeats| repeats.add(line, key, value_hash)) {
            self.repeats = Err(error);
        }
        if let Some(oddity) = oddity(&key[self.prefix_len..]).filter(|_| self.mode != Mode::Revert) {
            self.note_oddity(line, key, oddity, progress);
        }
    }

    pub fn note_oddity(&mut self, line: u64, key: &[u8], oddity: &str, progress: &Progress) {
        self.odd_keys += 1;
        if self.odd_keys <= NAMED_MAX {
            progress.note(&format!("line {line}: the key {} {oddity}", words::quoted(key)));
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
    if text.ends_with(is_unseen) {
        Some("ends in a space or an invisible character, which is part of the key")
    } else if text.starts_with(is_unseen) {
        Some("starts with a space or an invisible character, which is part of the key")
    } else if is_stand_in(unwrapped(text).unwrap_or(text)) {
        Some("looks like a stand-in for a missing value, or a row of units")
    } else if unwrapped(text).is_some() {
        Some(
            "is in a wrapper that keeps it text in a spreadsheet, which is part of the key; take the wrappers off",
        )
    } else if text.starts_with('=') && text.contains('(') && text.ends_with(')') {
        Some("looks like a spreadsheet's formula; save that column's values")
    } else if is_rounded(text) {
        Some("looks like a number that a spreadsheet rounded; save that column as text")
    } else {
        None
    }
}

fn is_stand_in(text: &str) -> bool {
    text.is_empty() || STAND_INS.contains(&text) || SPREADSHEET_ERRORS.contains(&text)
}

/// What is inside `="0012"`, `"0012"`, `'0012'` or `'0012`. Titles have quotes too, but seldom round one word with a figure.
fn unwrapped(text: &str) -> Option<&str> {
    if let Some(formula) = text.strip_prefix("=\"") {
        return formula.strip_suffix('"');
    }
    let quote = text.chars().next().filter(|it| matches!(it, '\'' | '"' | '`' | '‘' | '’'))?;
    let rest = &text[quote.len_utf8()..];
    let inside = rest.strip_suffix(quote).unwrap_or(rest);
    let is_identifier = inside.contains(|c: char| c.is_ascii_digit()) && !inside.contains(' ');
    (is_identifier || is_stand_in(inside) || inside.starts_with(['=', '+', '-', '@'])).then_some(inside)
}

/// Whether this is what becomes of a long identifier that was taken for a floating-point number.
fn is_rounded(text: &str) -> bool {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let text = text.strip_prefix('-').unwrap_or(text);
    if !text.starts_with(|c: char| c.is_ascii_digit()) {
        return false;
    }
    if let Some((mantissa, exponent)) = text.split_once(['e', 'E']) {
        // With neither a point nor a sign it is more likely hexadecimal.
        let (whole, fraction) = mantissa.split_once(['.', ',']).unzip();
        let unsigned = exponent.strip_prefix(['+', '-']);
        return [whole.unwrap_or(mantissa), fraction.unwrap_or("0"), unsigned.unwrap_or(exponent)]
            .into_iter()
            .all(is_digits)
            && (fraction.is_some() || unsigned.is_some_and(|digits| digits.len() <= 3));
    }
    let without_zero_fraction = [".0", ".00", ",0", ",00"].iter().find_map(|zeros| text.strip_suffix(zeros));
    if without_zero_fraction.is_some_and(|whole| whole.len() >= 8 && is_digits(whole)) {
        return true;
    }
    // A spreadsheet shows six digits of a number that has twelve or more. Saved again, it has zeros for the rest.
    let is_separator = |c| matches!(c, ',' | '.' | ' ' | '\'' | '\u{a0}' | '\u{202f}');
    let digits = text.strip_suffix('0').map(|_| text.replace(is_separator, "")).unwrap_or_default();
    digits.len() >= 12
        && is_digits(&digits)
        && !digits.starts_with('0')
        && digits.trim_end_matches('0').len() <= 6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_a_spreadsheets_wrapper_is_odd_and_a_title_with_a_quote_is_not() {
        let says = |keys: &str, words: &str| {
            keys.split(' ').for_each(|key| {
                assert!(oddity(key.as_bytes()).is_some_and(|it| it.contains(words)), "{key}")
            });
        };
        says(r#"="9780000000017" ="OLM" '0012 '978-0-14X `0012 "0012" '0012' ’0012 '=A '+44"#, "wrapper");
        says(r#"="" ' "" ="N/A" #DIV/0! #NAME?"#, "stand-in");
        says(r#"=T("0012") =HYPERLINK("https://example.org/1","1")"#, "formula");
        for key in
            ["'s-Hertogenbosch", "'Salem's Lot", "'48 and after", "\"Heroes\"", "=", "a=\"1\"", "#1", "12\""]
        {
            assert_eq!(oddity(key.as_bytes()), None, "{key}");
        }
    }

    #[test]
    fn a_rounded_number_is_known_in_any_spelling() {
        let rounded = "9.78014E+12 9.78043902348e+12 9,78E+12 9.78E12 9.78e+012 1e+05 -1.5E-07 9780439023481.0 \
                       9780140000000 9,780,140,000,000";
        rounded.split(' ').for_each(|key| assert!(is_rounded(key), "{key}"));
        let sound =
            "9780141439549 12e45678 1e5 e+12 1.0 2.10.0 000000000000 1000000 1.5ex 1234e-5678 10.1000/1e+3";
        sound.split(' ').for_each(|key| assert!(!is_rounded(key), "{key}"));
    }
}
