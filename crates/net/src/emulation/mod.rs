mod plan;
pub use plan::{EMULATE_ENV, Emulation, Ports, RegionBy, Wan};
