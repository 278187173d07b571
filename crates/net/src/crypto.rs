//! Every use of a cryptographic primitive: X25519, HKDF-SHA-256, AES-256-GCM and GCM-SIV, HMAC-SHA-256 and Ed25519.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use aws_lc_rs::{aead, agreement, constant_time, digest, hkdf, hmac};
use ringkeep_core::NodeKey;
use serde::{Deserialize, Serialize};

pub const TAG_LEN: usize = 16;
pub const MAC_LEN: usize = 8;

pub type Mac = [u8; MAC_LEN];
pub type Signature = [u8; 64];

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system gives random bytes");
    bytes
}

pub fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("a prefix is no longer than the whole")
}

pub fn fingerprint(bytes: &[u8]) -> [u8; 16] {
    prefix(digest::digest(&digest::SHA256, bytes).as_ref())
}

/// Keeps a signature, a key or a MAC that was made for one use from serving another.
#[derive(Clone, Copy)]
pub enum Purpose {
    Invitation = 1,
    Node = 2,
    Notice = 3,
    Order = 4,
    Datagrams = 5,
    Stream = 6,
    Welcome = 7,
    Challenge = 8,
    Cookie = 9,
    Admitted = 10,
    Pair = 11,
    Name = 12,
    Envelope = 13,
    Opinion = 14,
    Endorsement = 15,
    Mandate = 16,
}

impl Purpose {
    fn label(self) -> [u8; 10] {
        let mut label = *b"ringkeep1 ";
        label[9] = self as u8;
        label
    }

    fn tag(self, parts: &[&[u8]]) -> Vec<u8> {
        [&self.label()[..], &parts.concat()].concat()
    }
}

/// It has no `Debug`, so that it stays out of logs.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl Secret {
    pub fn random() -> Secret {
        Secret(random())
    }

    fn signer(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }

    pub fn verifying_key(&self) -> [u8; 32] {
        prefix(self.signer().public_key().as_ref())
    }

    pub fn sign(&self, purpose: Purpose, parts: &[&[u8]]) -> Signature {
        prefix(self.signer().sign(&purpose.tag(parts)).as_ref())
    }

    /// The key for one direction of one session, from a pair's secret.
    pub fn derive(&self, purpose: Purpose, from: &NodeKey, to: &NodeKey, salt: &[u8]) -> Secret {
        expand(
            &hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &self.0),
            &[&purpose.label(), &from.0, &to.0, salt],
        )
    }
}

fn expand(key: &hkdf::Prk, info: &[&[u8]]) -> Secret {
    let mut bytes = [0; 32];
    key.expand(info, hkdf::HKDF_SHA256).and_then(|okm| okm.fill(&mut bytes)).expect("HKDF gives 32 bytes");
    Secret(bytes)
}

pub fn is_signed(key: &[u8; 32], purpose: Purpose, parts: &[&[u8]], signature: &[u8]) -> bool {
    UnparsedPublicKey::new(&ED25519, key).verify(&purpose.tag(parts), signature).is_ok()
}

pub struct AgreementKey(agreement::PrivateKey);

impl AgreementKey {
    pub fn new(secret: &Secret) -> AgreementKey {
        let key = agreement::PrivateKey::from_private_key(&agreement::X25519, &secret.0);
        AgreementKey(key.expect("any 32 bytes are an X25519 key"))
    }

    pub fn public(&self) -> NodeKey {
        NodeKey(prefix(self.0.compute_public_key().expect("X25519 keys have a public half").as_ref()))
    }

    /// What this node and `peer` alone can compute. `None` if the peer's key has a small order.
    pub fn pair_secret(&self, peer: &NodeKey, salt: &[u8; 32]) -> Option<Secret> {
        let peer = agreement::UnparsedPublicKey::new(&agreement::X25519, &peer.0);
        let derive = |shared: &[u8]| {
            Ok(expand(&hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(shared), &[b"ringkeep1 pair"]))
        };
        agreement::agree(&self.0, peer, (), derive).ok()
    }
}

#[derive(Clone)]
pub struct MacKey(hmac::Key);

impl MacKey {
    pub fn new(secret: &Secret) -> MacKey {
        let key = expand(&hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &secret.0), &[b"ringkeep1 mac"]);
        MacKey(hmac::Key::new(hmac::HMAC_SHA256, &key.0))
    }

    pub fn mac(&self, purpose: Purpose, parts: &[&[u8]]) -> Mac {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&purpose.label());
        parts.iter().for_each(|part| context.update(part));
        prefix(context.sign().as_ref())
    }

    pub fn matches(&self, purpose: Purpose, parts: &[&[u8]], mac: &[u8]) -> bool {
        constant_time::verify_slices_are_equal(&self.mac(purpose, parts), mac).is_ok()
    }
}

/// A session and a counter.
pub type Nonce = (u64, u32);

pub struct Cipher(aead::LessSafeKey);

impl Cipher {
    /// Sealing twice with one nonce gives away both texts, and lets others forge.
    pub fn gcm(key: &Secret) -> Cipher {
        Cipher::new(&aead::AES_256_GCM, key)
    }

    /// Sealing twice with one nonce shows only whether the texts were the same (RFC 8452).
    pub fn siv(key: &Secret) -> Cipher {
        Cipher::new(&aead::AES_256_GCM_SIV, key)
    }

    fn new(algorithm: &'static aead::Algorithm, key: &Secret) -> Cipher {
        Cipher(aead::LessSafeKey::new(aead::UnboundKey::new(algorithm, &key.0).expect("a 32-byte key")))
    }

    /// Encrypts what follows the header, and appends a tag that covers both.
    pub fn seal(&self, nonce: Nonce, bytes: &mut Vec<u8>, header_len: usize) {
        let (header, body) = bytes.split_at_mut(header_len);
        let tag = self.0.seal_in_place_separate_tag(nonce_bytes(nonce), aead::Aad::from(header), body);
        bytes.extend_from_slice(tag.expect("within the cipher's size limit").as_ref());
    }

    pub fn open<'a>(&self, nonce: Nonce, header: &[u8], body: &'a mut [u8]) -> Option<&'a [u8]> {
        self.0.open_in_place(nonce_bytes(nonce), aead::Aad::from(header), body).ok().map(|plain| &*plain)
    }
}

fn nonce_bytes((session, counter): Nonce) -> aead::Nonce {
    let mut bytes = [0; aead::NONCE_LEN];
    bytes[..8].copy_from_slice(&session.to_be_bytes());
    bytes[8..].copy_from_slice(&counter.to_be_bytes());
    aead::Nonce::assume_unique_for_key(bytes)
}
