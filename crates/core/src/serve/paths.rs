//! The choice of a path: which of a key's members to ask first, how long to wait, and whom to send through
//! when the direct way seems cut. It is all guesswork, and a wrong guess costs only time.

use std::time::Duration;

use super::Env;
use crate::types::{Contact, Id};
use crate::wire::Message;

/// Whether a node is this one, or so close that a round trip costs less than the work of a spare message.
pub(super) fn is_near(env: &Env, node: Id) -> bool {
    node == env.cx.me.id() || env.cx.links.is_near(node)
}

/// How long to wait for a node's reply before taking it for lost.
pub(super) fn timeout(env: &Env, node: Id) -> Duration {
    env.cx.links.timeout(node)
}

/// Sorts a key's members with the best to ask first. Equals fall in an order that depends on the key, which
/// spreads a range's reads over them all.
pub(super) fn rank(env: &Env, node: Id, key: Id) -> impl Ord + use<> {
    let spread = (node.0 as u32 ^ key.0 as u32).wrapping_mul(0x9e37_79b9);
    (node != env.cx.me.id(), env.cx.links.is_unresponsive(node, env.cx.now), spread)
}

/// Sends a message through one of the `relays`, if any will do. Some pairs of homes can't reach each other.
pub(super) fn send_by_relay(
    env: &mut Env,
    relays: impl Iterator<Item = Contact>,
    to: &Contact,
    message: impl Into<Message>,
) {
    let me = env.cx.me.id();
    let relays: Vec<Contact> = relays.filter(|relay| ![me, to.id()].contains(&relay.id())).collect();
    if let Some(relay) = env.cx.rng.choice(relays).filter(|_| to.id() != me) {
        env.cx.send_via(&relay, to, message);
    }
}
