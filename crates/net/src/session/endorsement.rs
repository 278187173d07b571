//! What proves to its receiver who sent a message that a go-between has passed on.
//!
//! It follows the encoded message, and ends with a MAC that only those two can make. A write's has the sender's credential.

use ringkeep_core::{Boot, NodeKey, Sender};

use super::{Sessions, Tick};
use crate::crypto::{MAC_LEN, MacKey, Purpose, Secret};
use crate::keys::Credential;

/// No CBOR item begins with it, so a MAC can't be read as one more.
const END: u8 = 0xff;

fn mac_key(pair: Secret, (from, boot): (&NodeKey, Boot), to: &NodeKey) -> MacKey {
    MacKey::new(&pair.derive(Purpose::Endorsement, from, to, &boot.0.to_be_bytes()))
}

impl Sessions {
    pub fn endorse(&mut self, to: &NodeKey, message: &mut Vec<u8>, is_write: bool, now: Tick) {
        if let Some(pair) = self.pair_secret(to, now) {
            message.push(END);
            if is_write {
                self.membership.credential().write(message);
            }
            message
                .extend(mac_key(pair, (&self.me.key, self.boot), to).mac(Purpose::Endorsement, &[message]));
        }
    }

    /// Whether that run of that node endorsed the message for this one.
    pub fn is_from(&mut self, from: &Sender, message: &[u8], now: Tick) -> bool {
        let Some((covered, mac)) = message.split_last_chunk::<MAC_LEN>() else { return false };
        let key = &from.contact.key;
        self.pair_secret(key, now).is_some_and(|pair| {
            mac_key(pair, (key, from.boot), &self.me.key).matches(Purpose::Endorsement, &[covered], mac)
        })
    }

    /// The same, if its invitation lets it write.
    pub fn is_from_writer(&mut self, from: &Sender, message: &[u8], now: Tick) -> bool {
        let tail = message.last_chunk::<{ Credential::LEN + MAC_LEN }>();
        let credential = tail.and_then(|tail| Credential::read(&mut &tail[..]));
        let endorser =
            credential.filter(|it| it.node() == from.contact.key && self.is_from(from, message, now));
        endorser.and_then(|credential| self.admit(&credential, now)).is_some_and(|peer| !peer.is_read_only)
    }
}
