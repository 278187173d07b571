//! A chunk's records as bytes, deflated where that pays.

use std::io::Read;

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::{DeflateDecoder, DeflateEncoder};

use crate::types::{Record, codec};

/// Deflating this much shows whether the rest is worth it. A shorter chunk never is.
const SAMPLE_LEN: usize = 4 << 10;
/// Far more than a source ever sends, so that a damaged chunk can't fill the memory.
const INFLATED_LEN_MAX: u64 = 4 << 20;
const LEVEL: Compression = Compression::new(3);

/// `None` unless it saves an eighth.
fn deflate(plain: &[u8]) -> Option<Vec<u8>> {
    let mut deflated = Vec::new();
    DeflateEncoder::new(plain, LEVEL).read_to_end(&mut deflated).ok()?;
    (deflated.len() < plain.len() / 8 * 7).then_some(deflated)
}

/// Returns the bytes, and whether they are deflated.
pub(crate) fn pack(records: &[Record], may_deflate: bool) -> (Bytes, bool) {
    let plain = codec::encode(&records);
    let sample = plain.get(..SAMPLE_LEN).filter(|_| may_deflate);
    match sample.and_then(deflate).and_then(|_| deflate(&plain)) {
        Some(deflated) => (deflated.into(), true),
        None => (plain.into(), false),
    }
}

pub(crate) fn unpack(bytes: &[u8], is_deflated: bool) -> Option<Vec<Record>> {
    if !is_deflated {
        return minicbor::decode(bytes).ok();
    }
    let mut plain = Vec::new();
    DeflateDecoder::new(bytes).take(INFLATED_LEN_MAX).read_to_end(&mut plain).ok()?;
    minicbor::decode(&plain).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Version};

    fn records(mut value: impl FnMut() -> Vec<u8>) -> Vec<Record> {
        let record = |serial| {
            Record::new(format!("k{serial}").into(), value().into(), Version { boot: Boot(1), serial })
        };
        (0..100).map(record).collect()
    }

    #[test]
    fn text_is_deflated_and_noise_is_not() {
        let mut rng = fastrand::Rng::with_seed(1);
        let noise = records(|| std::iter::repeat_with(|| rng.u8(..)).take(500).collect());
        let text = records(|| b"a title, an author and a year. ".repeat(16));
        for (records, pays) in [(noise, false), (text, true)] {
            let (bytes, is_deflated) = pack(&records, true);
            assert_eq!((is_deflated, unpack(&bytes, is_deflated)), (pays, Some(records)));
        }
    }

    #[test]
    fn a_chunk_that_is_damaged_or_inflates_past_the_limit_is_dropped() {
        assert_eq!(unpack(b"\xff\xff\xff", true), None);
        let (bytes, is_deflated) = pack(&records(|| vec![0; 50_000]), true);
        assert_eq!((is_deflated, unpack(&bytes, true)), (true, None));
    }
}
