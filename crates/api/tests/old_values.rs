//! `GETDEL`, `GETSET` and `SET ... GET` destroy no value that they don't return.

#[allow(dead_code, reason = "the other tests' binaries use the rest")]
mod common;

use std::time::Duration;

use common::{exchange, start};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

fn bulk(value: &str) -> String {
    format!("${}\r\n{value}\r\n", value.len())
}

#[tokio::test]
async fn a_long_old_value_is_fetched_before_it_is_destroyed() {
    let (ports, long) = (start(&[]), "x".repeat(5000));
    for (command, left) in [
        ("GETDEL far", "$-1\r\n".into()),
        ("GETSET far new", bulk("new")),
        ("SET far new XX GET", bulk("new")),
        ("SET far new NX GET", bulk(&long)),
    ] {
        ports.archive.lock().unwrap().put("far", long.clone());
        let replies = exchange(ports.resp, format!("{command}\r\nGET far\r\n")).await;
        assert!(replies == bulk(&long) + &left, "{command}: {replies:.80}");
    }
}

#[tokio::test]
async fn rivals_are_each_given_another_old_value() {
    let (ports, value) = (start(&["--resp-deadline", "10s"]), |n: usize| n.to_string().repeat(4000));
    ports.archive.lock().unwrap().put("k", value(0));
    let swaps = (1..9).map(|n| exchange(ports.resp, format!("GETSET k {}\r\n", value(n))));
    let mut replies = futures_util::future::join_all(swaps).await;
    replies.push(exchange(ports.resp, "GET k\r\n").await);
    replies.sort();
    assert!(replies.into_iter().eq((0..9).map(|n| bulk(&value(n)))));
}

#[tokio::test]
async fn a_pipeline_that_is_read_late_deletes_only_what_it_returns() {
    const KEYS: usize = 200;
    let (ports, value) = (start(&[]), bytes::Bytes::from(vec![b'x'; 1 << 20]));
    (0..KEYS).for_each(|n| _ = ports.archive.lock().unwrap().put(format!("k{n}"), value.clone()));
    let mut stream = TcpStream::connect(ports.resp).await.unwrap();
    // Short replies open the connection's window.
    let short: String = (0..100).map(|n| format!("GET none{n}\r\n")).collect();
    stream.write_all(short.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; 100 * 5]).await.unwrap();
    let deletes: String = (0..KEYS).map(|n| format!("GETDEL k{n}\r\n")).collect();
    stream.write_all(deletes.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.unwrap();
    let returned = replies.matches("$1048576\r\n").count();
    let keys: String = (0..KEYS).map(|n| format!(" k{n}")).collect();
    assert!(returned > 0);
    assert_eq!(exchange(ports.resp, format!("DEL{keys}\r\n")).await, format!(":{}\r\n", KEYS - returned));
}

/// A stuck get holds all the replies back, so the long values of the swaps that fail fill the memory.
#[tokio::test]
async fn swaps_that_fail_take_no_room_from_values_that_others_destroy() {
    const KEYS: usize = 300;
    let (ports, short) = (start(&[]), "x".repeat(2500));
    let long = bytes::Bytes::from(vec![b'y'; 1 << 20]);
    let mut commands = String::from("GET stuck\r\n");
    for n in 0..KEYS {
        ports.archive.lock().unwrap().put(format!("long{n}"), long.clone());
        ports.archive.lock().unwrap().put(format!("k{n}"), short.clone());
        commands += &format!("SET long{n} v NX GET\r\nGETDEL k{n}\r\n");
    }
    let mut stream = TcpStream::connect(ports.resp).await.unwrap();
    // Short replies open the connection's window.
    let misses: String = (0..200).map(|n| format!("GET none{n}\r\n")).collect();
    stream.write_all(misses.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; 200 * 5]).await.unwrap();
    stream.write_all(commands.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.unwrap();
    assert_eq!(replies.matches("-UNKNOWN").count(), 0);
    let (returned, keys) = (replies.matches("x\r\n").count(), (0..KEYS).map(|n| format!(" k{n}")));
    assert!(returned > 0);
    let left = exchange(ports.resp, format!("DEL{}\r\n", String::from_iter(keys))).await;
    assert_eq!(left, format!(":{}\r\n", KEYS - returned));
}

#[tokio::test]
async fn a_long_value_that_is_put_after_the_read_is_returned() {
    let (ports, long) = (start(&[]), "x".repeat(5000));
    for (before, command, left) in [
        ("SET far short", "GETDEL far", "$-1\r\n".into()),
        ("SET far short", "GETSET far new", bulk("new")),
        ("DEL far", "GETSET far new", bulk("new")),
        ("DEL far", "SET far new NX GET", bulk(&long)),
    ] {
        exchange(ports.resp, format!("{before}\r\n")).await;
        ports.archive.lock().unwrap().rivals = vec![long.clone().into()];
        let replies = exchange(ports.resp, format!("{command}\r\nGET far\r\n")).await;
        assert!(replies == bulk(&long) + &left, "{command}: {replies:.80}");
    }
}

#[tokio::test]
async fn an_orderer_of_0_2_0_destroys_only_the_version_that_was_read() {
    let (ports, long) = (start(&[]), "x".repeat(5000));
    exchange(ports.resp, "SET far short\r\n").await;
    ports.archive.lock().unwrap().is_of_0_2_0 = true;
    ports.archive.lock().unwrap().rivals = vec![long.clone().into()];
    let replies = exchange(ports.resp, "GETDEL far\r\nGET far\r\n").await;
    assert!(replies.contains(&long), "neither returned nor kept: {replies}");
}

#[tokio::test]
async fn rivals_with_short_values_hold_no_swap_up() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().rivals = vec!["second".into(), "first".into()];
    assert_eq!(exchange(ports.resp, "GETSET k new\r\n").await, bulk("first"));
}

#[tokio::test]
async fn a_getdel_whose_answer_is_lost_says_so_and_a_get_before_a_delifeq_keeps_the_value() {
    let ports = start(&[]);
    for (commands, start) in
        [("GETDEL unheard", "-UNKNOWN"), ("GET unheard\r\nDELIFEQ unheard sole", "$4\r\nsole\r\n-UNKNOWN")]
    {
        ports.archive.lock().unwrap().put("unheard", "sole");
        let replies = exchange(ports.resp, format!("{commands}\r\nGET unheard\r\n")).await;
        assert!(replies.starts_with(start) && replies.ends_with("$-1\r\n"), "{replies}");
    }
}

#[tokio::test]
async fn a_connection_that_is_owed_old_values_is_not_closed_to_free_memory() {
    const KEYS: usize = 40;
    let (ports, value) = (start(&[]), bytes::Bytes::from(vec![b'x'; 1 << 20]));
    (0..=KEYS).for_each(|n| _ = ports.archive.lock().unwrap().put(format!("k{n}"), value.clone()));
    let [mut taker, mut hog] =
        [TcpStream::connect(ports.resp).await.unwrap(), TcpStream::connect(ports.resp).await.unwrap()];
    let deletes: String = (0..KEYS).map(|n| format!("GETDEL k{n}\r\n")).collect();
    taker.write_all(deletes.as_bytes()).await.unwrap();
    taker.shutdown().await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    hog.write_all(format!("MGET{}\r\n", format!(" k{KEYS}").repeat(32)).as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mut replies = String::new();
    taker.read_to_string(&mut replies).await.unwrap();
    let returned = replies.matches("x\r\n").count();
    let keys: String = (0..KEYS).map(|n| format!(" k{n}")).collect();
    assert_eq!(exchange(ports.resp, format!("DEL{keys}\r\n")).await, format!(":{}\r\n", KEYS - returned));
}

/// A connection that has sent `GETDEL` for so many values of 1 MiB, and reads nothing yet.
async fn take_unread(ports: &common::Ports, name: usize, count: usize) -> TcpStream {
    static VALUE: [u8; 1 << 20] = [b'x'; 1 << 20];
    (0..count).for_each(|n| _ = ports.archive.lock().unwrap().put(format!("k{name}/{n}"), &VALUE[..]));
    let mut taker = TcpStream::connect(ports.resp).await.unwrap();
    let deletes: String = (0..count).map(|n| format!("GETDEL k{name}/{n}\r\n")).collect();
    taker.write_all(deletes.as_bytes()).await.unwrap();
    taker.readable().await.unwrap();
    taker
}

#[tokio::test]
async fn a_stop_waits_for_a_slow_client_to_take_its_old_values() {
    let ports = start(&[]);
    let mut taker = take_unread(&ports, 0, 12).await;
    while ports.archive.lock().unwrap().calls < 24 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    ports.stop.notify_one();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut replies = String::new();
    taker.read_to_string(&mut replies).await.unwrap();
    assert_eq!(replies.matches("x\r\n").count(), 12);
}

#[tokio::test]
async fn a_connection_that_still_sends_is_not_reset_while_old_values_are_on_their_way() {
    const KEYS: usize = 30;
    for is_stopped in [true, false] {
        let (ports, socket) = (start(&[]), tokio::net::TcpSocket::new_v4().unwrap());
        (0..KEYS).for_each(|n| _ = ports.archive.lock().unwrap().put(format!("k{n}"), "x".repeat(1000)));
        // The replies then wait in the node's kernel, as on a slow line.
        socket.set_recv_buffer_size(2048).unwrap();
        let mut taker = socket.connect(ports.resp).await.unwrap();
        let deletes: String = (0..KEYS).map(|n| format!("GETDEL k{n}\r\n")).collect();
        taker.write_all(deletes.as_bytes()).await.unwrap();
        while ports.archive.lock().unwrap().calls < 60 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        match is_stopped {
            true => ports.stop.notify_one(),
            false => taker.write_all(b"QUIT\r\n").await.unwrap(),
        }
        for _ in 0..6 {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let _ = taker.write_all(b"GET other\r\n").await;
        }
        let mut replies = Vec::new();
        let _ = taker.read_to_end(&mut replies).await;
        assert_eq!(String::from_utf8_lossy(&replies).matches("x\r\n").count(), KEYS, "{is_stopped}");
    }
}

async fn assert_long_gets_are_served(ports: &common::Ports) {
    tokio::time::sleep(Duration::from_secs(2)).await;
    ports.archive.lock().unwrap().put("long", vec![b'x'; 1 << 20]);
    let reply = exchange(ports.resp, format!("MGET{}\r\n", " long".repeat(30))).await;
    assert!(reply.starts_with("*30"), "unread old values keep the memory");
}

#[tokio::test]
async fn writers_that_read_no_old_values_leave_room_for_others_long_gets() {
    let (ports, mut takers) = (start(&[]), Vec::new());
    for name in 0..40 {
        takers.push(take_unread(&ports, name, 30).await);
    }
    assert_long_gets_are_served(&ports).await;
}

#[tokio::test]
async fn a_short_old_value_shields_no_hoard_of_plain_replies() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().put("long", vec![b'x'; 1 << 20]);
    let mut hog = TcpStream::connect(ports.resp).await.unwrap();
    hog.write_all(format!("GETDEL short\r\nMGET{}\r\n", " long".repeat(70)).as_bytes()).await.unwrap();
    assert_long_gets_are_served(&ports).await;
}

#[tokio::test]
async fn a_writer_that_reads_no_old_values_leaves_room_for_others_old_values() {
    let ports = start(&[]);
    let _hog = take_unread(&ports, 0, 100).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    ports.archive.lock().unwrap().put("long", vec![b'x'; 1 << 20]);
    assert!(exchange(ports.resp, "GETDEL long\r\n").await.starts_with("$1048576"));
}
