//! Names the catalog formats that `import` does not read, which would otherwise be refused as tables with no header.

use std::io::{BufRead, BufReader, Cursor, Read};

use anyhow::bail;

/// Of a record in ISO 2709, which MARC 21 and UNIMARC use.
const LEADER_LEN: usize = 24;
const THEN: &str = "and import that with --key-field fields.001";

/// Looks at the start of the first line alone, as a file of MARC may have no line end.
pub fn refuse(source: impl Read + Send) -> anyhow::Result<impl Read + Send> {
    let (mut source, mut head) = (BufReader::new(source), Vec::new());
    source.by_ref().take(LEADER_LEN as u64).read_until(b'\n', &mut head)?;
    let text = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&head);
    if is_leader(text) {
        bail!(
            "this is binary MARC (ISO 2709). Convert it with `yaz-marcdump -o json FILE | jq -c .`, {THEN}. \
             If it is in MARC-8, give yaz-marcdump `-f marc8 -t utf8` too"
        );
    } else if [&b"<?xml "[..], b"<collection ", b"<marc:collection"].iter().any(|it| text.starts_with(it)) {
        bail!(
            "this is XML. If it is MARCXML, convert it with `yaz-marcdump -i marcxml -o json FILE | jq -c .`, {THEN}"
        );
    } else if text.starts_with(b"=LDR ") {
        bail!(
            "this is MARC in its mnemonic form. Save it as binary MARC, convert that with `yaz-marcdump -o json FILE | jq -c .`, {THEN}"
        );
    }
    Ok(Cursor::new(head).chain(source))
}

/// Its length, a status and a type, two counts, where its data begins, and the shape of its directory.
fn is_leader(text: &[u8]) -> bool {
    let are_digits = |from, to| text[from..to].iter().all(u8::is_ascii_digit);
    text.len() == LEADER_LEN
        && are_digits(0, 5)
        && text[6].is_ascii_lowercase()
        && text[10..].starts_with(b"22")
        && are_digits(12, 17)
        && text[20..].starts_with(b"45")
}
