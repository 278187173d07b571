//! A broken promise.

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The same for every failure of one sort, so that a campaign can group them.
    pub kind: String,
    pub detail: String,
}

pub type Checked<T = ()> = Result<T, Violation>;

impl Violation {
    pub fn new(kind: impl Into<String>, detail: impl Into<String>) -> Violation {
        Violation { kind: kind.into(), detail: detail.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.kind, self.detail)
    }
}

impl std::error::Error for Violation {}

/// Returns a [`Violation`] of a kind, with a formatted detail, unless a condition holds.
macro_rules! demand {
    ($holds:expr, $kind:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err($crate::Violation::new($kind, format!($($detail)+)));
        }
    };
}
pub(crate) use demand;
