//! Rule 24 for a member: it holds the writes of an owner whose postmark is from its past, until that answers a challenge.
//!
//! Such an owner may have been put back, and have taken a write from its own client before any packet could show that.
//! The challenge's postmark shows it. An owner whose packets were only late answers at once.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::held::{Held, is_write};
use super::{INQUIRY_RESEND, nonce};
use crate::context::Context;
use crate::types::{Boot, Id, Sender, Time, secs};
use crate::wire::{Challenge, Lag, Message};

/// For so long a late postmark counts against a run, and so does its answer for it. A slow line thus costs a round trip
/// once in this time.
const VERDICT_LIFE: Duration = secs(10);

#[derive(Default)]
pub(in crate::replica) struct Challenges(FxHashMap<(Id, Boot), Suspect>);

struct Suspect {
    sender: Sender,
    until: Time,
    standing: Standing,
}

enum Standing {
    Doubted(Doubt),
    /// Its answer and every postmark since were at least as late as this.
    Cleared(Lag),
}

#[derive(Default)]
struct Doubt {
    /// That of its last postmark.
    lag: Lag,
    nonce: u32,
    ask_at: Time,
    held: Held,
}

impl Suspect {
    fn doubt(&mut self) -> Option<&mut Doubt> {
        match &mut self.standing {
            Standing::Doubted(doubt) => Some(doubt),
            Standing::Cleared(_) => None,
        }
    }
}

impl Challenges {
    pub fn note_postmark(&mut self, cx: &Context, from: &Sender, lag: Lag) {
        let known = self.0.get_mut(&(from.id(), from.boot)).filter(|suspect| cx.now < suspect.until);
        let usual = match known.map(|suspect| &mut suspect.standing) {
            Some(Standing::Doubted(doubt)) => return doubt.lag = lag,
            Some(Standing::Cleared(usual)) => {
                *usual = lag.min(*usual);
                *usual
            }
            None => Lag::default(),
        };
        if lag.may_be_lost_time(usual) {
            let standing = Standing::Doubted(Doubt { lag, nonce: nonce(cx), ..Doubt::default() });
            self.0.insert(
                (from.id(), from.boot),
                Suspect { sender: *from, until: cx.now + VERDICT_LIFE, standing },
            );
        }
    }

    /// Gives a message back, unless it must wait for its sender's answer.
    pub fn hold(&mut self, from: &Sender, message: Message) -> Option<Message> {
        let doubt = self.0.get_mut(&(from.id(), from.boot)).and_then(Suspect::doubt);
        let Some(doubt) = doubt.filter(|_| is_write(&message)) else { return Some(message) };
        doubt.held.push(message);
        None
    }

    /// Returns the messages that waited for this answer.
    pub fn release(&mut self, from: &Sender, nonce: u32, now: Time) -> Vec<Message> {
        let Some(suspect) = self.0.get_mut(&(from.id(), from.boot)) else { return Vec::new() };
        let Some(doubt) = suspect.doubt().filter(|doubt| doubt.nonce == nonce) else { return Vec::new() };
        let Doubt { lag, held, .. } = std::mem::take(doubt);
        (suspect.standing, suspect.until) = (Standing::Cleared(lag), now + VERDICT_LIFE);
        held.into_messages()
    }

    /// Sends the challenges that are due. A run that never answers may have been found out, so its writes are dropped.
    pub fn pursue(&mut self, cx: &mut Context) {
        self.0.retain(|_, suspect| cx.now < suspect.until);
        for suspect in self.0.values_mut() {
            let to = suspect.sender.contact;
            if let Some(doubt) =
                suspect.doubt().filter(|doubt| !doubt.held.is_empty() && cx.is_due(doubt.ask_at))
            {
                doubt.ask_at = cx.wake_after(INQUIRY_RESEND);
                cx.send(&to, Message::Challenge(Challenge::Question(doubt.nonce)));
            }
        }
    }
}
