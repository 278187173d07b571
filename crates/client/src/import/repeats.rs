//! Finds the keys that are on several lines of an input of any length.
//!
//! Keys are dealt into piles by their hash, and full piles go to a temporary file. At the end each pile is
//! sorted on its own, so memory holds one pile.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

const PILES: usize = 256;
const PILE_BYTES_MAX: usize = 32 << 10;
const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Default)]
struct Pile {
    fresh: Vec<u8>,
    spilled: Vec<Range<u64>>,
}

pub struct Repeats {
    piles: Vec<Pile>,
    file: Option<File>,
    file_len: u64,
}

#[derive(Debug, Default, PartialEq)]
pub struct Found {
    /// Records that a later one with the same key replaced.
    pub replaced: u64,
    /// Those of them whose value was not the same.
    pub lost: u64,
    /// The earliest of those.
    pub examples: Vec<Example>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Example {
    pub line: u64,
    pub replaced_by_line: u64,
    pub key: Vec<u8>,
}

impl Repeats {
    pub fn new() -> Repeats {
        Repeats { piles: vec![Pile::default(); PILES], file: None, file_len: 0 }
    }

    pub fn add(&mut self, line: u64, key: &[u8], value_hash: u64) -> io::Result<()> {
        let pile = &mut self.piles[xxh3_64(key) as usize % PILES];
        pile.fresh.put_u64(line);
        pile.fresh.put_u64(value_hash);
        pile.fresh.put_u16(key.len() as u16);
        pile.fresh.put_slice(key);
        if pile.fresh.len() + 2 * key.len() + 64 > PILE_BYTES_MAX {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(tempfile::tempfile()?),
            };
            file.write_all(&pile.fresh)?;
            let start = self.file_len;
            self.file_len += pile.fresh.len() as u64;
            pile.spilled.push(start..self.file_len);
            pile.fresh.clear();
        }
        Ok(())
    }

    pub fn find(self) -> io::Result<Found> {
        let mut found = Found::default();
        for Pile { fresh: mut bytes, spilled } in self.piles {
            for (place, file) in spilled.into_iter().zip(self.file.iter().cycle()) {
                let start = bytes.len();
                bytes.resize(start + (place.end - place.start) as usize, 0);
                file.read_exact_at(&mut bytes[start..], place.start)?;
            }
            let (mut rest, mut records) = (&bytes[..], Vec::new());
            while !rest.is_empty() {
                let (line, value_hash, key_len) = (rest.get_u64(), rest.get_u64(), rest.get_u16());
                let key;
                (key, rest) = rest.split_at(key_len.into());
                records.push((key, line, value_hash));
            }
            records.sort_unstable();
            for of_one_key in records.chunk_by(|a, b| a.0 == b.0) {
                let [earlier @ .., (key, last_line, last_hash)] = of_one_key else { continue };
                found.replaced += earlier.len() as u64;
                for &(_, line, _) in earlier.iter().filter(|(.., hash)| hash != last_hash) {
                    found.lost += 1;
                    let at = found.examples.partition_point(|example| example.line < line);
                    if at < EXAMPLES_MAX {
                        let example = Example { line, replaced_by_line: *last_line, key: key.to_vec() };
                        found.examples.insert(at, example);
                        found.examples.truncate(EXAMPLES_MAX);
                    }
                }
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_found_across_a_spill() {
        let mut repeats = Repeats::new();
        for line in 0..500_000_u64 {
            repeats.add(line, format!("key{line}").as_bytes(), 1).unwrap();
        }
        assert!(repeats.file.is_some());
        repeats.add(500_000, b"key3", 1).unwrap();
        repeats.add(500_001, b"key7", 2).unwrap();
        let example = Example { line: 7, replaced_by_line: 500_001, key: b"key7".into() };
        assert_eq!(repeats.find().unwrap(), Found { replaced: 2, lost: 1, examples: vec![example] });
    }
}
