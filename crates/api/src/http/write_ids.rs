//! The fences and IDs of the writes that have come. Each token has its own, so none can crowd out another's.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use crate::access::TokenDigest;

pub(super) const WRITES_KEPT: usize = 1 << 16;
/// A token's room for writes whose fences are further ahead than each time. With all of it, they would crowd out its
/// others for as long. The commands' long writes fall between the two.
const FAR_ROOMS: [(Duration, usize); 2] =
    [(Duration::from_secs(15), WRITES_KEPT / 2), (Duration::from_secs(60), WRITES_KEPT / 4)];
const TURNED_AWAY_KEPT: usize = 1024;

/// A fence, in milliseconds, and an ID.
type Write = (u64, u64);

#[derive(Default)]
struct OfToken {
    kept: BTreeSet<Write>,
    /// Any write up to this one may have come before.
    last_forgotten: Option<Write>,
}

impl OfToken {
    fn may_have_had(&self, write: Write) -> bool {
        Some(write) <= self.last_forgotten || self.kept.contains(&write)
    }
}

#[derive(Default)]
pub(super) struct WriteIds {
    by_token: HashMap<TokenDigest, OfToken>,
    len: usize,
    /// Writes whose token was refused. Anybody can send those, so they take no token's room.
    turned_away: BTreeSet<Write>,
}

impl WriteIds {
    /// Returns whether the write is sure to be the first of its copies.
    pub fn take(&mut self, token: TokenDigest, write: Write, now: Duration) -> bool {
        let own = self.by_token.entry(token).or_default();
        let is_full = |(ahead, room): (Duration, usize)| {
            let far = ((now + ahead).as_millis() as u64, 0);
            write >= far && own.kept.len() > room && own.kept.range(far..).nth(room).is_some()
        };
        if FAR_ROOMS.into_iter().any(is_full) || own.may_have_had(write) || self.turned_away.contains(&write)
        {
            return false;
        }
        own.kept.insert(write);
        if self.len < WRITES_KEPT {
            self.len += 1;
        } else {
            self.forget_one(now.as_millis() as u64);
        }
        true
    }

    /// For a write whose token is refused now, and may be good at another time. Returns whether no copy was taken.
    pub fn turn_away(&mut self, token: TokenDigest, write: Write) -> bool {
        if self.turned_away.len() == TURNED_AWAY_KEPT {
            self.turned_away.pop_first();
        }
        self.turned_away.insert(write);
        !self.by_token.get(&token).is_some_and(|own| own.may_have_had(write))
    }

    /// One whose fence has passed, or else the earliest of the token that has most.
    fn forget_one(&mut self, now: u64) {
        let weight =
            |it: &&mut OfToken| (it.kept.first().is_some_and(|(fence, _)| *fence < now), it.kept.len());
        if let Some(heaviest) = self.by_token.values_mut().max_by_key(weight) {
            heaviest.last_forgotten = heaviest.kept.pop_first();
        }
    }
}

#[test]
fn a_token_that_fills_the_table_keeps_no_other_out_and_lets_no_copy_in() {
    let (mut ids, [hog, other], now) = (WriteIds::default(), [[1; 32], [2; 32]], Duration::ZERO);
    assert!(ids.take(other, (5000, 0), now));
    for fence in [600_000, 40_000, 14_000] {
        (0..WRITES_KEPT as u64).for_each(|id| _ = ids.take(hog, (fence, id), now));
    }
    for fence in [600_000, 40_000, 1000] {
        assert!(ids.take(other, (fence, 0), now) && !ids.take(other, (fence, 0), now));
    }
    assert!(!ids.take(other, (5000, 0), now) && !ids.take(hog, (14_000, 0), now));
    assert_eq!(ids.by_token.values().map(|it| it.kept.len()).sum::<usize>(), WRITES_KEPT);
}
