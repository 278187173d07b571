//! Drives Ringkeep's protocol with real sockets, disks and time.
