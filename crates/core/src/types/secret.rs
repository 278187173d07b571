//! What lets a node know its own word again, when a peer repeats it.

use std::fmt;

use minicbor::{Decode, Encode};

use crate::types::{Progress, Sum};

#[derive(Clone, Default)]
pub struct Secret(pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// Shows that one run of a node has come so far. It has two parts, since a postmark names no life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct ProgressSum {
    #[n(0)] pub of_life: u32,
    #[n(1)] pub of_batches: u32,
}

impl Secret {
    pub fn sum_of(&self, run: u32, Progress { life, batches }: Progress) -> ProgressSum {
        let keyed = |part: u8, number: u64| {
            Sum::of_all([&self.0[..], &[part], &run.to_be_bytes(), &number.to_be_bytes()]).bits() as u32
        };
        ProgressSum { of_life: keyed(0, life.into()), of_batches: keyed(1, batches) }
    }
}
