//! The relays that the hidden nodes of a large ring would have hired as it grew.

use ringkeep_core::relays::{TENANTS_USUAL_MAX, choose_relays, relay_cost};
use ringkeep_core::{Config, Id, Peer};
use rustc_hash::FxHashMap;

/// About how many open nodes a search considers.
const SAMPLE_LEN: usize = 96;

/// Runs the nodes' own choice, with round trips as their positions have them.
pub(super) fn assign(configs: Vec<&mut Config>, rng: &mut fastrand::Rng) {
    let (hidden, open): (Vec<_>, Vec<_>) = configs.into_iter().partition(|it| it.relay_terms.is_port_closed);
    let open: Vec<Peer> = open.iter().map(|config| Peer::new(config.me.clone())).collect();
    let mut tenants = FxHashMap::<Id, usize>::default();
    for config in hidden {
        let load = |peer: &Peer| tenants.get(&peer.id()).copied().unwrap_or(0);
        let mut sample: Vec<&Peer> = (0..SAMPLE_LEN).filter_map(|_| rng.choice(&open)).collect();
        sample.retain(|peer| load(peer) < TENANTS_USUAL_MAX);
        sample.sort_by_key(|peer| relay_cost(config.me.round_trip_to(peer).unwrap_or_default(), load(peer)));
        config.first_relays = choose_relays(&config.me, sample);
        config.me.set_relays(Some(config.first_relays.iter().map(|relay| relay.contact.addr).collect()));
        config.first_relays.iter().for_each(|relay| *tenants.entry(relay.id()).or_default() += 1);
    }
}
