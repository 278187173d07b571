//! Requests carry the asker's clock, and answers echo it. An answer thus proves that its sender was alive just now.

use std::time::Duration;

use crate::context::Context;
use crate::types::{Contact, Time, secs};
use crate::wire::ring::{Echo, OverlayMessage};

/// An older echo is taken for a replay.
const ECHO_LIFE: Duration = secs(10);

#[derive(Clone, Copy, Default)]
pub(super) struct Echoes {
    /// Keeps this run's echoes apart from an earlier run's.
    offset: u32,
}

impl Echoes {
    pub fn new(cx: &mut Context) -> Echoes {
        Echoes { offset: cx.rng.u32(..) }
    }

    pub fn at(self, now: Time) -> Echo {
        Echo((now.0 as u32).wrapping_add(self.offset))
    }

    /// When this node sent an echo out, if it did so lately.
    pub fn sent_at(self, echo: Echo, now: Time) -> Option<Time> {
        let age = self.at(now).0.wrapping_sub(echo.0).into();
        now.0.checked_sub(age).map(Time).filter(|sent| now - *sent < ECHO_LIFE)
    }

    pub fn ping(self, cx: &mut Context, to: &Contact) {
        cx.send(to, OverlayMessage::Ping(self.at(cx.now)));
    }
}
