//! The checksum that ends each JSON object in an archive's folder. It is a field, so other readers pass over it.

const OPENING: &[u8] = br#","sum":""#;
const DIGITS: usize = 8;
const CLOSING: &[u8] = br#""}"#;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sum {
    Right,
    Wrong,
    /// Releases up to 0.5.0 write none.
    Absent,
}

fn digits(fields: &[u8]) -> Vec<u8> {
    format!("{:0DIGITS$x}", crc32fast::hash(fields)).into_bytes()
}

/// Appends the object with its sum, and a line end.
pub fn write(object: &impl serde::Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    serde_json::to_writer(&mut *out, object).expect("an archive's types always serialize");
    out.pop();
    let digits = digits(&out[start..]);
    out.extend([OPENING, &digits, CLOSING, b"\n"].into_iter().flatten());
}

pub fn check(line: &[u8]) -> Sum {
    let split = || {
        let (rest, said) = line.trim_ascii_end().strip_suffix(CLOSING)?.split_last_chunk::<DIGITS>()?;
        Some((rest.strip_suffix(OPENING)?, said))
    };
    match split() {
        Some((fields, said)) if digits(fields) == said => Sum::Right,
        Some(_) => Sum::Wrong,
        None => Sum::Absent,
    }
}

/// `None` if the line is damaged.
pub fn parse<T: serde::de::DeserializeOwned>(line: &[u8]) -> Option<T> {
    (check(line) != Sum::Wrong).then(|| serde_json::from_slice(line).ok())?
}
