//! The ring as those who serve requests use it: the overlay itself, or a copy of its view on another thread.

use std::ops::Deref;

use super::Overlay;
use super::sync::Disputes;
use super::view::View;
use crate::context::Context;
use crate::types::{Id, Peer};

pub(crate) struct Snapshot {
    view: View,
    disputes: Disputes,
}

/// What the holder of a [`Snapshot`] leaves for the overlay to do.
pub(crate) enum Errand {
    Lookup { tag: u64, id: Id, by_fingers: bool },
    Suspect(Peer),
    StandAloneIfOnlyNode,
}

pub(crate) enum Access<'a> {
    Own(&'a mut Overlay),
    Copy(&'a Snapshot, &'a mut Vec<Errand>),
}

impl Overlay {
    pub fn snapshot(&self) -> Snapshot {
        Snapshot { view: self.view.clone(), disputes: self.parts.sync.all_disputes() }
    }

    pub fn run_errand(&mut self, cx: &mut Context, errand: Errand) {
        match errand {
            Errand::Lookup { tag, id, by_fingers } => self.lookup(cx, tag, id, by_fingers),
            Errand::Suspect(peer) => self.suspect(cx, &peer),
            Errand::StandAloneIfOnlyNode => self.stand_alone_if_only_node(cx),
        }
    }
}

impl Deref for Access<'_> {
    type Target = View;

    fn deref(&self) -> &View {
        match self {
            Access::Own(overlay) => overlay,
            Access::Copy(snapshot, _) => &snapshot.view,
        }
    }
}

impl Access<'_> {
    fn order(&mut self, cx: &mut Context, errand: Errand) {
        match self {
            Access::Own(overlay) => overlay.run_errand(cx, errand),
            Access::Copy(_, errands) => errands.push(errand),
        }
    }

    pub fn lookup(&mut self, cx: &mut Context, tag: u64, id: Id, by_fingers: bool) {
        self.order(cx, Errand::Lookup { tag, id, by_fingers });
    }

    pub fn suspect(&mut self, cx: &mut Context, peer: &Peer) {
        self.order(cx, Errand::Suspect(peer.clone()));
    }

    pub fn stand_alone_if_only_node(&mut self, cx: &mut Context) {
        self.order(cx, Errand::StandAloneIfOnlyNode);
    }

    pub fn is_in_dispute(&self, id: Id) -> bool {
        match self {
            Access::Own(overlay) => overlay.is_in_dispute(id),
            Access::Copy(snapshot, _) => snapshot.disputes.cover(id),
        }
    }
}
