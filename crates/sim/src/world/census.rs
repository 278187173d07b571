//! A sample of the messages that are sent, by the name of their kind.

use std::collections::BTreeMap;

use ringkeep_core::{Packet, codec};

/// One packet in so many is looked at.
const SAMPLING: u64 = 16;

#[derive(Default)]
pub(crate) struct Census {
    pub packets: u64,
    /// Messages, and their bytes.
    pub kinds: BTreeMap<String, (u64, u64)>,
}

impl Census {
    pub fn count(&mut self, packet: &Packet) {
        self.packets += 1;
        for message in packet.messages.iter().filter(|_| self.packets.is_multiple_of(SAMPLING)) {
            let mut buf = [0u8; 160];
 _ = std::io::Write::write_fmt(&mut &mut buf[..], format_args!("{message:?}"));
 let text = String::from_utf8_lossy(&buf).into_owned();
            let mut words = text.split(|letter: char| !letter.is_alphabetic());
            let kind = words.nth(usize::from(!text.starts_with("Relay"))).unwrap_or(&text);
            let kind = if kind == "Reply" { text.split("reply: ").nth(1).and_then(|it| it.split(|c: char| !c.is_alphabetic()).next()).unwrap_or(kind) } else if text.starts_with("Overlay(Report") { "Witness" } else { kind };
            let (count, bytes) = self.kinds.entry(kind.into()).or_default();
            *count += SAMPLING;
            *bytes += SAMPLING * codec::encoded_len(message) as u64;
        }
    }
}
