//! The headers by which a write that is sent again takes effect once.

/// In a write to one key: the client's name for it, the same in every try.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
pub const IDEMPOTENCY_KEY_LEN_MAX: usize = 255;
/// In a reply: for how many seconds this node honours such keys.
pub const IDEMPOTENCY_HEADER: &str = "ringkeep-idempotency";
/// Beside a fence: the first try that may have been applied was sent no more than so many milliseconds before that ends.
/// It takes the place of the usual time, and a refusal then speaks for this try alone.
pub const FIRST_TRY_HEADER: &str = "ringkeep-first-try";

/// The code of a refusal for a range that keeps no trails.
pub const NO_TRAILS: &str = "needs_require_version";
/// The code of one for a range that has forgotten whether there was an earlier try.
pub const CANNOT_TELL: &str = "cannot_tell";
