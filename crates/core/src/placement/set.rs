//! Some of a range's candidates, by their places in ring order.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Set(u32);

impl Set {
    pub fn first(count: usize) -> Set {
        Set((1 << count) - 1)
    }

    pub fn of(count: usize, has: impl Fn(usize) -> bool) -> Set {
        Set((0..count).fold(0, |bits, index| bits | u32::from(has(index)) << index))
    }

    pub fn with(self, index: usize) -> Set {
        Set(self.0 | 1 << index)
    }

    pub fn without(self, index: usize) -> Set {
        Set(self.0 & !(1 << index))
    }

    pub fn has(self, index: usize) -> bool {
        self.0 & 1 << index != 0
    }

    pub fn includes(self, other: Set) -> bool {
        other.0 & !self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn shared_with(self, other: Set) -> usize {
        Set(self.0 & other.0).len()
    }

    pub fn iter(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let index = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
            self.0 &= self.0 - 1;
            Some(index)
        })
    }
}
