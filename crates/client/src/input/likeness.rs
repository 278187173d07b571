//! Tells a row whose key is its column's name, such as `word,1520`, from the header of a table that was joined on.

/// So many keys are seldom in order by chance.
const SORTED_KEYS_MIN: u64 = 3;

/// What the rows so far have in common.
#[derive(Default)]
pub struct Likeness {
    rows: u64,
    keys_with_digits: u64,
    is_unsorted: bool,
    last_key: String,
    /// For each column, whether it has had a figure or a gap.
    has_lacked_words: Vec<bool>,
}

impl Likeness {
    pub fn note(&mut self, cells: &[String], key: usize) {
        self.has_lacked_words.resize(self.has_lacked_words.len().max(cells.len()), false);
        self.has_lacked_words.iter_mut().zip(cells).for_each(|(has, cell)| *has = *has || !is_word(cell));
        let key = &cells[key];
        self.rows += 1;
        self.keys_with_digits += u64::from(key.contains(char::is_numeric));
        if !self.is_unsorted {
            self.is_unsorted = folded(key).lt(folded(&self.last_key));
            key.clone_into(&mut self.last_key);
        }
    }

    pub fn is_numbered_alike(&self, key: &str) -> bool {
        2 * self.keys_with_digits > self.rows && key.contains(char::is_numeric)
    }

    /// Among keys that are words, it has its place in their order, or a figure or a gap where they have and no header does.
    pub fn is_of_a_row(
        &self,
        cells: &[String],
        names: &[String],
        key: usize,
        next_key: Option<&str>,
    ) -> bool {
        let key = &cells[key];
        let lacks_a_name = names
            .iter()
            .zip(cells)
            .zip(&self.has_lacked_words)
            .any(|((name, cell), is_usual)| *is_usual && is_word(name) && !is_word(cell));
        let is_in_order = !self.is_unsorted
            && self.rows >= SORTED_KEYS_MIN
            && folded(&self.last_key).lt(folded(key))
            && next_key.is_none_or(|next| folded(key).lt(folded(next)));
        2 * self.keys_with_digits < self.rows && (lacks_a_name || is_in_order)
    }
}

fn is_word(text: &str) -> bool {
    text.contains(char::is_alphabetic)
}

fn folded(key: &str) -> impl Iterator<Item = char> {
    key.trim().chars().flat_map(char::to_lowercase)
}
