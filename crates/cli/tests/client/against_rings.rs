use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use crate::relays;
use crate::ring::{Ring, free_address};
use crate::shell::{Ran, Shell, records, sorted, wait_until};

#[test]
fn any_key_survives_the_trip() {
    let ring = Ring::start(3);
    let shell = &ring.shell;
    let run = |verb: &str, key: &[u8], value: &[&str]| {
        Ran::of(shell.command([verb, "--"]).arg(OsStr::from_bytes(key)).args(value))
    };
    let keys: [&[u8]; 10] = [
        b".",
        b"..",
        b"a//b",
        b"a/b",
        b"/a/../b/",
        b"%2F?x#y",
        b"-n + ",
        b"\xff\xfe",
        "心".as_bytes(),
        &[b'k'; 1024],
    ];
    for (number, key) in keys.iter().enumerate() {
        run("put", key, &[&number.to_string()]).exits(0);
    }
    for (number, key) in keys.iter().enumerate() {
        assert_eq!(run("get", key, &[]).exits(0).text(), number.to_string());
        run("locate", key, &[]).exits(0).says(&ringkeep_core::Id::of_key(key).to_string());
        run("delete", key, &[]).exits(0);
        run("get", key, &[]).exits(1);
    }

    let largest: Vec<u8> = (0..=255).cycle().take(1 << 20).collect();
    shell.run_with_input("put big", &largest).exits(0);
    assert!(shell.run("get big").exits(0).bytes() == largest);
    shell.run_with_input("put big", [&largest[..], b"!"].concat()).exits(2).says("at most");

    let written = shell.run("put lock me --if-absent --json").exits(0).json();
    let version = written["version"].as_str().unwrap();
    shell.run("put lock you --if-absent").exits(5);
    shell.run(&format!("put lock you --if-version {version}")).exits(0);
    shell.run(&format!("delete lock --if-version {version}")).exits(5);
    shell.run("status").exits(0).says("Nothing needs attention");
}

/// Ends the threads that watch it, even if the test fails.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn an_export_under_churn_restores_to_the_same_bytes() {
    let mut ring = Ring::start(4);
    let binary = "{\"key\":{\"base64\":\"/wA=\"},\"value\":{\"base64\":\"gAoN\"}}\n{\"key\":\"\\u0000\",\"value\":\"\"}\n";
    let input = records("k", 5000) + binary;
    ring.shell.run_with_input("import", input.clone() + &records("gone", 5)).exits(0);
    (0..5).for_each(|number| drop(ring.shell.run(&format!("delete gone{number}")).exits(0)));

    let (exporter, stop) = (Shell::new(ring.http(0)), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Ordering::Relaxed) {
                exporter.run("export --out backup.jsonl --retry-for 60").exits(0);
                assert!(sorted(&exporter.read("backup.jsonl")) == sorted(&input), "the export differs");
            }
        });
        ring.add(&[]);
        ring.shell.run(&format!("leave --node {}", ring.http(1))).exits(0).says("has left");
        assert!(ring.nodes.wait_exit(1, Duration::from_secs(60)).unwrap().success());
        ring.nodes.kill(1);
        ring.settle();
        ring.nodes.kill(2);
        ring.add(&[]);
        ring.settle();
    });
    drop(ring);

    let restored = Ring::start(3);
    let backup = exporter.read("backup.jsonl");
    restored.shell.run_with_input("import", &backup).exits(0);
    assert!(restored.shell.run("export").exits(0).text() == backup);
}

#[test]
fn recover_rebuilds_what_check_says_has_no_quorum() {
    let mut ring = Ring::start(3);
    let input = records("k", 200);
    ring.shell.run_with_input("import", &input).exits(0);
    ring.settle();
    ring.shell.run("recover --data node0 --yes").exits(0).says("Nothing was changed");

    ring.nodes.kill_all(&[1, 2]);
    ring.add(&[]);
    ring.add(&[]);
    let shell = &ring.shell;
    wait_until("all three ranges had no quorum", || {
        let check = shell.run("check --json").exits(4).json();
        let lost = check["no_quorum"].as_array().unwrap();
        let keys: u64 = lost.iter().filter_map(|range| range["survivors"][0]["keys"].as_u64()).sum();
        check["nodes"] == 3 && keys == 200
    });
    shell.run("init --data stranger").exits(0);
    // Each of these waits on the dead nodes, and none changes the ring.
    thread::scope(|scope| {
        scope.spawn(|| {
            shell.run("check").exits(4).says("has no quorum").says("waits for").says("on host host1")
        });
        scope
            .spawn(|| shell.run("check --quorum-only").exits(4).says("at least 200 records").says("partial"));
        scope.spawn(|| shell.run("export --retry-for 0").exits(2).says("not complete"));
        scope.spawn(|| {
            shell.run("recover --data node0 --gone=all").exits(2).says("are lost").says("nothing was changed")
        });
        scope.spawn(|| shell.run("recover --data stranger --yes --gone=all").exits(2).says("authority"));
    });
    shell.run("recover --data node0 --yes --gone=all").exits(0).says("Recovered");
    ring.settle();
    assert_eq!(sorted(&shell.run("export").exits(0).text()), sorted(&input));
}

#[test]
fn tls_needs_the_right_certificate_and_skips_the_proxy_on_loopback() {
    let http = free_address();
    let shell = Shell::new(format!("https://{http}"));
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    shell.write("cert", made.cert.pem());
    shell.write("key", made.signing_key.serialize_pem());
    shell.write("other", rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap().cert.pem());
    shell.write("token", "a-long-enough-token-for-the-test\n");
    shell.run("init --data n0 --replicas 1").exits(0);
    let secure = "--tls-cert cert --tls-key key --token-file token";
    let _node =
        shell.spawn(&format!("node --data n0 --listen {} --http {http} --resp off {secure}", free_address()));

    let mut check = shell.command("check --wait 60 --ca-file cert --token-file token".split(' '));
    Ran::of(check.env("HTTPS_PROXY", format!("http://{}", free_address()))).exits(0);
    shell.run(&format!("put k v --node http://{http}")).exits(2).says("https://");
    shell.run("status --ca-file cert").exits(2).says("--token-file");
    shell.run("status --ca-file other --token-file token").exits(2).says("--ca-file");
}

#[test]
fn a_node_whose_certificate_is_an_authoritys_is_named_as_the_cause() {
    let http = free_address();
    let shell = Shell::new(format!("https://{http}"));
    let (key, mut params) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    shell.write("cert", params.self_signed(&key).unwrap().pem());
    shell.write("key", key.serialize_pem());
    shell.run("init --data n0 --replicas 1").exits(0);
    let ports = format!("--listen {} --http {http} --resp off", free_address());
    let _node = shell.spawn(&format!("node --data n0 {ports} --tls-cert cert --tls-key key"));
    wait_until("the node listened", || std::net::TcpStream::connect(&http).is_ok());
    shell.run("status --ca-file cert").exits(2).says("CA:FALSE");
}

#[test]
fn a_read_only_node_stores_and_serves_but_takes_no_write() {
    let mut ring = Ring::start(3);
    ring.shell.run("invite --data node0 --out invitation --read-only").exits(0).says("read-only");
    ring.add(&[]);
    ring.settle();
    let (shell, reader) = (&ring.shell, format!("--node {}", ring.http(3)));
    shell.run_with_input("import", records("k", 500)).exits(0);
    for write in ["put k1 v", "delete k1", "delete --prefix k --yes"] {
        shell.run(&format!("{write} {reader}")).exits(2).says("read-only invitation");
    }
    assert_eq!(sorted(&shell.run(&format!("export {reader}")).exits(0).text()), sorted(&records("k", 500)));
    let status = shell.run(&format!("status --json {reader}")).exits(0).json();
    assert!(status["ranges"].as_array().unwrap().iter().any(|range| range["owning"] == true));
}

#[test]
fn recover_that_loses_its_node_after_an_order_says_that_ranges_may_have_changed() {
    let mut ring = Ring::start(3);
    ring.settle();
    ring.nodes.kill_all(&[1, 2]);
    ring.add(&[]);
    ring.add(&[]);
    wait_until("a range had no quorum", || {
        let check = ring.shell.run("check --json").exits(4).json();
        check["nodes"] == 3 && check["no_quorum"][0].is_object()
    });
    let (node, has_ordered) =
        (ring.nodes.nodes[0].spec.endpoint.http.to_string(), Arc::new(AtomicBool::new(false)));
    let proxy = relays::balancer(move |request| {
        match has_ordered.fetch_or(request.contains("/v1/recover"), Ordering::Relaxed)
            && request.contains("/v1/check")
        {
            true => "HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\n\r\n".into(),
            false => relays::ask(&node, request),
        }
    });
    let ran = ring.shell.run(&format!("recover --data node0 --yes --gone=all --node http://{proxy}"));
    ran.exits(3).says("may have been recovered");
}
