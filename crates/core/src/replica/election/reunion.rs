//! A range may have been recovered on the far side of a cut. Its orderer asks as soon as any node of that side is in reach.
//! This serves only until the ring requires 0.5.0. From then on `recovery/herald.rs` tells it.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Span, Time, ms};
use crate::wire::ToElection;

const LOOK_INTERVAL: Duration = ms(100);
const ASK_INTERVAL: Duration = ms(500);

#[derive(Default)]
pub(super) struct Reunion {
    ask_at: Time,
}

impl Reunion {
    /// The far side's ring successor answers an announcement with any later roster.
    pub fn ask_for_recoveries(&mut self, env: &mut Env) {
        if env.cx.now < self.ask_at || env.cx.config.requires_0_5 {
            return;
        }
        self.ask_at = env.cx.now + LOOK_INTERVAL;
        for (span, holding) in env.disk.slots.held(Span::ALL) {
            if holding.superseded.is_none() && env.cx.is_me(holding.roster.orderer(holding.promised).0) {
                for bridge in env.ring.bridges_after(env.cx, span.last) {
                    self.ask_at = env.cx.now + ASK_INTERVAL;
                    let (route, held_epoch) = (holding.route(span), holding.roster.epoch);
                    env.cx.send_via(&bridge.via, &bridge.to, ToElection::Announce { route, held_epoch });
                }
            }
        }
    }
}
