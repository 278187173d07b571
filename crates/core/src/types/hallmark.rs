//! How an orderer knows a state that it proposed, though it has been put back to before that.

use std::hash::{Hash, Hasher};
use std::num::NonZeroU32;

use minicbor::{Decode, Encode};

use crate::types::{Ballot, Id, Record, Secret, Sum, Tick};

/// A keyed sum that only its maker can check. An editor of another disk gets one guess, so it can be short.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Hallmark(pub Option<NonZeroU32>);

/// Release 0.5.0 passes a record on without it, and that is still the same record.
impl PartialEq for Hallmark {
    fn eq(&self, _: &Hallmark) -> bool {
        true
    }
}

impl Hash for Hallmark {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// A key's state under one ballot, with all that descent goes by.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Exhibit {
    #[n(0)] pub id: Id,
    #[n(1)] pub ballot: Ballot,
    #[n(2)] pub salt: u64,
    #[n(3)] pub last_tick: Tick,
    #[n(4)] pub hallmark: Option<NonZeroU32>,
}

impl Exhibit {
    pub fn of(id: Id, ballot: Ballot, record: &Record) -> Option<Exhibit> {
        let trail = record.trail.as_ref()?;
        Some(Exhibit {
            id,
            ballot,
            salt: trail.salt,
            last_tick: trail.last_tick(),
            hallmark: record.hallmark.0,
        })
    }

    pub fn hallmark_by(&self, secret: &Secret) -> Hallmark {
        let Ballot { epoch, round, .. } = self.ballot;
        let words = [epoch, round.into(), self.salt, self.last_tick.0].map(u64::to_be_bytes);
        let sum = Sum::of_all([&secret.0[..], b"state", &self.id.0.to_be_bytes(), words.as_flattened()]);
        Hallmark(NonZeroU32::new(sum.bits() as u32 | 1))
    }

    pub fn is_work_of(&self, secret: &Secret) -> bool {
        self.hallmark == self.hallmark_by(secret).0
    }
}

#[test]
fn a_hallmark_fits_one_state_of_one_key_under_one_ballot() {
    let secret = Secret([1; 32]);
    let plain = Exhibit { id: Id(1), ballot: Ballot::first(1), salt: 1, last_tick: Tick(1), hallmark: None };
    let marked = Exhibit { hallmark: plain.hallmark_by(&secret).0, ..plain };
    assert!(marked.is_work_of(&secret) && !marked.is_work_of(&Secret([2; 32])));
    let others = [
        plain,
        Exhibit { id: Id(2), ..marked },
        Exhibit { ballot: Ballot::first(2), ..marked },
        Exhibit { ballot: Ballot { round: 1, ..marked.ballot }, ..marked },
        Exhibit { salt: 2, ..marked },
        Exhibit { last_tick: Tick(2), ..marked },
    ];
    assert!(!others.iter().any(|it| it.is_work_of(&secret)));
}
