//! An orderer's writes and sweeps, which a member holds until that orderer has shown that it was not put back.

use crate::types::codec;
use crate::wire::{Message, ToMember};

/// What is not held is as good as lost on the way, and is sent again.
const LEN_MAX: usize = 4 << 20;

pub(super) fn is_write(message: &Message) -> bool {
    matches!(message, Message::Member(ToMember::Accept(_) | ToMember::Sweep(_)))
}

#[derive(Default)]
pub(super) struct Held {
    messages: Vec<Message>,
    len: usize,
}

impl Held {
    pub fn push(&mut self, message: Message) {
        if self.len < LEN_MAX {
            self.len += size_of::<Message>() + codec::encoded_len(&message);
            self.messages.push(message);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn into_messages(self) -> Vec<Message> {
        self.messages
    }
}
