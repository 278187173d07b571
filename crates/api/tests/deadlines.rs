//! No write begins after its client may have given up, whatever kept it waiting.

mod common;

use std::io::Write;
use std::time::Duration;

use common::{exchange, start};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;

const PUT: &str = "PUT /v1/keys/k HTTP/1.1\r\nContent-Length: 4\r\n\r\nlate";
const BATCH: &str = "POST /v1/batch/put HTTP/1.1\r\nContent-Length: 40\r\n\r\n\
                     {\"records\":[{\"key\":\"k\",\"value\":\"late\"}]}";

/// Time passes and no task runs, as in a process that is stopped.
async fn pause_for(seconds: u64) {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(seconds)).await;
    tokio::time::resume();
}

async fn first_line(stream: std::net::TcpStream) -> String {
    stream.set_nonblocking(true).unwrap();
    let mut line = String::new();
    BufReader::new(TcpStream::from_std(stream).unwrap()).read_line(&mut line).await.unwrap();
    line
}

#[tokio::test]
async fn what_arrived_during_a_pause_is_refused_on_old_connections_and_new() {
    let ports = start(&[]);
    let requests = [
        (ports.http, PUT, "HTTP/1.1 503"),
        (ports.http, BATCH, "HTTP/1.1 503"),
        (ports.http, "DELETE /v1/keys/k HTTP/1.1\r\n\r\n", "HTTP/1.1 503"),
        (ports.resp, "SET k late\r\n", "-TRYAGAIN"),
    ];
    let connect = || requests.map(|(addr, ..)| std::net::TcpStream::connect(addr).unwrap());
    let (old, idle) = (connect(), connect());
    sleep(Duration::from_millis(100)).await;
    let mut sent: Vec<_> = old.into_iter().chain(connect()).zip(requests.iter().cycle()).collect();
    for (stream, (_, request, _)) in &mut sent {
        stream.write_all(request.as_bytes()).unwrap();
    }
    pause_for(10).await;
    for (stream, (_, request, refusal)) in sent {
        let reply = first_line(stream).await;
        assert!(reply.starts_with(refusal), "{request}: {reply}");
    }
    assert_eq!(ports.archive.lock().unwrap().calls, 0);

    sleep(Duration::from_millis(20)).await;
    for (mut stream, (_, request, _)) in idle.into_iter().zip(requests) {
        stream.write_all(request.as_bytes()).unwrap();
        let reply = first_line(stream).await;
        assert!(reply.starts_with("HTTP/1.1 2") || reply.starts_with("+OK"), "{request}: {reply}");
    }
}

#[tokio::test]
async fn what_arrived_during_a_suspend_is_refused() {
    let ports = start(&["--resp-deadline", "1s"]);
    let mut stream = std::net::TcpStream::connect(ports.resp).unwrap();
    sleep(Duration::from_millis(100)).await;
    // The runtime's clock stands still, as it does in a suspend, and the machine's goes on.
    tokio::time::pause();
    stream.write_all(b"SET k late\r\n").unwrap();
    std::thread::sleep(Duration::from_secs(1));
    tokio::time::resume();
    assert!(first_line(stream).await.starts_with("-TRYAGAIN"));
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn a_write_whose_start_waited_out_a_pause_is_refused() {
    let ports = start(&[]);
    let mut streams = [ports.http, ports.resp].map(|addr| std::net::TcpStream::connect(addr).unwrap());
    sleep(Duration::from_millis(100)).await;
    let halves = [PUT, "SET k late\r\n"].map(|request| request.split_at(request.len() - 3));
    for (stream, (start, _)) in streams.iter_mut().zip(halves) {
        stream.write_all(start.as_bytes()).unwrap();
    }
    pause_for(10).await;
    sleep(Duration::from_secs(1)).await;
    for (mut stream, (_, rest)) in streams.into_iter().zip(halves) {
        stream.write_all(rest.as_bytes()).unwrap();
        let reply = first_line(stream).await;
        assert!(reply.starts_with("HTTP/1.1 503") || reply.starts_with("-TRYAGAIN"), "{reply}");
    }
}

#[tokio::test]
async fn writes_deep_in_a_stuck_pipeline_are_refused() {
    let ports = start(&["--resp-deadline", "1s"]);
    let stuck: String = (0..2000).map(|number| format!("SET stuck{number} v\r\n")).collect();
    let replies = exchange(ports.resp, stuck + &"SET k late\r\n".repeat(4000)).await;
    assert!(replies.starts_with("-UNKNOWN"));
    assert_eq!(replies.lines().skip(2000).filter(|reply| reply.starts_with("-TRYAGAIN")).count(), 4000);
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn an_http_write_behind_a_stuck_request_is_refused_and_one_after_it_is_not() {
    let ports = start(&[]);
    let stuck = "DELETE /v1/keys/stuck HTTP/1.1\r\n\r\n";
    let pipelined = tokio::spawn(exchange(ports.http, format!("{stuck}{PUT}")));
    let mut patient = BufReader::new(TcpStream::connect(ports.http).await.unwrap());
    patient.write_all(stuck.as_bytes()).await.unwrap();
    while ports.archive.lock().unwrap().stuck.len() < 2 {
        sleep(Duration::from_millis(1)).await;
    }
    // The node runs all the while.
    tokio::time::pause();
    sleep(Duration::from_millis(9900)).await;
    tokio::time::resume();
    patient.read_until(b'}', &mut Vec::new()).await.unwrap();
    patient.write_all(PUT.as_bytes()).await.unwrap();
    let mut reply = String::new();
    patient.read_line(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 201"), "{reply}");
    let replies = pipelined.await.unwrap();
    assert!(replies.starts_with("HTTP/1.1 504") && replies.contains("HTTP/1.1 503"), "{replies}");
}

#[tokio::test]
async fn a_slow_upload_is_dated_by_its_last_byte() {
    let ports = start(&["--resp-deadline", "1s"]);
    let mut stream = std::net::TcpStream::connect(ports.resp).unwrap();
    for part in ["SET k", " slow\r\n"] {
        sleep(Duration::from_millis(1100)).await;
        stream.write_all(part.as_bytes()).unwrap();
    }
    assert_eq!(first_line(stream).await, "+OK\r\n");
}

#[tokio::test]
async fn a_crowd_that_waited_out_a_pause_is_refused_and_served_when_it_asks_again() {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    let limit = rustix::process::Rlimit { current: files, maximum: files };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    let ports = start(&[]);
    // More than the runtime takes in two turns, where the machine allows.
    let mut streams = Vec::new();
    for _ in 0..files.map_or(3000, |files| (files / 4).min(3000)) {
        streams.push(BufReader::new(TcpStream::connect(ports.resp).await.unwrap()));
        tokio::task::yield_now().await;
    }
    sleep(Duration::from_millis(100)).await;
    for stream in &mut streams {
        stream.get_ref().try_write(b"SET k late\r\n").unwrap();
    }
    pause_for(10).await;
    let mut replies = String::new();
    streams[0].read_line(&mut replies).await.unwrap();
    streams[0].write_all(b"SET k fresh\r\n").await.unwrap();
    for stream in &mut streams {
        stream.read_line(&mut replies).await.unwrap();
    }
    assert_eq!(replies.lines().nth(1), Some("+OK"));
    assert_eq!(ports.archive.lock().unwrap().calls, 1);
}
