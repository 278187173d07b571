//! A request's body, in either version of HTTP.

use std::time::Duration;

use axum::body::HttpBody;
use axum::http::StatusCode;
use bytes::Bytes;
use http_body_util::BodyExt;
use ringkeep_core::{Failure, Gate};
use ringkeep_node::Moment;
use tokio::time::timeout;

use super::refusal::Refusal;
use crate::arrival::Dated;
use crate::listener::PATIENCE;
use crate::memory::Lease;

pub(super) enum Inbound {
    One(hyper::body::Incoming),
    /// `arrived` is the date of its headers.
    Two {
        stream: h2::RecvStream,
        len: Option<u64>,
        arrived: Moment,
    },
}

impl Inbound {
    pub fn len(&self) -> Option<u64> {
        match self {
            Inbound::One(body) => body.size_hint().exact(),
            Inbound::Two { len, .. } => *len,
        }
    }

    pub fn has_ended(&self) -> bool {
        match self {
            Inbound::One(body) => body.is_end_stream(),
            Inbound::Two { stream, .. } => stream.is_end_stream(),
        }
    }

    pub fn date_of_headers(&self, arrival: &Dated) -> Moment {
        match self {
            Inbound::One(_) => arrival.of_latest_read(),
            Inbound::Two { arrived, .. } => *arrived,
        }
    }

    async fn next(&mut self) -> Result<Option<Bytes>, axum::BoxError> {
        match self {
            Inbound::One(body) => {
                Ok(body.frame().await.transpose()?.map(|it| it.into_data().unwrap_or_default()))
            }
            Inbound::Two { stream, .. } => {
                let Some(data) = stream.data().await.transpose()? else {
                    stream.trailers().await?;
                    return if stream.is_end_stream() {
                        Ok(None)
                    } else {
                        Err("its stream was reset".into())
                    };
                };
                stream.flow_control().release_capacity(data.len())?;
                Ok(Some(data))
            }
        }
    }

    /// Takes memory as bytes arrive, so that announcing a large body reserves nothing. With none to spare, it waits for
    /// enough to finish. Returns when the body arrived: at its last byte, less the longest that a part of it has
    /// waited for the node.
    pub async fn read(
        mut self,
        max: usize,
        lease: &mut Lease,
        arrival: &Dated,
        wait_max: Duration,
    ) -> Result<(Bytes, Moment), Refusal> {
        let too_large = || {
            let detail = format!("this body may be at most {max} bytes");
            Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail)
        };
        if self.len() > Some(max as u64) {
            return Err(too_large());
        }
        let read = async {
            let (whole, has_socket) =
                (self.len().map_or(max, |len| len as usize), matches!(self, Inbound::One(_)));
            let (mut bytes, mut has_had_turn) = (Vec::new(), false);
            let mut waited = self.date_of_headers(arrival).elapsed();
            let broke_off = |error| Refusal::bad_request(format!("the body broke off: {error}"));
            while let Some(data) = self.next().await.map_err(broke_off)? {
                if bytes.len() + data.len() > max {
                    return Err(too_large());
                }
                let arrived = arrival.of_latest_read();
                if !has_had_turn && !lease.resize(bytes.len() + data.len()) {
                    // A stream can't wait, as its bytes would go on coming.
                    has_had_turn = match has_socket {
                        true => lease.resize_in_turn(whole, arrived + wait_max).await,
                        false => lease.resize_if_next(whole),
                    };
                    if !has_had_turn {
                        return Err(Failure::Overloaded(Gate::Port).into());
                    }
                }
                waited = waited.max(arrived.elapsed());
                bytes.extend_from_slice(&data);
            }
            let waited = if has_socket && arrival.ends_backlog() { Duration::ZERO } else { waited };
            Ok((bytes.into_boxed_slice().into(), (Moment::now() - waited).min(arrival.of_latest_read())))
        };
        timeout(PATIENCE, read).await.unwrap_or_else(|_| {
            let detail =
                format!("the body took over {} s to arrive; send less at a time", PATIENCE.as_secs());
            Err(Refusal::new(StatusCode::REQUEST_TIMEOUT, "slow_body", detail))
        })
    }
}
