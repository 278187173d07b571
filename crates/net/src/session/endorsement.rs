//! What proves to its receiver who sent a message that a go-between has passed on.
//!
//! It is the sender's credential, and a MAC that only those two can make. It follows the encoded message.

use ringkeep_core::{Boot, NodeKey, Sender};

use super::{Sessions, Tick};
use crate::crypto::{MAC_LEN, MacKey, Purpose, Secret};
use crate::keys::Credential;

fn mac_key(pair: Secret, (from, boot): (&NodeKey, Boot), to: &NodeKey) -> MacKey {
    MacKey::new(&pair.derive(Purpose::Endorsement, from, to, &boot.0.to_be_bytes()))
}

impl Sessions {
    pub fn endorse(&mut self, to: &NodeKey, message: &mut Vec<u8>, now: Tick) {
        if let Some(pair) = self.pair_secret(to, now) {
            self.membership.credential().write(message);
            message
                .extend(mac_key(pair, (&self.me.key, self.boot), to).mac(Purpose::Endorsement, &[message]));
        }
    }

    /// Whether that run of that node endorsed the message for this one, and its invitation lets it write.
    pub fn is_from_writer(&mut self, from: &Sender, message: &[u8], now: Tick) -> bool {
        let endorser = self.endorser(from, message, now).and_then(|credential| self.admit(&credential, now));
        endorser.is_some_and(|peer| !peer.is_read_only)
    }

    fn endorser(&mut self, from: &Sender, message: &[u8], now: Tick) -> Option<Credential> {
        let (covered, mac) = message.split_last_chunk::<MAC_LEN>()?;
        let credential = Credential::read(&mut &covered.last_chunk::<{ Credential::LEN }>()?[..])?;
        let key = Some(credential.node()).filter(|key| *key == from.contact.key)?;
        let key = mac_key(self.pair_secret(&key, now)?, (&key, from.boot), &self.me.key);
        key.matches(Purpose::Endorsement, &[covered], mac).then_some(credential)
    }
}
