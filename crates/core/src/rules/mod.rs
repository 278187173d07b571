//! The rules that keep data safe.

pub mod proof;
