//! Transports on real loopback sockets.

mod delivery;
mod emulation;
mod key_files;
mod membership;
mod ring;
