//! Tells which lines may be pieces of one row, which a line break in a cell with no quotes has cut.

use super::cells::{Dialect, filled_len};

/// What a row would bring to a longer one.
#[derive(Clone, Copy)]
pub struct Piece {
    pub line: u64,
    /// Whether its count of cells is not that of the table's rows.
    is_misfit: bool,
    /// How many of its delimiters surely part cells, if it comes before the break, and if it comes after.
    borders: [usize; 2],
}

impl Piece {
    pub fn new(line: u64, cells: &[String], dialect: Dialect, is_misfit: bool) -> Piece {
        // One before a space or the break, or in a number, may be the cut cell's punctuation. Those that end a row are padding.
        let before_break = cells.len() - usize::from(cells.last().is_some_and(String::is_empty));
        let may_be_text = |pair: &[String]| {
            pair[1].starts_with(' ') || dialect.delimiter == ',' && may_part_thousands(&pair[0], &pair[1])
        };
        let borders = |len| cells[..len].windows(2).filter(|it| !dialect.padded && !may_be_text(it)).count();
        Piece { line, is_misfit, borders: [before_break, filled_len(cells)].map(borders) }
    }

    /// Two lines that both fit are rows, and so are two that have more cells between them than a row has.
    pub fn may_go_on_in(self, below: Piece, width: usize) -> bool {
        (self.is_misfit || below.is_misfit) && self.borders[0] + below.borders[1] < width
    }
}

/// As in `1,200 pages`.
fn may_part_thousands(before: &str, after: &str) -> bool {
    (1..=3).contains(&before.bytes().rev().take_while(u8::is_ascii_digit).count())
        && after.bytes().take_while(u8::is_ascii_digit).count() == 3
}
