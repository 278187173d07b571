//! Numbered lines of bounded length, whatever their line endings.

use std::collections::VecDeque;
use std::io::{self, BufRead};

use ringkeep_core::VALUE_LEN_MAX;

/// JSON may spend six bytes on one byte of a value.
pub const LINE_LEN_MAX: usize = 7 * VALUE_LEN_MAX;

pub struct Line {
    pub number: u64,
    pub text: Result<String, Unreadable>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("it is longer than any record can be; is this one record a line?")]
    TooLong,
    #[error("it is not UTF-8; name the file's encoding, as in --encoding windows-1252")]
    NotUtf8,
}

pub struct Lines {
    reader: Box<dyn BufRead + Send>,
    put_back: VecDeque<Line>,
    count: u64,
    after_carriage_return: bool,
}

impl Lines {
    pub fn new(reader: impl BufRead + Send + 'static) -> Lines {
        Lines { reader: Box::new(reader), put_back: VecDeque::new(), count: 0, after_carriage_return: false }
    }

    /// How many lines have been read in full.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Makes `lines` the next ones to be read.
    pub fn put_back(&mut self, lines: Vec<Line>) {
        for line in lines.into_iter().rev() {
            self.put_back.push_front(line);
        }
    }

    pub fn next_filled(&mut self) -> io::Result<Option<Line>> {
        loop {
            match self.next()? {
                Some(Line { text: Ok(text), .. }) if text.trim().is_empty() => {}
                line => return Ok(line),
            }
        }
    }

    pub fn next(&mut self) -> io::Result<Option<Line>> {
        if let Some(line) = self.put_back.pop_front() {
            return Ok(Some(line));
        }
        let mut bytes = Vec::new();
        loop {
            let buffer = self.reader.fill_buf()?;
            if buffer.is_empty() {
                if bytes.is_empty() {
                    return Ok(None);
                }
                break;
            }
            let start = usize::from(std::mem::take(&mut self.after_carriage_return) && buffer[0] == b'\n');
            let end = memchr::memchr2(b'\n', b'\r', &buffer[start..]).map(|at| start + at);
            if bytes.len() <= LINE_LEN_MAX {
                bytes.extend_from_slice(&buffer[start..end.unwrap_or(buffer.len())]);
            }
            self.after_carriage_return = end.is_some_and(|end| buffer[end] == b'\r');
            let used = end.map_or(buffer.len(), |end| end + 1);
            self.reader.consume(used);
            if end.is_some() {
                break;
            }
        }
        self.count += 1;
        let text = match bytes.len() {
            ..=LINE_LEN_MAX => String::from_utf8(bytes).map_err(|_| Unreadable::NotUtf8),
            _ => Err(Unreadable::TooLong),
        };
        Ok(Some(Line { number: self.count, text }))
    }
}
