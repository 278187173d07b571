//! Who belongs to a ring. An authority signs an invitation, and the invitation signs a node's key.

mod authority;
mod file;
mod identity;
mod invitation;
mod ledger;
mod membership;
mod names;
mod notice;

pub use authority::Authority;
pub use file::KeyFileError;
pub use identity::{Candidate, Identity};
pub use invitation::{Credential, Invitation, Terms};
pub use ledger::Ledger;
pub use membership::{Acquaintance, Membership, Refusal};
pub use names::{AuthorityId, InvitationId, RingId};
pub use notice::{Decree, Notice, Subject, Unauthorized};
