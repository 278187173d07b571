//! Finishing a seal that was found without hashing the range, since requests wait for it.
//!
//! Where the digests of all who promised agree, the orderer and its restarted members take the seal by those digests, and
//! stay unswept. That leaves them as a restart just after the seal would. The orderer sends no record from such a part, as
//! nobody has confirmed its bytes. A member that differs there is left out, and is hollow in the next roster.

use super::phase::state::Phase;
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::replica::member;
use crate::types::{Peer, Roster, Span};

impl Claim {
    /// The roster of a seal that may be finished so.
    fn sealed_by_digests(&self, env: &Env) -> Option<&Roster> {
        let Phase::Sealing(seal) = &self.phase else { return None };
        let may_skip = self.has_sums && env.cx.config.requires_0_5_1 && !self.hashes_a_found_seal;
        (may_skip && seal.drawn_at.is_none()).then_some(&seal.next)
    }

    pub(super) fn may_leave_own_copy_unhashed(&self, env: &Env, span: Span) -> bool {
        self.sealed_by_digests(env).is_some_and(|next| member::may_seal_unswept(env, span, next))
    }

    pub(super) fn may_leave_unhashed(&self, env: &Env, member: &Peer) -> bool {
        let is_fresh = |roster: &Roster| roster.vote_of(member).is_some_and(|vote| vote.fresh);
        self.sealed_by_digests(env)
            .is_some_and(|next| !env.cx.is_me(member) && !is_fresh(next) && !is_fresh(&self.roster))
    }

    /// A new bid that hashes everything, if the seal can't do without a member that was left out.
    pub(super) fn bid_to_hash(&self, env: &mut Env) -> Option<Claim> {
        let Phase::Sealing(seal) = &self.phase else { return None };
        let may_seal = |it: &Follower| it.sweeps.is_done() || !it.sweeps.is_left_out && !it.is_silent(env);
        let is_stuck = self.followers.iter().any(|it| it.sweeps.is_left_out)
            && (!self.has_written(self.votes_of(may_seal)) || seal.resolve.needs_most_of_the_next_roster());
        is_stuck.then_some(())?;
        Some(Claim { hashes_a_found_seal: true, ..Claim::prepare(env, self.route())? })
    }
}

#[test]
fn in_no_state_does_a_seal_by_digest_add_to_the_trust_in_a_member() {
    use crate::replica::env::Bench;
    use crate::rules::{Holding, Slot};
    use crate::types::{Ballot, Boot, Id, PeerInfo, Record, RosterInfo, Stamp, Version, test_peer};
    use crate::wire::{Contents, Order, Sweep};

    for state in 0..32 {
        let [is_seated, will_be_seated, is_hollow, is_swept, differs] =
            [0, 1, 2, 3, 4].map(|bit| state >> bit & 1 == 1);
        let mut bench = Bench::new();
        let env = &mut bench.env();
        let roster = |epoch, seats_this_run: bool| {
            let boot = if seats_this_run { env.cx.me.boot } else { Boot(7) };
            let seats = vec![test_peer(2, "b"), Peer::new(PeerInfo { boot, ..(*env.cx.me).clone() })];
            Roster::new(RosterInfo { epoch, ..RosterInfo::first(seats) })
        };
        let (old, next) = (roster(1, is_seated), roster(2, will_be_seated));
        env.disk.has_sums = true;
        env.disk.slots.set(Span::ALL, Slot::Held(Holding::new(old, is_hollow)));
        let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
        env.disk.replace_record(Id(1), None, Some((Stamp::default(), record)));
        env.disk.swept.extend(is_swept.then_some(Span::ALL.range()));
        let mut digest = env.disk.summary(Span::ALL).unwrap();
        digest.sum ^= u128::from(differs);
        let sweep = Sweep {
            order: Order { span: Span::ALL, ballot: Ballot::first(1), tag: 1 },
            contents: Contents::UnhashedDigest(digest),
            seal: Some(next.clone()),
            unproven: None,
            ticks: None,
            leg: None,
            print: None,
        };
        member::sweep(env, &Bench::contact(2), sweep);
        let is_sealed = env.disk.slots.holding(Id(1)).unwrap().1.is_sealed_into(next.nonce);
        let may_seal = !differs && (is_swept || !(is_seated || will_be_seated || is_hollow));
        assert_eq!((is_sealed, env.disk.is_swept(Span::ALL)), (may_seal, is_swept), "{state:05b}");
    }
}
