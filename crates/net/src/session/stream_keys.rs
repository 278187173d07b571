//! The keys of streams. Each direction begins with a preface.

use ringkeep_core::NodeKey;

use super::releases::draw_salt;
use super::{Sessions, Tick};
use crate::crypto::{Cipher, MAC_LEN, Purpose, Secret};
use crate::wire::{Introduction, Salt};

pub const PREFACE_LEN: usize = Introduction::LEN + MAC_LEN;

fn cipher(secret: &Secret, from: &NodeKey, to: &NodeKey, salt: &Salt) -> Cipher {
    Cipher::siv(&secret.derive(Purpose::Stream, from, to, salt))
}

impl Sessions {
    /// The preface and key for our direction of a stream.
    pub fn begin_stream(&mut self, to: &NodeKey, now: Tick) -> Option<(Vec<u8>, Cipher)> {
        let (salt, me, credential): (Salt, _, _) = (draw_salt(), self.me, self.membership.credential());
        self.peer(to, now)?;
        let cipher = cipher(&self.pair_secret(to, now)?, &me.key, to, &salt);
        let mut preface = Vec::new();
        Introduction { salt, credential, boot: self.boot, addr: me.addr }.write(&mut preface);
        let mac = self.membership.ring_mac()?.mac(Purpose::Stream, &[&to.0, &preface]);
        preface.extend(mac);
        Some((preface, cipher))
    }

    pub fn accept_stream(
        &mut self,
        preface: &[u8; PREFACE_LEN],
        now: Tick,
    ) -> Option<(Introduction, Cipher)> {
        let ((covered, mac), me) = (preface.split_at(Introduction::LEN), self.me.key);
        self.membership.ring_mac()?.matches(Purpose::Stream, &[&me.0, covered], mac).then_some(())?;
        let introduction = Introduction::read(&mut &*covered).filter(|it| it.credential.node() != me)?;
        let peer = self.admit(&introduction.credential, now)?.key;
        Some((introduction, cipher(&self.pair_secret(&peer, now)?, &peer, &me, &introduction.salt)))
    }
}
