//! Proxies that do with each request what a test says.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

/// One request or reply, which has a length if it has a body.
fn read_message(stream: &mut impl BufRead) -> Option<String> {
    let mut message = String::new();
    while !message.ends_with("\r\n\r\n") {
        stream.read_line(&mut message).ok().filter(|&len| len > 0)?;
    }
    let len = message.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    stream.take(len.unwrap_or(0)).read_to_string(&mut message).ok()?;
    Some(message)
}

pub fn is_write(request: &str) -> bool {
    !request.starts_with("GET") && !request.starts_with("POST /v1/batch/get")
}

pub fn ask(node: &str, request: &str) -> String {
    let mut node = TcpStream::connect(node).unwrap();
    node.write_all(request.as_bytes()).unwrap();
    read_message(&mut BufReader::new(node)).unwrap()
}

/// Gives each request the reply that `answer` makes. Returns its address.
pub fn balancer(answer: impl Fn(&str) -> String + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let (mut near, answer) = (BufReader::new(near), answer.clone());
            thread::spawn(move || {
                while let Some(request) = read_message(&mut near) {
                    let _ = near.get_mut().write_all(answer(&request).as_bytes());
                }
            });
        }
    });
    address
}
