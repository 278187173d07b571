//! Holding chosen messages back, for races that chance would take too long to stage.

use std::panic::Location;

use ringkeep_core::{Message, Packet, Sender, codec};

use super::wire::{describe, unwrap_relayed};
use super::{World, trace};
use crate::machine::Input;

/// A test of a message, written as a pattern with the names of its variants in scope:
/// `is!(Member(Sweep(sweep)) if sweep.seal.is_some())`.
#[macro_export]
macro_rules! is {
    ($pattern:pat $(if $guard:expr)?) => {
        move |message: &ringkeep_core::Message| {
            #[allow(unused_imports)]
            use ringkeep_core::wire::{Message::*, Reply::*, ToElection::*, ToEntry::*, ToMember::*, ToOrderer::*, ToTransfer::*};
            matches!(message, $pattern $(if $guard)?)
        }
    };
}

pub(super) struct Snare {
    to: Vec<usize>,
    catches: Box<dyn Fn(&Message) -> bool + Send>,
    /// Where a script set it, until it has caught something.
    unfired: Option<&'static Location<'static>>,
}

/// A message that has yet to arrive, and never will unless it is given to [`World::deliver`].
#[derive(Clone)]
pub struct Snared {
    pub to: usize,
    pub(crate) from: Sender,
    pub packet: Packet,
}

impl Snared {
    pub fn message(&self) -> &Message {
        &self.packet.messages[0]
    }

    pub fn message_mut(&mut self) -> &mut Message {
        &mut self.packet.messages[0]
    }
}

impl World {
    /// Holds back each message to these machines that passes a test, relayed or not. It must catch one before it is
    /// lifted, or the script is no longer staging the race that it tells of.
    #[track_caller]
    pub fn snare(
        &mut self,
        to: impl IntoIterator<Item = usize>,
        catches: impl Fn(&Message) -> bool + Send + 'static,
    ) {
        let unfired = Some(Location::caller());
        self.snares.push(Snare { to: to.into_iter().collect(), catches: Box::new(catches), unfired });
    }

    /// A snare for messages that may well not come.
    pub fn screen(
        &mut self,
        to: impl IntoIterator<Item = usize>,
        catches: impl Fn(&Message) -> bool + Send + 'static,
    ) {
        self.snares.push(Snare { to: to.into_iter().collect(), catches: Box::new(catches), unfired: None });
    }

    /// Whether some of what a machine is sent may be held back, or some of what it has sent is.
    pub(crate) fn is_hidden(&self, m: usize) -> bool {
        let id = self.machines[m].id();
        self.snares.iter().any(|snare| snare.to.contains(&m))
            || self.snared.iter().any(|snared| snared.from.id() == id)
            || self.is_in_quarantine(m)
    }

    pub(crate) fn has_unfired_snare(&self) -> bool {
        self.snares.iter().any(|snare| snare.unfired.is_some())
    }

    /// Removes every snare, and returns what they hold.
    pub fn lift_snares(&mut self) -> Vec<Snared> {
        if let Some(place) = std::mem::take(&mut self.snares).iter().find_map(|snare| snare.unfired) {
            self.fail("a snare never fired", format!("it was set at {place}"));
        }
        std::mem::take(&mut self.snared)
    }

    /// The messages arrive at once, whatever is cut.
    pub fn deliver(&mut self, messages: Vec<Snared>) {
        for Snared { to, from, packet } in messages {
            trace!(
                self,
                "{:?} > {:?} LATE {}",
                from.id(),
                self.machines[to].id(),
                describe(&packet.messages[0])
            );
            self.give(to, Input::Packet(from, packet));
        }
    }

    /// A message that a running machine's node never sent arrives at once, as if its program had been changed.
    pub fn send_as(&mut self, from: usize, to: usize, message: Message) {
        let me = self.machines[from].status().expect("it runs").me;
        let packet = Packet { lineage: self.lineage, messages: vec![message] };
        self.deliver(vec![Snared { to, from: Sender::new(me.contact, me.boot), packet }]);
    }

    /// Takes the snared messages out of a packet, and returns whether there is still a packet to deliver.
    pub(super) fn pass_snares(&mut self, to: usize, from: Sender, packet: &mut Packet) -> bool {
        let mut springs = |message: &Message| {
            let mut is_caught = false;
            for snare in self.snares.iter_mut().filter(|it| it.to.contains(&to) && (it.catches)(message)) {
                (snare.unfired, is_caught) = (None, true);
            }
            is_caught
        };
        let is_caught = |message: &mut Message| {
            // A relayed message's postmark can't come late, but its receiver can be kept from reading it.
            if let Message::Relayed { message: bytes, .. } = message
                && let [postmark, inner] = &Vec::from_iter(Message::relayed_in(bytes))[..]
                && springs(postmark)
            {
                *bytes = codec::encode(inner);
            }
            springs(unwrap_relayed(message).as_ref().unwrap_or(message))
        };
        let caught: Vec<_> = packet.messages.extract_if(.., is_caught).collect();
        let is_left = caught.is_empty() || !packet.messages.is_empty();
        for message in caught {
            trace!(self, "{:?} > {:?} SNARED {}", from.id(), self.machines[to].id(), describe(&message));
            let packet = Packet { lineage: packet.lineage, messages: vec![message] };
            self.snared.push(Snared { to, from, packet });
        }
        is_left
    }
}
