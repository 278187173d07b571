//! Nothing that a command sent lands once the command has ended, and its exit code says what became of its writes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, SystemTime};

use ringkeep_json::fence::{CLOCK_HEADER, Reading, UNTIL_HEADER, WRITE_ID_HEADER};
use ringkeep_load::ring::Process;
use serde_json::Value;

use crate::relays::{ask, balancer, is_write};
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
        let is_of_read = |piece: &str| !is_write(piece) || piece.starts_with("{\"keys\"");
        let addresses = nodes.map(|node| {
            let held = held.clone();
            proxy(node.clone(), move |piece| match (&mut *held.lock().unwrap(), is_of_read(&piece)) {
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
        ask(&node, &write)[9..12].into()
    }
}

#[test]
fn a_write_that_a_balancer_gave_to_two_nodes_undoes_no_later_one() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.write("in.csv", "key,value\nb,older\nb,later\n");
    shell.run("put c taken").exits(0);
    let commands = [
        ("a", "put a older --timeout 10", 3),
        ("b", "import in.csv", 0),
        ("c", "put c older --if-absent --timeout 10", 3),
    ];
    thread::scope(|scope| {
        for (key, line, code) in commands {
            // The first node keeps each write unread, and the second is asked too.
            let (first, second, held) =
                (ring.http(0), ring.http(1), Arc::new(Mutex::new(Vec::<String>::new())));
            let (slow, copies) = (first.clone(), held.clone());
            let address = balancer(move |request| {
                if !is_write(request) {
                    return ask(&first, request);
                }
                let (held, reply) = (&mut *held.lock().unwrap(), ask(&second, request));
                held.push(request.into());
                if request.contains("later") {
                    let older = held.extract_if(.., |copy| copy.contains("older"));
                    older.for_each(|copy| drop(ask(&first, &copy)));
                }
                reply
            });
            scope.spawn(move || {
                shell.run(&format!("{line} --node {address}")).exits(code);
                assert!(key != "b" || shell.run("get b").exits(0).text() == "later");
                shell.run(&format!("put {key} newer")).exits(0);
                let mut ids = HashSet::new();
                for copy in copies.lock().unwrap().iter() {
                    let id = copy.lines().find(|line| line.starts_with(WRITE_ID_HEADER)).unwrap();
                    let (reply, is_first) = (ask(&slow, copy), ids.insert(id.to_owned()));
                    // A write that has had its answer is void by its key, and any other by its fence.
                    assert!(
                        is_first && code == 0
                            || reply.contains(if is_first { "overdue" } else { "outcome_unknown" })
                    );
                }
                assert_eq!(shell.run(&format!("get {key}")).exits(0).text(), "newer");
            });
        }
    });
}

/// Holds a write of `older` back, and passes it on after one of `mended`. Returns its address, and what it holds:
/// that write, and then its reply.
fn reorderer(node: String) -> (String, Arc<Mutex<Option<String>>>) {
    let held = Arc::new(Mutex::new(None::<String>));
    let kept = held.clone();
    let address = balancer(move |request| {
        if request.contains("older") {
            *kept.lock().unwrap() = Some(request.into());
            return String::new();
        }
        let reply = ask(&node, request);
        if request.contains("mended") {
            let kept = &mut *kept.lock().unwrap();
            *kept = Some(ask(&node, kept.as_ref().unwrap()));
        }
        reply
    });
    (address, held)
}

#[test]
fn a_resumed_pipe_is_not_undone_by_the_run_that_was_killed() {
    let ring = Ring::start(3);
    let (shell, (address, held)) = (&ring.shell, reorderer(ring.http(0)));
    let line = format!("import --ignore-base --checkpoint mark --node {address}");
    // A deletion and a put go in separate requests.
    let input = |value| {
        format!("{{\"key\":\"b\",\"change\":\"deleted\"}}\n{{\"key\":\"a\",\"value\":\"{value}\"}}\n")
    };
    shell.write("stdin", input("older"));
    let mut command = shell.command(line.split(' '));
    command.stdin(File::open(shell.path("stdin")).unwrap());
    let killed = Process::spawn(command).unwrap();
    wait_until("only its last line was not done", || {
        held.lock().unwrap().is_some() && shell.read("mark").contains("\"gaps\":[1]")
    });
    drop(killed);
    // As if that line had come after the last save.
    let mut saved: Value = serde_json::from_str(&shell.read("mark")).unwrap();
    saved["state"].as_object_mut().unwrap().retain(|name, _| name != "read" && name != "gaps");
    shell.write("mark", saved.to_string());
    shell.run_with_input(&line, input("mended")).exits(0).says("Carrying on after 1 record");
    assert!(held.lock().unwrap().take().unwrap().contains("overdue"));
    assert_eq!(shell.run("get a").exits(0).text(), "mended");
}

#[test]
fn an_import_that_starts_over_is_not_undone_by_the_one_that_was_killed() {
    let ring = Ring::start(3);
    let (shell, (address, held)) = (&ring.shell, reorderer(ring.http(0)));
    let line = format!("import in.csv --node {address}");
    shell.write("in.csv", "key,value\na,older\n");
    let killed = shell.spawn(&line);
    wait_until("its write was held", || held.lock().unwrap().is_some());
    drop(killed);
    shell.write("in.csv", "key,value\na,mended\n");
    shell.run(&line).exits(0).says("Starting over");
    assert!(held.lock().unwrap().take().unwrap().contains("overdue"));
    assert_eq!(shell.run("get a").exits(0).text(), "mended");
}

#[test]
fn an_imports_checkpoint_covers_a_large_write_before_it_is_sent() {
    let ring = Ring::start(3);
    let (shell, seen) = (&ring.shell, Arc::new(Mutex::new(None)));
    let (node, mark, note) = (ring.http(0), shell.path("mark"), seen.clone());
    let address = balancer(move |request| {
        let time = |message: &str, header| {
            let text = message.lines().find_map(|line| line.strip_prefix(header)?.strip_prefix(": "));
            Some(text?.parse::<Reading>().unwrap().time)
        };
        if is_write(request) {
            let until = time(request, UNTIL_HEADER).unwrap();
            // What the next run would find, were this one killed now.
            let (saved, now) = (fs::read(&mark).unwrap(), SystemTime::now());
            let health = ask(&node, "GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n");
            *note.lock().unwrap() = Some((saved, now + (until - time(&health, CLOCK_HEADER).unwrap())));
        }
        ask(&node, request)
    });
    shell.write("in.csv", format!("key,value\na,{}\n", "v".repeat(600_000)));
    shell.run(&format!("import in.csv --checkpoint mark --node {address}")).exits(0);
    let (saved, fence) = seen.lock().unwrap().take().unwrap();
    let saved = &serde_json::from_slice::<Value>(&saved).unwrap()["state"];
    let at: SystemTime = serde_json::from_value(saved["at"].clone()).unwrap();
    let doubt: Duration = serde_json::from_value(saved["doubt"].clone()).unwrap();
    let needed = fence.duration_since(at).unwrap();
    assert!(doubt >= needed, "the next run waits {doubt:?}, and the write can begin for {needed:?}");
}

#[test]
fn an_upload_that_outlasts_its_fence_is_given_a_longer_one() {
    let ring = Ring::start(3);
    let node = ring.http(0);
    let slow_line = balancer(move |request| {
        if request.starts_with("PUT") {
            thread::sleep(Duration::from_secs(11));
        }
        ask(&node, request)
    });
    ring.shell.run_with_input(&format!("put k --timeout 120 --node {slow_line}"), [b'v'; 10_000]).exits(0);
    assert_eq!(ring.shell.run("get k").exits(0).bytes().len(), 10_000);
}

#[test]
fn a_write_that_a_proxy_held_is_void_once_its_command_has_ended() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    shell.write("in.jsonl", "{\"key\":\"b\",\"value\":\"older\"}\n");
    shell.write("keys.txt", "c\n");
    let commands = [
        ("a", "put a older", "201"),
        ("b", "import in.jsonl", "200"),
        ("c", "delete --from keys.txt", "200"),
    ];
    thread::scope(|scope| {
        for (key, line, first_answer) in commands {
            let holders = Holders::before([ring.http(0), ring.http(1)]);
            scope.spawn(move || {
                shell.run(&format!("{line} --node {}", holders.addresses)).exits(0);
                shell.run(&format!("put {key} newer")).exits(0);
                assert!([first_answer, "503"].contains(&&*holders.release()));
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

#[test]
fn a_second_copy_of_a_write_for_the_same_node_is_void() {
    let ring = Ring::start(3);
    let (node, last) = (ring.http(0), Arc::new(Mutex::new(String::new())));
    let copy = last.clone();
    let address = balancer(move |request| {
        *last.lock().unwrap() = request.into();
        ask(&node, request)
    });
    ring.shell.run(&format!("put a older --node {address}")).exits(0);
    ring.shell.run("put a newer").exits(0);
    // The first copy may have been applied, so this one's answer must not say that nothing was.
    assert_eq!(&ask(&ring.http(0), &copy.lock().unwrap())[9..12], "504");
    assert_eq!(ring.shell.run("get a").exits(0).text(), "newer");
}

#[test]
fn a_proxy_that_sends_only_the_records_to_a_ring_of_0_2_0_is_noticed() {
    let ((_node, shell), (stranger, elsewhere)) = (StandIn::start(), StandIn::start());
    stranger.world().lineage = 1;
    stranger.world().is_outdated = true;
    let (node, other) = (shell.node.clone(), elsewhere.node.clone());
    let address = balancer(move |request| ask(if is_write(request) { &other } else { &node }, request));
    shell.run_with_input(&format!("import --node {address}"), records("k", 1)).exits(3);
}

#[test]
fn a_held_write_with_no_fence_counts_from_its_arrival_and_undoes_nothing_if_it_names_a_version() {
    let ring = Ring::start(3);
    for (is_conditional, status, value) in [(false, "204", "older"), (true, "412", "newer")] {
        let version = &ring.shell.run("put a first --json").exits(0).json()["version"];
        let condition = if is_conditional { format!("if-match: {version}\r\n") } else { String::new() };
        let holders = Holders::before([ring.http(0), ring.http(1)]);
        let mut client = TcpStream::connect(holders.addresses.split(',').next().unwrap()).unwrap();
        let put = format!(
            "PUT /v1/keys/a HTTP/1.1\r\nhost: localhost\r\n{condition}content-length: 5\r\n\r\nolder"
        );
        client.write_all(put.as_bytes()).unwrap();
        wait_until("its write was held", || holders.held.lock().unwrap().is_some());
        drop(client);
        ring.shell.run("put a newer").exits(0);
        assert_eq!(holders.release(), status);
        assert_eq!(ring.shell.run("get a").exits(0).text(), value);
    }
}
