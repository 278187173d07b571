//! What every model gives the checker, and what it gets back.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFE: &str = "keeps the promises";
const COMPLETE: &str = "reaches every bound";

pub struct Finding {
    pub states: usize,
    /// The promise that broke, and the events that led there.
    pub fault: Option<String>,
    /// Whether some execution used up every bound and still served. If none did, less was shown than it seems.
    pub is_complete: bool,
}

pub(crate) trait Subject: Sized + Send + Sync + 'static {
    type World: Clone + Debug + Hash + PartialEq + Send + Sync;
    type Event: Clone + Debug + PartialEq;

    fn list_events(&self, world: &Self::World, events: &mut Vec<Self::Event>);

    /// `None` if the event can't happen there.
    fn after(&self, world: &Self::World, event: Self::Event) -> Option<Self::World>;

    /// Worlds with one representative must have the same futures, so that only one of them need be explored.
    fn representative(world: &Self::World) -> Self::World {
        world.clone()
    }

    fn broken(world: &Self::World) -> Option<&'static str>;

    fn is_complete(&self, world: &Self::World) -> bool;

    fn explore(
        self,
        first: Self::World,
        threads: usize,
        prepare: impl Fn() + Send + Sync + 'static,
    ) -> Finding {
        let checker = Exploration { subject: self, first, prepare: Box::new(prepare) }.checker();
        let checker = checker.symmetry_fn(Self::representative);
        let checker = checker.threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        let fault = checker.discovery(SAFE).map(|path| {
            let broken = Self::broken(path.last_state()).unwrap_or_default();
            format!("{broken}, after {:?}", path.into_actions())
        });
        Finding {
            states: checker.unique_state_count(),
            fault,
            is_complete: checker.discovery(COMPLETE).is_some(),
        }
    }
}

struct Exploration<S: Subject> {
    subject: S,
    first: S::World,
    /// Runs on the checker's threads before each step.
    prepare: Box<dyn Fn() + Send + Sync>,
}

impl<S: Subject> Model for Exploration<S> {
    type State = S::World;
    type Action = S::Event;

    fn init_states(&self) -> Vec<S::World> {
        vec![self.first.clone()]
    }

    fn actions(&self, world: &S::World, events: &mut Vec<S::Event>) {
        self.subject.list_events(world, events);
    }

    fn next_state(&self, world: &S::World, event: S::Event) -> Option<S::World> {
        (self.prepare)();
        self.subject.after(world, event).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world| S::broken(world).is_none()),
            Property::sometimes(COMPLETE, |it: &Self, world| it.subject.is_complete(world)),
        ]
    }
}
