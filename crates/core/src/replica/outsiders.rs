//! Notices that this node's LAN is not its ring's only site. See [`placement::has_met_outsider`].

use std::collections::BTreeSet;
use std::time::Duration;

use super::env::Env;
use crate::placement;
use crate::types::{Id, Span, secs};

const HEARD_LATELY: Duration = secs(1);

#[derive(Default)]
pub(super) struct Outsiders {
    /// Housemates that were last heard at another public address. Each has moved away, or only one of the two has
    /// learned their router's new address yet.
    elsewhere: BTreeSet<Id>,
}

impl Outsiders {
    pub fn watch(&mut self, env: &mut Env) {
        let me = &env.cx.me;
        if me.lan_ip().is_none() || me.has_met_outsider() {
            return;
        }
        let rosters = || env.disk.slots.held(Span::ALL).map(|(_, holding)| &holding.roster);
        let is_heard = |id: &Id| env.cx.links.heard_within(*id, env.cx.now, HEARD_LATELY).is_some();
        self.elsewhere.extend(
            rosters()
                .flat_map(|roster| &roster.seats)
                .map(|seat| seat.id())
                .filter(is_heard)
                .filter(|id| env.ring.peer(*id).is_some()),
        );
        self.elsewhere.retain(|id| env.ring.peer(*id).is_none_or(|peer| placement::spans_sites([me, peer])));
        // One that is lost meanwhile can't show which it was, so it counts as having moved.
        let is_one_lost = self.elsewhere.iter().any(|id| env.ring.peer(*id).is_none());
        if is_one_lost || rosters().any(|roster| placement::has_met_outsider(me, roster)) {
            env.ring.publish_outsider(env.cx);
        }
    }
}
