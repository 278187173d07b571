//! Ringkeep's identities, invitations and encrypted transport.
