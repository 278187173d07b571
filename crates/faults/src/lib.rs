//! Ringkeep's fault suite on real processes.
