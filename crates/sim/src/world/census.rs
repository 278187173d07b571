//! A sample of the messages that are sent, by the name of their kind.

use std::collections::BTreeMap;

use ringkeep_core::{Message, Packet, codec};

/// One packet in so many is looked at.
const SAMPLING: u64 = 16;

#[derive(Default)]
pub(crate) struct Census {
    pub packets: u64,
    /// Turns on a processor, where work takes time.
    pub turns: u64,
    /// Messages, and their bytes.
    pub kinds: BTreeMap<String, (u64, u64)>,
}

impl Census {
    pub fn count(&mut self, packet: &Packet) {
        self.packets += 1;
        for message in packet.messages.iter().filter(|_| self.packets.is_multiple_of(SAMPLING)) {
            if matches!(message, Message::Postmark(_)) {
                continue;
            }
            let text = format!("{message:?}");
            let mut words = text.split(|letter: char| !letter.is_alphabetic());
            let kind = words.nth(usize::from(!text.starts_with("Relay"))).unwrap_or(&text);
            // Several parts of the protocol have a `Tell`, an `Ask` or a `Report`.
            let part = match message {
                Message::Overlay(_) if kind == "Report" || kind == "Tell" => "Ring",
                Message::Time(_) => "Time",
                _ => "",
            };
            let (count, bytes) = self.kinds.entry(format!("{part}{kind}")).or_default();
            *count += SAMPLING;
            *bytes += SAMPLING * codec::encoded_len(message) as u64;
        }
    }
}
