//! A seeded simulator for Ringkeep's protocol.
