//! The white space before an export's first record and after its last. JSON parsers skip it, and a copy that was cut
//! has only one of the two.

pub const MARK: &[u8] = b"\t \t";

/// Those seen so far. They are only counted, so that exports may be joined, and their lines sorted.
#[derive(Clone, Copy, Default)]
pub struct Marks {
    opening: u64,
    closing: u64,
}

impl Marks {
    /// `line` comes without its line end, if it has one.
    pub fn note(&mut self, line: &[u8], is_first: bool, is_ended: bool) {
        let (mut rest, mut marks) = (line, 0);
        while let Some(after) = rest.strip_prefix(MARK) {
            (rest, marks) = (after, marks + 1);
        }
        if rest.starts_with(b"{") {
            self.opening += marks;
            self.closing += u64::from(rest.strip_suffix(MARK).is_some_and(|it| it.ends_with(b"}")));
        } else if !is_ended && MARK.starts_with(rest) && (is_first || self.opening > 0) {
            // An export ends here before its first record.
            self.opening += 1;
        }
    }

    /// What is wrong with input that has ended after these.
    pub fn fault(self) -> Option<&'static str> {
        match self.opening.cmp(&self.closing) {
            std::cmp::Ordering::Equal => None,
            std::cmp::Ordering::Greater => {
                Some("lacks the mark at its end: it was cut short or filtered, or left ranges out")
            }
            std::cmp::Ordering::Less => Some("lacks the mark at its beginning: its first lines are missing"),
        }
    }
}
