//! What holds of a write in every protocol and framing, with TLS and without.

use std::io::Write;
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::common::{Ports, start};
use crate::http2;

/// Longer than either port's deadline.
const PAUSE: Duration = Duration::from_secs(10);

struct Framing {
    port: SocketAddr,
    opening: Vec<u8>,
    write: Vec<u8>,
    ping: Vec<u8>,
}

fn framings(ports: &Ports) -> Vec<Framing> {
    let request = |line, rest| format!("{line} HTTP/1.1\r\nHost: localhost\r\n{rest}").into_bytes();
    let one =
        |write| Framing { port: ports.http, opening: vec![], write, ping: request("GET /healthz", "\r\n") };
    let two = |write| Framing { port: ports.http, opening: http2::opening(&[]), write, ping: http2::ping() };
    vec![
        Framing { port: ports.resp, opening: vec![], write: b"SET k v\r\n".into(), ping: b"PING\r\n".into() },
        one(request("PUT /v1/keys/k", "Content-Length: 1\r\n\r\nv")),
        one(request("PUT /v1/keys/k", "Transfer-Encoding: chunked\r\n\r\n1\r\nv\r\n0\r\n\r\n")),
        one(request("DELETE /v1/keys/k", "\r\n")),
        one(request("POST /v1/batch/delete", "Content-Length: 25\r\n\r\n{\"records\":[{\"key\":\"k\"}]}")),
        two(http2::put(1, "k")),
        two(http2::delete(1, "k")),
    ]
}

fn with_and_without_tls() -> [(Ports, Option<TlsConnector>); 2] {
    let (made, folder) =
        (rcgen::generate_simple_self_signed(["localhost".into()]).unwrap(), tempfile::tempdir().unwrap());
    let [cert, key] =
        [("cert", made.cert.pem()), ("key", made.signing_key.serialize_pem())].map(|(name, pem)| {
            std::fs::write(folder.path().join(name), pem).unwrap();
            format!("--tls-{name}={}", folder.path().join(name).display())
        });
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    [(start(&[&cert, &key]), Some(Arc::new(config).into())), (start(&[]), None)]
}

/// Once open, it lets no task run.
struct Line {
    socket: std::net::TcpStream,
    tls: Option<ClientConnection>,
}

impl Line {
    async fn open(framing: &Framing, tls: &Option<TlsConnector>) -> Line {
        let mut socket = TcpStream::connect(framing.port).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let tls = match tls {
            Some(tls) => {
                Some(tls.connect("localhost".try_into().unwrap(), &mut socket).await.unwrap().into_inner().1)
            }
            None => None,
        };
        let mut line = Line { socket: socket.into_std().unwrap(), tls };
        line.send(&framing.opening);
        line
    }

    fn seal(&mut self, plain: &[u8]) -> Vec<u8> {
        let Some(tls) = &mut self.tls else { return plain.into() };
        let mut sealed = Vec::new();
        tls.writer().write_all(plain).unwrap();
        tls.write_tls(&mut sealed).unwrap();
        sealed
    }

    fn send(&mut self, plain: &[u8]) {
        let sealed = self.seal(plain);
        self.socket.write_all(&sealed).unwrap();
    }
}

#[tokio::test]
async fn no_write_that_waited_out_a_pause_is_begun_whatever_follows_it_and_each_new_one_is() {
    let sequels: [fn(&mut Line, &Framing); 4] = [
        |_, _| {},
        |line, _| line.socket.shutdown(Shutdown::Write).unwrap(),
        |line, framing| line.send(&framing.ping),
        |line, _| {
            line.tls.iter_mut().for_each(|tls| tls.send_close_notify());
            line.send(b"");
        },
    ];
    let (nodes, mut whole, mut split) = (with_and_without_tls(), Vec::new(), Vec::new());
    for (ports, tls) in &nodes {
        for sequel in sequels {
            for framing in framings(ports) {
                whole.push((Line::open(&framing, tls).await, framing, sequel));
            }
        }
        for framing in framings(ports) {
            let mut line = Line::open(&framing, tls).await;
            split.push((line.seal(&framing.write), line));
        }
    }
    sleep(Duration::from_millis(100)).await;
    whole.iter_mut().for_each(|(line, framing, _)| line.send(&framing.write));
    split.iter_mut().for_each(|(sealed, line)| line.socket.write_all(&sealed[..7]).unwrap());
    std::thread::sleep(PAUSE);
    whole.iter_mut().for_each(|(line, framing, sequel)| sequel(line, framing));
    sleep(Duration::from_millis(500)).await;
    // A record waits as a whole, wherever it is split.
    for (sealed, line) in split.iter_mut().filter(|(_, line)| line.tls.is_some()) {
        line.socket.write_all(&sealed[7..]).unwrap();
    }
    sleep(Duration::from_millis(500)).await;

    for (ports, tls) in &nodes {
        let calls = || ports.archive.lock().unwrap().calls;
        for (before, framing) in framings(ports).iter().enumerate() {
            assert_eq!(calls(), before, "with TLS: {}", tls.is_some());
            let mut line = Line::open(framing, tls).await;
            line.send(&framing.write);
            let begun = async {
                while calls() == before {
                    sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::time::timeout(PAUSE, begun).await.unwrap();
        }
    }
}

#[tokio::test]
async fn no_write_that_a_socket_held_when_its_node_was_put_back_is_begun() {
    for (ports, tls) in with_and_without_tls() {
        let mut lines = Vec::new();
        for framing in framings(&ports) {
            lines.push((Line::open(&framing, &tls).await, framing));
        }
        sleep(Duration::from_millis(100)).await;
        lines.iter_mut().for_each(|(line, framing)| line.send(&framing.write));
        ports.inbox.lock().unwrap().note_put_back();
        sleep(Duration::from_millis(300)).await;
        assert_eq!(ports.archive.lock().unwrap().calls, 0);
    }
}

#[tokio::test]
async fn a_handshake_may_take_as_long_as_a_crowds_do() {
    let [(ports, tls), _] = with_and_without_tls();
    let socket = TcpStream::connect(ports.http).await.unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(30)).await;
    tokio::time::resume();
    tls.unwrap().connect("localhost".try_into().unwrap(), socket).await.unwrap();
}
