//! What holds a write's attempts together. Where trails are kept they share an ID and a birth, so any number may be
//! open at once, and the first answer that a quorum backs is the write's.

use std::time::Duration;

use super::attempt::Attempt;
use crate::rules::ending::Open;
use crate::serve::Env;
use crate::types::{Birth, Id, Tick, kept, secs};

/// A smaller difference from the members' clocks is mostly the answer's way here.
const SKEW_MIN: Duration = secs(1);

#[derive(Clone, Default)]
pub(super) struct Resends {
    /// The attempts that are open besides the latest: those at former orderers, and one at a likely heir.
    pub others: Vec<Attempt>,
    /// Whether some attempt's orderer will never say what became of it.
    pub is_lost: bool,
    /// The latest attempt's.
    birth: Option<Birth>,
    /// What an orderer has asked for instead: another birth, or none.
    due: Option<Option<Birth>>,
}

impl Resends {
    /// Whether an attempt besides the latest may have been applied, or may yet be.
    pub fn is_in_doubt(&self) -> bool {
        self.is_lost || !self.others.is_empty()
    }

    pub fn open(&self, env: &Env) -> impl Iterator<Item = Open> {
        let open = |it: &Attempt| Open { is_awaited: !it.is_past_hope(env), is_rejected: it.is_rejected };
        self.others.iter().map(open).chain(self.is_lost.then(Open::default))
    }

    /// Whether it is likely to stay in doubt, unless some attempt goes through.
    pub fn is_stranded(&self) -> bool {
        self.is_lost || self.others.iter().any(|attempt| attempt.stands_by_for().is_none())
    }

    /// The birth for another attempt, if it is to have one. `is_alone` if every earlier attempt was refused.
    pub fn birth_for(&mut self, env: &Env, key: Id, is_alone: bool) -> Option<Birth> {
        if is_alone || !kept("open-attempts-share-a-birth") {
            let recovered_at = env.likely_route(key).map_or(0, |route| route.roster.recovered_at);
            let at = Tick(env.cx.mark().0.saturating_add_signed(env.cx.birth_skew));
            self.birth = self.due.take().unwrap_or(Some(Birth { at, recovered_at }));
        }
        self.birth
    }

    /// Takes in an orderer's word on what birth would do. Returns whether the present one will, within `left`.
    pub fn note_misborn(
        &mut self,
        env: &mut Env,
        due: Option<Birth>,
        clock: Option<Tick>,
        left: Duration,
    ) -> bool {
        if let Some(skew) = clock.map(|clock| clock.0.wrapping_sub(env.cx.mark().0) as i64) {
            env.cx.birth_skew = if u128::from(skew.unsigned_abs()) < SKEW_MIN.as_micros() { 0 } else { skew };
        }
        self.due = Some(due);
        self.birth.zip(due).is_some_and(|(own, due)| {
            own.at > due.at && own.at - due.at < left && !own.is_parted_from(due.recovered_at)
        })
    }
}
