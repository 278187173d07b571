//! Nothing that a command sent lands once the command has ended, and its exit code says what became of its writes.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::ring::Ring;
use crate::shell::{Ran, records, wait_until};
use crate::stand_in::StandIn;

/// Passes on to `node` what `change` makes of each piece that clients send. Returns its address.
fn proxy(node: String, change: impl Fn(String) -> String + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, change) = (TcpStream::connect(&node).unwrap(), change.clone());
            let (mut replies, mut client) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut replies, &mut client));
            thread::spawn(move || {
                let mut piece = [0; 4096];
                while let Ok(len @ 1..) = near.read(&mut piece) {
                    let _ = far.write_all(change(String::from_utf8_lossy(&piece[..len]).into()).as_bytes());
                }
            });
        }
    });
    address
}

/// Two proxies, of which the first to get a write freezes with it in hand.
struct Holders {
    addresses: String,
    /// The frozen one's node, and what it holds.
    held: Arc<Mutex<Option<(String, String)>>>,
}

impl Holders {
    fn before(nodes: [String; 2]) -> Holders {
        let held = Arc::new(Mutex::new(None));
        let addresses = nodes.map(|node| {
            let held = held.clone();
            proxy(node.clone(), move |piece| match (&mut *held.lock().unwrap(), piece.starts_with("GET")) {
                (held @ None, false) => {
                    *held = Some((node.clone(), piece));
                    String::new()
                }
                (Some((frozen, write)), is_get) if *frozen == node => {
                    write.push_str(if is_get { "" } else { &piece });
                    String::new()
                }
                _ => piece,
            })
        });
        Holders { addresses: addresses.join(","), held }
    }

    /// Returns the status that the write gets.
    fn release(&self) -> String {
        let (node, write) = self.held.lock().unwrap().clone().expect("a write came to a proxy");
        let (mut node, mut status) = (TcpStream::connect(node).unwrap(), [0; 12]);
        node.write_all(write.as_bytes()).unwrap();
        node.read_exact(&mut status).unwrap();
        String::from_utf8_lossy(&status[9..]).into()
    }
}

#[test]
fn a_write_that_a_proxy_held_is_void_once_its_command_has_ended() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.write("in.jsonl", "{\"key\":\"b\",\"value\":\"older\"}\n");
    shell.write("keys.txt", "c\n");
    let commands = [("a", "put a older", 3), ("b", "import in.jsonl", 0), ("c", "delete --from keys.txt", 0)];
    thread::scope(|scope| {
        for (key, line, code) in commands {
            let holders = Holders::before([ring.http(0), ring.http(1)]);
            scope.spawn(move || {
                shell.run(&format!("{line} --node {}", holders.addresses)).exits(code);
                shell.run(&format!("put {key} newer")).exits(0);
                assert_eq!(holders.release(), "503");
                assert_eq!(shell.run(&format!("get {key}")).exits(0).text(), "newer");
            });
        }
    });
}

#[test]
fn a_request_that_is_given_up_has_its_connection_reset() {
    let (_node, shell) = StandIn::start();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    shell.run(&format!("put k v --timeout 1 --node {}", listener.local_addr().unwrap())).exits(2);
    let (connection, _) = listener.accept().unwrap();
    wait_until("the connection was reset", || connection.take_error().unwrap().is_some());
}

#[test]
fn an_import_that_gives_up_exits_two_only_if_it_changed_nothing() {
    let (node, shell) = StandIn::start();
    let import = || shell.run_with_input("import --retry-for 0", records("k", 1));
    node.world().refuse_put = Some(|_, _| Some(503));
    import().exits(2);
    node.world().refuse_put = Some(|_, _| Some(504));
    import().exits(3).says("Waiting");
}

#[test]
fn a_write_is_done_though_its_result_cannot_be_printed() {
    let ring = Ring::start(3);
    for line in ["put k v --json", "delete k --json"] {
        let mut command = ring.shell.command(line.split(' '));
        Ran::of(command.stdout(File::create("/dev/full").unwrap())).exits(0).says("can't be printed");
    }
}

#[test]
fn a_proxy_that_tidies_paths_gets_no_other_key_touched() {
    let ring = Ring::start(3);
    let tidy = proxy(ring.http(0), |piece| piece.replace("%2F%2F", "/"));
    ring.shell.run("put a/b kept").exits(0);
    for line in ["put a//b other", "delete a//b", "get a//b", "locate a//b"] {
        ring.shell.run(&format!("{line} --node {tidy}")).exits(2).says("proxy");
    }
    assert_eq!(ring.shell.run(&format!("get a/b --node {tidy}")).exits(0).text(), "kept");
}
