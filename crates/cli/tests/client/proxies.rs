//! Whatever a proxy makes up, drops or repeats, a command tells the truth, and its write takes effect at most once.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use crate::relays::{ask, balancer, is_write};
use crate::ring::Ring;
use crate::shell::{Ran, records};
use crate::stand_in::StandIn;

fn page(status: u16, more_headers: &str) -> String {
    let etag = "0".repeat(32);
    format!("HTTP/1.1 {status} X\r\netag: \"{etag}\"\r\n{more_headers}content-length: 9\r\n\r\nBack soon")
}

fn without(header: &str, message: &str) -> String {
    message.split_inclusive("\r\n").filter(|line| !line.starts_with(header)).collect()
}

/// A node as a proxy reaches it.
#[derive(Clone)]
struct Upstream {
    address: String,
    takes_keys: bool,
}

impl Upstream {
    fn ask(&self, request: &str) -> String {
        let reply = ask(&self.address, request);
        if self.takes_keys { reply } else { without("ringkeep-idempotency", &reply) }
    }
}

struct Trial<'a> {
    ring: &'a Ring,
    key: String,
    takes_keys: bool,
}

impl Trial<'_> {
    fn node(&self, index: usize) -> Upstream {
        Upstream { address: self.ring.http(index), takes_keys: self.takes_keys }
    }

    fn run(&self, line: &str, address: &str) -> Ran {
        self.ring.shell.run(&format!("{} --node {address}", line.replace("KEY", &self.key)))
    }

    fn store(&self, value: &str) {
        self.run(&format!("put KEY {value}"), &self.ring.http(2)).exits(0);
    }

    fn edit(&self) -> String {
        format!("PUT /v1/keys/{} HTTP/1.0\r\ncontent-length: 6\r\n\r\nedited", self.key)
    }

    fn deletion(&self) -> String {
        format!("DELETE /v1/keys/{} HTTP/1.0\r\n\r\n", self.key)
    }

    fn value(&self) -> String {
        self.run("get KEY", &self.ring.http(2)).text()
    }
}

/// Tries each case with its own key: on nodes that take idempotency keys, and on ones that offer none.
fn try_each<T: Copy + Send>(cases: &[T], test: impl Fn(Trial, T) + Sync) {
    let (ring, test) = (&Ring::start(3), &test);
    thread::scope(|scope| {
        for (number, &case) in cases.iter().enumerate() {
            for takes_keys in [true, false] {
                let key = format!("k{number}{takes_keys}");
                scope.spawn(move || test(Trial { ring, key, takes_keys }, case));
            }
        }
    });
}

#[test]
fn a_put_that_a_proxy_gives_to_a_second_node_undoes_no_edit() {
    try_each(&[false, true], |trial, takes_turns| {
        let (nodes, puts) = ([trial.node(0), trial.node(1)], Arc::new(AtomicUsize::new(0)));
        let edit = trial.edit();
        let address = balancer(move |request| match is_write(request).then(|| puts.fetch_add(1, Relaxed)) {
            None => nodes[0].ask(request),
            Some(0) => {
                // The reply is lost.
                nodes[0].ask(request);
                nodes[1].ask(&edit);
                nodes[1].ask(request)
            }
            Some(_) => nodes[usize::from(!takes_turns)].ask(request),
        });
        let put = trial.run("put KEY draft --timeout 10", &address);
        assert_eq!(trial.value(), "edited");
        put.exits(if trial.takes_keys && takes_turns { 0 } else { 3 });
    });
}

#[test]
fn commands_work_through_a_balancer_that_takes_turns() {
    try_each(&[2, 3], |trial, count| {
        let (nodes, turn) = ([0, 1, 2].map(|index| trial.node(index)), Arc::new(AtomicUsize::new(0)));
        let address = balancer(move |request| nodes[turn.fetch_add(1, Relaxed) % count].ask(request));
        trial.run("get KEY", &address).exits(1);
        trial.run("put KEY first --if-absent", &address).exits(0);
        trial.run("put KEY second --if-absent", &address).exits(5);
        assert_eq!(trial.run("get KEY", &address).exits(0).text(), "first");
        trial.run("export --prefix KEY", &address).exits(0).says("first");
        trial.run("delete KEY", &address).exits(0);
    });
}

#[test]
fn writes_work_through_a_balancer_that_goes_by_the_target() {
    try_each(&[()], |trial, ()| {
        let (nodes, target) = ([trial.node(0), trial.node(1)], format!("/{} HTTP", trial.key));
        let address = balancer(move |request| nodes[usize::from(request.contains(&target))].ask(request));
        trial.run("put KEY first", &address).exits(0);
        trial.run("delete KEY", &address).exits(0);
    });
}

#[test]
fn no_page_passes_for_an_answer_or_says_that_a_write_failed() {
    try_each(&[200, 201, 302, 400, 403, 404, 412, 413, 429, 502, 503], |trial, status| {
        let node = trial.node(0);
        // It passes everything on, but only greetings' replies back.
        let address = balancer(move |request| {
            let reply = node.ask(request);
            if request.contains("ringkeep-until: ?") { reply } else { page(status, "") }
        });
        trial.run("put KEY applied --timeout 8", &address).exits(3);
        assert_eq!(trial.value(), "applied");
        for (line, printed) in [("get KEY", ""), ("status --json", ""), ("export --retry-for 0", "{")] {
            assert_eq!(trial.run(&format!("{line} --timeout 1"), &address).exits(2).text(), printed);
        }
    });
}

#[test]
fn a_write_that_a_proxy_refuses_and_keeps_is_called_off() {
    try_each(&[(200, "HTTP 200"), (413, "4 bytes"), (503, "proxy")], |trial, (status, words)| {
        let (node, kept) = (trial.node(0), Arc::new(Mutex::new(String::new())));
        let late = kept.clone();
        let address = balancer(move |request| match request.starts_with("PUT") {
            true => {
                *kept.lock().unwrap() = request.into();
                page(status, "")
            }
            false => node.ask(request),
        });
        trial.run("put KEY late", &address).exits(2).says(words);
        trial.node(0).ask(&late.lock().unwrap());
        assert_eq!(trial.value(), "");
    });
}

#[test]
fn a_caches_reply_is_not_believed() {
    try_each(&[None, Some("old")], |trial, old| {
        let (node, cache) = (trial.node(0), Arc::new(Mutex::new(HashMap::new())));
        let is_warm = Arc::new(Mutex::new(false));
        let answers_itself = is_warm.clone();
        let address = balancer(move |request| {
            let (cache, target) = (&mut *cache.lock().unwrap(), request.lines().next().unwrap());
            if !*answers_itself.lock().unwrap() {
                cache.remove(target);
            }
            cache.entry(target.to_owned()).or_insert_with(|| node.ask(request)).clone()
        });
        old.inspect(|old| trial.store(old));
        trial.run("get KEY", &address).exits(old.is_none().into());
        *is_warm.lock().unwrap() = true;
        // Clocks count whole milliseconds.
        thread::sleep(Duration::from_millis(5));
        trial.store("new");
        trial.run("get KEY", &address).exits(2).says("cache");
    });
}

#[test]
fn a_write_has_its_fence_though_the_proxy_answers_for_the_nodes_health() {
    try_each(&[200, 404], |trial, status| {
        let node = trial.node(0);
        let address = balancer(move |request| match request.starts_with("GET /healthz") {
            true => page(status, ""),
            false if is_write(request) && !request.contains("ringkeep-until") => page(500, ""),
            false => node.ask(request),
        });
        trial.run("put KEY fenced", &address).exits(0);
        assert_eq!(trial.value(), "fenced");
    });
}

#[test]
fn nothing_is_written_through_a_proxy_that_drops_a_safeguard() {
    let headers = ["ringkeep-", "ringkeep-clock", "ringkeep-until", "ringkeep-write-id", "if-none-match"];
    try_each(&headers, |trial, header| {
        let node = trial.node(0);
        let address = balancer(move |request| without(header, &node.ask(&without(header, request))));
        trial.store("kept");
        trial.run("put KEY other --if-absent", &address).exits(2).says("every Ringkeep- header");
        assert_eq!(trial.value(), "kept");
    });
}

#[test]
fn a_changed_body_status_or_query_is_noticed_and_a_changed_etag_does_no_harm() {
    let ring = Ring::start(3);
    let through = |old: &'static str, new: &'static str, line: &str| {
        let node = ring.http(0);
        let address = balancer(move |request| ask(&node, &request.replace(old, new)).replace(old, new));
        ring.shell.run(&format!("{line} --node {address}"))
    };
    let stored = ring.shell.run("put k Kokoro --json").exits(0).json();
    through("Kokoro", "Cocoro", "get k").exits(2).says("changed on its way");
    through("404 Not Found", "200 OK", "get missing").exits(2).says("changed on its way");
    through("Botchan", "Bocchan", "put k Botchan").exits(2).says("changed on its way");
    through("cursor=0", "cursor=f", "export").exits(2).says("changed on its way");
    assert_eq!(
        through("etag: \"", "etag: W/\"1", "get k --json").exits(0).json()["version"],
        stored["version"]
    );
}

#[test]
fn commands_wait_as_long_as_a_proxy_asks() {
    try_each(&[429, 503], |trial, status| {
        let (node, refused) = (trial.node(0), Arc::new(Mutex::new(HashMap::new())));
        // It refuses the first request of each method, and turns away for good whoever is back too soon.
        let address = balancer(move |request| {
            let is_new = !refused.lock().unwrap().contains_key(&request[..3]);
            let at = *refused.lock().unwrap().entry(request[..3].to_owned()).or_insert_with(Instant::now);
            match is_new {
                true => page(status, "retry-after: 2\r\n"),
                false if at.elapsed() < Duration::from_secs(2) => page(403, ""),
                false => node.ask(request),
            }
        });
        trial.run("put KEY first --if-absent", &address).exits(0);
        trial.ring.shell.write(&trial.key, format!("key,value\n{},second\n", trial.key));
        trial.run("import KEY", &address).exits(0);
        assert_eq!(trial.value(), "second");
    });
}

#[test]
fn an_import_fits_its_batches_to_a_proxys_limit_and_names_a_record_that_cannot_pass() {
    let (node, shell) = StandIn::start();
    let upstream = shell.node.clone();
    let address =
        balancer(move |request| if request.len() > 3000 { page(413, "") } else { ask(&upstream, request) });
    let line = format!("import --node {address}");
    shell.run_with_input(&line, records("k", 3000)).exits(0);
    assert_eq!(node.world().records.len(), 3000);
    shell.run_with_input(&line, format!("key,value\na,{:03000}\n", 0)).exits(2).says("line 2 is too long");
}

#[test]
fn an_import_that_is_refused_slows_down() {
    for is_by_proxy in [true, false] {
        let ((node, shell), requests) = (StandIn::start(), Arc::new(AtomicUsize::new(0)));
        node.world().refuse_put = Some(|_, _| Some(503));
        let (upstream, count) = (shell.node.clone(), requests.clone());
        let address = balancer(move |request| {
            let is_put = request.contains("batch/put HTTP");
            count.fetch_add(is_put.into(), Relaxed);
            if is_put && is_by_proxy { page(502, "") } else { ask(&upstream, request) }
        });
        shell
            .run_with_input(&format!("import --retry-for 3 --node {address}"), records("k", 20_000))
            .says("gave up");
        assert!(requests.load(Relaxed) < 200, "{requests:?}");
    }
}

#[test]
fn a_node_of_0_2_0_gets_no_write_and_its_upgrade_is_named() {
    let (node, shell) = StandIn::start();
    node.world().is_outdated = true;
    shell.run("init --data key").exits(0);
    for line in ["status", "put k v", "import", "export", "leave", "raise-replicas 7 --data key"] {
        shell.run_with_input(line, records("k", 1)).exits(2).says("upgrade it first");
    }
    assert_eq!(node.world().puts, 0);
}

/// What a proxy does with the first write, around another client's edit.
#[derive(Clone, Copy)]
enum Mishap {
    LosesReply,
    /// And then gives the write to a second node.
    Repeats,
    /// It delivers the write only after the command has ended.
    Holds,
}

/// Runs a command through a proxy that has a mishap.
fn run_beside_edit(trial: &Trial, line: &str, mishap: Mishap, edit: String) -> Ran {
    let (nodes, first) = ([trial.node(0), trial.node(1)], Arc::new(Mutex::new(None)));
    let (held, own_edit) = (first.clone(), edit.clone());
    let address = balancer(move |request| {
        if !is_write(request) {
            // So an import's fence names both, where it may.
            let is_other = request.starts_with("GET /healthz") && matches!(mishap, Mishap::Repeats);
            return nodes[usize::from(is_other)].ask(request);
        }
        let first = &mut *first.lock().unwrap();
        let is_named = |node: &Upstream| {
            let health = node.ask("GET /healthz HTTP/1.0\r\nringkeep-until: ?\r\n\r\n");
            request.contains(&health.split("ringkeep-clock: ").nth(1).unwrap()[..16])
        };
        if request.ends_with("[]}") {
            return page(502, "");
        } else if first.is_some() || !is_named(&nodes[0]) {
            return nodes[0].ask(request);
        }
        *first = Some(request.to_owned());
        let apply_and_edit = || [request, &edit].map(|request| nodes[0].ask(request));
        match mishap {
            Mishap::LosesReply => (apply_and_edit(), page(502, "")).1,
            Mishap::Repeats => (apply_and_edit(), nodes[1].ask(request)).1,
            Mishap::Holds => page(504, ""),
        }
    });
    trial.ring.shell.write(&trial.key, format!("{{\"key\":\"{}\",\"value\":\"draft\"}}\n", trial.key));
    let ran = trial.run(line, &address);
    let held = held.lock().unwrap().take().expect("a write met the mishap");
    if matches!(mishap, Mishap::Holds) {
        [own_edit, held].iter().for_each(|request| drop(trial.node(0).ask(request)));
    }
    ran
}

const MISHAPS: [Mishap; 3] = [Mishap::LosesReply, Mishap::Repeats, Mishap::Holds];

/// With keys, a command gets its answer. Without, it says that it has none.
fn assert_ended_rightly(trial: &Trial, ran: Ran) {
    ran.exits(if trial.takes_keys { 0 } else { 3 });
}

#[test]
fn no_second_copy_of_a_write_undoes_an_edit() {
    let jobs = [
        ("import KEY", false),
        ("import KEY", true),
        ("delete --from KEY", false),
        ("delete --from KEY", true),
        ("put KEY draft --if-absent", false),
        ("delete KEY", true),
    ];
    try_each(
        MISHAPS.map(|it| jobs.map(|job| (it, job))).as_flattened(),
        |trial, (mishap, (line, exists))| {
            if exists {
                trial.store("old");
            }
            let ran = run_beside_edit(&trial, line, mishap, trial.edit());
            assert_eq!(trial.value(), "edited");
            assert_ended_rightly(&trial, ran);
        },
    );
}

#[test]
fn an_import_that_gets_no_answer_undoes_no_deletion() {
    try_each(MISHAPS.map(|it| [(it, false), (it, true)]).as_flattened(), |trial, (mishap, exists)| {
        if exists {
            trial.store("old");
        }
        let ran = run_beside_edit(&trial, "import KEY", mishap, trial.deletion());
        trial.run("get KEY", &trial.ring.http(2)).exits(1);
        assert_ended_rightly(&trial, ran);
    });
}

#[test]
fn an_import_overwrites_a_key_that_changes_before_each_of_its_writes_but_only_once() {
    try_each(&[false, true], |trial, repeats| {
        let (nodes, edit) = ([trial.node(0), trial.node(1)], trial.edit());
        let address = balancer(move |request| {
            if !request.contains("POST /v1/batch/put") {
                return nodes[usize::from(request.starts_with("GET /healthz"))].ask(request);
            }
            nodes[0].ask(&edit);
            let reply = nodes[0].ask(request);
            if !repeats || reply.contains("problem") {
                return reply;
            }
            nodes[0].ask(&edit);
            nodes[1].ask(request)
        });
        trial.ring.shell.write(&trial.key, format!("key,value\n{},draft\n", trial.key));
        trial.run("import KEY", &address).exits(if repeats && !trial.takes_keys { 3 } else { 0 });
        assert_eq!(trial.value(), if repeats { "edited" } else { "draft" });
    });
}
