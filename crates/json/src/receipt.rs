//! The headers that show a request and its reply to have passed every proxy unchanged.

use http::{HeaderMap, Method, Uri};

use crate::fence::{UNTIL_HEADER, WRITE_ID_HEADER};
use crate::tries::{FIRST_TRY_HEADER, IDEMPOTENCY_KEY_HEADER};
use crate::{KEY_ID_HEADER, LINEAGE_HEADER, MAX_AGE_HEADER};

/// In a request: a word that no other request has. It asks for [`RECEIPT_HEADER`].
pub const REQUEST_ID_HEADER: &str = "ringkeep-request-id";
/// In a request: its [`checksum`]. A node refuses a request that arrives with another.
pub const CHECKSUM_HEADER: &str = "ringkeep-checksum";
/// In a reply: a [`Receipt`].
pub const RECEIPT_HEADER: &str = "ringkeep-receipt";

/// Those whose loss would change what a request does.
const GUARDED_HEADERS: [&str; 8] = [
    IDEMPOTENCY_KEY_HEADER,
    "if-match",
    "if-none-match",
    FIRST_TRY_HEADER,
    KEY_ID_HEADER,
    LINEAGE_HEADER,
    UNTIL_HEADER,
    WRITE_ID_HEADER,
];

pub use crc32fast::hash as crc;

/// It leaves out the path, to which a proxy may give a prefix, and the query's order, which a cache may tidy.
pub fn checksum(method: &Method, target: &Uri, headers: &HeaderMap, body: &[u8]) -> String {
    let mut crc = crc32fast::Hasher::new();
    let mut add_line = |parts: &[&[u8]]| parts.iter().chain([&&b"\n"[..]]).for_each(|part| crc.update(part));
    add_line(&[method.as_str().as_bytes()]);
    let mut parameters: Vec<_> = target.query().into_iter().flat_map(|query| query.split('&')).collect();
    parameters.sort_unstable();
    parameters.iter().for_each(|parameter| add_line(&[parameter.as_bytes()]));
    for name in GUARDED_HEADERS {
        headers.get_all(name).iter().for_each(|value| add_line(&[name.as_bytes(), b":", value.as_bytes()]));
    }
    crc.update(body);
    format!("{:08x}", crc.finalize())
}

/// What a node answered, and to which request. It is written as words with spaces between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt<'a> {
    pub request_id: &'a str,
    pub status: u16,
    /// The [`crc`] of the body, before any compression.
    pub body_crc: u32,
    /// The ETag without its quotes. Proxies weaken, extend or drop the header itself.
    pub version: Option<&'a str>,
    /// The [`max_age`] that reached the node. A proxy may have added that, as the checksum leaves it out.
    pub max_age: Option<u64>,
}

const MAX_AGE_WORD: &str = " max-age=";

/// The age in seconds that a request allows.
pub fn max_age(headers: &HeaderMap) -> Option<u64> {
    headers.get(MAX_AGE_HEADER)?.to_str().ok()?.parse().ok()
}

impl Receipt<'_> {
    pub fn parse(text: &str) -> Option<Receipt<'_>> {
        let (text, max_age) = match text.split_once(MAX_AGE_WORD) {
            Some((text, seconds)) => (text, Some(seconds.parse().ok()?)),
            None => (text, None),
        };
        let mut words = text.split(' ');
        Some(Receipt {
            request_id: words.next()?,
            status: words.next()?.parse().ok()?,
            body_crc: u32::from_str_radix(words.next()?, 16).ok()?,
            version: words.next(),
            max_age,
        })
    }
}

impl std::fmt::Display for Receipt<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} {} {:08x}", self.request_id, self.status, self.body_crc)?;
        self.version.map_or(Ok(()), |version| write!(f, " {version}"))?;
        self.max_age.map_or(Ok(()), |seconds| write!(f, "{MAX_AGE_WORD}{seconds}"))
    }
}
