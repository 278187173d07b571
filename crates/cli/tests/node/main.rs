//! The commands that run and govern nodes, tried on real processes.

mod authority;
mod few_copies;
mod first_day;
mod fleets;
mod folders;
mod formats;
mod frozen;
mod harness;
mod invitations;
mod leaving;
#[cfg(feature = "lies")]
mod liars;
mod limits;
mod orders;
mod pauses;
mod recovery;
mod restarts;
mod retirements;
mod rolls;
mod space;
mod trails;
