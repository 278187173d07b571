//! Transports on real loopback sockets.

mod delivery;
mod emulation;
mod go_betweens;
mod key_files;
mod membership;
mod ring;
