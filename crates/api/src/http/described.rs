//! Parts of requests that the OpenAPI description names, and handlers read by hand.

use utoipa::{IntoParams, ToSchema};

/// Generated clients take a body with no schema for no body at all.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary, description = "Any bytes.")]
#[expect(dead_code, reason = "only described")]
pub(super) struct ValueBytes(Vec<u8>);

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "only described; the key need not be UTF-8")]
pub(super) struct KeyParam {
    /// 1 to 1,024 bytes, percent-encoded. It may hold slashes.
    #[param(min_length = 1)]
    key: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
#[expect(dead_code, reason = "only described")]
pub(super) struct ConditionParams {
    /// `*`, or a list of ETags of which the record must have one.
    #[param(nullable = false)]
    if_match: Option<String>,
    /// `*`, or a list of ETags of which the record must have none.
    #[param(nullable = false)]
    if_none_match: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
#[expect(dead_code, reason = "only described")]
pub(super) struct ReadParams {
    /// Allows a state that the key has had within so many seconds, from the nearest copy. The reply's `Age` says how
    /// old it may be. With a condition, a copy only ever answers 304.
    #[param(nullable = false, maximum = 86_400)]
    ringkeep_max_age: Option<u32>,
    /// Shortens the deadline to so many milliseconds.
    #[param(nullable = false, minimum = 1, maximum = 86_400_000)]
    ringkeep_timeout: Option<u32>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
#[expect(dead_code, reason = "only described")]
pub(super) struct TryParams {
    /// A new name for each write. For 30 s or more, the same write to the same key, through any node, gets the first
    /// one's status and ETag and changes nothing. A node that honours it replies with `Ringkeep-Idempotency`.
    #[param(nullable = false, min_length = 1, max_length = 255)]
    idempotency_key: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
#[expect(dead_code, reason = "only described")]
pub(super) struct ReceiptParams {
    /// A word that is new for each try. The reply's `Ringkeep-Receipt` repeats it, and adds the status, the body's
    /// CRC-32, any version, and any age that was allowed.
    #[param(nullable = false, min_length = 1, max_length = 64)]
    ringkeep_request_id: Option<String>,
    /// The request's CRC-32, as docs/proxies.md defines it. One that a proxy has changed gets 400.
    #[param(nullable = false)]
    ringkeep_checksum: Option<String>,
}
