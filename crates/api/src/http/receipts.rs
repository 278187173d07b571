//! Lets a client see that a reply is this node's answer to the very request that it sent.

use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, Request, StatusCode, header};
use axum::response::Response;
use http_body_util::BodyExt;
use ringkeep_json::receipt::{
    CHECKSUM_HEADER, RECEIPT_HEADER, REQUEST_ID_HEADER, Receipt, checksum, crc, max_age,
};

use super::refusal::Refusal;

/// Goes with a compressed reply.
#[derive(Clone, Copy)]
pub(super) struct PlainCrc(pub u32);

/// A request's wish for a receipt.
pub(super) struct Wanted {
    request_id: HeaderValue,
    gets_body: bool,
    max_age: Option<u64>,
}

impl Wanted {
    pub fn by<B>(request: &Request<B>) -> Option<Wanted> {
        let request_id = request.headers().get(REQUEST_ID_HEADER).filter(|id| is_word(id))?.clone();
        Some(Wanted {
            request_id,
            gets_body: request.method() != Method::HEAD,
            max_age: max_age(request.headers()),
        })
    }

    pub async fn add_to(self, response: Response) -> Response {
        let (mut head, body) = response.into_parts();
        let body = body.collect().await.expect("every reply is in memory").to_bytes();
        let receipt = Receipt {
            request_id: self.request_id.to_str().expect("a word is printable"),
            status: head.status.as_u16(),
            body_crc: match head.extensions.get() {
                _ if !self.gets_body => crc(&[]),
                Some(&PlainCrc(plain)) => plain,
                None => crc(&body),
            },
            version: head
                .headers
                .get(header::ETAG)
                .and_then(|tag| Some(tag.to_str().ok()?.trim_matches('"'))),
            max_age: self.max_age,
        };
        let receipt = receipt.to_string().try_into().expect("a receipt is printable");
        head.headers.insert(RECEIPT_HEADER, receipt);
        Response::from_parts(head, body.into())
    }
}

const REQUEST_ID_LEN_MAX: usize = 64;

fn is_word(id: &HeaderValue) -> bool {
    (1..=REQUEST_ID_LEN_MAX).contains(&id.len()) && id.as_bytes().iter().all(u8::is_ascii_graphic)
}

pub(super) fn refuse_altered(head: &Parts, body: &[u8]) -> Result<(), Refusal> {
    if head.headers.get(REQUEST_ID_HEADER).is_some_and(|id| !is_word(id)) {
        return Err(Refusal::bad_request(format!(
            "{REQUEST_ID_HEADER} takes 1 to {REQUEST_ID_LEN_MAX} printable characters, with no space"
        )));
    }
    let sent = head.headers.get(CHECKSUM_HEADER);
    if sent.is_some_and(|sent| *sent != checksum(&head.method, &head.uri, &head.headers, body)) {
        let detail = "the request was changed on its way; have the proxy pass on its method, query and body, \
            If-Match, If-None-Match, Idempotency-Key and every Ringkeep- header";
        return Err(Refusal::new(StatusCode::BAD_REQUEST, "altered", detail));
    }
    Ok(())
}
