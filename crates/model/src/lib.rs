//! A model checker for [`ringkeep_core::rules`]: one key, a few nodes, and every order of events within [`Bounds`].
//!
//! Each decision is made by the product's own code. This crate only carries messages between its parts, in place
//! of the timers, and any message may be lost, repeated or late. Each run of a node is a sender of its own.
//!
//! Two shortcuts lose no execution. A reply is counted as it is made, and its delay shows as the orderer's putting
//! off its decision. And a promise that nobody hears is left out, since it could only make a member refuse.

pub mod ages;
pub mod altered;
pub mod attesting;
mod bounds;
pub mod cache;
pub mod challenges;
mod clients;
pub mod endings;
pub mod exile;
mod exploration;
pub mod healing;
pub mod horizon;
pub mod lateness;
pub mod liars;
pub mod logbook;
pub mod lore;
pub mod made_up;
mod member;
pub mod moving;
mod orderer;
pub mod pauses;
pub mod postmarks;
pub mod recovery;
pub mod reseating;
pub mod rivals;
pub mod serials;
pub mod strangers;
pub mod tidings;
mod trails;
pub mod vouching;
mod world;

pub use self::bounds::{Bounds, SCENARIOS, Scenario};
pub use self::exploration::Finding;
use self::exploration::Subject;
use self::world::{Event, World};

// In the library, so that the tests have it too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

impl Subject for Bounds {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        world.list_events(events);
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        world.after(event)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.clients.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.is_complete()
    }
}

/// Explores until every state has been seen or a promise breaks. `prepare` may take a clause out of the rules.
pub fn explore(bounds: Bounds, threads: usize, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    bounds.explore(World::new(bounds), threads, prepare)
}
