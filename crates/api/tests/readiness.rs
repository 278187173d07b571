//! `/readyz` in front of a scripted node, part of whose ring is lost or busy.

use std::net::SocketAddr;
use std::time::Duration;

use clap::Parser;
use futures_util::future::join_all;
use ringkeep_api::{Args, Server};
use ringkeep_core::{Answer, Failure, Gate, Id, Request, Response};
use ringkeep_node::{Command, Handle};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    ports: Args,
}

fn start(get: impl Fn(&[u8]) -> Answer + Send + 'static) -> SocketAddr {
    start_with(false, get)
}

fn start_with(is_catching_up: bool, get: impl Fn(&[u8]) -> Answer + Send + 'static) -> SocketAddr {
    let flags = Flags::parse_from(["test", "--http", "127.0.0.1:0", "--resp", "127.0.0.1:0"]);
    let server = Server::bind(&flags.ports).unwrap();
    let addr = server.http_addr().unwrap();
    let (node, mut inbox) = Handle::new(Duration::from_secs(10));
    inbox.set_ready(true);
    tokio::spawn(server.serve(node, std::future::pending()));
    tokio::spawn(async move {
        while let Some(command) = inbox.commands.recv().await {
            if let Command::Call(Request::Get { key }, _, reply) = command {
                inbox.set_catching_up(is_catching_up);
                reply.send(get(&key));
            }
        }
    });
    addr
}

async fn status(addr: SocketAddr, path: &str) -> u16 {
    let mut stream = TcpStream::connect(addr).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply.split(' ').nth(1).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_node_is_ready_while_any_sixteenth_of_the_ring_serves() {
    let probe = async |part: u128| {
        let first = part << 124 | 1 << 121;
        let addr = start(move |key| match Id::of_key(key).0.wrapping_sub(first) >> 124 {
            0 => Ok(Response::Value(None)),
            _ => Err(Failure::Unavailable),
        });
        status(addr, "/readyz").await
    };
    assert_eq!(join_all((0..16).map(probe)).await, [200; 16]);
    assert_eq!(status(start(|_| Err(Failure::Unavailable)), "/readyz").await, 503);
}

#[tokio::test]
async fn a_node_that_sheds_load_is_ready_only_if_it_serves_some() {
    for (key, expected) in [("served", 200), ("shed", 503)] {
        let addr = start(|key| {
            if key == b"served" { Ok(Response::Value(None)) } else { Err(Failure::Overloaded(Gate::Line)) }
        });
        let client = tokio::spawn(async move {
            loop {
                status(addr, &format!("/v1/keys/{key}")).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
        assert_eq!(status(addr, "/readyz").await, expected, "{key}");
        client.abort();
    }
}

#[tokio::test]
async fn a_node_that_reads_but_is_catching_up_is_not_ready_for_a_balancer() {
    let addr = start_with(true, |_| Ok(Response::Value(None)));
    assert_eq!([status(addr, "/readyz").await, status(addr, "/readyz?local=true").await], [503, 200]);
}
