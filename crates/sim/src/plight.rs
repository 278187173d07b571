//! The hard situations that faults are meant to bring about. A campaign fails if no seed reaches one.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plight {
    /// Two hosts or more had empty or damaged disks at once.
    SeveralBlank,
    /// So many had them that some roster may have had no intact majority.
    MostBlank,
    /// Every host that held a range had a blank or an old disk, or was gone.
    EveryHolderHarmed,
    /// One had an old disk while another had an empty or damaged one.
    OldBesideBlank,
    /// With it, so many were blank or gone that some roster may have had only a bare majority that looked intact.
    OldInBareMajority,
    /// A long-dead member's seat lost its vote.
    SeatExcused,
    OldDiskFoundOut,
    RevertFoundOut,
    /// A write was refused because its range was on under three hosts.
    TooFewHosts,
    /// A node shed messages that its line could not carry.
    UplinkFull,
    /// A write with an idempotency key got its answer at a later try, after one of unknown outcome.
    TrySettledDoubt,
    /// One was tried again after its answer, and got it again.
    TryAnsweredAgain,
    /// The ring could not tell whether there had been an earlier try.
    TryUntold,
    /// A disk's records were changed, with every hash on it.
    AlteredUnseen,
    /// A page left out a record that its asker had.
    KnownLeftOut,
    /// A put found its key absent since a tick.
    Restored,
    /// A swap replaced a long value, and did not return it.
    LongSpared,
    /// A write took a set for a plain value.
    SetMisread,
    /// A recovery asked about keys in doubt, and was told to set them aside.
    DoubtsSetAside,
    /// A member sent something else than its answer.
    Lied,
}

impl Plight {
    /// But for those that take a [`Twist`](crate::Twist).
    pub const ALL: [Plight; 14] = [
        Plight::SeveralBlank,
        Plight::MostBlank,
        Plight::EveryHolderHarmed,
        Plight::OldBesideBlank,
        Plight::OldInBareMajority,
        Plight::SeatExcused,
        Plight::OldDiskFoundOut,
        Plight::RevertFoundOut,
        Plight::TooFewHosts,
        Plight::UplinkFull,
        Plight::TrySettledDoubt,
        Plight::TryAnsweredAgain,
        Plight::TryUntold,
        Plight::AlteredUnseen,
    ];
}

/// A set of plights.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Plights(u32);

impl Plights {
    pub(crate) fn note(&mut self, plight: Plight) {
        self.0 |= 1 << plight as u8;
    }

    pub fn has(self, plight: Plight) -> bool {
        self.0 & 1 << plight as u8 != 0
    }
}

impl std::ops::BitOr for Plights {
    type Output = Plights;

    fn bitor(self, other: Plights) -> Plights {
        Plights(self.0 | other.0)
    }
}
