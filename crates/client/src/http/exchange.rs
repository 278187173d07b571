//! One request to one address, and its reply.

use std::error::Error;
use std::io::{self, Read};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Method;
use hyper::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, HeaderValue,
};
use ringkeep_json::fence::{UNTIL_HEADER, WRITE_ID_HEADER};
use ringkeep_json::receipt::{CHECKSUM_HEADER, REQUEST_ID_HEADER, checksum, max_age};
use ringkeep_json::tries::FIRST_TRY_HEADER;
use ringkeep_json::{KEY_ID_HEADER, LINEAGE_HEADER, RingId};

use super::fence::Fence;
use super::proof::{self, Question};
use super::transport::is_loopback;
use super::{Client, Foreign, HttpError, Node, Reply, Request};

const REPLY_LEN_MAX: usize = 256 << 20;
const HEALTH_PATH: &str = "/healthz";

#[derive(Clone, Copy)]
pub enum Fencing<'a> {
    None,
    /// A fence that names no time. On any path, a node answers it at once, with its clock.
    Greeting,
    By(&'a Fence),
}

fn random_word() -> String {
    format!("{:x}", fastrand::u64(..))
}

/// No cache has seen this query.
fn uncached(path: &str) -> String {
    format!("{path}?{}", random_word())
}

impl Client {
    /// Reads the clock of a node at that address, and returns its run. A proxy may keep `/healthz` to itself, so this
    /// then asks at the `path` that is needed anyway.
    pub(super) async fn greet(&self, to: &Node, path: &str) -> Result<u64, HttpError> {
        let first = match self.greet_at(to, uncached(HEALTH_PATH)).await {
            Err(error) if error.foreign().is_some() && error.wait().is_none() => error,
            result => return result,
        };
        let path = path.split_once('?').map_or(path, |(path, _)| path);
        self.greet_at(to, uncached(path)).await.map_err(|second| match (first.foreign(), second.foreign()) {
            (Some(Foreign::Unmarked), Some(Foreign::Page(status))) if !status.is_server_error() => first,
            _ => second,
        })
    }

    /// The same for a write that only the greeted run may take. A balancer may choose the node by the request's target.
    pub(super) async fn greet_taker(&self, to: &Node, path: &str) -> Result<u64, HttpError> {
        match self.greet_at(to, path.into()).await {
            Err(error) if error.foreign().is_some() && error.wait().is_none() => self.greet(to, path).await,
            result => result,
        }
    }

    async fn greet_at(&self, to: &Node, target: String) -> Result<u64, HttpError> {
        let (request, mut run) = (Request::get(target), None);
        let result = self.exchange(to, &request, Fencing::Greeting, &mut run).await;
        match (result, run) {
            (Err(error), _) if error.status().is_none() || error.has_code("altered") => Err(error),
            (_, run) => run.ok_or_else(|| to.foreign(Foreign::Unmarked, false)),
        }
    }

    /// Sets `run` to that of the node which answers, if it tells its clock.
    pub(super) async fn exchange(
        &self,
        to: &Node,
        request: &Request,
        fencing: Fencing<'_>,
        run: &mut Option<u64>,
    ) -> Result<Reply, HttpError> {
        let (id, is_write) = (random_word(), request.is_write);
        let silent = |cause| HttpError::Silent { node: to.url.clone(), cause, is_write };
        let message = self.message(to, request, fencing, &id)?;
        let max_age = max_age(message.headers()).unwrap_or(0);
        let exchange = async {
            let response = to.transport.send(message).await.map_err(|error| match root_cause(&error) {
                cause if error.is_connect() => HttpError::Unreachable { node: to.url.clone(), cause },
                what if is_not_http(&error) && !is_write => to.foreign(Foreign::Unreadable(what), false),
                cause => silent(cause),
            })?;
            let (head, body) = response.into_parts();
            let body = Limited::new(body, REPLY_LEN_MAX).collect().await;
            Ok((head, body.map_err(|error| silent(root_cause(&*error)))?.to_bytes()))
        };
        to.liveness.await_welcome().await;
        let (sent, wait) = (Instant::now(), self.timeout + request.patience);
        let timed = tokio::time::timeout(wait, exchange).await;
        let (head, body) = timed.map_err(|_| silent(format!("{} s passed", wait.as_secs())))??;
        let body = match head.headers.get(CONTENT_ENCODING) {
            Some(coding) if coding == "zstd" && !body.is_empty() => {
                unpack(&body, REPLY_LEN_MAX).map_err(|error| silent(error.to_string()))?
            }
            _ => body,
        };

        let asked = Question { id: &id, body_len: request.body.len(), max_age };
        let version = proof::check(&asked, &head, &body).map_err(|reply| {
            if let Foreign::Wait(_, wait) = reply {
                to.liveness.leave_alone(wait.min(self.timeout));
            }
            to.foreign(reply, is_write)
        })?;
        to.liveness.note_answer();
        *run = to.clocks.note(&head.headers);
        let timings = head.headers.get_all("server-timing").into_iter().flat_map(|it| it.to_str());
        let tail = timings
            .flat_map(|it| it.split(','))
            .find_map(|it| it.trim().strip_prefix("tail;dur=")?.parse().ok());
        let tail = Duration::from_millis(tail.unwrap_or(0));
        let date = head.headers.get("date").and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
        let reply = Reply { node: to.url.clone(), sent, version, tail, date, body };
        match head.status.is_success() {
            true => Ok(reply),
            false => Err(reply.json().map_or_else(
                |_| silent(format!("HTTP {}", head.status)),
                |problem| HttpError::Refused { problem, is_write },
            )),
        }
    }

    fn message(
        &self,
        to: &Node,
        request: &Request,
        fencing: Fencing,
        id: &str,
    ) -> Result<hyper::Request<Full<Bytes>>, HttpError> {
        let value = |text: &str| HeaderValue::try_from(text).expect("hex digits suit a header");
        let mut message = hyper::Request::builder()
            .method(&request.method)
            .uri(format!("{}{}", to.url, request.path))
            .header(REQUEST_ID_HEADER, id)
            .header(CACHE_CONTROL, "no-cache, no-store, no-transform")
            .body(Full::new(request.body.clone()))
            .map_err(|error| to.foreign(Foreign::Unreadable(error.to_string()), false))?;
        // On one machine, compressing costs more time than it saves.
        let coding = if is_loopback(message.uri()) { "identity" } else { "zstd" };
        let headers = message.headers_mut();
        headers.insert(ACCEPT_ENCODING, HeaderValue::from_static(coding));
        headers.extend(request.headers.iter().cloned());
        headers.extend(self.authorization.clone().map(|token| (AUTHORIZATION, token)));
        match fencing {
            Fencing::None => {}
            Fencing::Greeting => drop(headers.insert(UNTIL_HEADER, HeaderValue::from_static("?"))),
            Fencing::By(fence) => {
                headers.insert(UNTIL_HEADER, fence.header.clone());
                headers.insert(WRITE_ID_HEADER, value(&format!("{:x}", fence.write_id)));
                if let Some(first_try) = request.first_try {
                    headers.insert(
                        FIRST_TRY_HEADER,
                        (first_try.age_at(fence.until).as_millis() as u64 + 1).into(),
                    );
                }
            }
        }
        if let Some(id) = request.key_id {
            headers.insert(KEY_ID_HEADER, value(&String::from(RingId(id))));
        }
        if request.method == Method::PUT {
            headers.insert(CONTENT_LENGTH, request.body.len().into());
        }
        if let Some(lineage) = to.lineage.get().and_then(|lineage| HeaderValue::try_from(lineage).ok()) {
            headers.insert(LINEAGE_HEADER, lineage);
        }
        let checksum = checksum(message.method(), message.uri(), message.headers(), &request.body);
        message.headers_mut().insert(CHECKSUM_HEADER, value(&checksum));
        Ok(message)
    }
}

fn unpack(packed: &[u8], len_max: usize) -> io::Result<Bytes> {
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(packed)?.take(len_max as u64 + 1).read_to_end(&mut plain)?;
    (plain.len() <= len_max).then(|| plain.into()).ok_or_else(|| io::Error::other("its reply is too long"))
}

fn is_not_http(error: &dyn Error) -> bool {
    error.source().and_then(|source| source.downcast_ref()).is_some_and(hyper::Error::is_parse)
}

fn root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

#[test]
fn a_compressed_reply_must_be_whole_and_within_the_limit() {
    let packed = zstd::bulk::compress(&[7; 5000], 1).unwrap();
    assert_eq!(unpack(&packed, 5000).unwrap(), [7; 5000][..]);
    assert!(unpack(&packed, 4999).is_err() && unpack(&packed[..packed.len() - 1], 5000).is_err());
}
