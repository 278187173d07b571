//! The relays that the hidden nodes of a large ring would have hired as it grew.

use std::time::Duration;

use ringkeep_core::relays::{NEAREST_ASKED, TENANTS_USUAL_MAX, choose_relays, relay_cost};
use ringkeep_core::{Config, Id, Peer};
use rustc_hash::FxHashMap;

use crate::Settings;

/// About how many open nodes a search considers.
const SAMPLE_LEN: usize = 96;

/// Runs the nodes' own choice: they ask those that seem nearest, and go by the round trips of the answers.
pub(super) fn assign(configs: Vec<&mut Config>, settings: &Settings, rng: &mut fastrand::Rng) {
    let (hidden, open): (Vec<_>, Vec<_>) = configs.into_iter().partition(|it| it.relay_terms.is_port_closed);
    let open: Vec<Peer> = open.iter().map(|config| Peer::new(config.me.clone())).collect();
    let mut tenants = FxHashMap::<Id, usize>::default();
    for config in hidden {
        let load = |peer: &Peer| tenants.get(&peer.id()).copied().unwrap_or(0);
        let mut sample: Vec<&Peer> = (0..SAMPLE_LEN).filter_map(|_| rng.choice(&open)).collect();
        sample.retain(|peer| load(peer) < TENANTS_USUAL_MAX);
        sample.sort_by_key(|peer| config.me.round_trip_to(peer));
        let asked = sample.len().min(NEAREST_ASKED);
        sample[..asked].sort_by_cached_key(|peer| {
            let one_way = settings.one_way(rng, config.me.contact.addr, peer.contact.addr);
            relay_cost(Duration::from_micros(2 * one_way), load(peer))
        });
        config.first_relays = choose_relays(&config.me, sample);
        config.me.set_relays(Some(config.first_relays.iter().map(|relay| relay.contact.addr).collect()));
        config.first_relays.iter().for_each(|relay| *tenants.entry(relay.id()).or_default() += 1);
    }
}
