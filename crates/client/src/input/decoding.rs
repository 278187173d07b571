//! Text in any encoding, as UTF-8.

use std::io::{self, BufRead, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding};

const BUFFER_LEN: usize = 1 << 16;
/// Stands for bytes that are no character. It is never valid in UTF-8, where U+FFFD would pass for text.
const UNDECODABLE: u8 = 0xff;

pub struct Decoded<R> {
    source: R,
    /// `None` once the source has ended.
    decoder: Option<Decoder>,
    text: Cursor<Vec<u8>>,
}

impl<R: BufRead> Decoded<R> {
    /// A byte-order mark overrules `encoding`, and is left out.
    pub fn new(source: R, encoding: &'static Encoding) -> Decoded<R> {
        Decoded { source, decoder: Some(encoding.new_decoder()), text: Cursor::default() }
    }
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let (bytes, text) = (self.source.fill_buf()?, self.text.get_mut());
            // Where every other byte is bad, each call gives little.
            text.resize(if text.last() == Some(&UNDECODABLE) { 256 } else { BUFFER_LEN }, 0);
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, text, bytes.is_empty());
            text.truncate(written);
            match result {
                DecoderResult::Malformed(..) => text.push(UNDECODABLE),
                DecoderResult::InputEmpty if bytes.is_empty() => self.decoder = None,
                _ => {}
            }
            self.source.consume(read);
            self.text.set_position(0);
        }
        self.text.read(buffer)
    }
}
