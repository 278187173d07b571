//! Names the protocol's clauses where they are applied, so that tests can show that each is needed.
//!
//! Only a build with the `mutations` feature can take one out. The simulator or the model checker must then fail.

/// Whether the clause with this name is in force.
#[cfg(not(feature = "mutations"))]
#[inline(always)]
pub const fn kept(_clause: &str) -> bool {
    true
}

#[cfg(feature = "mutations")]
pub use self::switch::{kept, remove_clause};

#[cfg(feature = "mutations")]
mod switch {
    use std::cell::Cell;
    use std::sync::LazyLock;

    static REMOVED_AT_FIRST: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("RINGKEEP_WITHOUT").ok());

    thread_local! {
        static REMOVED: Cell<Option<&'static str>> = Cell::new(REMOVED_AT_FIRST.as_deref());
    }

    /// Whether the clause with this name is in force.
    pub fn kept(clause: &str) -> bool {
        REMOVED.get() != Some(clause)
    }

    /// Takes one clause out on this thread, in place of the one that `RINGKEEP_WITHOUT` names.
    pub fn remove_clause(clause: Option<&'static str>) {
        REMOVED.set(clause);
    }
}
