//! The OpenAPI description, put together from the handlers and the types that they use.

use ringkeep_json::Problem;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, Response};
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::{admin, batch, keys, listing, refusal, site};

#[derive(OpenApi)]
#[openapi(
    info(title = "Ringkeep", description = "A linearizable key-value store. Any node takes any request."),
    paths(
        keys::get, keys::put, keys::delete, listing::list, listing::list_unknown, batch::get, batch::put,
        batch::delete, admin::locate_key,
        admin::locate_id, admin::status, admin::peers, admin::peer_status, admin::check, admin::ring,
        admin::invitations,
        admin::leave,
        admin::recover, admin::announce, admin::notices, admin::metrics, site::healthz, site::readyz,
    ),
    components(schemas(Problem)),
    security((), ("token" = [])),
)]
struct Description;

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

const COMMON_ERRORS: [(&str, &str); 9] = [
    ("400", "The request is malformed."),
    ("401", "The token is missing or wrong."),
    ("403", "The token may only read, another site sent the request, or an order is not the authority's."),
    ("408", "The body came too slowly."),
    ("413", "The value or the batch is too large."),
    ("414", "The key is too long."),
    ("415", "The body has a Content-Encoding."),
    ("503", "Not applied, and never will be. Safe to try again."),
    ("504", "The outcome is unknown: the write may or may not take effect."),
];

pub(super) fn describe() -> utoipa::openapi::OpenApi {
    let mut api = Description::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", bearer);
    for path in api.paths.paths.values_mut() {
        [&mut path.get, &mut path.put, &mut path.post, &mut path.delete]
            .into_iter()
            .flatten()
            .for_each(add_errors);
    }
    api
}

fn add_errors(operation: &mut Operation) {
    let responses = &mut operation.responses.responses;
    for (status, meaning) in COMMON_ERRORS {
        responses.entry(status.to_owned()).or_insert_with(|| Response::new(meaning).into());
    }
    for (_, response) in responses.range_mut("400".to_owned()..) {
        if let RefOr::T(response) = response {
            let problem = Content::new(Some(Ref::from_schema_name("Problem")));
            response.content.insert(refusal::MEDIA_TYPE.to_owned(), problem);
        }
    }
}
