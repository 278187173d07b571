//! The readers of `import`. The bits of the first byte choose the options.

use std::io::Cursor;
use std::path::Path;

use ringkeep_client::{InputOptions, Parsed, Reader};
use ringkeep_core::{KEY_LEN_MAX, VALUE_LEN_MAX};

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds: [&[u8]; 8] = [
        b"\x00{\"key\": \"a\", \"value\": \"b\\u00e9\"}\r\n\n{\"key\": {\"base64\": \"AA==\"}, \"value\": {\"x\": [1]}}\n",
        b"\x04{\"key\": \"/books/1\", \"title\": \"\xe6\x9c\xac\"}\n{\"key\": 7}\n",
        b"\x08{\"a\": {\"b\": \"nested\"}}\n",
        b"\x00\xef\xbb\xbfkey,value\r\n\"a,\"\"b\",\"two\nlines\"\r\n,\r\n",
        b"\x05sep=;\nA title\nkey;year;title\n1;1999;\"x;y\"\n2;;\n",
        b"\x04/type/work\t/works/1\t3\t2010-01-01T00:00:00\t{\"key\": \"/works/1\"}\n",
        b"\x02\xff\xfek\0e\0y\0\t\0v\0a\0l\0u\0e\0\n\0a\0\t\0b\0\n\0",
        b"\x3d1,2,3\n\"4,5,6\n",
    ];
    seeds.map(Vec::from).into()
}

/// Reading ends, lines are numbered in order, and every record is one that the ring would take.
pub fn feed(input: &[u8]) {
    let Some((&choice, bytes)) = input.split_first() else { return };
    let name = ["-", "a.csv", "a.tsv", "a.jsonl"][usize::from(choice & 3)];
    let options = InputOptions {
        key_field: [None, Some("key"), Some("a.b"), Some("2")][usize::from(choice >> 2 & 3)].map(Into::into),
        no_header: choice & 16 != 0,
        no_quotes: choice & 32 != 0,
        delimiter: [None, None, Some(';'), Some('§')][usize::from(choice >> 6)],
        ..InputOptions::default()
    };
    let Ok(mut reader) = Reader::new(Cursor::new(bytes.to_vec()), Path::new(name), &options) else { return };
    let mut last_line = 0;
    while let Ok(Some((line, parsed))) = reader.next_line() {
        assert!(line > last_line, "line {line} came after line {last_line}");
        last_line = line;
        let Parsed::Records(records) = parsed else { continue };
        for record in records {
            assert!((1..=KEY_LEN_MAX).contains(&record.key.len()) && record.value.len() <= VALUE_LEN_MAX);
        }
    }
}
