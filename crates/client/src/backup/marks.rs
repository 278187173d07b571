//! The white space before an export's first record and after its last. JSON parsers skip it, and a copy that was cut
//! has only one of the two. The second also spells a sum of the lines, and which part they are.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use super::Part;

pub const MARK: &[u8] = b"\t \t";
/// For a zero and a one.
const DIGITS: [u8; 2] = *b" \t";
/// A part with no records has no marks. If the others have this many each, fewer than one in a billion has none.
const PART_LINES_MIN: u64 = 21;

/// Of some lines, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct LineSum(u64);

impl LineSum {
    pub fn of(lines: &[u8]) -> LineSum {
        let ends = memchr::memchr_iter(b'\n', lines).map(|at| at + 1);
        ends.fold((LineSum(0), 0), |(sum, start), end| (sum.plus(LineSum::of_line(&lines[start..end])), end))
            .0
    }

    fn of_line(line: &[u8]) -> LineSum {
        LineSum(xxh3_64(line.trim_ascii()))
    }

    pub fn plus(self, other: LineSum) -> LineSum {
        LineSum(self.0.wrapping_add(other.0))
    }

    /// What goes before the closing [`MARK`]. It begins with a space, so that no cut of it is a mark.
    pub fn spelt(self, part: Part) -> Vec<u8> {
        let bits = u128::from(self.0) << 64 | u128::from(part.number) << 32 | u128::from(part.of);
        [b' '].into_iter().chain((0..u128::BITS).rev().map(|at| DIGITS[(bits >> at & 1) as usize])).collect()
    }

    fn read(spelt: &[u8]) -> Option<(LineSum, Part)> {
        let digits = spelt.strip_prefix(b" ").filter(|it| it.len() == u128::BITS as usize)?;
        let bits = digits.iter().fold(0, |bits: u128, digit| bits << 1 | u128::from(*digit == DIGITS[1]));
        let part = Part { number: (bits >> 32) as u32, of: bits as u32 };
        (1..=part.of).contains(&part.number).then_some((LineSum((bits >> 64) as u64), part))
    }
}

/// Those seen so far. Exports may be joined to one another and to other records, or have their lines sorted.
#[derive(Clone, Default)]
pub struct Marks {
    opening: u64,
    closing: u64,
    /// How many of those spelt one.
    sums: u64,
    lines: u64,
    /// Of the lines since the last opening mark, of all lines, and of what the closing marks say.
    since_opening: LineSum,
    found: LineSum,
    expected: LineSum,
    has_mismatch: bool,
    /// How many parts their backups have, and which these are.
    parts: BTreeSet<(u32, u32)>,
}

impl Marks {
    /// `line` comes without its line end, if it has one.
    pub fn note(&mut self, line: &[u8], is_first: bool, is_ended: bool) {
        let (mut rest, mut marks) = (line, 0);
        while let Some(after) = rest.strip_prefix(MARK) {
            (rest, marks) = (after, marks + 1);
        }
        if rest.starts_with(b"{") {
            let (own, before) =
                (LineSum::of_line(rest), if marks > 0 { LineSum(0) } else { self.since_opening });
            (self.since_opening, self.found) = (before.plus(own), self.found.plus(own));
            (self.opening, self.lines) = (self.opening + marks, self.lines + 1);
            let (record, tail) = rest.split_at(rest.trim_ascii_end().len());
            if let Some(spelt) = tail.strip_suffix(MARK).filter(|_| record.ends_with(b"}")) {
                self.note_closing(spelt);
            }
        } else if !is_ended && MARK.starts_with(rest) && (is_first || self.opening > 0) {
            // An export ends here before its first record.
            self.opening += 1;
        }
    }

    /// Release 0.5.0 spelt nothing.
    fn note_closing(&mut self, spelt: &[u8]) {
        let said = LineSum::read(spelt);
        self.closing += u64::from(said.is_some() || spelt.is_empty());
        if let Some((sum, part)) = said {
            self.sums += 1;
            self.has_mismatch |= sum != self.since_opening;
            self.expected = self.expected.plus(sum);
            self.parts.insert((part.of, part.number));
        }
    }

    /// Whether every export among them said what its lines are.
    pub fn have_sums(&self) -> bool {
        self.closing > 0 && self.sums == self.closing
    }

    /// One part is often taken alone, but several are meant to cover the ring.
    fn missing_part(&self) -> Option<Part> {
        if !self.have_sums() || self.closing < 2 || self.lines < PART_LINES_MIN * self.closing {
            return None;
        }
        // Places on the ring, as fractions.
        let order = |(one, of): (u32, u32), (other, of_other): (u32, u32)| {
            (u64::from(one) * u64::from(of_other)).cmp(&(u64::from(other) * u64::from(of)))
        };
        let mut parts =
            Vec::from_iter(self.parts.iter().map(|&(of, number)| [(number - 1, of), (number, of)]));
        parts.sort_by(|one, other| order(one[0], other[0]));
        let mut reached = (0, parts.first()?[0].1);
        for [start, end] in parts {
            if order(start, reached).is_le() && order(end, reached).is_gt() {
                reached = end;
            }
        }
        (reached.0 < reached.1).then(|| Part { number: reached.0 + 1, of: reached.1 })
    }

    /// What is wrong with input that has ended after these.
    pub fn fault(&self) -> Option<String> {
        Some(match self.opening.cmp(&self.closing) {
            std::cmp::Ordering::Greater => {
                "lacks the mark at its end: it was cut short or filtered, or left ranges out".into()
            }
            std::cmp::Ordering::Less => "lacks the mark at its beginning: its first lines are missing".into(),
            _ if self.has_mismatch && self.found != self.expected => {
                "differs from the sum in its last mark: lines are missing, damaged, edited or added".into()
            }
            _ => {
                format!("lacks part {} among those that were joined, or was cut short", self.missing_part()?)
            }
        })
    }
}
