//! Reads records from JSON Lines, CSV and TSV, plain or compressed, in bounded memory.

mod cells;
mod decoding;
mod dump;
mod foreign;
mod json;
mod likeness;
mod lines;
mod pieces;
mod table;
#[cfg(test)]
mod tests;

use std::io::{self, BufReader, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use encoding_rs::Encoding;
use ringkeep_core::{KEY_LEN_MAX, VALUE_LEN_MAX, is_reserved};
use ringkeep_json::FeedPlace;

use crate::backup::Seen;
use crate::compression::{EXTENSIONS, WINDOW_MAX, unpacked};
use decoding::Decoded;
pub use lines::LINE_LEN_MAX;
use lines::Lines;
use table::Table;

#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct InputOptions {
    /// Store each whole record under this field or column; `a.b` names a nested JSON field, and `a.0` an array's
    /// first item. An array gives a key for each item
    #[arg(long, value_name = "NAME")]
    pub key_field: Option<String>,
    /// Put this before every key, as in `isbn/`
    #[arg(long, value_name = "TEXT")]
    pub key_prefix: Option<String>,
    /// Store only this field or column, as for an index from ISBN to record
    #[arg(long, value_name = "NAME", requires = "key_field")]
    pub value_field: Option<String>,
    /// Skip the records that lack the key field, rather than call them bad
    #[arg(long, requires = "key_field")]
    pub skip_keyless: bool,
    /// The values are of no interest, and a file with no --key-field may be a plain list.
    #[arg(skip)]
    pub wants_keys: bool,
    /// The file's format [default: by its name, or else by its first line]
    #[arg(long)]
    pub format: Option<Format>,
    /// The character between cells, or `tab` [default: the comma, semicolon, tab or bar of the header]
    #[arg(long, value_name = "CHAR", value_parser = delimiter)]
    pub delimiter: Option<char>,
    /// The first row is a record, and --key-field is a column's number, from 1
    #[arg(long)]
    pub no_header: bool,
    /// Quotes in CSV and TSV are plain text
    #[arg(long)]
    pub no_quotes: bool,
    /// The table is valid: take each row as its quotes and cells have it, and look for no stray quotes, line breaks,
    /// titles or later headers in it
    #[arg(long)]
    pub trust_rows: bool,
    /// The file's encoding, such as windows-1252 [default: UTF-8, or UTF-16 after a byte-order mark]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    pub encoding: Option<&'static Encoding>,
}

impl InputOptions {
    pub fn may_read_an_export(&self) -> bool {
        self.key_field.is_none() && !self.no_header && self.format.is_none_or(|it| it == Format::Jsonl)
    }

    /// Checkpoints hold this, so the options of 0.4.1 keep their text.
    pub fn text(&self) -> String {
        format!("{self:?}").replace(", trust_rows: false", "")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    #[value(alias = "json", alias = "ndjson")]
    Jsonl,
    Csv,
    Tsv,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Parsed {
    /// One for each of the line's keys.
    Records(Vec<Pair>),
    /// A row that reads as the sum of others. It may be a record all the same.
    Totals(Pair),
    /// A first row that fills one cell, as a title does, and as a record with an empty value does too.
    Title(Pair),
    /// A row of CSV whose quoted cell runs to this line, over lines that might be rows themselves.
    Spanning(Pair, u64),
    Deletion(Vec<u8>),
    /// A line of a file of changes, or of an undo file. With no value, it deletes.
    Change {
        key: Vec<u8>,
        value: Option<Vec<u8>>,
        seen: Option<Seen>,
        place: Option<FeedPlace>,
        is_addition: bool,
    },
    /// A record or a change whose value is a set.
    OfSet(Box<Parsed>),
    /// A sound record with no key, such as an edition with no ISBN.
    Keyless(String),
    /// A line that should have been a record, and why it is not.
    Bad(String),
    /// A line that is no record, such as a title, and why.
    Skipped(String),
    /// The header, or a row of empty cells.
    Nothing,
}

impl From<Result<Pair, String>> for Parsed {
    fn from(result: Result<Pair, String>) -> Parsed {
        result.map_or_else(Parsed::Bad, |pair| Parsed::Records(vec![pair]))
    }
}

enum Layout {
    Json,
    Keys,
    Dump(cells::Dialect),
    Table(Box<Table>),
}

pub struct Reader {
    lines: Lines,
    layout: Layout,
    options: InputOptions,
}

impl Reader {
    pub fn new(
        source: impl Read + Send + 'static,
        name: &Path,
        options: &InputOptions,
    ) -> anyhow::Result<Reader> {
        Reader::of_unpacked(unpacked(source, WINDOW_MAX)?, name, options)
    }

    pub(crate) fn of_unpacked(
        source: Box<dyn Read + Send>,
        name: &Path,
        options: &InputOptions,
    ) -> anyhow::Result<Reader> {
        let source = foreign::refuse(source)?;
        let encoding = options.encoding.unwrap_or(encoding_rs::UTF_8);
        let text = Decoded::new(BufReader::with_capacity(1 << 16, source), encoding);
        let mut lines = Lines::new(BufReader::with_capacity(1 << 16, text));
        let layout = layout(&mut lines, options.format.or_else(|| format_of(name)), options)?;
        Ok(Reader { lines, layout, options: options.clone() })
    }

    /// The next line that is not blank, and its number.
    pub fn next_line(&mut self) -> anyhow::Result<Option<(u64, Parsed)>> {
        self.parse_next().with_context(|| format!("the input can't be read past line {}", self.lines.count()))
    }

    /// Whether the latest line could be the start of a longer one. JSON shows its own end.
    pub fn may_be_cut_short(&mut self) -> bool {
        !matches!(self.layout, Layout::Json) && self.lines.took_unended()
    }

    /// Blank ones count.
    pub fn has_had_a_line(&self) -> bool {
        self.lines.count() > 0
    }

    /// At the input's end: why it is no whole export, if it has the marks of one.
    pub fn export_fault(&self) -> Option<String> {
        self.lines.marks.fault().filter(|_| matches!(self.layout, Layout::Json))
    }

    pub fn has_sums(&self) -> bool {
        self.lines.marks.have_sums()
    }

    fn parse_next(&mut self) -> io::Result<Option<(u64, Parsed)>> {
        let Some(mut line) = self.lines.next_filled()? else { return Ok(None) };
        let had_marks = line.strip_byte_order_marks();
        let (number, text, options) = (line.number, line.text.as_str(), &self.options);
        let parsed = match (line.flaw, &mut self.layout, options.key_field.as_deref()) {
            (_, Layout::Table(table), _) => Ok(table.parse(&line, &mut self.lines)?),
            (Some(flaw), ..) => Err(flaw.to_string()),
            (_, Layout::Keys, _) if had_marks => {
                Err("it starts with a byte-order mark, which may or may not be part of the key; name the key in JSON".into())
            }
            (_, Layout::Keys, _) => Ok(Parsed::Deletion(text.into())),
            (_, Layout::Json, None) => json::key_and_value(text, options.wants_keys),
            (_, Layout::Json, Some(field)) => json::whole(text, field, options.value_field.as_deref()),
            (_, Layout::Dump(dialect), _) => dump::record(*dialect, text, options),
        };
        Ok(Some((number, parsed.and_then(|parsed| self.finish(parsed)).unwrap_or_else(Parsed::Bad))))
    }

    /// Adds the prefix, and holds the line to the ring's limits.
    fn finish(&self, mut parsed: Parsed) -> Result<Parsed, String> {
        if let Parsed::OfSet(inner) = parsed {
            return Ok(Parsed::OfSet(self.finish(*inner)?.into()));
        }
        // A dump mixes kinds of record, and most fields are optional.
        let may_skip = self.options.skip_keyless || matches!(self.layout, Layout::Dump(_));
        let finish_key = |key: &mut Vec<u8>| {
            key.splice(..0, self.options.key_prefix.iter().flat_map(|prefix| prefix.bytes()));
            match key.len() {
                ..=KEY_LEN_MAX => Ok(()),
                len => Err(format!("its key has {len} bytes, and the limit is {KEY_LEN_MAX}")),
            }
        };
        let empty = || String::from("its key is empty");
        let rings_own =
            || Ok(Parsed::Skipped("it is a ring's own record, which release 0.3.0 exported".into()));
        match &mut parsed {
            Parsed::Records(pairs) if matches!(&pairs[..], [only] if is_reserved(&only.key)) => {
                return rings_own();
            }
            Parsed::Change { key, .. } if is_reserved(key) => return rings_own(),
            Parsed::Keyless(why) if !may_skip => {
                return Err(format!("{why}; --skip-keyless passes over such lines"));
            }
            Parsed::Deletion(key) | Parsed::Change { key, .. } if key.is_empty() => return Err(empty()),
            Parsed::Change { key, value, .. } => {
                finish_key(key)?;
                value.as_deref().map_or(Ok(()), check_value)?;
            }
            Parsed::Deletion(key) => finish_key(key)?,
            Parsed::Totals(pair) if pair.key.is_empty() => {
                return Ok(Parsed::Skipped("it looks like a row of totals, and has no key".into()));
            }
            Parsed::Spanning(pair, _) | Parsed::Title(pair) if pair.key.is_empty() => return Err(empty()),
            Parsed::Totals(Pair { key, value })
            | Parsed::Title(Pair { key, value })
            | Parsed::Spanning(Pair { key, value }, _) => finish_key(key).and(check_value(value))?,
            Parsed::Records(pairs) => {
                pairs.retain(|pair| !pair.key.is_empty());
                if pairs.is_empty() {
                    return if may_skip { Ok(Parsed::Keyless(empty())) } else { Err(empty()) };
                }
                for Pair { key, value } in pairs {
                    finish_key(key)?;
                    check_value(value)?;
                }
            }
            _ => {}
        }
        Ok(parsed)
    }
}

fn check_value(value: &[u8]) -> Result<(), String> {
    match value.len() {
        ..=VALUE_LEN_MAX => Ok(()),
        len => Err(format!("its value has {len} bytes, and the limit is {VALUE_LEN_MAX}")),
    }
}

fn format_of(name: &Path) -> Option<Format> {
    let name = name.to_string_lossy().to_lowercase();
    let (_, extension) =
        EXTENSIONS.iter().find_map(|it| name.strip_suffix(it)).unwrap_or(&name).rsplit_once('.')?;
    clap::ValueEnum::from_str(extension, true).ok()
}

fn layout(lines: &mut Lines, format: Option<Format>, options: &InputOptions) -> anyhow::Result<Layout> {
    let Some(first) = lines.next_filled()? else { return Ok(Layout::Json) };
    ensure!(
        !first.text.contains('\0'),
        "its first line has NUL bytes. If it is a tar archive, unpack it; if it is UTF-16, pass --encoding utf-16le or utf-16be"
    );
    let text = first.text.trim_start();
    let dump = dump::recognise(text);
    let is_array = text.starts_with('[');
    let is_table =
        options.key_field.is_some() || options.no_header || options.delimiter.is_some() || options.no_quotes;
    let may_be_list = options.wants_keys && !is_table && format.is_none() && !text.starts_with('{');
    let format = format.unwrap_or(match text {
        _ if text.starts_with(['{', '[']) => Format::Jsonl,
        _ if text.contains('\t') => Format::Tsv,
        _ => Format::Csv,
    });
    lines.put_back(vec![first]);
    if let Some(dialect) = dump {
        return Ok(Layout::Dump(dialect));
    }
    Ok(match format {
        // What `import` takes for a table is one here too.
        _ if may_be_list => {
            let likely = if format == Format::Tsv { '\t' } else { ',' };
            Table::find(lines, likely, options)?.map(Box::new).map_or(Layout::Keys, Layout::Table)
        }
        Format::Jsonl => {
            ensure!(
                !is_array,
                "this is one JSON array, not JSON Lines; convert it with `jq -c '.[]'`. If it is a table, pass --format"
            );
            Layout::Json
        }
        Format::Csv => Layout::Table(Table::survey(lines, ',', options)?.into()),
        Format::Tsv => Layout::Table(Table::survey(lines, '\t', options)?.into()),
    })
}

fn delimiter(text: &str) -> Result<char, String> {
    match text {
        "tab" | "\\t" => Ok('\t'),
        _ => text.parse().ok().filter(|&c| c != '"').ok_or_else(|| "give one character, or `tab`".into()),
    }
}

fn encoding(label: &str) -> Result<&'static Encoding, String> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or_else(|| "try utf-8, utf-16le, windows-1252 or shift_jis".into())
}
