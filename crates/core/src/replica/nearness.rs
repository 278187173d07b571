//! Nothing proves where a roster came from. So before a node heeds a sender that could have no seat in a span, it asks
//! the hosts that could.
//!
//! A true orderer may be that far, as after a burst of joins, and may have no other witness. So silence lets it pass.

use std::collections::VecDeque;
use std::time::Duration;

use rangemap::RangeInclusiveSet;

use crate::placement;
use crate::replica::env::Env;
use crate::rules::Holding;
use crate::types::{Id, Peer, Sender, Span, Time, kept, ms, secs};
use crate::wire::ToMember;

/// Ranges have yet to move to hosts that are newer, so those would know nothing.
const HOST_AGE_MIN: Duration = secs(30);
const ASK_INTERVAL: Duration = ms(250);
/// How long the hosts have to object.
const PATIENCE: Duration = secs(1);
/// One may be a laggard, or the liar.
const OBJECTIONS_MIN: usize = 2;
/// Longer than any pause between a true teller's tries.
const CASE_LIFE: Duration = secs(20);
const CASES_MAX: usize = 1024;

/// Whether a sender has any business with a key.
struct Case {
    teller: Id,
    key: Id,
    opened_at: Time,
    ask_at: Time,
    objectors: Vec<Id>,
}

#[derive(Default)]
pub(crate) struct FarTellers(VecDeque<Case>);

fn is_fellow(held: &Holding, node: Id) -> bool {
    let mut rosters = [&held.roster, held.newest_roster()].into_iter().chain(&held.seal_state.seal);
    rosters.any(|roster| roster.seat_of(node).is_some())
}

fn objects(env: &Env, key: Id, teller: Id) -> bool {
    let held = env.disk.slots.holding(key);
    held.is_some_and(|(_, it)| !it.blank && it.newest_roster().serving && !is_fellow(it, teller))
}

/// The hosts that a key's seats are chosen from, if they all come before that node.
fn hosts_before(env: &Env, key: Id, node: Id) -> Option<Vec<Peer>> {
    let then = Time(env.cx.now.0.checked_sub(HOST_AGE_MIN.as_micros() as u64)?);
    env.ring.first_table_at().filter(|at| *at <= then)?;
    let window = placement::window(env.cx.config.replicas.into());
    let between =
        env.ring.clockwise(key).take_while(|peer| key.distance_to(peer.id()) < key.distance_to(node));
    let is_settled = |peer: &Peer| !peer.intake.is_closed() && !env.ring.was_unknown(peer.id(), then);
    Some(placement::distinct_hosts(between, window, is_settled)).filter(|hosts| hosts.len() >= window)
}

impl FarTellers {
    /// Whether the sender may tell this node of a roster for that span. Anyone may, if its epoch is no news here.
    pub fn heeds(&mut self, env: &mut Env, from: &Sender, span: Span, epoch: Option<u64>) -> bool {
        let teller = from.id();
        if !env.cx.config.requires_0_5_1 || teller == env.cx.me.id() || !kept("a-far-teller-is-asked-about") {
            return true;
        }
        let is_known = |held: &Holding| epoch.is_some_and(|epoch| epoch <= held.newest_roster().epoch);
        let shared = env.disk.slots.held(span).filter(|(_, held)| is_known(held) || is_fellow(held, teller));
        let shared = RangeInclusiveSet::from_iter(shared.map(|(part, _)| part.range()));
        // The key just after the teller is the farthest of all.
        let farthest = |part: Span| if part.contains(teller.next()) { teller.next() } else { part.first };
        let keys = Vec::from_iter(shared.gaps(&span.range()).map(|part| farthest((&part).into())));
        keys.into_iter()
            .all(|key| hosts_before(env, key, teller).is_none_or(|it| self.ask(env, key, teller, &it)))
    }

    /// Returns whether the hosts have had their time, and have not objected.
    fn ask(&mut self, env: &mut Env, key: Id, teller: Id, hosts: &[Peer]) -> bool {
        let now = env.cx.now;
        self.0.retain(|case| now - case.opened_at < CASE_LIFE);
        let at =
            self.0.iter().position(|case| (case.key, case.teller) == (key, teller)).unwrap_or_else(|| {
                let objectors = Vec::from_iter(objects(env, key, teller).then(|| env.cx.me.id()));
                self.0.truncate(CASES_MAX - 1);
                self.0.push_front(Case { teller, key, opened_at: now, ask_at: now, objectors });
                0
            });
        let case = &mut self.0[at];
        let (is_refuted, is_over) =
            (case.objectors.len() >= OBJECTIONS_MIN, now - case.opened_at >= PATIENCE);
        if !is_refuted && !is_over && now >= case.ask_at {
            case.ask_at = now + ASK_INTERVAL;
            for host in hosts {
                env.cx.send(&host.contact, ToMember::FarTeller { key, teller, is_objection: false });
            }
        }
        is_over && !is_refuted
    }

    pub fn handle(&mut self, env: &mut Env, from: &Sender, key: Id, teller: Id, is_objection: bool) {
        if !is_objection && objects(env, key, teller) {
            env.cx.send(&from.contact, ToMember::FarTeller { key, teller, is_objection: true });
        } else if is_objection
            && let Some(case) = self.0.iter_mut().find(|case| (case.key, case.teller) == (key, teller))
            && case.objectors.len() < OBJECTIONS_MIN
            && !case.objectors.contains(&from.id())
        {
            case.objectors.push(from.id());
        }
    }
}
