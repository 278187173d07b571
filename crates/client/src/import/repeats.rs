//! Finds the keys that are on several lines of an input of any length.
//!
//! Keys are dealt into piles by their hash, and full piles go to a temporary file. At the end each pile is
//! counted on its own. Those of its keys that don't fit in memory are dealt again, by another hash.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PILES: usize = 256;
const PILE_BYTES_MAX: usize = 32 << 10;
const MEMORY_MAX: usize = 32 << 20;
/// What a key costs in a map beyond its own bytes, with the map's slack.
const ENTRY_BYTES: usize = 128;
const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Default)]
struct Pile {
    fresh: Vec<u8>,
    /// The place of the latest spill. Each spill ends with the place of the one before it, so memory holds no list.
    spilled: Range<u64>,
}

/// As many of a pile's keys as fit in memory.
struct Share {
    /// Its line, and the hash of its value.
    last_of_key: HashMap<Box<[u8]>, (u64, u64)>,
    replaced: u64,
}

pub struct Repeats {
    seed: u64,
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
        Repeats::with_seed(0)
    }

    fn with_seed(seed: u64) -> Repeats {
        Repeats { seed, piles: vec![Pile::default(); PILES], file: None, file_len: 0 }
    }

    pub fn add(&mut self, line: u64, key: &[u8], value_hash: u64) -> io::Result<()> {
        let pile = &mut self.piles[xxh3_64_with_seed(key, self.seed) as usize % PILES];
        pile.fresh.put_u64(line);
        pile.fresh.put_u64(value_hash);
        pile.fresh.put_u16(key.len() as u16);
        pile.fresh.put_slice(key);
        if pile.fresh.len() + 2 * key.len() + 64 > PILE_BYTES_MAX {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(tempfile::tempfile()?),
            };
            pile.fresh.put_u64(pile.spilled.start);
            pile.fresh.put_u64(pile.spilled.end);
            file.write_all(&pile.fresh)?;
            let start = self.file_len;
            self.file_len += pile.fresh.len() as u64;
            pile.spilled = start..self.file_len;
            pile.fresh.clear();
        }
        Ok(())
    }

    pub fn find(self) -> io::Result<Found> {
        let mut found = Found::default();
        self.find_within(MEMORY_MAX, &mut found)?;
        Ok(found)
    }

    fn find_within(&self, memory_max: usize, found: &mut Found) -> io::Result<()> {
        self.each_share(memory_max, &mut |repeats, pile, Share { last_of_key, replaced }| {
            found.replaced += replaced;
            if replaced == 0 {
                return Ok(());
            }
            repeats.each_record(pile, |line, key, value_hash| {
                if let Some(&(last_line, _)) =
                    last_of_key.get(key).filter(|(_, last_hash)| *last_hash != value_hash)
                {
                    found.note_lost(line, last_line, key);
                }
                Ok(())
            })
        })
    }

    /// Gives each key's last record, in no order.
    pub fn each_last(&self, take: &mut impl FnMut(u64, &[u8], u64)) -> io::Result<()> {
        self.each_share(MEMORY_MAX, &mut |_, _, share| {
            share.last_of_key.iter().for_each(|(key, &(line, value_hash))| take(line, key, value_hash));
            Ok(())
        })
    }

    fn each_share(
        &self,
        memory_max: usize,
        take: &mut impl FnMut(&Repeats, &Pile, Share) -> io::Result<()>,
    ) -> io::Result<()> {
        for pile in &self.piles {
            let (share, overflow) = self.count(pile, memory_max)?;
            take(self, pile, share)?;
            if let Some(overflow) = overflow {
                overflow.each_share(memory_max, take)?;
            }
        }
        Ok(())
    }

    /// Counts the repeats of as many keys as fit, and returns the records of the others too.
    fn count(&self, pile: &Pile, memory_max: usize) -> io::Result<(Share, Option<Repeats>)> {
        let mut last_of_key = HashMap::<Box<[u8]>, (u64, u64)>::new();
        let (mut memory, mut replaced, mut overflow) = (0, 0, None);
        self.each_record(pile, |line, key, value_hash| {
            if let Some(last) = last_of_key.get_mut(key) {
                *last = (line, value_hash).max(*last);
                replaced += 1;
            } else if memory < memory_max {
                memory += key.len() + ENTRY_BYTES;
                last_of_key.insert(key.into(), (line, value_hash));
            } else {
                overflow
                    .get_or_insert_with(|| Repeats::with_seed(self.seed + 1))
                    .add(line, key, value_hash)?;
            }
            Ok(())
        })?;
        Ok((Share { last_of_key, replaced }, overflow))
    }

    fn each_record(
        &self,
        pile: &Pile,
        mut take: impl FnMut(u64, &[u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut bytes, mut next) = (pile.fresh.clone(), pile.spilled.clone());
        loop {
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let (line, value_hash, key_len) = (rest.get_u64(), rest.get_u64(), rest.get_u16());
                let key;
                (key, rest) = rest.split_at(key_len.into());
                take(line, key, value_hash)?;
            }
            let Some(file) = self.file.as_ref().filter(|_| !next.is_empty()) else { return Ok(()) };
            bytes.resize((next.end - next.start) as usize, 0);
            file.read_exact_at(&mut bytes, next.start)?;
            let mut link = &bytes.split_off(bytes.len() - size_of::<Range<u64>>())[..];
            next = link.get_u64()..link.get_u64();
        }
    }
}

impl Found {
    fn note_lost(&mut self, line: u64, replaced_by_line: u64, key: &[u8]) {
        self.lost += 1;
        let at = self.examples.partition_point(|example| example.line < line);
        if at < EXAMPLES_MAX {
            self.examples.insert(at, Example { line, replaced_by_line, key: key.to_vec() });
            self.examples.truncate(EXAMPLES_MAX);
        }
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

    #[test]
    fn keys_that_overflow_the_memory_are_counted_all_the_same() {
        let mut repeats = Repeats::new();
        // Stretches of a file are read side by side, so later lines may come first.
        for line in (0..150_000_u64).rev() {
            repeats.add(line, format!("key{}", line % 50_000).as_bytes(), line / 50_000 % 2).unwrap();
        }
        let memory_max = 20 * ENTRY_BYTES;
        assert!(repeats.count(&repeats.piles[0], memory_max).unwrap().1.is_some());
        let mut found = Found::default();
        repeats.find_within(memory_max, &mut found).unwrap();
        let example = |n: u64| Example {
            line: 50_000 + n,
            replaced_by_line: 100_000 + n,
            key: format!("key{n}").into(),
        };
        assert_eq!(
            found,
            Found { replaced: 100_000, lost: 50_000, examples: (0..10).map(example).collect() }
        );
    }

    #[test]
    fn one_key_on_every_line_takes_the_memory_of_one() {
        let mut repeats = Repeats::new();
        for line in 0..100_000_u64 {
            repeats.add(line, b"same", line).unwrap();
        }
        assert!(repeats.piles.iter().all(|pile| repeats.count(pile, 1).unwrap().1.is_none()));
        let mut found = Found::default();
        repeats.find_within(1, &mut found).unwrap();
        assert_eq!((found.replaced, found.lost), (99_999, 99_999));
    }
}
