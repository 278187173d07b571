//! How a finding names its nodes.

use std::collections::BTreeMap;

use ringkeep_core::Peer;

pub(super) fn distinct<'a>(peers: impl Iterator<Item = &'a Peer>) -> Vec<&'a Peer> {
    peers.map(|peer| (peer.id(), peer)).collect::<BTreeMap<_, _>>().into_values().collect()
}

pub(super) fn name(peer: &Peer) -> String {
    format!("{:?} ({:?}, {})", peer.id(), peer.host, peer.contact.addr)
}

pub(super) fn names(peers: &[&Peer]) -> String {
    match peers {
        [] => "nobody".to_owned(),
        _ => peers.iter().map(|peer| name(peer)).collect::<Vec<_>>().join(", "),
    }
}
