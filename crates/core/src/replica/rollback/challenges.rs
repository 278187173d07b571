//! Rule 24 for a member: it holds the writes of an orderer whose postmark is from its past, until that answers a challenge.
//!
//! Such an orderer may have been put back, and have taken a write from its own client before any packet could show that.
//! The challenge's postmark shows it. An orderer whose packets were only late answers at once.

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
        let Some(suspect) = self.0.get_mut(&(from.id(), from.boot)) else { return Some(message) };
        let Some(doubt) = suspect.doubt().filter(|_| is_write(&message)) else { return Some(message) };
        doubt.held.push(message);
        // The late packet may have come from an address that the run has since lost.
        suspect.sender = *from;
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

#[test]
fn a_challenge_goes_to_the_address_of_the_latest_write() {
    use crate::replica::env::Bench;
    use crate::types::{Ballot, Contact, Span};
    use crate::wire::{Accept, Order, Postmark, RingTime, ToMember};

    let (mut bench, mut challenges) = (Bench::new(), Challenges::default());
    let before = Sender::new(Bench::contact(2), Boot(1));
    let moved = Sender { contact: Contact { addr: Bench::contact(3).addr, ..before.contact }, ..before };
    assert_ne!(before.contact, moved.contact);
    let lag = Postmark::new(Some(RingTime(0)), None).lag(RingTime(5_000_000)).unwrap();
    challenges.note_postmark(&bench.cx, &before, lag);
    let accept = Accept::new(Order { span: Span::ALL, ballot: Ballot::first(1), tag: 1 }, Id(1), None);
    assert_eq!(challenges.hold(&moved, ToMember::Accept(accept.into()).into()), None);
    challenges.pursue(&mut bench.cx);
    assert_eq!(Vec::from_iter(bench.cx.outbox.keys().map(|(to, _)| *to)), [moved.contact]);
}
