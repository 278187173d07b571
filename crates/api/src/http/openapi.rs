//! The OpenAPI description, put together from the handlers and the types that they use.

use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::http::header;
use axum::routing::get;
use ringkeep_json::Problem;
use ringkeep_json::tries::IDEMPOTENCY_KEY_HEADER;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, Response};
use utoipa::{IntoParams, OpenApi};

use super::described::ReceiptParams;
use super::{admin, batch, changes, erasing, keys, listing, refusal, sets, site, token};
use crate::service::Service;

#[derive(OpenApi)]
#[openapi(
    info(title = "Ringkeep", description = "A linearizable key-value store. Any node takes any request."),
    paths(
        keys::get, keys::put, keys::delete, listing::list, listing::list_unknown, batch::get, batch::put,
        changes::by_query, changes::by_body,
        batch::delete, admin::locate_key,
        admin::locate_id, admin::status, admin::peers, admin::peer_status, admin::check, admin::ring,
        admin::invitations,
        erasing::erase, admin::leave,
        admin::recover, admin::announce, admin::notices, admin::metrics, site::healthz, site::readyz,
        token::describe, sets::patch, sets::members, batch::patch,
    ),
    components(schemas(Problem)),
    security((), ("token" = [])),
)]
struct Description;

const COMMON_ERRORS: [(&str, &str); 9] = [
    ("400", "The request is malformed."),
    ("401", "The token is missing or wrong."),
    (
        "403",
        "The token may only read or is confined to other keys, another site sent the request, or an order is not the authority's.",
    ),
    ("408", "The body came too slowly."),
    ("413", "The value or the batch is too large."),
    ("414", "The key is too long."),
    ("415", "The body has a Content-Encoding."),
    ("503", "Not applied, and never will be. Safe to try again."),
    ("504", "The outcome is unknown: the write may or may not take effect."),
];

const TRY_ERRORS: [(&str, &str); 2] = [
    ("422", "Another write to this key had this `Idempotency-Key`."),
    ("501", "A node of 0.4.1 orders the key, in a ring that has never required a version."),
];

pub(super) fn routes() -> Router<Arc<Service>> {
    static JSON: LazyLock<String> = LazyLock::new(|| describe().to_json().expect("it has only string keys"));
    let description = async || ([(header::CONTENT_TYPE, "application/json")], JSON.as_str());
    Router::new().route("/openapi.json", get(description))
}

fn describe() -> utoipa::openapi::OpenApi {
    let mut api = Description::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", bearer);
    for path in api.paths.paths.values_mut() {
        [&mut path.get, &mut path.put, &mut path.post, &mut path.delete, &mut path.patch]
            .into_iter()
            .flatten()
            .for_each(add_common_parts);
    }
    api
}

fn add_common_parts(operation: &mut Operation) {
    let is_keyed = operation.parameters.iter().flatten().any(|it| it.name == IDEMPOTENCY_KEY_HEADER);
    operation.parameters.get_or_insert_default().extend(ReceiptParams::into_params(|| None));
    let responses = &mut operation.responses.responses;
    for (status, meaning) in COMMON_ERRORS.into_iter().chain(TRY_ERRORS.into_iter().filter(|_| is_keyed)) {
        responses.entry(status.to_owned()).or_insert_with(|| Response::new(meaning).into());
    }
    for (_, response) in responses.range_mut("400".to_owned()..) {
        if let RefOr::T(response) = response {
            let problem = Content::new(Some(Ref::from_schema_name("Problem")));
            response.content.insert(refusal::MEDIA_TYPE.to_owned(), problem);
        }
    }
}
