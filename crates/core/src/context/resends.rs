//! What tells admission of congestion.

#[derive(Default)]
pub(crate) struct Resends {
    /// How many requests have timed out once, ever.
    pub late_requests: u64,
}
