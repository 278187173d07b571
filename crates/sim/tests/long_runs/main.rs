//! The tests that take minutes. Cargo runs one test program at a time, so these share one, and run side by side.

mod absences;
mod bad_lines;
mod orderers;
mod relays;
mod restarts;
mod scale;
