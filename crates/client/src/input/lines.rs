//! Numbered lines of bounded length, whatever their line endings.

use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

use ringkeep_core::VALUE_LEN_MAX;
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use crate::backup::Marks;

/// JSON may spend six bytes on one byte of a value.
pub const LINE_LEN_MAX: usize = 7 * VALUE_LEN_MAX;

#[derive(Clone, Serialize, Deserialize)]
pub struct Line {
    pub number: u64,
    /// With a flaw, it only serves to find the end of the line's row.
    pub text: String,
    pub flaw: Option<Flaw>,
    /// Whether it ends in CR or CRLF.
    pub has_return: bool,
}

impl Line {
    /// Files joined with `cat` have one at each seam. Returns whether there was any.
    pub fn strip_byte_order_marks(&mut self) -> bool {
        let len = self.text.len() - self.text.trim_start_matches('\u{feff}').len();
        self.text.drain(..len);
        len > 0
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Flaw {
    #[error("it is longer than any record can be; is this one record a line?")]
    TooLong,
    #[error(
        "it has bytes that are no characters; if the file is not UTF-8, name its encoding, as in --encoding windows-1252"
    )]
    Undecodable,
}

/// Lines that may have to be read again. Past a few megabytes they wait in a temporary file.
#[derive(Default)]
pub struct Taken(Option<BufWriter<SpooledTempFile>>);

impl Taken {
    pub fn push(&mut self, line: &Line) -> io::Result<()> {
        let spool = self
            .0
            .get_or_insert_with(|| BufWriter::with_capacity(1 << 10, SpooledTempFile::new(LINE_LEN_MAX)));
        serde_json::to_writer(&mut *spool, line)?;
        spool.write_all(b"\n")
    }
}

type Replay = Box<dyn Iterator<Item = io::Result<Line>> + Send>;

pub struct Lines {
    reader: Box<dyn BufRead + Send>,
    /// The last is read first.
    put_back: Vec<std::iter::Peekable<Replay>>,
    count: u64,
    after_carriage_return: bool,
    /// Whether the input has ended with no line end.
    is_unended: bool,
    pub marks: Marks,
}

impl Lines {
    pub fn new(reader: impl BufRead + Send + 'static) -> Lines {
        Lines {
            reader: Box::new(reader),
            put_back: Vec::new(),
            count: 0,
            after_carriage_return: false,
            is_unended: false,
            marks: Marks::default(),
        }
    }

    /// How many lines have been read in full.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Whether the line that was taken last has no end.
    pub fn took_unended(&mut self) -> bool {
        self.is_unended && self.put_back.iter_mut().all(|lines| lines.peek().is_none())
    }

    /// The line before the one just taken had its end.
    pub fn pass_over_blank(&mut self) {
        self.is_unended &= !self.took_unended();
    }

    /// Makes `lines` the next ones to be read.
    pub fn put_back(&mut self, lines: Vec<Line>) {
        self.replay(Box::new(lines.into_iter().map(Ok)));
    }

    pub fn put_back_taken(&mut self, taken: Taken) -> io::Result<()> {
        let Some(spool) = taken.0 else { return Ok(()) };
        let mut spool = spool.into_inner()?;
        spool.rewind()?;
        self.replay(Box::new(BufReader::new(spool).lines().map(|line| Ok(serde_json::from_str(&line?)?))));
        Ok(())
    }

    fn replay(&mut self, lines: Replay) {
        self.put_back.retain_mut(|lines| lines.peek().is_some());
        self.put_back.push(lines.peekable());
    }

    pub fn next_filled(&mut self) -> io::Result<Option<Line>> {
        loop {
            match self.next()? {
                Some(Line { text, flaw: None, .. }) if text.trim().is_empty() => self.pass_over_blank(),
                line => return Ok(line),
            }
        }
    }

    pub fn next(&mut self) -> io::Result<Option<Line>> {
        while let Some(lines) = self.put_back.last_mut() {
            match lines.next() {
                Some(line) => return line.map(Some),
                None => drop(self.put_back.pop()),
            }
        }
        let (mut bytes, mut quotes_unkept) = (Vec::new(), 0);
        loop {
            let buffer = self.reader.fill_buf()?;
            if buffer.is_empty() {
                if bytes.is_empty() {
                    return Ok(None);
                }
                self.is_unended = true;
                break;
            }
            let start = usize::from(std::mem::take(&mut self.after_carriage_return) && buffer[0] == b'\n');
            let end = memchr::memchr2(b'\n', b'\r', &buffer[start..]).map(|at| start + at);
            let part = &buffer[start..end.unwrap_or(buffer.len())];
            if bytes.len() <= LINE_LEN_MAX {
                bytes.extend_from_slice(part);
            } else {
                quotes_unkept += count_quotes(part);
            }
            self.after_carriage_return = end.is_some_and(|end| buffer[end] == b'\r');
            let used = end.map_or(buffer.len(), |end| end + 1);
            self.reader.consume(used);
            if end.is_some() {
                break;
            }
        }
        self.count += 1;
        self.marks.note(&bytes, self.count == 1, !self.is_unended);
        let (text, flaw) = match bytes.len() {
            ..=LINE_LEN_MAX => match String::from_utf8(bytes) {
                Ok(text) => (text, None),
                Err(error) => (String::from_utf8_lossy(error.as_bytes()).into(), Some(Flaw::Undecodable)),
            },
            // An odd number of quotes opens a cell, or closes one.
            _ => ("\"".repeat((count_quotes(&bytes) + quotes_unkept) % 2), Some(Flaw::TooLong)),
        };
        Ok(Some(Line { number: self.count, text, flaw, has_return: self.after_carriage_return }))
    }
}

fn count_quotes(bytes: &[u8]) -> usize {
    memchr::memchr_iter(b'"', bytes).count()
}
