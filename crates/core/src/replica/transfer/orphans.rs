//! Records under no slot, as salvage leaves them, may be their span's last copy. So they are never purged. The node
//! finds each such span's roster and announces itself there, and an orderer whose members have the records retires it.
//! So does a node that holds nothing but a pledge, since the recovery's other seats may be gone.

use std::time::Duration;

use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{Id, Neighbourhood, Span, Time, secs};
use crate::wire::{Read, Report, ToElection, ToMember};

/// Most are given their seats back before then.
const FIRST_WAIT: Duration = secs(15);
const INTERVAL: Duration = secs(1);

/// It errs toward yes, until the disk has answered.
pub(crate) fn has_orphans(env: &mut Env) -> bool {
    let parts = env.disk.slots.parts(Span::ALL);
    parts
        .into_iter()
        .any(|(part, slot)| slot.is_none() && env.disk.summary(part).is_none_or(|own| own.count > 0))
}

pub(super) struct Orphans {
    /// The tag of the enquiry that is under way, and the record that it is about.
    asked: Option<(u64, Id)>,
    /// Where the next enquiry starts to look.
    next: Id,
    ask_at: Time,
}

impl Orphans {
    pub fn new(now: Time) -> Orphans {
        Orphans { asked: None, next: Id::MIN, ask_at: now + FIRST_WAIT }
    }

    pub fn pursue(&mut self, env: &mut Env) {
        if env.cx.now < self.ask_at || !env.ring.is_joined() {
            return;
        }
        self.ask_at = env.cx.now + INTERVAL;
        for (part, slot) in env.disk.slots.parts(Span::new(self.next, Id::MAX)) {
            let is_held = matches!(slot, Some(Slot::Held(_)));
            let pledge = env.disk.drafts.within(part).find(|draft| draft.is_pledged && !is_held);
            let mut first = pledge.map(|draft| draft.span.first.max(part.first));
            if slot.is_none() && env.disk.summary(part).is_some_and(|own| own.count > 0) {
                let Some(records) = env.disk.records_up_to(part, 1, usize::MAX) else { return };
                first = records.iter().map(|(id, ..)| *id).chain(first).min();
            }
            if let Some(id) = first {
                let tag = env.cx.next_serial();
                self.asked = Some((tag, id));
                return env.ring.lookup(env.cx, tag, id, false);
            }
        }
        self.next = Id::MIN;
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        let Some(((_, id), around)) = self.asked.filter(|(asked, _)| *asked == tag).zip(found.as_ref())
        else {
            return;
        };
        let end = around.successors.first().map_or(id, |successor| successor.id());
        self.next = if end >= id { end.next() } else { Id::MIN };
        for peer in &around.successors {
            env.cx.send(&peer.contact, ToMember::Read(Read::of_route(tag, id, false)));
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, report: &Report) {
        let Some(route) = report.route.as_ref().filter(|route| route.roster.is_well_formed()) else { return };
        if self.asked.take_if(|(tag, id)| *tag == report.tag && route.span.contains(*id)).is_some() {
            for seat in &route.roster.seats {
                let to = env.latest_contact(seat);
                env.cx.send(&to, ToElection::Announce { route: route.clone(), held_epoch: 0 });
            }
        }
    }
}
