//! Long replies, compressed for the clients that ask.

use axum::Extension;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use ringkeep_json::receipt::crc;
use serde::Serialize;

use super::receipts::PlainCrc;

/// A shorter reply fits one packet as it is.
const LEN_MIN: usize = 1 << 10;
/// The port's other clients wait meanwhile. journal/decisions/listings.md compares the levels.
const LEVEL: i32 = 1;

pub(super) fn json(request: &HeaderMap, reply: &impl Serialize) -> Response {
    let plain = serde_json::to_vec(reply).expect("the API's types always serialize");
    let head = [(header::CONTENT_TYPE, "application/json"), (header::VARY, "accept-encoding")];
    let is_wanted = plain.len() >= LEN_MIN && accepts_zstd(request);
    match is_wanted.then(|| zstd::bulk::compress(&plain, LEVEL)) {
        // Its spare room would not be counted as the reply's memory.
        Some(Ok(packed)) => {
            let plain_crc = Extension(PlainCrc(crc(&plain)));
            (head, [(header::CONTENT_ENCODING, "zstd")], plain_crc, packed.into_boxed_slice()).into_response()
        }
        _ => (head, plain).into_response(),
    }
}

fn accepts_zstd(request: &HeaderMap) -> bool {
    let lines = request.get_all(header::ACCEPT_ENCODING).into_iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(',')).any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, number)| number.trim().parse::<f32>().ok());
        name.trim().eq_ignore_ascii_case("zstd") && weight > Some(0.0)
    })
}
