//! Splits CSV and TSV rows into cells.
//!
//! A lenient reader lets one stray quote swallow the rows after it. This one calls that row bad,
//! and carries on from the next line that can't be inside it. A cell that is properly closed is one cell, whatever is wrong inside it.

use std::io;

use ringkeep_core::VALUE_LEN_MAX;

use super::lines::{Flaw, Line, Lines, Taken};

pub const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
/// How far a closing quote is looked for. Each line counts for what it takes to keep it.
const SEARCH_LEN_MAX: usize = 1 << 30;
const LINE_COST: usize = 48;
/// Enough for the longest value, were it all line breaks.
const ROW_LEN_MAX: usize = (LINE_COST + 1) * VALUE_LEN_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub delimiter: char,
    pub quotes: bool,
    /// Whether spaces around a cell are layout, as in `key, value`.
    pub padded: bool,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Fault {
    #[error(
        "the quote that opens cell {0} is not closed at the end of a cell; double the quotes inside a quoted \
         cell, or pass --no-quotes if quotes are plain text in this file"
    )]
    StrayQuote(usize),
    #[error(transparent)]
    Flaw(Flaw),
}

#[derive(Default)]
pub struct Row {
    pub cells: Vec<String>,
    pub fault: Option<Fault>,
    /// The lines after the first that its quoted cells took, which no other row gets.
    pub later_lines: Vec<Line>,
    /// The number of the last of those, even if they were too long to keep.
    pub last_line: Option<u64>,
    /// Whether a quote opens a cell that is not properly closed.
    pub has_loose_start: bool,
    /// Whether the file ends inside such a cell. The lines after it may then be rows, or the cell's own.
    pub may_be_cut_off: bool,
    /// Whether a quote ends a cell that no quote opens.
    has_loose_end: bool,
    /// Whether a cell has a quote at each end.
    has_pair: bool,
    /// Of the later lines.
    len: usize,
}

impl Row {
    /// Of a cell that is taken as it stands.
    fn note_quotes(&mut self, (cell, end): (String, usize)) -> (String, usize) {
        if let Some(inside) = cell.trim_end_matches(' ').strip_suffix('"') {
            *if inside.starts_with('"') { &mut self.has_pair } else { &mut self.has_loose_end } = true;
        }
        (cell, end)
    }
}

/// A quoted cell, and the text that follows it on its last line.
type Closed = (String, String);

impl Dialect {
    /// Splits a row that must end on its own line.
    pub fn split_alone(self, text: &str) -> Option<Vec<String>> {
        let row = self.split(text, &mut Lines::new(io::empty())).ok()?;
        row.fault.is_none().then_some(row.cells)
    }

    /// Splits the row that starts with `first`, and leaves `lines` where it was, unless the row is too long for any use.
    pub fn peek(self, first: &str, lines: &mut Lines) -> io::Result<Row> {
        let row = self.split(first, lines)?;
        if row.len > ROW_LEN_MAX {
            return Err(io::Error::other(
                "a row at its top is longer than any record can be; has it a stray quote?",
            ));
        }
        lines.put_back(row.later_lines.clone());
        Ok(row)
    }

    /// Splits the row that starts with `first`, and takes more from `lines` while a quoted cell is open.
    pub fn split(self, first: &str, lines: &mut Lines) -> io::Result<Row> {
        let (mut row, mut text, mut at) = (Row::default(), first.to_owned(), 0);
        loop {
            if self.padded {
                at = text.len() - text[at..].trim_start_matches(' ').len();
            }
            let opened = text[at..].strip_prefix('"').filter(|_| self.quotes);
            let (cell, end) = match opened.map(|inside| (inside, self.close(inside))) {
                Some((inside, Close::At(quote, end))) => {
                    row.has_pair = true;
                    (unquoted(&inside[..quote]), at + 1 + end)
                }
                Some((inside, Close::Later))
                    if let Some((cell, rest)) = self.read_on(inside, lines, &mut row)? =>
                {
                    (text, row.has_pair) = (rest, true);
                    (cell, 0)
                }
                // Few programs quote TSV, so there a cell such as `"Heroes" and others` is plain text.
                Some(_) if self.delimiter != '\t' => {
                    row.fault.get_or_insert(Fault::StrayQuote(row.cells.len() + 1));
                    row.has_loose_start = true;
                    row.note_quotes(self.plain(&text, at))
                }
                _ => row.note_quotes(self.plain(&text, at)),
            };
            if row.len <= ROW_LEN_MAX {
                row.cells.push(cell);
            }
            if end == text.len() {
                return Ok(row);
            }
            at = end + self.delimiter.len_utf8();
        }
    }

    /// For the lines after a row with a loose start: takes those that may be the rest of its cell, and returns the last one's
    /// number. They run to the last quote that could close it, short of a row of `width` whose quotes are its own.
    /// No such quote is in the lines after those, up to `searched`.
    pub fn take_rest(self, width: usize, lines: &mut Lines, searched: &mut u64) -> io::Result<Option<u64>> {
        let (mut last, mut undecided, mut len) = (None, Taken::default(), 0);
        while len <= SEARCH_LEN_MAX
            && let Some(line) = lines.next()?
        {
            let row = self.split(&line.text, lines)?;
            for line in std::iter::once(&line).chain(&row.later_lines) {
                undecided.push(line)?;
                len += line.text.len() + LINE_COST;
            }
            *searched = row.last_line.unwrap_or(line.number);
            let is_whole = row.cells.len() >= width && !row.has_loose_end;
            if row.len > ROW_LEN_MAX || !is_whole && (row.has_pair || row.has_loose_end) {
                (last, undecided, len) = (Some(*searched), Taken::default(), 0);
            } else if row.has_pair {
                break;
            }
        }
        lines.put_back_taken(undecided)?;
        Ok(last)
    }

    fn plain(self, row: &str, start: usize) -> (String, usize) {
        let end = row[start..].find(self.delimiter).map_or(row.len(), |len| start + len);
        let text = &row[start..end];
        (if self.padded { text.trim_end_matches(' ') } else { text }.to_owned(), end)
    }

    /// For text that begins inside a quoted cell.
    fn close(self, text: &str) -> Close {
        let mut at = 0;
        while let Some(quote) = text[at..].find('"').map(|len| at + len) {
            if text[quote + 1..].starts_with('"') {
                at = quote + 2;
                continue;
            }
            let rest = text[quote + 1..].trim_start_matches(|c| c == ' ' && c != self.delimiter);
            let is_closed = rest.is_empty() || rest.starts_with(self.delimiter);
            return if is_closed { Close::At(quote, text.len() - rest.len()) } else { Close::Never };
        }
        Close::Later
    }

    /// Follows a cell past its first line. Unless it is properly closed, `lines` is left where it was.
    fn read_on(self, start: &str, lines: &mut Lines, row: &mut Row) -> io::Result<Option<Closed>> {
        let (mut cell, mut taken, mut kept, mut len) =
            (start.to_owned(), Taken::default(), Vec::new(), row.len);
        let (mut flaw, mut opened_in) = (None, None);
        while let Some(line) = lines.next()? {
            let opened_in = *opened_in.get_or_insert(line.number - 1);
            taken.push(&line)?;
            len += line.text.len() + LINE_COST;
            if len > SEARCH_LEN_MAX {
                return Err(io::Error::other(format!(
                    "a quote in line {opened_in} is not closed; mend it, or pass --no-quotes if quotes are plain text"
                )));
            }
            flaw = flaw.or(line.flaw).or((len > ROW_LEN_MAX).then_some(Flaw::TooLong));
            let close = self.close(&line.text);
            if len <= ROW_LEN_MAX {
                cell.extend([
                    "\n",
                    if let Close::At(quote, _) = close { &line.text[..quote] } else { &line.text },
                ]);
                kept.push(line.clone());
            }
            match close {
                Close::Later => {}
                Close::Never => return lines.put_back_taken(taken).map(|()| None),
                Close::At(_, end) => {
                    row.later_lines.append(&mut kept);
                    (row.len, row.last_line) = (len, Some(line.number));
                    row.fault = row.fault.or(flaw.map(Fault::Flaw));
                    return Ok(Some((unquoted(&cell), line.text[end..].into())));
                }
            }
        }
        row.may_be_cut_off = true;
        lines.put_back_taken(taken).map(|()| None)
    }
}

enum Close {
    /// Where the closing quote is, and where the cell ends.
    At(usize, usize),
    Later,
    /// A lone quote comes in the middle of the cell.
    Never,
}

pub fn is_blank(cell: &str) -> bool {
    cell.trim().is_empty()
}

pub fn filled_len(cells: &[String]) -> usize {
    cells.iter().rposition(|cell| !is_blank(cell)).map_or(0, |last| last + 1)
}

fn unquoted(text: &str) -> String {
    text.replace("\"\"", "\"")
}
