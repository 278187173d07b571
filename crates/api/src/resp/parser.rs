//! Splits a client's bytes into commands: flat arrays of bulk strings, or inline lines.
//!
//! It never allocates for bytes that have only been announced. A command over a limit is reported at
//! once and then skipped as it arrives, so the connection stays usable.

use bytes::{Buf, Bytes, BytesMut};
use ringkeep_core::VALUE_LEN_MAX;

const ARGS_MAX: usize = 65_536;
const COMMAND_BYTES_MAX: usize = 8 << 20;
const INLINE_MAX: usize = 64 << 10;
/// Past this, as in Redis, a length is taken for garbage.
const LENGTH_MAX: i64 = 512 << 20;
const HEADER_MAX: usize = 24;
const ARGS_KEPT: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub enum Parsed<'a> {
    /// Never empty.
    Command(&'a [Bytes]),
    /// The value of a `SET` with no option.
    PlainSetTooLong,
    ArgumentTooLong,
    CommandTooLong,
}

/// After one of these, nothing more on the connection can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("invalid multibulk length")]
    ArrayLength,
    #[error("invalid bulk length")]
    BulkLength,
    #[error("expected '$'")]
    NotBulk,
    #[error("expected CRLF after a bulk string")]
    Terminator,
    #[error("too big inline request")]
    InlineLength,
    #[error("unbalanced quotes in request")]
    Quotes,
}

#[derive(Debug, Default)]
pub struct Parser {
    args: Vec<Bytes>,
    arg_bytes: usize,
    args_left: usize,
    /// The bytes still to come of the bulk string whose header has been read.
    bulk: Option<usize>,
    skipping: bool,
    /// How much of an inline line is known to hold no newline.
    searched: usize,
}

impl Parser {
    /// Consumes what it can of `input`. `None` means that more bytes are needed.
    pub fn parse(&mut self, input: &mut BytesMut) -> Result<Option<Parsed<'_>>, ProtocolError> {
        loop {
            if self.args_left == 0 {
                self.forget_args();
                self.skipping = false;
                match input.first() {
                    None => return Ok(None),
                    Some(b'*') => {
                        let Some(count) = header(input, ProtocolError::ArrayLength)? else { return Ok(None) };
                        self.args_left = count.max(0) as usize;
                        if self.args_left > ARGS_MAX {
                            self.skipping = true;
                            return Ok(Some(Parsed::CommandTooLong));
                        }
                    }
                    Some(_) => {
                        let Some(line) = self.inline(input)? else { return Ok(None) };
                        split_inline(&line, &mut self.args)?;
                    }
                }
            } else if let Some(length) = self.bulk {
                if !self.body(input, length)? {
                    return Ok(None);
                }
            } else {
                match input.first() {
                    None => return Ok(None),
                    Some(b'$') => {}
                    Some(_) => return Err(ProtocolError::NotBulk),
                }
                let Some(length) = header(input, ProtocolError::BulkLength)? else { return Ok(None) };
                let length = usize::try_from(length).map_err(|_| ProtocolError::BulkLength)?;
                self.bulk = Some(length);
                if length > VALUE_LEN_MAX && !self.skipping {
                    let is_set = matches!(&self.args[..], [name, _] if name.eq_ignore_ascii_case(b"set"));
                    let is_plain_set = is_set && self.args_left == 1;
                    self.abandon();
                    return Ok(Some(if is_plain_set {
                        Parsed::PlainSetTooLong
                    } else {
                        Parsed::ArgumentTooLong
                    }));
                }
                if self.arg_bytes + length > COMMAND_BYTES_MAX && self.abandon() {
                    return Ok(Some(Parsed::CommandTooLong));
                }
            }
            if self.args_left == 0 && !self.args.is_empty() {
                return Ok(Some(Parsed::Command(&self.args)));
            }
        }
    }

    /// Skips the rest of the array being read. Returns false if there is none, or it is already being skipped.
    pub fn abandon(&mut self) -> bool {
        let abandoned = self.is_inside_command() && !self.skipping;
        if abandoned {
            self.skipping = true;
            self.forget_args();
        }
        abandoned
    }

    pub fn is_inside_command(&self) -> bool {
        self.args_left > 0
    }

    /// The memory that the arguments read so far take.
    pub fn held_bytes(&self) -> usize {
        self.arg_bytes + self.args.capacity() * size_of::<Bytes>()
    }

    fn forget_args(&mut self) {
        self.args.clear();
        self.args.shrink_to(ARGS_KEPT);
        self.arg_bytes = 0;
    }

    fn body(&mut self, input: &mut BytesMut, mut length: usize) -> Result<bool, ProtocolError> {
        if self.skipping {
            let skipped = length.min(input.len());
            input.advance(skipped);
            length -= skipped;
            self.bulk = Some(length);
        }
        match input.get(length..length + 2) {
            None => return Ok(false),
            Some(b"\r\n") => {}
            Some(_) => return Err(ProtocolError::Terminator),
        }
        if !self.skipping {
            self.args.push(input.split_to(length).freeze());
            self.arg_bytes += length;
        }
        input.advance(2);
        self.bulk = None;
        self.args_left -= 1;
        Ok(true)
    }

    fn inline(&mut self, input: &mut BytesMut) -> Result<Option<BytesMut>, ProtocolError> {
        let end = input.len().min(INLINE_MAX);
        let Some(newline) = (self.searched..end).find(|&at| input[at] == b'\n') else {
            self.searched = end;
            return if end == INLINE_MAX { Err(ProtocolError::InlineLength) } else { Ok(None) };
        };
        self.searched = 0;
        Ok(Some(input.split_to(newline + 1)))
    }
}

/// Consumes a line such as `$12\r\n`.
fn header(input: &mut BytesMut, bad: ProtocolError) -> Result<Option<i64>, ProtocolError> {
    let Some(newline) = input.iter().take(HEADER_MAX).position(|&byte| byte == b'\n') else {
        return if input.len() >= HEADER_MAX { Err(bad) } else { Ok(None) };
    };
    let number = input[1..newline].strip_suffix(b"\r").and_then(parse_number);
    input.advance(newline + 1);
    number.filter(|&number| number <= LENGTH_MAX).map(Some).ok_or(bad)
}

pub(super) fn parse_number<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}

/// Splits at white space, with the quotes and escapes that Redis takes.
fn split_inline(line: &[u8], args: &mut Vec<Bytes>) -> Result<(), ProtocolError> {
    let mut rest = line.trim_ascii_start();
    while !rest.is_empty() {
        let plain =
            rest.iter().take_while(|byte| !byte.is_ascii_whitespace() && !b"\"'".contains(byte)).count();
        let mut word = rest[..plain].to_vec();
        rest = match &rest[plain..] {
            [quote @ (b'"' | b'\''), quoted @ ..] => unquote(*quote, quoted, &mut word)?,
            after => after,
        }
        .trim_ascii_start();
        args.push(word.into());
    }
    Ok(())
}

/// Returns what follows the closing quote.
fn unquote<'a>(quote: u8, mut text: &'a [u8], word: &mut Vec<u8>) -> Result<&'a [u8], ProtocolError> {
    let hex = |digit: &u8| char::from(*digit).to_digit(16).map(|value| value as u8);
    loop {
        let (byte, used) = match (quote, text) {
            (b'"', [b'\\', b'x', high, low, ..]) if let Some((high, low)) = hex(high).zip(hex(low)) => {
                (high << 4 | low, 4)
            }
            (b'"', [b'\\', escaped, ..]) => {
                let named = b"nrtba".iter().position(|name| name == escaped);
                (named.map_or(*escaped, |at| b"\n\r\t\x08\x07"[at]), 2)
            }
            (b'\'', [b'\\', b'\'', ..]) => (b'\'', 2),
            (_, [byte, after @ ..]) if *byte == quote => {
                let ends_word = after.first().is_none_or(u8::is_ascii_whitespace);
                return if ends_word { Ok(after) } else { Err(ProtocolError::Quotes) };
            }
            (_, [byte, ..]) => (*byte, 1),
            (_, []) => return Err(ProtocolError::Quotes),
        };
        word.push(byte);
        text = &text[used..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the parser reports when it is fed `step` bytes at a time.
    fn transcript(bytes: &[u8], step: usize) -> Vec<String> {
        let (mut parser, mut input, mut seen) = (Parser::default(), BytesMut::new(), Vec::new());
        for chunk in bytes.chunks(step) {
            input.extend_from_slice(chunk);
            while let Some(parsed) = parser.parse(&mut input).transpose() {
                match parsed {
                    Ok(Parsed::Command(args)) => seen.push(args.join(&b'|').escape_ascii().to_string()),
                    Ok(refusal) => seen.push(format!("{refusal:?}")),
                    Err(error) => return [seen, vec![format!("{error:?}")]].concat(),
                }
            }
            assert!(input.len() < INLINE_MAX + step, "skipped bytes are not kept");
        }
        seen
    }

    #[track_caller]
    fn assert_parses(bytes: &[u8], expected: &[&str]) {
        for step in [1, 2, 7, 4096] {
            assert_eq!(transcript(bytes, step), expected, "in steps of {step}");
        }
    }

    #[test]
    fn arrays_and_inline_lines_mix() {
        assert_parses(
            b"*2\r\n$3\r\nGET\r\n$2\r\n\r\n\r\n*0\r\n*-1\r\n\r\nPING\n*1\r\n$0\r\n\r\n set \"a\\x41\\n\" 'b\\'c' \"\"\r\n",
            &["GET|\\r\\n", "PING", "", "set|aA\\n|b\\'c|"],
        );
    }

    #[test]
    fn an_oversized_argument_is_refused_at_its_header_and_then_skipped() {
        let header = format!("*3\r\n$3\r\nSET\r\n${}\r\n", VALUE_LEN_MAX + 1);
        assert_parses(header.as_bytes(), &["ArgumentTooLong"]);
        let whole = format!("{header}{}\r\n$4\r\nQUIT\r\nPING\r\n", "x".repeat(VALUE_LEN_MAX + 1));
        assert_parses(whole.as_bytes(), &["ArgumentTooLong", "PING"]);
    }

    #[test]
    fn too_many_arguments_are_skipped() {
        let command = format!("*{}\r\n{}PING\r\n", ARGS_MAX + 1, "$1\r\nk\r\n".repeat(ARGS_MAX + 1));
        assert_parses(command.as_bytes(), &["CommandTooLong", "PING"]);
    }

    #[test]
    fn garbage_is_an_error() {
        assert_parses(b"*1\r\n*1\r\n", &["NotBulk"]);
        assert_parses(b"*1\r\n$-1\r\n", &["BulkLength"]);
        assert_parses(b"*1\r\n$10000000000\r\n", &["BulkLength"]);
        assert_parses(b"*1\r\n$1\r\nabc", &["Terminator"]);
        assert_parses(b"*\n", &["ArrayLength"]);
        assert_parses(&[b'*'; 100], &["ArrayLength"]);
        assert_parses(b"GET \"a\"b\r\n", &["Quotes"]);
        assert_parses(&[b'a'; INLINE_MAX], &["InlineLength"]);
    }
}
