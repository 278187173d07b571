//! The parts of a claim's state. Each is driven by the file of the same name one level up.

pub mod bearings;
pub mod beat;
pub mod catch_up;
pub mod fills;
pub mod phase;
pub mod sweeps;
