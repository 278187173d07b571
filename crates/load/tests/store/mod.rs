//! A store in memory that speaks both protocols, and can be told to misbehave.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use parking_lot::Mutex;
use ringkeep_load::Endpoint;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Flaw {
    #[default]
    None,
    LosesWrites,
    FlipsBits,
    AppliesRefusedWrites,
    IgnoresConditions,
}

#[derive(Default)]
pub struct Store {
    pub flaw: Mutex<Flaw>,
    /// Requests wait while a test holds this.
    pub records: Mutex<HashMap<Vec<u8>, Vec<u8>>>,
    turns: AtomicU64,
}

enum Written {
    Applied,
    ConditionFailed,
    Refused,
}

impl Store {
    /// Serves until the runtime is dropped.
    pub fn serve(self: &Arc<Store>) -> (Endpoint, Runtime) {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let [http, resp] = [(); 2].map(|()| runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
        let endpoint = Endpoint { http: http.local_addr().unwrap(), resp: resp.local_addr().unwrap() };
        let routes =
            axum::Router::new().route("/readyz", get(async || ())).route("/v1/keys/{key}", any(serve_http));
        runtime.spawn(axum::serve(http, routes.with_state(self.clone())).into_future());
        let store = self.clone();
        runtime.spawn(async move {
            while let Ok((stream, _)) = resp.accept().await {
                tokio::spawn(serve_resp(store.clone(), stream));
            }
        });
        (endpoint, runtime)
    }

    fn shows(&self, flaw: Flaw) -> bool {
        *self.flaw.lock() == flaw && self.turns.fetch_add(1, Ordering::Relaxed).is_multiple_of(3)
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let mut value = self.records.lock().get(key)?.clone();
        *value.last_mut()? ^= u8::from(self.shows(Flaw::FlipsBits));
        Some(value)
    }

    fn write(&self, key: &[u8], value: Option<&[u8]>, condition: impl Fn(Option<&[u8]>) -> bool) -> Written {
        let mut records = self.records.lock();
        if !condition(records.get(key).map(Vec::as_slice)) && !self.shows(Flaw::IgnoresConditions) {
            return Written::ConditionFailed;
        }
        match value {
            _ if self.shows(Flaw::LosesWrites) => None,
            Some(value) => records.insert(key.to_vec(), value.to_vec()),
            None => records.remove(key),
        };
        if self.shows(Flaw::AppliesRefusedWrites) { Written::Refused } else { Written::Applied }
    }
}

fn etag(value: &[u8]) -> String {
    format!("\"{:x}\"", u64::from_be_bytes(*value.first_chunk().unwrap()))
}

async fn serve_http(
    State(store): State<Arc<Store>>,
    Path(key): Path<String>,
    method: Method,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    if method == Method::GET {
        let found = store.get(key.as_bytes()).map(|value| ([(header::ETAG, etag(&value))], value));
        return found.ok_or(StatusCode::NOT_FOUND).into_response();
    }
    let condition = |current: Option<&[u8]>| match headers.get(header::IF_MATCH) {
        Some(wanted) => current.is_some_and(|value| *wanted == etag(value)),
        None => current.is_none() || !headers.contains_key(header::IF_NONE_MATCH),
    };
    match store.write(key.as_bytes(), (method == Method::PUT).then_some(&body), condition) {
        Written::Applied => StatusCode::NO_CONTENT,
        Written::ConditionFailed => StatusCode::PRECONDITION_FAILED,
        Written::Refused => StatusCode::SERVICE_UNAVAILABLE,
    }
    .into_response()
}

async fn serve_resp(store: Arc<Store>, stream: TcpStream) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let mut stream = BufReader::new(stream);
    loop {
        let mut words = Vec::new();
        for _ in 0..read_length(&mut stream).await? {
            let mut word = vec![0; read_length(&mut stream).await? + 2];
            stream.read_exact(&mut word).await.ok()?;
            word.truncate(word.len() - 2);
            words.push(word);
        }
        let reply = |written, applied: &str| match written {
            Written::Applied => applied.as_bytes().to_vec(),
            Written::ConditionFailed => b"$-1\r\n".to_vec(),
            Written::Refused => b"-TRYAGAIN\r\n".to_vec(),
        };
        let bulk = |value: Vec<u8>| [format!("${}\r\n", value.len()).as_bytes(), &value, b"\r\n"].concat();
        let reply = match words.iter().map(Vec::as_slice).collect::<Vec<_>>()[..] {
            [b"GET", key] => store.get(key).map_or(b"$-1\r\n".to_vec(), bulk),
            [b"DEL", key] => reply(store.write(key, None, |_| true), ":1\r\n"),
            [b"SET", key, value] => reply(store.write(key, Some(value), |_| true), "+OK\r\n"),
            [b"SET", key, value, b"NX"] => {
                reply(store.write(key, Some(value), |old| old.is_none()), "+OK\r\n")
            }
            [b"SET", key, value, b"IFEQ", wanted] => {
                reply(store.write(key, Some(value), |old| old == Some(wanted)), "+OK\r\n")
            }
            _ => return None,
        };
        stream.write_all(&reply).await.ok()?;
    }
}

async fn read_length(stream: &mut BufReader<TcpStream>) -> Option<usize> {
    let mut line = String::new();
    stream.read_line(&mut line).await.ok()?;
    line.get(1..)?.trim().parse().ok()
}
