//! What a message is for, which decides its place in the queue for the uplink.

use crate::types::Kind;
use crate::wire::ring::OverlayMessage as Overlay;
use crate::wire::{
    Done, Errand, Glimpse, Message, Peeked, Report, ToEntry, ToMember, ToOrderer, ToRecovery, ToTransfer,
};

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// What ends trouble.
    Vital,
    /// Work that has begun, and would end in doubt.
    Write,
    Request,
    Background,
}

impl Kind {
    pub fn class(self) -> Class {
        match self {
            Kind::Heartbeat | Kind::Ballot => Class::Vital,
            Kind::Write => Class::Write,
            Kind::Request | Kind::Reply => Class::Request,
            Kind::Route | Kind::Relay | Kind::News | Kind::Copy => Class::Background,
        }
    }
}

impl Message {
    pub fn kind(&self) -> Kind {
        match self {
            Message::Pulse(_)
            | Message::Postmark(_)
            | Message::Challenge(_)
            | Message::Sounding(_)
            | Message::Time(_)
            | Message::Relaying(_)
            | Message::DirectPathWorks
            | Message::DirectPathFails => Kind::Heartbeat,
            Message::Overlay(
                Overlay::Ping(..)
                | Overlay::Pong(..)
                | Overlay::Stabilize(_)
                | Overlay::Steady(..)
                | Overlay::State(_)
                | Overlay::Check(..)
                | Overlay::Report(..)
                | Overlay::Correct { .. }
                | Overlay::Twin(_),
            ) => Kind::Heartbeat,
            Message::Overlay(
                Overlay::Lookup(..) | Overlay::Taken(..) | Overlay::Found { .. } | Overlay::Confirmed { .. },
            )
            | Message::Entry(
                ToEntry::Report(Report { route: Some(_), .. })
                | ToEntry::Peeked(Peeked { glimpse: Glimpse::Elsewhere(Some(_)), .. }),
            ) => Kind::Route,
            Message::Overlay(_) | Message::Tidings(_) | Message::Erasures(_) => Kind::News,
            Message::Relay { .. } | Message::Relayed { .. } => Kind::Relay,
            Message::Member(ToMember::Accept(_) | ToMember::Accepts(_) | ToMember::RecallTag(_))
            | Message::Orderer(
                ToOrderer::Accepted { .. }
                | ToOrderer::Unrestored { .. }
                | ToOrderer::Recalled { .. }
                | ToOrderer::NotesChecked(_)
                | ToOrderer::Untried { .. },
            )
            | Message::Entry(ToEntry::Outcome { .. } | ToEntry::Outcomes { .. } | ToEntry::Receipt { .. })
            | Message::Parcel(_) => Kind::Write,
            Message::Member(ToMember::Read(_) | ToMember::Peek(_) | ToMember::Vouch(_))
            | Message::Orderer(
                ToOrderer::Submit(_)
                | ToOrderer::GetMany { .. }
                | ToOrderer::Poll(_)
                | ToOrderer::WantsVouches { .. },
            )
            | Message::Entry(ToEntry::Ask { .. } | ToEntry::Peek(_)) => Kind::Request,
            Message::Entry(_) => Kind::Reply,
            Message::Recovery(
                ToRecovery::Errand { errand: Errand::Draft(..), .. }
                | ToRecovery::Done { done: Done::Listed(..) | Done::Lent(_), .. },
            ) => Kind::Copy,
            Message::Transfer(ToTransfer::Fill(_))
            | Message::Recovery(_)
            | Message::Member(_)
            | Message::Orderer(_)
            | Message::Election(_) => Kind::Ballot,
            Message::Transfer(_) => Kind::Copy,
        }
    }
}
