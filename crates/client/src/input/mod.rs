//! Reads records from JSON Lines, CSV and TSV, plain or gzipped, in bounded memory.

mod cells;
mod dump;
mod json;
mod lines;
mod table;
#[cfg(test)]
mod tests;

use std::io::{self, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use ringkeep_core::{KEY_LEN_MAX, VALUE_LEN_MAX};

use lines::{Line, Lines};
use table::Table;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct InputOptions {
    /// Store each whole record under this field or column; `a.b` names a nested JSON field
    #[arg(long, value_name = "NAME")]
    pub key_field: Option<String>,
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
    /// The file's encoding, such as windows-1252 [default: UTF-8, or UTF-16 after a byte-order mark]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    pub encoding: Option<&'static Encoding>,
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
    Record(Pair),
    /// A line that should have been a record, and why it is not.
    Bad(String),
    /// A line that is no record, such as a title, and why.
    Skipped(String),
    /// The header, or a row of empty cells.
    Nothing,
}

impl From<Result<Pair, String>> for Parsed {
    fn from(result: Result<Pair, String>) -> Parsed {
        match result {
            Err(why) => Parsed::Bad(why),
            Ok(Pair { key, .. }) if key.is_empty() => Parsed::Bad("its key is empty".into()),
            Ok(Pair { key, .. }) if key.len() > KEY_LEN_MAX => {
                Parsed::Bad(format!("its key has {} bytes, and the limit is {KEY_LEN_MAX}", key.len()))
            }
            Ok(Pair { value, .. }) if value.len() > VALUE_LEN_MAX => {
                Parsed::Bad(format!("its value has {} bytes, and the limit is {VALUE_LEN_MAX}", value.len()))
            }
            Ok(pair) => Parsed::Record(pair),
        }
    }
}

enum Layout {
    Json,
    Dump(cells::Dialect),
    Table(Table),
}

pub struct Reader {
    lines: Lines,
    layout: Layout,
    key_field: Option<String>,
}

impl Reader {
    pub fn new(
        source: impl Read + Send + 'static,
        name: &Path,
        options: &InputOptions,
    ) -> anyhow::Result<Reader> {
        let text = DecodeReaderBytesBuilder::new()
            .encoding(options.encoding.filter(|&encoding| encoding != encoding_rs::UTF_8))
            .utf8_passthru(true)
            .strip_bom(true)
            .build(unzipped(source)?);
        let mut lines = Lines::new(BufReader::with_capacity(1 << 16, text));
        let layout = layout(&mut lines, options.format.or_else(|| format_of(name)), options)?;
        Ok(Reader { lines, layout, key_field: options.key_field.clone() })
    }

    /// The next line that is not blank, and its number.
    pub fn next_line(&mut self) -> anyhow::Result<Option<(u64, Parsed)>> {
        self.parse_next().with_context(|| format!("the input can't be read past line {}", self.lines.count()))
    }

    fn parse_next(&mut self) -> io::Result<Option<(u64, Parsed)>> {
        let Some(Line { number, text }) = self.lines.next_filled()? else { return Ok(None) };
        // Files joined with `cat` have a byte-order mark at each seam.
        let text = text.as_ref().map(|text| text.trim_start_matches('\u{feff}'));
        let parsed = match (text, &self.layout, self.key_field.as_deref()) {
            (Err(why), ..) => Parsed::Bad(why.to_string()),
            (Ok(text), Layout::Json, None) => json::key_and_value(text).into(),
            (Ok(text), Layout::Json, Some(field)) => json::whole(text, field).into(),
            (Ok(text), Layout::Dump(dialect), field) => dump::record(*dialect, text, field).into(),
            (Ok(text), Layout::Table(table), _) => table.parse(number, text, &mut self.lines)?,
        };
        Ok(Some((number, parsed)))
    }
}

fn unzipped(mut source: impl Read + Send + 'static) -> io::Result<Box<dyn Read + Send>> {
    let mut head = Vec::new();
    source.by_ref().take(2).read_to_end(&mut head)?;
    let is_gzip = head == GZIP_MAGIC;
    let whole = Cursor::new(head).chain(source);
    Ok(if is_gzip { Box::new(MultiGzDecoder::new(whole)) } else { Box::new(whole) })
}

fn format_of(name: &Path) -> Option<Format> {
    let name = name.to_string_lossy().to_lowercase();
    let (_, extension) = name.trim_end_matches(".gz").rsplit_once('.')?;
    clap::ValueEnum::from_str(extension, true).ok()
}

fn layout(lines: &mut Lines, format: Option<Format>, options: &InputOptions) -> anyhow::Result<Layout> {
    let Some(first) = lines.next_filled()? else { return Ok(Layout::Json) };
    let text = first.text.as_deref().unwrap_or_default().trim_start();
    let dump = dump::recognise(text);
    let is_array = text.starts_with('[');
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
        Format::Jsonl => {
            ensure!(!is_array, "this is one JSON array, not JSON Lines; convert it with `jq -c '.[]'`");
            Layout::Json
        }
        Format::Csv => Layout::Table(Table::survey(lines, ',', options)?),
        Format::Tsv => Layout::Table(Table::survey(lines, '\t', options)?),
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
