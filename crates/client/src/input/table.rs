//! Records from the rows of CSV and TSV files.

use std::io;

use anyhow::{bail, ensure};
use serde::Serializer;

use super::cells::{DELIMITERS, Dialect, Fault, Row, filled_len, is_blank};
use super::likeness::Likeness;
use super::lines::{Flaw, Line, Lines};
use super::pieces::Piece;
use super::{InputOptions, Pair, Parsed};

const TITLE_LINES_MAX: usize = 20;

pub struct Table {
    dialect: Dialect,
    /// Empty if the file has no header.
    names: Vec<String>,
    width: usize,
    /// With no header, how many more columns there are, which the first rows leave empty.
    spare: usize,
    key: usize,
    /// Without a value column, the value is the whole row.
    value: Option<usize>,
    /// Whether the other columns are left out on purpose.
    is_index: bool,
    /// The number of the header's line, or else of the first row's. Lines above it are a title.
    first_line: u64,
    /// No quote before this line can close a cell that was left open.
    searched: u64,
    /// How many cells its rows have, with their empty ones at the end: the most in its top, until a whole row has fewer.
    padded_width: usize,
    above: Option<Piece>,
    likeness: Likeness,
    /// Whether no row that fits is to be doubted.
    is_trusted: bool,
    /// Whether a sound row has had a cell that needed its quotes. A program that writes those leaves no stray ones.
    has_shown_quoting: bool,
    /// The next row. Of its lines, only the first is still to be read.
    ahead: Option<Row>,
}

impl Table {
    /// Finds the header and the delimiter, and leaves `lines` where it was.
    pub fn survey(lines: &mut Lines, likely: char, options: &InputOptions) -> anyhow::Result<Table> {
        match Table::find(lines, likely, options)? {
            Some(table) => Ok(table),
            None => Err(no_header(lines.next_filled()?.as_ref(), options)),
        }
    }

    /// The same for a file that may be no table.
    pub fn find(lines: &mut Lines, likely: char, options: &InputOptions) -> anyhow::Result<Option<Table>> {
        let (mut seen, mut table) = (Vec::new(), None);
        while table.is_none()
            && seen.len() <= TITLE_LINES_MAX
            && let Some(line) = lines.next_filled()?
        {
            let readings = readings(&line.text, lines, likely, options)?;
            table = match line.flaw {
                _ if options.no_header => Some(Table::numbered(&line, readings, options)?),
                None => Table::headed(readings, line.number, options)?,
                Some(_) => None,
            };
            seen.push(line);
        }
        if options.no_header
            && options.delimiter.is_none()
            && let Some(table) =
                table.as_ref().filter(|table| table.width == 1 || table.is_padded_cell(&seen[0]))
            && let Some(second) = lines.next_filled()?
        {
            let readings = readings(&second.text, lines, likely, options)?;
            let is_pair = |(dialect, row): &(Dialect, Row)| {
                dialect.delimiter == table.dialect.delimiter && filled_len(&row.cells) == 2
            };
            ensure!(
                table.width > 1 && table.is_padded_cell(&second)
                    || table.width == 2 && readings.iter().any(is_pair)
                    || readings.iter().all(|(_, row)| row.fault.is_some() || row.cells.len() == 1),
                "the first line has one cell, and line {} may have more; remove any title, or pass --delimiter",
                second.number
            );
            seen.push(second);
        }
        if let Some(table) = table.as_ref().filter(|_| !options.no_header && !options.trust_rows) {
            table.refuse_rivals(lines, &mut seen, likely, options)?;
        }
        lines.put_back(seen);
        if let Some(table) = &mut table {
            table.measure_top(lines)?;
        }
        Ok(table)
    }

    /// A title may name the key's column too, and a row may have that name in a cell. Nothing tells which it is.
    fn refuse_rivals(
        &self,
        lines: &mut Lines,
        seen: &mut Vec<Line>,
        likely: char,
        options: &InputOptions,
    ) -> anyhow::Result<()> {
        let (mut row_end, mut likeness) = (0, Likeness::default());
        let lines = &mut copy_of_top(lines, seen)?;
        while let Some(line) = lines.next()? {
            if line.number > row_end {
                let Ok(row) = self.dialect.peek(&line.text, lines) else { break };
                row_end = if row.may_be_cut_off { u64::MAX } else { row.last_line.unwrap_or(line.number) };
                let next = lines.next_filled()?;
                let below = next.as_ref().and_then(|next| self.dialect.peek(&next.text, lines).ok());
                lines.put_back(Vec::from_iter(next));
                let is_numbered = self.fits(&row.cells)
                    && likeness.is_numbered_alike(&row.cells[self.key])
                    && !self.is_other_header(&row.cells);
                if is_numbered || self.is_namesake(&likeness, &row.cells, below.as_ref()) {
                    continue;
                } else if self.fits(&row.cells) && filled_len(&row.cells) > 1 {
                    likeness.note(&row.cells, self.key);
                }
                let is_rival = |(_, row): &(Dialect, Row)| {
                    let names = header_names(&row.cells);
                    row.fault.is_none() && names != self.names && columns(&names, options).is_some()
                };
                let readings = readings(&line.text, lines, likely, options).unwrap_or_default();
                ensure!(
                    !readings.iter().any(is_rival),
                    "lines {} and {} could each be the header, as both name the column {:?}; remove the one that is a title, \
                     or pass --trust-rows if the first is the header",
                    self.first_line,
                    line.number,
                    self.names[self.key]
                );
            }
        }
        Ok(())
    }

    /// A header need not have the empty columns that its rows end in, and the first row may be the cut one.
    fn measure_top(&mut self, lines: &mut Lines) -> io::Result<()> {
        let (mut seen, mut filled) = (Vec::new(), self.key + 1);
        let mut top = copy_of_top(lines, &mut seen)?;
        while let Some(line) = top.next()? {
            let cells = self.dialect.split(&line.text, &mut top)?.cells;
            filled = filled.max(filled_len(&cells));
            if line.number > self.first_line && self.fits(&cells) && filled_len(&cells) > 0 {
                self.padded_width = self.padded_width.max(cells.len());
            }
        }
        lines.put_back(seen);
        if self.names.is_empty() && self.value.is_none() {
            self.spare = self.width.saturating_sub(filled);
            self.width -= self.spare;
        }
        Ok(())
    }

    fn headed(
        readings: Vec<(Dialect, Row)>,
        line: u64,
        options: &InputOptions,
    ) -> anyhow::Result<Option<Table>> {
        let sound = readings.into_iter().filter(|(_, row)| row.fault.is_none());
        let mut readings = sound.filter_map(|(dialect, Row { cells, .. })| {
            let names = header_names(&cells);
            let (key, value) = columns(&names, options)?;
            let is_index = options.value_field.is_some();
            let padded = names.len() > 1 && cells[1..names.len()].iter().all(|cell| cell.starts_with(' '));
            let dialect = Dialect { padded, ..dialect };
            Some(Table {
                dialect,
                width: names.len(),
                names,
                key,
                value,
                is_index,
                first_line: line,
                spare: 0,
                searched: 0,
                padded_width: cells.len(),
                above: None,
                likeness: Likeness::default(),
                is_trusted: options.trust_rows,
                has_shown_quoting: false,
                ahead: None,
            })
        });
        let Some(table) = readings.next() else { return Ok(None) };
        let named: Vec<&String> = table.names.iter().filter(|name| !name.is_empty()).collect();
        if let Some(at) = (1..named.len()).find(|&at| named[..at].contains(&named[at])) {
            bail!("line {line}: two columns are named {:?}; rename one", named[at]);
        }
        ensure!(
            table.value.is_none() || table.is_index || named.len() == 2,
            "line {line}: the columns besides key and value would be lost; pass --key-field key to store whole rows"
        );
        Ok(Some(table))
    }

    fn numbered(
        first: &Line,
        readings: Vec<(Dialect, Row)>,
        options: &InputOptions,
    ) -> anyhow::Result<Table> {
        let key = match options.key_field.as_deref().map(str::parse::<usize>) {
            None => None,
            Some(Ok(number @ 1..)) => Some(number - 1),
            Some(_) => bail!("with --no-header, --key-field is a column's number, from 1"),
        };
        let (stray, sound): (Vec<_>, Vec<_>) =
            readings.into_iter().partition(|(_, row)| matches!(row.fault, Some(Fault::StrayQuote(_))));
        let mut readings: Vec<_> = sound.into_iter().map(|(dialect, row)| (dialect, row.cells)).collect();
        if readings.iter().any(|(_, cells)| cells.len() > 1) {
            readings.retain(|(_, cells)| cells.len() > 1);
        }
        let is_tsv = readings.first().is_some_and(|(dialect, _)| dialect.delimiter == '\t');
        ensure!(
            is_tsv || readings.iter().filter(|(_, cells)| cells.len() > 1).count() <= 1,
            "the first line can be split in more than one way; pass --delimiter"
        );
        // A stray quote must not hand the file to a delimiter that it doesn't use.
        let is_rival = |row: &Row, chosen: &[String]| match row.fault {
            _ if chosen.len() == 1 => row.cells.len() > 1,
            Some(Fault::StrayQuote(cell)) => !is_tsv && cell > 1,
            _ => false,
        };
        let chosen = readings
            .into_iter()
            .next()
            .filter(|(_, cells)| !stray.iter().any(|(_, row)| is_rival(row, cells)));
        let Some((dialect, cells)) = chosen else {
            bail!(
                "line {} has a stray quote, or may be split in another way; mend it, or pass --no-quotes or --delimiter",
                first.number
            )
        };
        let width = if key.is_some() { cells.len() } else { filled_len(&cells).max(2).min(cells.len()) };
        match key {
            Some(key) => ensure!(key < width, "there is no column {}: the first line has {width}", key + 1),
            None => ensure!(
                width == 2,
                "the first line has {width} cells, not a key and a value; pass --key-field"
            ),
        }
        let value = match options.value_field.as_deref().map(str::parse::<usize>) {
            None => key.is_none().then_some(1),
            Some(Ok(number)) if (1..=width).contains(&number) => Some(number - 1),
            Some(_) => bail!("with --no-header, --value-field is a column's number, from 1 to {width}"),
        };
        let is_index = options.value_field.is_some();
        Ok(Table {
            dialect,
            names: Vec::new(),
            width,
            key: key.unwrap_or(0),
            value,
            is_index,
            first_line: first.number,
            spare: 0,
            searched: 0,
            padded_width: cells.len(),
            above: None,
            likeness: Likeness::default(),
            is_trusted: options.trust_rows,
            has_shown_quoting: false,
            ahead: None,
        })
    }

    pub fn parse(&mut self, line: &Line, lines: &mut Lines) -> io::Result<Parsed> {
        if line.number < self.first_line {
            return Ok(match line.flaw {
                Some(flaw) => Parsed::Bad(flaw.to_string()),
                None => Parsed::Skipped(format!("it is above the header: {}", excerpt(&line.text))),
            });
        }
        let row = self.ahead.take().map_or_else(|| self.take_row(line, lines), Ok)?;
        let is_wary = !self.is_trusted;
        let may_be_rows = is_wary && !self.has_shown_quoting && self.may_be_rows(line, &row);
        let may_be_title = is_wary && row.last_line.is_none() && self.may_be_title(line, lines)?;
        let other_piece = if is_wary { self.other_piece(line, &row, lines)? } else { None };
        self.has_shown_quoting = self.has_shown_quoting || !may_be_rows && self.shows_quoting(&row);
        let Row { cells, fault, last_line, .. } = row;
        let parsed = match line.flaw.map(Fault::Flaw).or(fault) {
            Some(fault) => Parsed::Bad(fault.to_string()),
            // Few programs quote TSV, and few keys have line breaks.
            None if may_be_rows && (self.dialect.delimiter == '\t' || cells.get(self.key).is_some_and(|key| key.contains('\n'))) => Parsed::Bad(
                "a pair of quotes makes one cell of what look like rows; mend them, or pass --no-quotes if quotes \
                 are plain text in this file, or --trust-rows if it is one row"
                    .into(),
            ),
            None if line.number == self.first_line && !self.names.is_empty() || cells.iter().all(|cell| is_blank(cell)) => Parsed::Nothing,
            None if self.is_header(&cells) => Parsed::Skipped("it repeats the header".into()),
            None if is_wary && self.is_other_header(&cells) && !self.is_namesake(&self.likeness, &cells, self.ahead.as_ref()) => {
                return Err(io::Error::other(format!(
                    "line {} is a header with other columns, or in another order; give each table a file of its own. \
                     If it is a row, pass --trust-rows",
                    line.number
                )));
            }
            None if let Some(other) = other_piece.filter(|_| self.fits(&cells)) => Parsed::Bad(format!(
                "it may be one row with line {other}, as their cells don't match the table's; mend or remove that line, or \
                 quote the cell that has the line break. If this row is whole, pass --trust-rows"
            )),
            None if may_be_title => {
                Parsed::Bad("it fills one cell, above a repeat of the header, so it may be a title; if it is a row, pass --trust-rows".into())
            }
            None if self.names.is_empty() && line.number == self.first_line && self.is_padded_cell(line) => {
                self.record(cells).map_or_else(Parsed::Bad, Parsed::Title)
            }
            None if is_totals(&cells) => self.record(cells).map_or_else(Parsed::Bad, Parsed::Totals),
            None => self.record(cells).into(),
        };
        Ok(match (parsed, last_line) {
            (Parsed::Bad(why), Some(last)) => {
                Parsed::Bad(format!("{why}. The row ends in line {last}, and all of it is left out"))
            }
            (Parsed::Records(mut pairs), Some(last)) if may_be_rows => {
                Parsed::Spanning(pairs.remove(0), last)
            }
            (Parsed::Totals(pair), Some(last)) if may_be_rows => Parsed::Spanning(pair, last),
            (parsed, _) => parsed,
        })
    }

    /// Whether a sound row of several lines reads as well as whole rows with two stray quotes.
    fn may_be_rows(&self, first: &Line, row: &Row) -> bool {
        let (delimiter, Some(last)) = (self.dialect.delimiter, row.later_lines.last()) else { return false };
        // A spreadsheet ends its rows otherwise than the lines inside a cell, and doubles the quotes there.
        let has_doubled_quotes = |cell: &String| {
            cell.contains('\n')
                && cell.split([delimiter, '\n']).any(|text| text.len() > 1 && text.contains('"'))
        };
        let is_quoted_alone = |cell: &String| cell.contains(delimiter) && !cell.contains('\n');
        let shows_a_writer = |cell| has_doubled_quotes(cell) || is_quoted_alone(cell);
        if last.has_return && !first.has_return || row.cells.iter().any(shows_a_writer) {
            return false;
        }
        // As one row, its empty columns at the end are there once.
        let widths = [self.width, row.cells.len()];
        let is_row = |line: &&Line| widths.contains(&line.text.split(delimiter).count());
        let lines = || std::iter::once(first).chain(&row.later_lines).filter(|line| !is_blank(&line.text));
        let holds_delimiter = |cell: &String| cell.contains('\n') && cell.contains(delimiter);
        (self.width == 1 || row.cells.iter().any(holds_delimiter))
            && (delimiter == '\t' || is_row(&first))
            && 2 * lines().filter(is_row).count() > lines().count()
    }

    /// In TSV, a pair of stray quotes may do the same, and few programs quote it.
    fn shows_quoting(&self, row: &Row) -> bool {
        let delimiter = self.dialect.delimiter;
        delimiter != '\t'
            && row.fault.is_none()
            && self.fits(&row.cells)
            && row.cells.iter().any(|cell| cell.contains([delimiter, '\n']))
    }

    /// As a spreadsheet saves a title.
    fn is_padded_cell(&self, line: &Line) -> bool {
        let split = || self.dialect.split(&line.text, &mut Lines::new(io::empty()));
        line.text.ends_with(self.dialect.delimiter)
            && split().is_ok_and(|row| row.fault.is_none() && filled_len(&row.cells) <= 1)
    }

    /// With all the lines that a stray quote of its may take in.
    fn take_row(&mut self, first: &Line, lines: &mut Lines) -> io::Result<Row> {
        let mut row = self.dialect.split(&first.text, lines)?;
        if row.has_loose_start && row.may_be_cut_off {
            while let Some(line) = lines.next_filled()? {
                row.last_line = Some(line.number);
            }
        } else if row.has_loose_start && row.last_line.unwrap_or(first.number) >= self.searched {
            row.last_line = self.dialect.take_rest(self.width, lines, &mut self.searched)?.or(row.last_line);
        }
        Ok(row)
    }

    /// The line of a neighbour with which it may be one row.
    fn other_piece(&mut self, first: &Line, row: &Row, lines: &mut Lines) -> io::Result<Option<u64>> {
        let (piece, width) = (self.piece(first, row), self.width);
        let (above, below) = (std::mem::replace(&mut self.above, piece), self.piece_below(lines)?);
        let Some(piece) = piece else { return Ok(None) };
        let below = below.filter(|below| piece.may_go_on_in(*below, width));
        let other = below.or(above.filter(|above| above.may_go_on_in(piece, width)));
        if other.is_none() && self.fits(&row.cells) {
            self.padded_width = self.padded_width.min(row.cells.len());
        }
        Ok(other.map(|other| other.line))
    }

    fn piece_below(&mut self, lines: &mut Lines) -> io::Result<Option<Piece>> {
        let line = loop {
            let Some(mut line) = lines.next_filled()? else { return Ok(None) };
            if !(line.strip_byte_order_marks() && is_blank(&line.text)) {
                break line;
            }
            lines.pass_over_blank();
        };
        let row = self.take_row(&line, lines)?;
        let piece = self.piece(&line, &row);
        self.ahead = Some(row);
        lines.put_back(vec![line]);
        Ok(piece)
    }

    /// The cells of a row that is too long are not counted.
    fn piece(&self, first: &Line, row: &Row) -> Option<Piece> {
        let is_too_long =
            matches!(first.flaw.map(Fault::Flaw).or(row.fault), Some(Fault::Flaw(Flaw::TooLong)));
        let is_empty = row.fault.is_none() && filled_len(&row.cells) == 0;
        let is_misfit = !self.fits(&row.cells) || row.cells.len() < self.padded_width;
        (!is_too_long && !is_empty && !self.is_header(&row.cells))
            .then(|| Piece::new(first.number, &row.cells, self.dialect, is_misfit))
    }

    fn fits(&self, cells: &[String]) -> bool {
        cells.len() >= self.width && filled_len(cells) <= self.width + self.spare
    }

    fn may_be_title(&self, line: &Line, lines: &mut Lines) -> io::Result<bool> {
        if self.names.len() < 2 || !self.is_padded_cell(line) {
            return Ok(false);
        }
        let mut below = Vec::new();
        while below.len() < TITLE_LINES_MAX
            && below.last().is_none_or(|last| self.is_padded_cell(last))
            && let Some(next) = lines.next()?
        {
            below.push(next);
        }
        let next = below.last().map(|last| self.dialect.split(&last.text, &mut Lines::new(io::empty())));
        lines.put_back(below);
        Ok(next.transpose()?.is_some_and(|row| self.is_header(&row.cells)))
    }

    fn is_header(&self, cells: &[String]) -> bool {
        self.names.get(self.key).zip(cells.get(self.key)).is_some_and(|(name, cell)| name == cell.trim())
            && header_names(cells) == self.names
    }

    /// The key's name in another column may be a row's cell, such as the language `id`.
    fn is_other_header(&self, cells: &[String]) -> bool {
        let place = |name: &String| {
            cells.iter().position(|cell| name.eq_ignore_ascii_case(cell.trim().trim_matches('"')))
        };
        let Some(key) = self.names.get(self.key).and_then(place) else { return false };
        let shares_more =
            self.names.iter().filter(|name| !name.is_empty()).filter_map(place).any(|at| at != key);
        let has_only_words = cells[..filled_len(cells)].iter().all(|cell| cell.contains(char::is_alphabetic))
            && !cells.get(self.key).is_some_and(|cell| cell.contains(char::is_numeric));
        shares_more || (key == self.key || has_only_words) && (self.value.is_none() || self.is_index)
    }

    /// Whether it is a row like those above, of which only the key is one of the header's names.
    fn is_namesake(&self, above: &Likeness, cells: &[String], below: Option<&Row>) -> bool {
        let is_name = |cell: &String| {
            !is_blank(cell) && self.names.iter().any(|name| name.eq_ignore_ascii_case(cell.trim()))
        };
        let next_key = below.and_then(|row| row.cells.get(self.key)).map(String::as_str);
        cells.iter().enumerate().all(|(at, cell)| is_name(cell) == (at == self.key))
            && self.fits(cells)
            && above.is_of_a_row(cells, &self.names, self.key, next_key)
    }

    fn record(&mut self, mut cells: Vec<String>) -> Result<Pair, String> {
        let width = filled_len(&cells).clamp(self.width, self.width + self.spare);
        if cells.len() < width || !cells[width..].iter().all(|cell| is_blank(cell)) {
            let hint = if cells.len() > width { "; quote the cells that hold the delimiter" } else { "" };
            return Err(format!("it has {} cells, where the table has {width}{hint}", cells.len()));
        }
        cells.truncate(width);
        self.likeness.note(&cells, self.key);
        let value = match self.value {
            Some(value) if self.is_index => cells[value].clone().into_bytes(),
            Some(value) => {
                if cells.iter().enumerate().any(|(at, cell)| at != self.key && at != value && !is_blank(cell))
                {
                    return Err("it has text in a column with no name".into());
                }
                std::mem::take(&mut cells[value]).into_bytes()
            }
            None => self.whole_row(&cells).map_err(|error| error.to_string())?,
        };
        Ok(Pair { key: cells.swap_remove(self.key).into_bytes(), value })
    }

    /// A JSON object in the header's order, or an array if there is no header.
    fn whole_row(&self, cells: &[String]) -> serde_json::Result<Vec<u8>> {
        if self.names.is_empty() {
            return serde_json::to_vec(cells);
        }
        let fields =
            self.names.iter().zip(cells).enumerate().filter_map(|(at, (name, cell))| match name.as_str() {
                "" => (!is_blank(cell)).then(|| (format!("column {}", at + 1), cell)),
                name => Some((name.to_owned(), cell)),
            });
        let mut serializer = serde_json::Serializer::new(Vec::new());
        serializer.collect_map(fields)?;
        Ok(serializer.into_inner())
    }
}

/// Each way to split the row that starts with `text`, the likeliest first.
fn readings(
    text: &str,
    lines: &mut Lines,
    likely: char,
    options: &InputOptions,
) -> io::Result<Vec<(Dialect, Row)>> {
    let others = DELIMITERS.into_iter().filter(|&other| options.delimiter.is_none() && other != likely);
    let read = |delimiter| {
        let dialect = Dialect { delimiter, quotes: !options.no_quotes, padded: false };
        Ok((dialect, dialect.peek(text, lines)?))
    };
    std::iter::once(options.delimiter.unwrap_or(likely)).chain(others).map(read).collect()
}

/// Reads on until `seen` has the file's top, and returns a copy of the new lines. No row that is tried there reads further.
fn copy_of_top(lines: &mut Lines, seen: &mut Vec<Line>) -> io::Result<Lines> {
    let (known, mut copy) = (seen.len(), Lines::new(io::empty()));
    while seen.len() <= TITLE_LINES_MAX
        && let Some(line) = lines.next()?
    {
        seen.push(line);
    }
    copy.put_back(seen[known..].to_vec());
    Ok(copy)
}

fn header_names(cells: &[String]) -> Vec<String> {
    cells[..filled_len(cells)].iter().map(|cell| cell.trim().trim_matches('"').to_owned()).collect()
}

/// The key's column and the value's, if these names have them.
fn columns(names: &[String], options: &InputOptions) -> Option<(usize, Option<usize>)> {
    let key = column(names, options.key_field.as_deref().unwrap_or("key"))?;
    let value = match (&options.key_field, &options.value_field) {
        (Some(_), None) => None,
        (_, name) => Some(column(names, name.as_deref().unwrap_or("value"))?),
    };
    Some((key, value))
}

fn column(names: &[String], wanted: &str) -> Option<usize> {
    let position = |fold: fn(&str) -> String| names.iter().position(|name| fold(name) == fold(wanted));
    position(str::to_owned).or_else(|| position(str::to_lowercase))
}

/// A label such as `Grand Total`, and otherwise only figures and gaps.
fn is_totals(cells: &[String]) -> bool {
    const LABELS: [&str; 14] = [
        "total",
        "totals",
        "subtotal",
        "sum",
        "totale",
        "totaal",
        "totalt",
        "summe",
        "summa",
        "gesamt",
        "ergebnis",
        "gesamtergebnis",
        "итого",
        "合計",
    ];
    let mut worded = cells.iter().filter(|cell| cell.contains(char::is_alphabetic));
    let (Some(label), None) = (worded.next(), worded.next()) else { return false };
    let label = label.to_lowercase();
    let words: Vec<_> = label.trim_end_matches([':', ' ']).split_whitespace().collect();
    cells.len() > 1 && words.len() <= 2 && words.iter().any(|word| LABELS.contains(word))
}

fn excerpt(text: &str) -> String {
    format!("{:?}", text.chars().take(120).collect::<String>())
}

fn no_header(first: Option<&Line>, options: &InputOptions) -> anyhow::Error {
    let first = match first {
        Some(Line { number, text, flaw: None, .. }) => format!("line {number} is {}", excerpt(text)),
        Some(Line { number, flaw: Some(why), .. }) => return anyhow::anyhow!("line {number}: {why}"),
        None => "the file is empty".into(),
    };
    match &options.key_field {
        Some(key) if let Some(value) = &options.value_field => {
            anyhow::anyhow!("no header names the columns {key:?} and {value:?} ({first})")
        }
        Some(field) => anyhow::anyhow!(
            "no header names a column {field:?} ({first}); check --key-field, or pass --no-header and a column's number"
        ),
        None => anyhow::anyhow!(
            "no header names the columns key and value ({first}); pass --key-field NAME to store whole rows, or --no-header"
        ),
    }
}
