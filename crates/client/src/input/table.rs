//! Records from the rows of CSV and TSV files.

use std::io;

use anyhow::{bail, ensure};
use serde::Serializer;

use super::cells::{DELIMITERS, Dialect};
use super::lines::{Line, Lines};
use super::{InputOptions, Pair, Parsed};

const TITLE_LINES_MAX: usize = 20;

pub struct Table {
    dialect: Dialect,
    /// Empty if the file has no header.
    names: Vec<String>,
    width: usize,
    key: usize,
    /// Without a value column, the value is the whole row.
    value: Option<usize>,
    /// Whether the other columns are left out on purpose.
    is_index: bool,
    /// The header's line number. Lines above it are a title.
    header_line: u64,
}

impl Table {
    /// Finds the header and the delimiter, and leaves `lines` where it was.
    pub fn survey(lines: &mut Lines, likely: char, options: &InputOptions) -> anyhow::Result<Table> {
        let mut seen = Vec::new();
        let table = loop {
            let line = if seen.len() <= TITLE_LINES_MAX { lines.next_filled()? } else { None };
            let Some(line) = line else { return Err(no_header(seen.first(), options)) };
            let table = match &line.text {
                Ok(text) if options.no_header => Some(Table::numbered(text, likely, options)?),
                Ok(text) => Table::headed(text, line.number, likely, options)?,
                Err(_) => None,
            };
            seen.push(line);
            if let Some(table) = table {
                break table;
            }
        };
        lines.put_back(seen);
        Ok(table)
    }

    fn headed(text: &str, line: u64, likely: char, options: &InputOptions) -> anyhow::Result<Option<Table>> {
        let mut readings = readings(text, likely, options).filter_map(|(dialect, cells)| {
            let names = header_names(&cells);
            let key = column(&names, options.key_field.as_deref().unwrap_or("key"))?;
            let value = match (&options.key_field, &options.value_field) {
                (Some(_), None) => None,
                (_, name) => Some(column(&names, name.as_deref().unwrap_or("value"))?),
            };
            let is_index = options.value_field.is_some();
            let padded = cells.len() > 1 && cells[1..].iter().all(|cell| cell.starts_with(' '));
            let dialect = Dialect { padded, ..dialect };
            Some(Table { dialect, width: names.len(), names, key, value, is_index, header_line: line })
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

    fn numbered(text: &str, likely: char, options: &InputOptions) -> anyhow::Result<Table> {
        let key = match options.key_field.as_deref().map(str::parse::<usize>) {
            None => None,
            Some(Ok(number @ 1..)) => Some(number - 1),
            Some(_) => bail!("with --no-header, --key-field is a column's number, from 1"),
        };
        let mut readings: Vec<_> = readings(text, likely, options).collect();
        if readings.iter().any(|(_, cells)| cells.len() > 1) {
            readings.retain(|(_, cells)| cells.len() > 1);
        }
        let is_tsv = readings.first().is_some_and(|(dialect, _)| dialect.delimiter == '\t');
        ensure!(
            is_tsv || readings.iter().filter(|(_, cells)| cells.len() > 1).count() <= 1,
            "the first line can be split in more than one way; pass --delimiter"
        );
        let Some((dialect, cells)) = readings.into_iter().next() else {
            bail!(
                "the first line has an unclosed quote; pass --no-quotes if quotes are plain text in this file"
            )
        };
        let width = cells.len();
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
            header_line: 0,
        })
    }

    pub fn parse(&self, number: u64, text: &str, lines: &mut Lines) -> io::Result<Parsed> {
        if number < self.header_line {
            return Ok(Parsed::Skipped(format!("it is above the header: {}", excerpt(text))));
        }
        Ok(match self.dialect.split(text, lines)? {
            Err(quote) => Parsed::Bad(quote.to_string()),
            Ok(cells) if number == self.header_line || cells.iter().all(|cell| is_blank(cell)) => {
                Parsed::Nothing
            }
            Ok(cells) if self.is_header(&cells) => Parsed::Skipped("it repeats the header".into()),
            Ok(cells) if is_totals(&cells) => self.record(cells).map_or_else(Parsed::Bad, Parsed::Totals),
            Ok(cells) => self.record(cells).into(),
        })
    }

    fn is_header(&self, cells: &[String]) -> bool {
        self.names.get(self.key).zip(cells.get(self.key)).is_some_and(|(name, cell)| name == cell.trim())
            && header_names(cells) == self.names
    }

    fn record(&self, mut cells: Vec<String>) -> Result<Pair, String> {
        let width = self.width;
        if cells.len() < width || !cells[width..].iter().all(|cell| is_blank(cell)) {
            let hint = if cells.len() > width { "; quote the cells that hold the delimiter" } else { "" };
            return Err(format!("it has {} cells, where the table has {width}{hint}", cells.len()));
        }
        cells.truncate(width);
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

/// Each way to split a line, the likeliest first.
fn readings(
    text: &str,
    likely: char,
    options: &InputOptions,
) -> impl Iterator<Item = (Dialect, Vec<String>)> {
    let others = DELIMITERS.into_iter().filter(move |&other| options.delimiter.is_none() && other != likely);
    std::iter::once(options.delimiter.unwrap_or(likely)).chain(others).filter_map(move |delimiter| {
        let dialect = Dialect { delimiter, quotes: !options.no_quotes, padded: false };
        Some((dialect, dialect.split_alone(text)?))
    })
}

fn header_names(cells: &[String]) -> Vec<String> {
    let width = cells.iter().rposition(|cell| !is_blank(cell)).map_or(0, |last| last + 1);
    cells[..width].iter().map(|cell| cell.trim().trim_matches('"').to_owned()).collect()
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

fn is_blank(cell: &str) -> bool {
    cell.trim().is_empty()
}

fn excerpt(text: &str) -> String {
    format!("{:?}", text.chars().take(120).collect::<String>())
}

fn no_header(first: Option<&Line>, options: &InputOptions) -> anyhow::Error {
    let first = match first {
        Some(Line { number, text: Ok(text) }) => format!("line {number} is {}", excerpt(text)),
        Some(Line { number, text: Err(why) }) => return anyhow::anyhow!("line {number}: {why}"),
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
