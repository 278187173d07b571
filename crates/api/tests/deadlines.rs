//! No write begins after its client may have given up, whatever kept it waiting.

mod common;

use std::io::Write;
use std::time::Duration;

use common::{exchange, start};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;

const PUT: &str = "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4\r\n\r\nlate";
const BATCH: &str = "POST /v1/batch/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: 40\r\n\r\n\
                     {\"records\":[{\"key\":\"k\",\"value\":\"late\"}]}";

/// Time passes and no task runs, as in a process that is stopped.
async fn pause_for(seconds: u64) {
    pause_for_a(Duration::from_secs(seconds)).await;
}

async fn pause_for_a(time: Duration) {
    tokio::time::pause();
    tokio::time::advance(time).await;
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
        (ports.http, "DELETE /v1/keys/k HTTP/1.1\r\nHost: localhost\r\n\r\n", "HTTP/1.1 503"),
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

/// Stops the node for 2 s, which is past its deadline, and gives its replies to what was sent before and after that.
async fn replies_on_waking(early: &str, late: &[&str], is_new: bool) -> String {
    let ports = start(&["--resp-deadline", "2s"]);
    sleep(Duration::from_millis(100)).await;
    let mut stream = std::net::TcpStream::connect(ports.resp).unwrap();
    stream.set_nodelay(true).unwrap();
    if !is_new {
        sleep(Duration::from_millis(100)).await;
    }
    std::thread::sleep(Duration::from_millis(50));
    stream.write_all(early.as_bytes()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    late.iter().for_each(|segment| stream.write_all(segment.as_bytes()).unwrap());
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    stream.set_nonblocking(true).unwrap();
    let mut replies = String::new();
    TcpStream::from_std(stream).unwrap().read_to_string(&mut replies).await.unwrap();
    replies.lines().map(|line| &line[..1]).collect()
}

#[tokio::test]
async fn a_write_that_is_sent_as_its_node_wakes_is_begun_and_none_that_waited_before_it() {
    assert_eq!(replies_on_waking("", &["SET a v\r\nSET b v\r\n"], false).await, "++");
    assert_eq!(replies_on_waking("", &["SET a", " v\r\n"], true).await, "+");
    assert_eq!(replies_on_waking("SET a v\r\n", &["SET b v\r\n"], false).await, "-+");
    assert_eq!(replies_on_waking("SET a v\r\n", &[], true).await, "-");
}

#[tokio::test]
async fn a_put_whose_head_and_body_come_apart_as_its_node_wakes_is_begun() {
    let ports = start(&[]);
    let mut stream = std::net::TcpStream::connect(ports.http).unwrap();
    stream.set_nodelay(true).unwrap();
    sleep(Duration::from_millis(100)).await;
    std::thread::sleep(Duration::from_secs(10));
    PUT.split_inclusive("\r\n\r\n").for_each(|part| stream.write_all(part.as_bytes()).unwrap());
    let reply = first_line(stream).await;
    assert!(reply.starts_with("HTTP/1.1 2"), "{reply}");
}

/// The kernel shows the same of this as of a first write that waited out the pause.
#[tokio::test]
async fn a_waking_node_refuses_a_write_that_a_later_segment_follows() {
    assert_eq!(replies_on_waking("", &["SET a v\r\n", "SET b v\r\n"], false).await, "-+");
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
async fn a_command_that_a_pause_held_up_takes_no_time_from_the_reads_behind_it() {
    // It wakes before the command's deadline, just after it, and long after it.
    for pause in [3_100, 3_600, 12_000] {
        let ports = start(&[]);
        let mut stream = std::net::TcpStream::connect(ports.resp).unwrap();
        stream.write_all(b"GET stuck\r\n").unwrap();
        sleep(Duration::from_millis(700)).await;
        stream.write_all("GET k\r\n".repeat(1000).as_bytes()).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        pause_for_a(Duration::from_millis(pause)).await;
        stream.set_nonblocking(true).unwrap();
        let (mut stream, mut replies) = (TcpStream::from_std(stream).unwrap(), String::new());
        tokio::time::timeout(Duration::from_secs(20), stream.read_to_string(&mut replies))
            .await
            .unwrap()
            .unwrap();
        assert_eq!(replies.matches("$-1").count(), 1000, "after {pause} ms");
    }
}

#[tokio::test]
async fn reads_that_waited_behind_stuck_commands_get_no_second_deadline() {
    for pair in ["GET stuck\r\nSET stuck v\r\n", "SCAN 0 MATCH stuck*\r\nGET stuck\r\n"] {
        let ports = start(&["--resp-deadline", "1s"]);
        ports.archive.lock().unwrap().put("long", vec![b'v'; 1 << 20]);
        let mut stream = BufReader::new(TcpStream::connect(ports.resp).await.unwrap());
        let mut replies = String::new();
        let exchange = async {
            // It narrows the connection's window to a few commands.
            stream.write_all(b"GET long\r\n").await.unwrap();
            while !replies.ends_with("v\r\n") {
                assert!(stream.read_line(&mut replies).await.unwrap() > 0);
            }
            stream.write_all(pair.repeat(100).as_bytes()).await.unwrap();
            for _ in 0..200 {
                replies.clear();
                stream.read_line(&mut replies).await.unwrap();
                assert!(replies.starts_with('-'), "{replies}");
            }
            // What comes afterwards has its own time.
            sleep(Duration::from_secs(1)).await;
            stream.write_all(b"EXISTS long\r\n").await.unwrap();
            stream.read_line(&mut replies).await.unwrap();
            assert!(replies.ends_with(":1\r\n"), "{replies}");
        };
        tokio::time::timeout(Duration::from_secs(8), exchange)
            .await
            .expect("each window had a deadline of its own");
    }
}

/// Its time runs only from when the connection has room for it, or stuck keys would fail the sound ones behind them.
#[tokio::test]
#[should_panic(expected = "after its deadline")]
async fn known_issue_a_read_behind_stuck_and_sound_ones_is_refused_late() {
    let (ports, began) = (start(&["--resp-deadline", "1s"]), std::time::Instant::now());
    let pairs: String = (0..6000).map(|number| format!("GET stuck{number}\r\nGET {number}\r\n")).collect();
    let replies = exchange(ports.resp, pairs).await;
    assert_eq!(replies.matches("-TRYAGAIN").count() + replies.matches("$-1").count(), 12_000);
    assert!(began.elapsed() < Duration::from_secs(2), "refused a second after its deadline");
}

#[tokio::test]
async fn one_stuck_read_fails_none_of_the_many_behind_it() {
    let ports = start(&["--resp-deadline", "2s"]);
    let sound: String = (0..6000).map(|number| format!("GET {number}\r\n")).collect();
    let replies = exchange(ports.resp, format!("GET stuck\r\n{sound}")).await;
    assert_eq!(replies.lines().filter(|reply| *reply == "$-1").count(), 6000);
}

#[tokio::test]
async fn a_read_that_a_pause_made_fail_does_not_fail_the_next() {
    let ports = start(&[]);
    let mut stream = std::net::TcpStream::connect(ports.resp).unwrap();
    // The node takes a SCAN up only after the first get, and the last get after that.
    stream.write_all(b"GET stuck\r\nSCAN 0 MATCH stuck*\r\nGET k\r\n").unwrap();
    while ports.archive.lock().unwrap().stuck.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    pause_for(10).await;
    stream.set_nonblocking(true).unwrap();
    let mut replies = BufReader::new(TcpStream::from_std(stream).unwrap()).lines();
    for start in ["-", "-", "$-1"] {
        let reply = replies.next_line().await.unwrap().unwrap();
        assert!(reply.starts_with(start), "{reply}");
    }
}

#[tokio::test]
async fn an_http_write_behind_a_stuck_request_is_refused_and_one_after_it_is_not() {
    let ports = start(&[]);
    let stuck = "DELETE /v1/keys/stuck HTTP/1.1\r\nHost: localhost\r\n\r\n";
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

/// Fills the node's socket and the sender's own, with no turn for the node.
fn flood(mut stream: &std::net::TcpStream, request: &str) {
    stream.set_nonblocking(true).unwrap();
    let requests = request.repeat((1 << 20) / request.len());
    assert!(stream.write(requests.as_bytes()).unwrap() > 256 << 10);
}

#[tokio::test]
async fn what_a_full_socket_held_back_during_a_pause_is_refused_too() {
    let ports = start(&[]);
    let value = "v".repeat(500);
    let set = format!("SET k {value}\r\n");
    let put = format!("PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 500\r\n\r\n{value}");
    // Reads come first, so that no refusal gives the backlog away.
    let after_reads = "PING\r\n".repeat(40_000) + &set;
    let streams =
        [ports.resp, ports.http, ports.resp].map(|addr| std::net::TcpStream::connect(addr).unwrap());
    sleep(Duration::from_millis(100)).await;
    streams.iter().zip([set, put, after_reads]).for_each(|(stream, request)| flood(stream, &request));
    pause_for(10).await;
    for stream in streams {
        let (mut stream, mut replies) = (TcpStream::from_std(stream).unwrap(), String::new());
        stream.shutdown().await.unwrap();
        stream.read_to_string(&mut replies).await.unwrap();
        assert!(replies.contains("waited too long"));
    }
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn a_connection_that_fell_behind_is_served_again_after_a_silence_and_closed_if_it_keeps_none() {
    let ports = start(&[]);
    let streams = [(); 2].map(|()| std::net::TcpStream::connect(ports.resp).unwrap());
    sleep(Duration::from_millis(100)).await;
    let set = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$200000\r\n{}\r\n", "v".repeat(200_000));
    let [mut silent, mut busy] = streams.map(|mut stream| {
        stream.write_all(set.as_bytes()).unwrap();
        stream.set_nonblocking(true).unwrap();
        BufReader::new(TcpStream::from_std(stream).unwrap()).lines()
    });
    pause_for(10).await;
    let reply = silent.next_line().await.unwrap().unwrap();
    assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
    while let Ok(Some(reply)) = busy.next_line().await {
        assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
        let _ = busy.get_mut().write_all(b"SET k v\r\n").await;
    }
    pause_for(4).await;
    sleep(Duration::from_millis(300)).await;
    silent.get_mut().write_all(b"SET k v\r\n").await.unwrap();
    assert_eq!(silent.next_line().await.unwrap().unwrap(), "+OK");
}

#[tokio::test]
async fn answers_to_the_start_of_a_pipeline_give_the_rest_no_more_time() {
    let ports = start(&["--resp-deadline", "1s"]);
    // Each pair takes a millisecond or more, after the pair before it.
    let pipeline = "SET k v NX\r\nSCAN 0\r\n".repeat(1500) + "SET late v\r\n";
    let replies = exchange(ports.resp, pipeline).await;
    assert!(replies.starts_with("+OK") && replies.contains("waited too long"));
    assert_eq!(exchange(ports.resp, "GET late\r\n").await, "$-1\r\n");
}

#[tokio::test]
async fn a_connection_that_is_never_empty_is_not_overdue() {
    let ports = start(&[]);
    let put = format!(
        "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2000\r\n\r\n{}",
        "v".repeat(2000)
    );
    let (replies, mut requests) = TcpStream::connect(ports.http).await.unwrap().into_split();
    replies.as_ref().set_nodelay(true).unwrap();
    let mut replies = BufReader::new(replies).lines();
    requests.write_all(put.repeat(100).as_bytes()).await.unwrap();
    // Each waits for 3 s, and all take 15.
    for _ in 0..500 {
        requests.write_all(put.as_bytes()).await.unwrap();
        let reply = replies.next_line().await.unwrap().unwrap();
        assert!(reply.starts_with("HTTP/1.1 20"), "{reply}");
        while !replies.next_line().await.unwrap().unwrap().is_empty() {}
        pause_for_a(Duration::from_millis(30)).await;
    }
}

#[tokio::test]
async fn a_write_is_begun_only_before_the_time_that_it_names_on_this_runs_clock() {
    let ports = start(&[]);
    let probe = exchange(ports.http, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
    let clock = probe.lines().find_map(|line| line.strip_prefix("ringkeep-clock: ")).unwrap();
    let (run, millis) = clock.split_once('.').unwrap();
    let later = millis.parse::<u64>().unwrap() + 60_000;
    let put_until = async |until: &str| {
        let put = PUT.replace("Content", &format!("Ringkeep-Until: {until}\r\nContent"));
        exchange(ports.http, put).await[9..12].to_owned()
    };
    assert_eq!(put_until(clock).await, "503");
    assert_eq!(put_until(&format!("0.{later}")).await, "503");
    assert_eq!(put_until("soon").await, "400");
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
    assert_eq!(put_until(&format!("0.0, {run}.{later}")).await, "201");
    assert_eq!(put_until(&format!("{run}.{}", u64::MAX)).await, "204");
}

#[tokio::test]
async fn a_second_copy_of_a_write_leaves_its_connection_open() {
    let ports = start(&[]);
    let probe = exchange(ports.http, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
    let clock = probe.lines().find_map(|line| line.strip_prefix("ringkeep-clock: ")).unwrap();
    let (run, millis) = clock.split_once('.').unwrap();
    let later = millis.parse::<u64>().unwrap() + 600_000;
    let put =
        PUT.replace("Content", &format!("Ringkeep-Until: {run}.{later}\r\nRingkeep-Write-Id: a\r\nContent"));
    assert!(exchange(ports.http, put.clone()).await.starts_with("HTTP/1.1 201"));
    let (head, body) = put.split_at(put.len() - 4);
    let (mut stream, mut replies) = (TcpStream::connect(ports.http).await.unwrap(), String::new());
    stream.write_all(head.as_bytes()).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    stream
        .write_all(
            format!("{body}GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").as_bytes(),
        )
        .await
        .unwrap();
    let read = stream.read_to_string(&mut replies);
    tokio::time::timeout(Duration::from_secs(20), read).await.unwrap().unwrap();
    assert!(replies.starts_with("HTTP/1.1 504") && replies.contains("HTTP/1.1 200"), "{replies}");
}
