//! Splits CSV and TSV rows into cells.
//!
//! A lenient reader lets one stray quote swallow the rows after it. This one calls that row bad,
//! and carries on from the next line.

use std::io;

use super::lines::{LINE_LEN_MAX, Line, Lines};

pub const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
const CELL_LINES_MAX: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub delimiter: char,
    pub quotes: bool,
    /// Whether spaces around a cell are layout, as in `key, value`.
    pub padded: bool,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the quote that opens cell {0} is not closed at the end of a cell; double the quotes inside a quoted \
     cell, or pass --no-quotes if quotes are plain text in this file"
)]
pub struct StrayQuote(usize);

impl Dialect {
    /// Splits a row that must end on its own line.
    pub fn split_alone(self, text: &str) -> Option<Vec<String>> {
        self.split(text, &mut Lines::new(io::empty())).ok()?.ok()
    }

    /// Splits the row that starts with `first`, and takes more from `lines` while a quoted cell is open.
    pub fn split(self, first: &str, lines: &mut Lines) -> io::Result<Result<Vec<String>, StrayQuote>> {
        let mut row = first.to_owned();
        let mut taken = Vec::new();
        let mut cells = Vec::new();
        let mut at = 0;
        loop {
            if self.padded {
                at = row.len() - row[at..].trim_start_matches(' ').len();
            }
            let mut cell = None;
            if self.quotes && row[at..].starts_with('"') {
                let (row_len, taken_len) = (row.len(), taken.len());
                cell = self.quoted(&mut row, at + 1, lines, &mut taken)?;
                if cell.is_none() {
                    // Few programs quote TSV, so there a cell such as `"Heroes" and others` is plain text.
                    if self.delimiter != '\t' {
                        lines.put_back(taken);
                        return Ok(Err(StrayQuote(cells.len() + 1)));
                    }
                    row.truncate(row_len);
                    lines.put_back(taken.split_off(taken_len));
                }
            }
            let (text, end) = cell.unwrap_or_else(|| self.plain(&row, at));
            cells.push(text);
            if end == row.len() {
                return Ok(Ok(cells));
            }
            at = end + self.delimiter.len_utf8();
        }
    }

    fn plain(self, row: &str, start: usize) -> (String, usize) {
        let end = row[start..].find(self.delimiter).map_or(row.len(), |len| start + len);
        let text = &row[start..end];
        (if self.padded { text.trim_end_matches(' ') } else { text }.to_owned(), end)
    }

    /// The cell whose text begins at `start`, and where it ends, if it is properly closed.
    fn quoted(
        self,
        row: &mut String,
        start: usize,
        lines: &mut Lines,
        taken: &mut Vec<Line>,
    ) -> io::Result<Option<(String, usize)>> {
        let mut at = start;
        loop {
            let Some(quote) = row[at..].find('"').map(|len| at + len) else {
                at = row.len();
                let Some(line) = lines.next()? else { return Ok(None) };
                let is_text = line.text.as_ref().map(|text| row.extend(["\n", text])).is_ok();
                taken.push(line);
                if !is_text || row.len() > LINE_LEN_MAX || taken.len() > CELL_LINES_MAX {
                    return Ok(None);
                }
                continue;
            };
            if row[quote + 1..].starts_with('"') {
                at = quote + 2;
                continue;
            }
            let rest = row[quote + 1..].trim_start_matches(|c| c == ' ' && c != self.delimiter);
            let is_closed = rest.is_empty() || rest.starts_with(self.delimiter);
            return Ok(is_closed.then(|| (row[start..quote].replace("\"\"", "\""), row.len() - rest.len())));
        }
    }
}
