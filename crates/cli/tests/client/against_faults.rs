use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use ringkeep_core::Id;

use crate::shell::{Ran, Shell, records, sorted, unmarked, wait_until};
use crate::stand_in::{FORGOTTEN, StandIn};

#[test]
fn the_last_line_of_a_key_wins_through_refusals() {
    let (node, shell) = StandIn::start();
    node.world().refuse_put = Some(|nth, _| nth.is_multiple_of(3).then_some(503));
    let rows: String = (0..6000).map(|line| format!("k{},{line}\n", line % 1500)).collect();
    shell.run_with_input("import", format!("key,value\n{rows}")).exits(0);
    let world = node.world();
    assert_eq!(world.records.len(), 1500);
    for put in world.records.values() {
        let line: usize = str::from_utf8(&put.value.bytes).unwrap().parse().unwrap();
        assert!(line >= 4500 && put.key.0 == format!("k{}", line - 4500));
    }
}

#[test]
fn writes_with_no_known_outcome_are_sent_again() {
    let (node, shell) = StandIn::start();
    node.world().refuse_put = Some(|nth, _| nth.is_multiple_of(5).then_some(504));
    shell.run_with_input("import --checkpoint mark", records("k", 2000)).exits(0).says("2,000 records");
    assert!(!shell.path("mark").exists());
    assert_eq!(node.world().records.len(), 2000);
}

#[test]
fn a_node_that_holds_nothing_has_not_left_while_a_range_may_need_it() {
    let (_node, shell) = StandIn::start();
    shell.run("leave").exits(2).says("restarted before it had left");
}

#[test]
fn a_notice_for_a_node_of_0_2_0_is_not_reported_as_done() {
    let (node, shell) = StandIn::start();
    node.world().is_outdated = true;
    shell.run("init --data key").exits(0);
    for flags in ["", " --shut-out-nodes --now", " --drain-nodes"] {
        let line = format!("revoke invitation 0123456789abcdef --unseen --data key{flags}");
        shell.run(&line).exits(2).says("upgrade it first");
    }
}

#[test]
fn bad_lines_are_named_and_the_rest_are_stored() {
    let (node, shell) = StandIn::start();
    let ran = shell.run_with_input("import --json", records("a", 2) + "\n{oops\n" + &records("b", 1));
    let summary = ran.exits(4).says("line 4 is bad").json();
    assert_eq!((&summary["records"], &summary["bad_lines"]), (&3.into(), &1.into()));
    assert_eq!(node.world().records.len(), 3);
}

#[test]
fn a_killed_import_carries_on_with_the_records_that_it_has_not_stored() {
    let (node, shell) = StandIn::start();
    shell.write("in.jsonl", records("k", 5000));
    node.world().refuse_put = Some(|_, put| (put.key.0 == "k4000").then_some(503));
    let import = shell.spawn("import in.jsonl --checkpoint mark");
    wait_until("progress was saved", || {
        fs::read_to_string(shell.path("mark"))
            .is_ok_and(|mark| mark.contains("\"records\":5000") && mark.contains("[4000]"))
    });
    drop(import);

    node.world().refuse_put = None;
    node.world().puts = 0;
    shell.run("import in.jsonl --checkpoint mark").exits(0).says("Carrying on after 4,999 records");
    assert_eq!(node.world().records.len(), 5000);
    assert_eq!(node.world().puts, 1);
    assert!(!shell.path("mark").exists());
}

#[test]
fn an_import_resumes_only_with_the_same_input_and_ring() {
    let (node, shell) = StandIn::start();
    let fail_at_the_end = |line: &str, input: &str| {
        node.world().refuse_put = Some(|_, put| (put.key.0 == "k99").then_some(503));
        shell.run_with_input(&format!("{line} --retry-for 1"), input).exits(3).says("gave up on line 100");
        node.world().refuse_put = None;
    };
    shell.write("in.jsonl", records("k", 100));
    fail_at_the_end("import in.jsonl", "");
    assert_eq!(shell.run("import in.jsonl --json").exits(0).json()["resumed_after"], 99);

    fail_at_the_end("import in.jsonl", "");
    node.world().lineage += 1;
    assert_eq!(shell.run("import in.jsonl --json").exits(0).json()["resumed_after"], 0);

    fail_at_the_end("import --checkpoint mark", &records("k", 100));
    shell.run_with_input("import --checkpoint mark", records("k", 100)).exits(0).says("after 99 records");
    fail_at_the_end("import --checkpoint mark", &records("k", 100));
    for other in [records("other", 100), records("k", 50)] {
        shell.run_with_input("import --checkpoint mark", other).exits(2).says("--restart");
    }
    assert_eq!(node.world().records.len(), 100);
}

#[test]
fn an_import_that_a_release_began_is_resumed() {
    // As both releases of 0.2.0 write it after two records, but for the ring's name and the time.
    const SAVED: &str = r#"{"version":1,"state":{"job":"ring 0, file None, (InputOptions { key_field: None, key_prefix: None, value_field: None, skip_keyless: false, wants_keys: false, format: None, delimiter: None, no_header: false, no_quotes: false, encoding: None }, Overwrite, Blob(b\"\"))","mark":{"records":2,"hash":16022598018935179195},"at":{"secs_since_epoch":0,"nanos_since_epoch":0}}}"#;
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", "key,value\na,1\nb,2\n").exits(0);
    shell.write("mark", SAVED);
    // That run may have been killed after it stored `c`, which was then deleted.
    shell
        .run_with_input("import --checkpoint mark", "key,value\na,1\nb,2\nc,3\n")
        .exits(4)
        .says("line 4 is left out");
    assert_eq!(node.value("c"), "");
    // As 0.3.0 and 0.4.0 write it when they stop with every write answered.
    shell.write("mark", SAVED.replace(r#""at":"#, r#""doubt":{"secs":0,"nanos":0},"at":"#));
    shell.run_with_input("import --checkpoint mark", "key,value\na,1\nb,2\nc,3\n").exits(0);
    assert_eq!(node.value("c"), "3");
    assert_eq!(node.world().puts, 3);
}

/// Every line is stored but that of the key `stuck`.
fn import_all_but_one(node: &StandIn, shell: &Shell, line: &str) {
    node.world().refuse_put = Some(|_, put| (put.key.0 == "stuck").then_some(503));
    shell.run(&format!("{line} --retry-for 2")).exits(3).says("gave up");
    node.world().refuse_put = None;
    node.world().puts = 0;
}

#[test]
fn a_resumed_import_undoes_no_edit_or_delete_and_names_them() {
    for (flag, altered) in [("", 4), (" --if-absent", 2)] {
        let (node, shell) = StandIn::start();
        shell.write("in.csv", "key,value\na,1\nb,1\nstuck,1\nc,1\nd,1\ne,1\n");
        let line = format!("import in.csv --json{flag}");
        import_all_but_one(&node, &shell, &line);
        shell.run_with_input("import", "key,value\na,edited\nc,edited").exits(0);
        shell.run_with_input("delete --from -", "b\nd").exits(0);
        assert_eq!(shell.run(&line).exits(4).says("line 6 is left out").json()["outdated"], altered);
        let values = ["a", "b", "stuck", "c", "d", "e"].map(|key| node.value(key));
        assert_eq!(values, ["edited", "", "1", "edited", "", "1"]);
    }
}

#[test]
fn an_import_with_other_options_leaves_the_progress_of_an_interrupted_one() {
    let (node, shell) = StandIn::start();
    shell.write("in.csv", "key,value\na,1\nstuck,1\n");
    import_all_but_one(&node, &shell, "import in.csv");
    shell.run("import in.csv --key-prefix index/").exits(0);
    shell.run_with_input("import", "key,value\na,edited").exits(0);
    shell.run("import in.csv").exits(4).says("Carrying on");
    assert_eq!(["a", "stuck", "index/a"].map(|key| node.value(key)), ["edited", "1", "1"]);
    assert_eq!(fs::read_dir(shell.path(".local/state/ringkeep")).unwrap().count(), 0);
}

#[test]
fn an_import_outwaits_one_of_that_file_with_other_options_or_of_a_release() {
    let (node, shell) = StandIn::start();
    shell.write("in.csv", "key,value\na,1\nstuck,1\n");
    import_all_but_one(&node, &shell, "import in.csv");
    let mark = fs::read_dir(shell.path(".local/state/ringkeep")).unwrap().next().unwrap().unwrap().path();
    let mut saved: serde_json::Value = serde_json::from_slice(&fs::read(&mark).unwrap()).unwrap();
    // A time to come counts as now.
    saved["state"]["at"]["secs_since_epoch"] = u32::MAX.into();
    saved["state"]["doubt"]["secs"] = 1.into();
    fs::remove_file(&mark).unwrap();
    fs::write(mark.with_extension("").with_extension("json"), saved.to_string()).unwrap();
    shell.run("import in.csv --prefix other").exits(0).says("Waiting until");
    shell.run("import in.csv").exits(0).says("Carrying on");
    assert_eq!(fs::read_dir(shell.path(".local/state/ringkeep")).unwrap().count(), 0);
}

#[test]
fn an_import_that_is_killed_in_its_last_wait_leaves_its_checkpoint() {
    let (node, shell) = StandIn::start();
    shell.write("in.csv", "key,value\na,1\nb,1\n");
    node.world().refuse_put = Some(|_, put| (put.key.0 == "b").then_some(504));
    let mut command = shell.command(["import", "in.csv", "--checkpoint", "mark", "--retry-for", "1"]);
    let mut import = command.stderr(fs::File::create(shell.path("errors")).unwrap()).spawn().unwrap();
    wait_until("it waits", || shell.read("errors").contains("until no write that got no answer"));
    import.kill().and_then(|()| import.wait()).unwrap();
    let saved: serde_json::Value = serde_json::from_str(&shell.read("mark")).unwrap();
    assert!(saved["state"]["doubt"]["secs"].as_u64() > Some(0) && saved["state"]["mark"]["records"] == 1);
}

#[test]
fn a_resumed_import_that_stops_sooner_than_the_first_keeps_its_progress() {
    let (node, shell) = StandIn::start();
    let (line, input) = ("import --checkpoint mark", "key,value\na,1\nstuck,1\nb,1\n");
    node.world().refuse_put = Some(|_, put| (put.key.0 == "stuck").then_some(503));
    shell.run_with_input(&format!("{line} --retry-for 2"), input).exits(3);
    node.world().refuse_put = None;
    shell.run_with_input(line, input.replace("b,1\n", "")).exits(3);
    assert_eq!(node.value("stuck"), "1");
    shell.run_with_input("import", "key,value\nstuck,edited").exits(0);
    let third = shell.run_with_input(line, input);
    assert_eq!(node.value("stuck"), "edited");
    third.exits(4).says("line 3 is left out");
}

#[test]
fn a_resumed_import_puts_no_key_back_to_an_earlier_line() {
    let (node, shell) = StandIn::start();
    let filler: String = (0..500).map(|number| format!("k{number},v\n")).collect();
    shell.write("in.csv", format!("key,value\ntwice,first\n{filler}twice,last\nstuck,v\n"));
    import_all_but_one(&node, &shell, "import in.csv");
    shell.run("import in.csv").exits(0);
    assert_eq!(node.value("twice"), "last");
    assert_eq!(node.world().puts, 1);
}

#[test]
fn a_failed_export_leaves_no_backup_and_carries_on_later() {
    let (node, shell) = StandIn::start();
    let input = records("k", 5000);
    shell.run_with_input("import", &input).exits(0);
    let whole = shell.run("export").exits(0).text();
    assert_eq!(sorted(&whole), sorted(&input));

    node.world().lost_from = Some(Id(u128::MAX / 2));
    shell.run("export --out all.gz --retry-for 1").exits(2).says("not complete");
    assert!(!shell.path("all.gz").exists());
    node.world().lost_from = None;
    shell.run("export --out all.gz --part 1/2").exits(2).says("another export");
    // As if a crash had torn the last write.
    shell.write("all.gz.partial", [fs::read(shell.path("all.gz.partial")).unwrap(), b"torn".into()].concat());
    shell.run("export --out all.gz").exits(0).says("Carrying on after 2,");
    fs::remove_file(shell.path("all.gz.manifest")).unwrap();
    assert_eq!(shell.run("import --dry-run all.gz").exits(0).text(), unmarked(&whole));
}

#[test]
fn an_export_that_stopped_long_ago_starts_over() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 2000)).exits(0);
    let stop_a_month_ago = || {
        node.world().lost_from = Some(Id(u128::MAX / 2));
        shell.run("export --out all --retry-for 1").exits(2);
        node.world().lost_from = None;
        let partial = File::options().write(true).open(shell.path("all.partial")).unwrap();
        partial.set_modified(SystemTime::now() - Duration::from_secs(30 * 86_400)).unwrap();
    };
    stop_a_month_ago();
    node.world().records.pop_first();
    shell.run("export --out all").exits(0).says("Starting over");
    assert_eq!(shell.read("all"), shell.run("export").exits(0).text());
    stop_a_month_ago();
    shell.run("export --out all --resume").exits(0).says("Carrying on");
}

#[test]
fn an_emptied_ring_does_not_replace_a_good_backup() {
    for (name, count, left) in [("all", 100, 0), ("all", 100, 10), ("all.gz", 1, 0)] {
        let (node, shell) = StandIn::start();
        shell.run_with_input("import", records("k", count)).exits(0);
        shell.run(&format!("export --out {name}")).exits(0);
        let good = fs::read(shell.path(name)).unwrap();
        (left..count).for_each(|_| drop(node.world().records.pop_first()));
        shell.run(&format!("export --out {name}")).exits(2).says("--allow-shrink");
        assert_eq!(fs::read(shell.path(name)).unwrap(), good);
        shell.run(&format!("export --out {name} --allow-shrink")).exits(0);
        shell.run(&format!("export --out {name}")).exits(0);
    }
}

#[test]
fn keys_that_collide_or_look_mangled_are_reported() {
    let (node, shell) = StandIn::start();
    shell.write("in.csv", "id,title\n1.5E+12,A\n7,B\n1.5E+12,C\n7,B\n8 ,D\n");
    for flags in ["", " --dry-run"] {
        let ran = shell.run(&format!("import --key-field id in.csv{flags}")).exits(0);
        let ran = ran.says("line 2 is replaced: line 4").says("collided: 1 record ");
        ran.says(r#"line 6: the key "8 " ends in a space"#).says("spreadsheet rounded");
    }
    shell.run("import --key-field id in.csv").says("Imported 5 records under 3 keys");
    assert_eq!(node.world().records.len(), 3);
    shell.write("in.csv", "id,pages\n1.5e+12,10\nTotal,10\n#N/A,7\n");
    let ran = shell.run("import --key-field id --key-prefix isbn/ in.csv").exits(0);
    ran.says("stand-in")
        .says("spreadsheet rounded")
        .says(r#"line 3: the key "isbn/Total" is in a row that looks like totals"#);
}

#[test]
fn an_import_stops_where_the_ring_cannot_tell_whether_a_line_was_stored() {
    type Refuse = fn(usize, &ringkeep_json::Put) -> Option<u16>;
    let cases: [(bool, Refuse, usize, &str); 3] = [
        (true, |nth, _| (nth == 1).then_some(504), 1, "require-version"),
        (false, |_, put| Some(if put.idempotency_key.is_some() { 501 } else { 504 }), 2, "require-version"),
        (false, |nth, _| [504, FORGOTTEN].get(nth - 1).copied(), 2, "no longer tell"),
    ];
    std::thread::scope(|scope| {
        for (takes_no_keys, refuse, puts, words) in cases {
            scope.spawn(move || {
                let (node, shell) = StandIn::start();
                (node.world().takes_no_keys) = takes_no_keys;
                node.world().refuse_put = Some(refuse);
                shell.run_with_input("import", records("k", 1)).exits(3).says("line 1").says(words);
                assert_eq!(node.world().puts, puts);
            });
        }
    });
}

#[test]
fn a_line_that_was_surely_not_stored_is_sent_again_with_or_without_its_key() {
    let (node, shell) = StandIn::start();
    node.world().refuse_put = Some(|nth, put| match put.idempotency_key {
        Some(_) => Some(if nth == 1 { FORGOTTEN } else { 501 }),
        None => (nth == 3).then_some(503),
    });
    shell.run_with_input("import", records("k", 1)).exits(0);
    assert_eq!(node.world().puts, 4);
}

#[test]
fn the_parts_of_an_export_add_up_to_the_whole() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 3000)).exits(0);
    let parts = (1..=7).map(|part| {
        shell.run(&format!("export --part {part}/7 --out part{part}")).exits(0);
        unmarked(&shell.read(&format!("part{part}")))
    });
    assert_eq!(parts.collect::<String>(), shell.run("export").exits(0).records());
}

#[test]
fn a_host_label_cannot_steer_the_terminal() {
    let (node, shell) = StandIn::start();
    node.world().host = "a\u{1b}[2J\u{9b}\nb".into();
    shell.run("status").exits(0).says(r"a\u{1b}[2J\u{9b}\nb");
    let ran = shell.run("status --json").exits(0);
    assert!(!ran.text().trim_end().contains(char::is_control));
    assert_eq!(ran.json()["host"], node.world().host);
}

#[test]
fn the_token_comes_from_a_file_or_the_environment() {
    let (node, shell) = StandIn::start();
    node.world().token = Some("sesame");
    shell.run("status").exits(2).says("--token-file");
    shell.write("token", "sesame\r\n");
    shell.run("status --token-file token").exits(0);
    Ran::of(shell.command(["status"]).env("RINGKEEP_TOKEN", "sesame")).exits(0);
}

#[test]
fn writes_pass_over_a_node_that_takes_no_keys_if_another_does() {
    let ((old, shell), (new, other)) = (StandIn::start(), StandIn::start());
    old.world().takes_no_keys = true;
    let import = format!("import --node {},{}", shell.node, other.node);
    shell.run_with_input(&import, records("k", 3000)).exits(0);
    assert_eq!((old.world().puts, new.world().puts), (0, 3000));
    new.world().takes_no_keys = true;
    shell.run_with_input(&import, records("k", 10)).exits(0);
}

#[test]
fn only_a_missing_key_exits_one() {
    let (node, shell) = StandIn::start();
    node.world().takes_no_keys = true;
    shell.run("get k").exits(2).says("HTTP 405");
    shell.run("put k v").exits(3);
    drop(node);
    shell.run("get k").exits(2).says("can't reach");
    shell.run("put k v").exits(2);
    shell.run("check --quorum-only").exits(2);
}

#[test]
fn a_frozen_node_is_passed_over_and_gets_no_write() {
    let (node, shell) = StandIn::start();
    // Like a stopped process, it has its connections accepted by the kernel, and reads nothing.
    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let nodes = format!("--timeout 3600 --node {},{}", frozen.local_addr().unwrap(), shell.node);
    shell.run_with_input(&format!("import {nodes}"), records("k", 3000)).exits(0);
    assert_eq!(node.world().puts, 3000);
    node.world().takes_no_keys = true;
    shell.run(&format!("put k v {nodes}")).exits(3).says("refused with 504");
    assert_eq!(shell.run(&format!("export {nodes}")).exits(0).text().lines().count(), 3000);

    frozen.set_nonblocking(true).unwrap();
    for mut stream in frozen.incoming().map_while(Result::ok) {
        let mut sent = String::new();
        let _ = std::io::Read::read_to_string(&mut stream, &mut sent);
        assert!(sent.is_empty() || sent.starts_with("GET /healthz"), "{sent}");
    }
}

#[test]
fn a_bad_setting_is_reported_with_its_file_and_line() {
    let (_node, shell) = StandIn::start();
    for (setting, cause) in [
        ("max-upload = \"fast\"", "from 0.1 to"),
        ("max-disk = 20GB", "expected"),
        ("max-disc = \"20GB\"", "not a flag"),
        ("gateway = \"yes\"", "true or false"),
        ("join = [\"a:1\", \"b\"]", "HOST:PORT"),
        ("listen = [\"a:1\", \"b:2\"]", "one value"),
        ("id_choices = 0", "1..=1024"),
    ] {
        shell.write("node.toml", format!("\u{feff}# こころ\r\ndata = \"d\"\r\n{setting}\r\n"));
        shell.run("node --config node.toml").exits(2).says("node.toml, line 3").says(cause);
    }
}

#[test]
fn two_quotes_that_may_be_stray_ones_are_no_success() {
    let (_node, shell) = StandIn::start();
    let table = "key,value\n1,\"Open\n2,Plain\n3,Single 7\"\n4,Last\n";
    shell.run_with_input("import", table).exits(4).says("lines 2 to 4 are one row");
    shell.run_with_input("import --no-quotes", table).exits(0).says("4 records");
}

#[test]
fn a_long_command_turns_from_a_node_that_is_cut_off_from_its_ring() {
    let ((sound, mut shell), (cut_off, other)) = (StandIn::start(), StandIn::start());
    cut_off.world().is_cut_off = true;
    cut_off.world().refuse_put = Some(|_, _| Some(503));
    shell.node += &format!(",{}", other.node);
    shell.run_with_input("import", records("k", 20_000)).exits(0);
    // A few may go before it has said so.
    let misdirected = cut_off.world().puts;
    assert!(sound.world().records.len() == 20_000 && misdirected < 5000, "{misdirected}");
}
