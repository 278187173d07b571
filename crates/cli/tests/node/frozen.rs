//! A node whose clock has missed seconds may have been put back to a snapshot, and have forgotten what it did.
//!
//! No preloaded library reaches a node's steady clock. So the ring's only member runs in this process, whose clock is
//! put ahead, and its gateway sees what it would after a freeze. That can be done for one test only.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use ringkeep_node::Moment;

use crate::harness::Place;

const GATEWAY: u16 = 1;
const INCREMENT: &str = r#"{"increment":1}"#;

fn send_increment(place: &Place, earlier_requests: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", place.base_port + 3 * GATEWAY)).unwrap();
    let head = format!("Host: localhost\r\nConnection: close\r\nContent-Length: {}\r\n", INCREMENT.len());
    let requests =
        format!("{earlier_requests}PATCH /v1/keys/count HTTP/1.1\r\n{head}{headers}\r\n{INCREMENT}");
    stream.write_all(requests.as_bytes()).unwrap();
    stream
}

fn last_status(stream: TcpStream) -> u16 {
    std::io::read_to_string(stream).unwrap().rsplit_once("HTTP/1.1 ").unwrap().1[..3].parse().unwrap()
}

fn fence_in(place: &Place, millis: u64) -> String {
    let reply = place.exchange(GATEWAY, "GET /healthz", "").to_lowercase();
    let clock = reply.lines().find_map(|line| line.strip_prefix("ringkeep-clock: ")).unwrap();
    let (run, now) = clock.split_once('.').unwrap();
    format!("{run}.{}", now.parse::<u64>().unwrap() + millis)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_gateway_that_has_missed_time_begins_no_write_that_it_held_and_takes_no_earlier_write_id() {
    let place = Place::founded(1);
    let _member = place.embed(0, "--host=member");
    let _gateway = place.spawn(&format!("{} --gateway", place.node_line(GATEWAY, GATEWAY)), "gateway");
    let takes_writes = || matches!(place.send(GATEWAY, "PUT /v1/keys/other", ""), 201 | 204);
    place.until("the gateway serves", || place.status(GATEWAY).is_some() && takes_writes());
    // Its fences keep one run only once its clock has had its witness for a while.
    for _ in 0..20 {
        assert!(takes_writes());
        std::thread::sleep(Duration::from_millis(250));
    }
    assert_eq!(place.send(GATEWAY, "PUT /v1/keys/long", &"x".repeat(1 << 20)), 201);

    let fence = fence_in(&place, 55_000);
    // Answers that nobody reads hold the write up.
    let held =
        send_increment(&place, &"GET /v1/keys/long HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(16), "");
    std::thread::sleep(Duration::from_millis(300));
    Moment::skip(Duration::from_secs(3));
    place.until("it has heard of the missed time", || {
        takes_writes() && place.read("gateway.log").contains("clock missed")
    });
    place.until("it serves again", takes_writes);

    let second_copy =
        send_increment(&place, "", &format!("Ringkeep-Until: {fence}\r\nRingkeep-Write-Id: 5eed\r\n"));
    assert_eq!([held, second_copy].map(last_status), [504, 503]);
    assert_eq!(place.http_status(GATEWAY, "/v1/keys/count"), 404);
}
