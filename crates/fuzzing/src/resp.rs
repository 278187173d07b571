//! The Redis request parser, and the patterns of `SCAN`. The first byte sets the size of the reads.

use bytes::BytesMut;
use ringkeep_api::resp::{Parsed, Parser, glob_matches};

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds: [&[u8]; 5] = [
        b"\x00*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$0\r\n\r\n*2\r\n$3\r\nGET\r\n$1\r\nk\r\n",
        b"\x02set \"a\\x00\\n b\" 'it\\'s'\r\nPING\n\r\n",
        b"\x04*2\r\n$3\r\nGET\r\n$2000000\r\nabc",
        b"\x01*70000\r\n$1\r\na\r\n*0\r\n*-1\r\n",
        b"\x07match [^a-c]*\\?x? hello?xy\r\n",
    ];
    seeds.map(Vec::from).into()
}

/// How the bytes are split among reads must not change what they mean.
pub fn feed(input: &[u8]) {
    let Some((&read_len, bytes)) = input.split_first() else { return };
    assert_eq!(parse(bytes, usize::from(read_len) + 1), parse(bytes, usize::MAX));
}

fn parse(bytes: &[u8], read_len: usize) -> Vec<String> {
    let (mut parser, mut buffer, mut results) = (Parser::default(), BytesMut::new(), Vec::new());
    for read in bytes.chunks(read_len) {
        buffer.extend_from_slice(read);
        while let Some(result) = parser.parse(&mut buffer).transpose() {
            if let Ok(Parsed::Command([.., pattern, text])) = result {
                glob_matches(pattern, text);
            }
            results.push(format!("{result:?}"));
            if result.is_err() {
                return results;
            }
        }
        assert!(parser.held_bytes() <= 1024 + 64 * bytes.len(), "memory for bytes that never came");
    }
    results
}
