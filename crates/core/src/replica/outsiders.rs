//! Notices that this node's LAN is not its ring's only site. See [`placement::has_met_outsider`].

use std::collections::BTreeSet;
use std::time::Duration;

use super::disk::{Disk, Meta};
use crate::context::Context;
use crate::placement;
use crate::ring::Overlay;
use crate::types::{Id, Span, Time, secs};

const HEARD_LATELY: Duration = secs(1);
/// How long after this node the last machine of an office may start, when the power returns.
const START_SPREAD: Duration = secs(600);

pub(crate) struct Outsiders {
    /// Housemates that were last heard at another public address. Each has moved away, or only one of the two has
    /// learned their router's new address yet. This is kept on disk.
    elsewhere: BTreeSet<Id>,
    /// Those of them that only an earlier run has heard, and when they count as lost.
    awaited: BTreeSet<Id>,
    give_up_at: Time,
}

impl Outsiders {
    pub fn load(cx: &Context, disk: &mut Disk) -> Outsiders {
        let elsewhere: BTreeSet<Id> = disk.meta(Meta::HousematesElsewhere).unwrap_or_default();
        Outsiders { awaited: elsewhere.clone(), elsewhere, give_up_at: cx.now + START_SPREAD }
    }

    /// Whether a member may be at another site, though no record that this run has says so.
    pub fn awaits_a_housemate(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn watch(&mut self, cx: &mut Context, ring: &mut Overlay, disk: &mut Disk) {
        let me = &cx.me;
        if me.lan_ip().is_none() || me.has_met_outsider() {
            return;
        }
        let rosters = || disk.slots.held(Span::ALL).map(|(_, holding)| &holding.roster);
        let is_heard = |id: &Id| cx.links.heard_within(*id, cx.now, HEARD_LATELY).is_some();
        let is_away = |id: &Id| ring.peer(*id).map(|peer| placement::spans_sites([me, peer]));
        self.awaited.retain(|id| !is_heard(id) || is_away(id).is_none());

        let is_back = |id: &Id| is_away(id) == Some(false) && !self.awaited.contains(id);
        let mut has_news = self.elsewhere.extract_if(.., is_back).count() > 0;
        let seats = rosters().flat_map(|roster| &roster.seats).map(|seat| seat.id());
        for id in seats.filter(|id| is_away(id) == Some(true) && is_heard(id)) {
            has_news |= self.elsewhere.insert(id);
        }

        // One that is lost meanwhile can't show which it was, so it counts as having moved.
        let is_lost = |id: &Id| match self.awaited.contains(id) {
            true => cx.now >= self.give_up_at,
            false => is_away(id).is_none(),
        };
        if self.elsewhere.iter().any(is_lost) || rosters().any(|it| placement::has_met_outsider(me, it)) {
            ring.publish_outsider(cx);
        }
        if has_news {
            disk.set_meta(Meta::HousematesElsewhere, &self.elsewhere);
        }
    }
}
