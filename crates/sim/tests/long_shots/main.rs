//! Bugs that took thousands of seeds to find, each told as a script that finds it at once.

mod abandoned;
mod caches;
mod feed;
mod forgetful_orderers;
mod forgotten_puts;
mod forked_seals;
mod idempotency;
mod intact;
mod lanes;
mod last_copies;
mod leaving;
mod orders;
mod recovery;
mod restarts;
mod reverted_members;
mod routes;
mod settling;
mod spare_copies;
mod stale_copies;
mod tidings;
mod withdrawn;
