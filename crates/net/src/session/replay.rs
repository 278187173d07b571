//! The sliding window of RFC 4303, which accepts each counter once.

#[derive(Clone, Copy, Default)]
pub struct ReplayWindow {
    highest: u32,
    /// Bit `n` is set once `highest - n` has been seen. Bytes, since a `u128` would pad every session.
    seen: [u8; 16],
}

impl ReplayWindow {
    pub fn highest(&self) -> u32 {
        self.highest
    }

    pub fn is_fresh(&self, counter: u32) -> bool {
        let Some(age) = self.highest.checked_sub(counter) else { return true };
        u128::from_ne_bytes(self.seen).checked_shr(age).is_some_and(|seen| seen & 1 == 0)
    }

    /// Only for a fresh counter whose datagram proved authentic. Returns how many it skips, or -1 if it was skipped.
    pub fn mark(&mut self, counter: u32) -> i64 {
        let skipped = (i64::from(counter) - i64::from(self.highest) - 1).max(-1);
        let shifted = u128::from_ne_bytes(self.seen).unbounded_shl(counter.saturating_sub(self.highest));
        self.highest = self.highest.max(counter);
        self.seen = (shifted | 1 << (self.highest - counter)).to_ne_bytes();
        skipped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_set_of_all_counters_seen() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut window, mut seen) = (ReplayWindow::default(), std::collections::BTreeSet::new());
        for _ in 0..100_000 {
            let highest = seen.last().copied().unwrap_or(0u32);
            let leap = if rng.u8(..) == 0 { 400 } else { 8 };
            let counter = rng.u32(highest.saturating_sub(160)..highest + leap);
            let expected = !seen.contains(&counter) && counter + 128 > highest;
            assert_eq!(window.is_fresh(counter), expected, "{counter} after {highest}");
            if expected {
                window.mark(counter);
                seen.insert(counter);
            }
        }
    }
}
