//! Ringkeep's HTTP and Redis-protocol client ports.
