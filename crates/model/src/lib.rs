//! A model checker for [`ringkeep_core::rules`]: one key, a few nodes, and every order of events within [`Bounds`].
//!
//! Each decision is made by the product's own code. This crate only carries messages between its parts, in place
//! of the timers, and any message may be lost, repeated or late. Each run of a node is a sender of its own.
//!
//! Two shortcuts lose no execution. A reply is counted as it is made, and its delay shows as the owner's putting
//! off its decision. And a promise that nobody hears is left out, since it could only make a member refuse.

mod bounds;
pub mod cache;
mod clients;
pub mod horizon;
pub mod logbook;
mod member;
mod owner;
pub mod recovery;
pub mod serials;
mod trails;
mod world;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model, Property};

pub use self::bounds::{Bounds, SCENARIOS, Scenario};
use self::world::{Event, World};

const SAFE: &str = "keeps the promises";
const COMPLETE: &str = "answers a get after every bound is reached";

struct Exploration {
    bounds: Bounds,
    /// Runs on the checker's threads before each step.
    prepare: Box<dyn Fn() + Send + Sync>,
}

impl Model for Exploration {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds)]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        world.list_events(events);
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        (self.prepare)();
        world.after(event).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world: &World| world.clients.broken.is_none()),
            Property::sometimes(COMPLETE, |_, world: &World| world.is_complete()),
        ]
    }
}

pub struct Finding {
    pub states: usize,
    /// The promise that broke, and the events that led there.
    pub fault: Option<String>,
    /// Whether some execution used up every bound and still served. If none did, less was shown than it seems.
    pub is_complete: bool,
}

/// Explores until every state has been seen or a promise breaks. `prepare` may take a clause out of the rules.
pub fn explore(bounds: Bounds, threads: usize, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    check(Exploration { bounds, prepare: Box::new(prepare) }, threads, |world| world.clients.broken)
}

fn check<M>(model: M, threads: usize, broken: fn(&M::State) -> Option<&'static str>) -> Finding
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().threads(threads).finish_when(stateright::HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    let fault = checker.discovery(SAFE).map(|path| {
        let broken = broken(path.last_state()).unwrap_or_default();
        format!("{broken}, after {:?}", path.into_actions())
    });
    Finding {
        states: checker.unique_state_count(),
        fault,
        is_complete: checker.discovery(COMPLETE).is_some(),
    }
}
