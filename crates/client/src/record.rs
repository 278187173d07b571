//! `get`, `put`, `delete` and `locate`: one record at a time.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Read, Write};

use anyhow::{Context, ensure};
use bytes::Bytes;
use hyper::Method;
use hyper::header::{HeaderName, HeaderValue, IF_MATCH, IF_NONE_MATCH};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use ringkeep_core::{Id, KEY_LEN_MAX, MAX_AGE_MAX, Members, VALUE_LEN_MAX, Version};
use ringkeep_json::{BatchGet, BatchReply, Blob, Location, MAX_AGE_HEADER, Record, Value};
use serde_json::json;

use crate::Exit;
use crate::http::{Client, HttpError, Request};
use crate::words::{self, print_json, print_lines};

const NO_ETAG: &str = "the reply has lost its ETag; have the proxy pass that on";

#[derive(Debug, clap::Args)]
pub struct Key {
    /// 1 to 1,024 bytes. Put `--` before one that starts with a dash
    pub key: OsString,
}

#[derive(Debug, clap::Args)]
pub struct Get {
    #[command(flatten)]
    key: Key,
    /// Allow a value that the key has had within this time, from the nearest copy
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(..=MAX_AGE_MAX.as_secs()))]
    max_age: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub struct Put {
    #[command(flatten)]
    key: Key,
    /// Up to 1 MiB [default: standard input]
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Write only if the key is missing; exits 5 if not
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    /// Write only over this version, from `get --json`; exits 5 if it has changed
    #[arg(long, value_name = "VERSION")]
    if_version: Option<Version>,
}

#[derive(Debug, clap::Args)]
pub struct Locate {
    #[command(flatten)]
    key: Key,
    /// Look the key up by finger tables and successor lists alone
    #[arg(long)]
    fingers: bool,
}

impl Key {
    pub fn blob(&self) -> Blob {
        Blob(Bytes::copy_from_slice(self.key.as_encoded_bytes()))
    }

    pub fn request(&self, method: Method, route: &str) -> anyhow::Result<Request> {
        let key = self.key.as_encoded_bytes();
        ensure!(
            (1..=KEY_LEN_MAX).contains(&key.len()),
            "keys are 1 to {KEY_LEN_MAX} bytes, not {}",
            key.len()
        );
        let path = format!("/v1/{route}/{}", percent_encode(key, NON_ALPHANUMERIC));
        Ok(Request { key_id: Some(Id::of_key(key)), ..Request::new(method, path) })
    }
}

impl Get {
    fn allowing_age(&self, mut request: Request) -> Request {
        request.headers.extend(self.max_age.map(|it| (HeaderName::from_static(MAX_AGE_HEADER), it.into())));
        request
    }
}

fn if_match(version: Option<Version>) -> Option<(HeaderName, HeaderValue)> {
    version.map(|version| (IF_MATCH, format!("\"{version}\"").try_into().expect("hex digits suit a header")))
}

/// A batch gives a whole set as of one moment, which pages would not.
async fn get_of_any_kind(client: &Client, args: &Get) -> anyhow::Result<(Option<Value>, Option<String>)> {
    let request = Request::post("/v1/batch/get", &BatchGet { keys: vec![args.key.blob()] });
    let request = args.allowing_age(Request { is_write: false, ..request });
    let found =
        client.send(&request).await?.json::<BatchReply>()?.results.pop().context("the reply is empty")?;
    match found.problem {
        Some(problem) if problem.status != 404 => Err(HttpError::Refused { problem, is_write: false }.into()),
        _ => Ok((found.value, found.version)),
    }
}

pub async fn get(client: Client, args: Get, json: bool) -> anyhow::Result<Exit> {
    let key = &args.key;
    let (value, version) = match client.send(&args.allowing_age(key.request(Method::GET, "keys")?)).await {
        Err(error) if error.has_code("no_such_key") => (None, None),
        Err(error) if error.has_code("wrong_kind") => get_of_any_kind(&client, &args).await?,
        reply => reply.map(|reply| (Some(Value::plain(reply.body)), reply.version))?,
    };
    let Some(value) = value else {
        words::note(&format!("no such key: {}", key.key.display()));
        return Ok(Exit::MissingKey);
    };
    let (version, mut stdout) = (version.context(NO_ETAG)?, io::stdout());
    let text = match value.is_set {
        true => {
            Members::within(&value.bytes).iter().flat_map(|member| [member, &b"\n"[..]].concat()).collect()
        }
        false => value.bytes.clone(),
    };
    if json {
        print_json(&Record { key: key.blob(), value: Some(value), version })?;
    } else if stdout.is_terminal() {
        for line in String::from_utf8_lossy(&text).lines() {
            writeln!(stdout, "{}", line.split('\t').map(words::inert).collect::<Vec<_>>().join("\t"))?;
        }
    } else {
        stdout.write_all(&text)?;
        stdout.flush()?;
    }
    Ok(Exit::Done)
}

pub async fn put(client: Client, args: Put, json: bool) -> anyhow::Result<Exit> {
    let request = args.key.request(Method::PUT, "keys")?;
    let value = args.value.map_or_else(read_value, |value| Ok(value.into_encoded_bytes()))?;
    ensure!(
        value.len() <= VALUE_LEN_MAX,
        "values are at most {VALUE_LEN_MAX} bytes; split this one over several keys"
    );
    let absent = args.if_absent.then(|| (IF_NONE_MATCH, HeaderValue::from_static("*")));
    let headers = Vec::from_iter(absent.or(if_match(args.if_version)));
    let reply = client.write_once(&Request { headers, body: value.into(), ..request }).await?;
    let version = reply.version.context(NO_ETAG)?;
    if json {
        print_receipt(&Record { key: args.key.blob(), value: None, version });
    }
    Ok(Exit::Done)
}

/// The write is done whatever becomes of this, and the exit code must say so.
fn print_receipt(receipt: &impl serde::Serialize) {
    if let Err(error) = print_json(receipt) {
        words::note(&format!("The write is done, but its result can't be printed: {error}"));
    }
}

fn read_value() -> io::Result<Vec<u8>> {
    if io::stdin().is_terminal() {
        words::note("Type the value, and end it with Ctrl-D.");
    }
    let mut value = Vec::new();
    io::stdin().take(VALUE_LEN_MAX as u64 + 1).read_to_end(&mut value)?;
    Ok(value)
}

pub async fn delete(client: Client, key: Key, version: Option<Version>, json: bool) -> anyhow::Result<Exit> {
    let request = key.request(Method::DELETE, "keys")?;
    client.write_once(&Request { headers: Vec::from_iter(if_match(version)), ..request }).await?;
    if json {
        print_receipt(&json!({ "key": key.blob(), "deleted": true }));
    }
    Ok(Exit::Done)
}

pub async fn locate(client: Client, args: Locate, json: bool) -> anyhow::Result<Exit> {
    let mut request = args.key.request(Method::GET, "locate")?;
    request.path += if args.fingers { "?route=fingers" } else { "" };
    let found: Location = client.send(&request).await?.json()?;
    if json {
        print_json(&found)?;
        return Ok(Exit::Done);
    }
    let mut lines = vec![
        format!("key ID   {}", found.key_id),
        format!("range    {}", words::arc(found.range_start, found.owner.id)),
        format!("hops     {}", found.hops),
        format!("owner    {}", words::peer(&found.owner)),
    ];
    let others = found.replicas.iter().filter(|replica| replica.id != found.owner.id);
    lines.extend(others.map(|replica| format!("replica  {}", words::peer(replica))));
    print_lines(&lines)?;
    Ok(Exit::Done)
}
