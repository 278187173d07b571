//! Notices a `#` in the path of an HTTP/2 request. As [in HTTP/1.1](super::fragments), the library cuts it off unseen.
//!
//! A path is spelt out the first time that it is sent, so of the table of fields this needs only which entries are named
//! `:path`. Any later request could refer to such a path, so none is served. The library judges whether the frames are sound.

use bytes::Buf;

pub(super) const PREFACE_LEN: usize = 24;
const FRAME_HEAD_LEN: usize = 9;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
const PRIORITY_LEN: usize = 5;
/// The entries of the static table that are named `:path`, and the first of the dynamic one.
const PATH_INDEXES: [usize; 2] = [4, 5];
const DYNAMIC_FROM: usize = 62;
const BLOCK_LEN_MAX: usize = 2 * super::HEADER_BYTES_MAX;
const IDLE_CAPACITY_MAX: usize = 1 << 10;

pub(super) struct Paths {
    /// The first stream that may have had one.
    pub first_fragment: Option<u32>,
    /// The bytes to pass over before the next frame.
    skip: usize,
    frame: Vec<u8>,
    block: Vec<u8>,
    /// A bit for each entry of the dynamic table, the newest lowest, which is set if its name is not `:path`. The table
    /// has 4,096 bytes, and an entry takes at least 32.
    other_names: u128,
}

impl Default for Paths {
    fn default() -> Paths {
        Paths {
            first_fragment: None,
            skip: PREFACE_LEN,
            frame: Vec::new(),
            block: Vec::new(),
            other_names: 0,
        }
    }
}

impl Paths {
    pub fn note(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.first_fragment.is_none() {
            let skipped = self.skip.min(bytes.len());
            bytes.advance(skipped);
            self.skip -= skipped;
            if !self.fill_to(FRAME_HEAD_LEN, &mut bytes) {
                return;
            }
            let mut head = &self.frame[..];
            let (len, kind, flags) = (head.get_uint(3) as usize, head.get_u8(), head.get_u8());
            let stream = head.get_u32() & u32::MAX >> 1;
            if kind != HEADERS && kind != CONTINUATION {
                self.skip = len;
            } else if self.block.len() + len > BLOCK_LEN_MAX {
                self.first_fragment = Some(stream);
            } else if !self.fill_to(FRAME_HEAD_LEN + len, &mut bytes) {
                return;
            } else if self.has_fragment(if kind == HEADERS { flags } else { flags & END_HEADERS })
                != Some(false)
            {
                self.first_fragment = Some(stream);
            }
            empty(&mut self.frame);
        }
    }

    pub fn unfinished_len(&self) -> usize {
        self.frame.len() + self.block.len()
    }

    fn fill_to(&mut self, len: usize, bytes: &mut &[u8]) -> bool {
        let wanted = len.saturating_sub(self.frame.len()).min(bytes.len());
        self.frame.extend_from_slice(&bytes[..wanted]);
        bytes.advance(wanted);
        self.frame.len() >= len
    }

    /// Takes in a whole frame of fields. `None` if they can't be read.
    fn has_fragment(&mut self, flags: u8) -> Option<bool> {
        let mut payload = &self.frame[FRAME_HEAD_LEN..];
        let padding = if flags & PADDED == 0 { 0 } else { payload.try_get_u8().ok()?.into() };
        let start = if flags & PRIORITY == 0 { 0 } else { PRIORITY_LEN };
        self.block.extend_from_slice(payload.get(start..payload.len().checked_sub(padding)?)?);
        if flags & END_HEADERS == 0 {
            return Some(false);
        }
        let found = spells_a_fragment(&self.block, &mut self.other_names);
        empty(&mut self.block);
        found
    }
}

fn empty(buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(IDLE_CAPACITY_MAX);
}

/// RFC 7541 has the encoding, in sections 5 and 6.
fn spells_a_fragment(mut block: &[u8], other_names: &mut u128) -> Option<bool> {
    while let Some(first) = block.first() {
        let (prefix_bits, is_literal) = match first.leading_zeros() {
            0 => (7, false),
            1 => (6, true),
            2 => (5, false),
            _ => (4, true),
        };
        let enters_table = first.leading_zeros() == 1;
        let index = integer(&mut block, prefix_bits)?;
        if is_literal {
            let may_be_path = match index {
                0 => decoded(string(&mut block)?)? == b":path",
                1..DYNAMIC_FROM => PATH_INDEXES.contains(&index),
                _ => other_names.unbounded_shr((index - DYNAMIC_FROM) as u32) & 1 == 0,
            };
            if enters_table {
                *other_names = *other_names << 1 | u128::from(!may_be_path);
            }
            let value = string(&mut block)?;
            if may_be_path && decoded(value).map(|path| path.starts_with(b"/") && path.contains(&b'#'))? {
                return Some(true);
            }
        }
    }
    Some(false)
}

fn integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut number = usize::from(block.try_get_u8().ok()?) & full;
    if number < full {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = block.try_get_u8().ok()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Its bytes, and whether they are in Huffman code.
fn string<'a>(block: &mut &'a [u8]) -> Option<(&'a [u8], bool)> {
    let is_coded = *block.first()? >= 0x80;
    let len = integer(block, 7)?;
    Some((block.split_off(..len)?, is_coded))
}

fn decoded((bytes, is_coded): (&[u8], bool)) -> Option<Vec<u8>> {
    if !is_coded {
        return Some(bytes.to_vec());
    }
    let mut plain = Vec::with_capacity(2 * bytes.len());
    httlib_huffman::decode(bytes, &mut plain, httlib_huffman::DecoderSpeed::FourBits).ok()?;
    Some(plain)
}

#[test]
fn only_a_path_has_a_fragment_however_it_is_framed_and_split() {
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let mut coded = Vec::new();
    httlib_huffman::encode(b"/v1/keys/a#b", &mut coded).unwrap();
    let coded = [&[0x44, 0x80 | coded.len() as u8], &coded[..]].concat();
    for field in [&coded[..], b"\x05\x04/a#b", b"\x10\x05:path\x04/a#b", b"\x20\x82\x0f\x2f\x04/a#b"] {
        let bytes = [
            vec![0; PREFACE_LEN],
            frame(HEADERS, END_HEADERS, 1, b"\x82\x04\x02/a\x00\x01x\x04/a#b"),
            frame(0, 0, 1, b"\x05\x04/a#b"),
            frame(HEADERS, PADDED | PRIORITY, 3, &[&[2, 0, 0, 0, 0, 0], &field[..3], &[0, 0]].concat()),
            frame(CONTINUATION, END_HEADERS | PADDED, 3, &field[3..]),
        ]
        .concat();
        assert_eq!(spells_a_fragment(field, &mut 0), Some(true));
        for size in 1..=bytes.len() {
            let mut paths = Paths::default();
            bytes.chunks(size).for_each(|chunk| paths.note(chunk));
            assert_eq!(paths.first_fragment, Some(3), "{size}");
        }
    }
}

#[test]
fn every_path_is_decoded_as_it_was_sent() {
    let mut random = fastrand::Rng::with_seed(1);
    for len in (0..40).cycle().take(20_000) {
        let (path, mut coded): (Vec<u8>, _) = ((0..len).map(|_| random.u8(b'!'..)).collect(), Vec::new());
        httlib_huffman::encode(&path, &mut coded).unwrap();
        assert_eq!(decoded((&coded, true)), Some(path));
    }
}
