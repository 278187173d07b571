//! Nothing is stored or deleted from input that may be misread.

use std::fs::File;
use std::process::Stdio;

use crate::pipes::run_piped;
use crate::shell::{Ran, Shell, records};
use crate::stand_in::StandIn;

#[test]
fn nothing_is_stored_from_compressed_input_that_fails_its_checksum() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 50)).exits(0);
    shell.run("export --out all.gz").exits(0);
    node.world().records.clear();
    let sound = std::fs::read(shell.path("all.gz")).unwrap();
    let mut damaged = sound.clone();
    damaged[sound.len() - 8] ^= 1;
    shell.write("copy.gz", &damaged);
    shell.run("import copy.gz").exits(2).says("none of it was used");
    shell.write("all.gz", &damaged);
    for (command, printed) in [("import", ""), ("diff --undo", "{")] {
        let ran = shell.run(&format!("{command} all.gz --ignore-manifest"));
        assert_eq!(ran.exits(2).says("none of it was used").text(), printed);
    }
    shell.run_with_input("import", &damaged).exits(2);
    run_piped(&shell, "import", &damaged).exits(2);
    assert!(node.world().records.is_empty());
    run_piped(&shell, "import", &sound).exits(0).says("50 records");
}

#[test]
fn a_flag_for_a_file_is_refused_where_there_is_none() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 2)).exits(0);
    shell.run("delete --key-prefix isbn/ --prefix k --yes").exits(2).says("--from");
    assert_eq!(node.world().records.len(), 2);
}

#[test]
fn a_table_whose_header_is_in_doubt_is_refused() {
    let tar = format!("{:\0<257}{:\0<255}title,id\nEmma,1\n", "books.csv", "ustar  ");
    let joined = |header| format!("id,title\n{}{header}\nEmma,2\n", "1,Kokoro\n".repeat(30));
    for (input, cause) in [
        ("Sorted by:,ID\nid,into\n1,3\n", "lines 1 and 2 could each be the header"),
        (&tar, "tar archive"),
        (&tar.replace("ustar  ", "\0\0\0\0\0\0\0"), "tar archive"),
        ("i\0d\0\n\0", "UTF-16"),
        (&joined("title,id"), "line 32 is a header"),
        (&joined("name,id"), "line 32 is a header"),
        (&joined("id,year,title"), "line 32 is a header"),
    ] {
        Shell::new("127.0.0.1:1".into())
            .run_with_input("import --dry-run --key-field id", input)
            .exits(2)
            .says(cause);
    }
}

fn assert_empty_columns_change_nothing(flags: &str, table: &str) {
    let shell = Shell::new("127.0.0.1:1".into());
    let read = |table: &str| shell.run_with_input(&format!("import --dry-run{flags}"), table).exits(0).text();
    assert_eq!(read(&table.replace('\n', ",,\n")), read(table));
}

#[test]
fn empty_columns_at_the_end_change_no_record() {
    assert_empty_columns_change_nothing("", "key, value\na, \"Kokoro\"\n");
    assert_empty_columns_change_nothing(" --no-header", "a,Kokoro\n");
    assert_empty_columns_change_nothing(" --no-header --key-field 1", "a,Emma,\nb,Kokoro,1914\n");
}

#[test]
fn a_padded_title_is_no_record() {
    let shell = Shell::new("127.0.0.1:1".into());
    let sheet = "Catalog,,\nSpring,,\n,,\nid,title,year\n1,,\n2,Emma,\n";
    let ran = shell.run_with_input("import --dry-run --key-field id", sheet.repeat(2));
    assert_eq!(ran.exits(4).says("line 7 is bad").says("line 8 is bad").text().lines().count(), 4);
    let line = "import --dry-run --no-header --key-field 1";
    shell.run_with_input(line, "Catalog,,\n2,Emma,\n").exits(2).says("remove any title");
    shell.run_with_input(&format!("{line} --delimiter ,"), "1,,\n2,Emma,\n").exits(0);
    shell.run_with_input(line, "1,,\n2,,\n").exits(0);
}

#[test]
fn a_first_value_may_be_empty() {
    let (shell, line) = (Shell::new("127.0.0.1:1".into()), "import --dry-run --no-header");
    for table in ["a,\nb,2\n", "a\t\nb\t2\n"] {
        let ran = shell.run_with_input(line, table).exits(0).says("may be a title");
        assert_eq!(ran.text(), "{\"key\":\"a\",\"value\":\"\"}\n{\"key\":\"b\",\"value\":\"2\"}\n");
    }
    shell.run_with_input(line, "Catalog,\nb;2\n").exits(2).says("remove any title");
}

#[test]
fn an_earlier_releases_export_with_no_manifest_that_is_cut_between_lines_is_named() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 400)).exits(0);
    let export = shell.run("export").exits(0).records();
    run_piped(&shell, "import", &export).exits(0);
    for lines in [20, 200, 360] {
        node.world().records.clear();
        let cut = String::from_iter(export.split_inclusive('\n').take(lines));
        run_piped(&shell, "import", &cut).exits(4).says("cut short");
        assert_eq!(node.world().records.len(), lines);
        shell.write("cut", cut);
        shell.run("import cut --key-prefix old/").exits(4).says("cut short");
        shell.run("import cut --ignore-manifest").exits(0);
    }
}

#[test]
fn what_a_failed_export_printed_does_not_pass_for_whole() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 10)).exits(0);
    for first_lost in [u128::MAX / 4 * 3, 0] {
        node.world().lost_from = Some(ringkeep_core::Id(first_lost));
        let printed = shell.run("export --retry-for 1").exits(2).text();
        run_piped(&shell, "import", printed).exits(4).says("is bad");
    }
}

#[test]
fn an_export_with_no_manifest_is_named_wherever_it_is_cut() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import --no-header", "a,1\nb,2\nc,3\n").exits(0);
    let export = shell.run("export").exits(0).text();
    assert_eq!(export.lines().flat_map(serde_json::from_str::<serde_json::Value>).count(), 3);
    for len in 0..=export.len() {
        shell.write("cut", &export[..len]);
        let is_whole = len >= export.len() - 1;
        shell.run("import --dry-run cut").exits(if is_whole { 0 } else { 4 });
        shell.run("diff cut").exits(if is_whole { 0 } else { 2 });
    }
    let (first, rest) = export.split_at(export.find('\n').unwrap() + 1);
    run_piped(&shell, "import", first).exits(4).says("cut short");
    run_piped(&shell, "import", rest).exits(4).says("first lines are missing");
    run_piped(&shell, "import --ignore-manifest", first).exits(0);
    run_piped(&shell, "import", format!("{rest}{first}").replace('\n', "\r\n")).exits(0);
    shell.write("cut", first);
    shell.run("export --since cut --out changes").exits(2).says("cut short");
    assert_eq!(shell.run("export --reuse cut --ignore-manifest").exits(0).text(), export);
}

#[test]
fn a_compressed_export_with_no_manifest_that_is_cut_between_its_streams_is_named() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 10)).exits(0);
    shell.run("export --out all.gz").exits(0);
    let whole = std::fs::read(shell.path("all.gz")).unwrap();
    let starts = Vec::from_iter((0..whole.len()).filter(|&at| whole[at..].starts_with(&whole[..8])));
    assert!(starts.len() >= 3);
    for len in starts {
        shell.write("cut.gz", &whole[..len]);
        shell.run("import cut.gz").exits(4).says("cut short");
    }
    shell.write("copy.gz", whole);
    shell.run("import copy.gz").exits(0).says("10 records");
}

#[test]
fn white_space_in_an_ordinary_file_is_no_mark() {
    let shell = Shell::new("127.0.0.1:1".into());
    let [first, second] = ["a", "b"].map(|key| records(key, 1).replace('\n', ""));
    for (before, after) in [(" ", "\n"), ("\t", "\r"), ("", " \n"), ("", "\t\n"), ("\n \n", "\n\t")] {
        shell.run_with_input("import --dry-run", format!("{before}{first}\n{second}{after}")).exits(0);
    }
}

#[test]
fn an_export_that_is_cut_to_nothing_is_named_however_it_arrives() {
    let (_node, shell) = StandIn::start();
    run_piped(&shell, "import", "").exits(4).says("cut short");
    shell.run("export --out none.gz").exits(0);
    run_piped(&shell, "import", std::fs::read(shell.path("none.gz")).unwrap()).exits(4).says("cut short");
    shell.write("cut", "");
    Ran::of(shell.command(["import"]).stdin(File::open(shell.path("cut")).unwrap()))
        .exits(4)
        .says("cut short");
    for flags in ["--ignore-manifest", "--ignore-base", "--key-field id", "--format csv"] {
        run_piped(&shell, &format!("import {flags}"), "").exits(0);
    }
}

#[test]
fn what_a_command_printed_imports_as_whole_though_it_has_no_line() {
    let (_node, shell) = StandIn::start();
    shell.run("export --out all").exits(0);
    for line in ["export", "diff all --undo", "import --dry-run all"] {
        let print_to = |output: Stdio| Ran::of(shell.command(line.split(' ')).stdout(output)).exits(0);
        print_to(File::create(shell.path("none")).unwrap().into());
        assert_eq!(shell.read("none"), "");
        shell.run("import none").exits(0);
        // As a copy over it does, which then fails.
        shell.write("none", "");
        shell.run("import none").exits(4);

        let (reader, writer) = std::io::pipe().unwrap();
        print_to(writer.into());
        Ran::of(shell.command(["import"]).stdin(reader)).exits(0);
    }
}

#[test]
fn an_export_that_an_earlier_release_began_starts_over() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 3)).exits(0);
    shell.write("all.partial", records("k", 1));
    shell.write(
        "all.progress",
        r#"{"version":1,"state":{"job":"records of ring 0, part 1/1","position":{}}}"#,
    );
    shell.run("export --out all").exits(0).says("earlier release");
    assert_eq!(shell.read("all"), shell.run("export").text());
}

#[test]
fn parts_of_two_names_are_no_backup_however_close_in_time() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 20)).exits(0);
    for (run, name) in [("a", " --name noon"), ("b", " --name one"), ("c", "")] {
        (1..=2)
            .for_each(|it| drop(shell.run(&format!("export --part {it}/2 --out {run}{it}{name}")).exits(0)));
    }
    shell.run("verify a1 a2").exits(0);
    shell.run("verify a1 a2 b1 b2").exits(0);
    shell.run("verify c1 c2 --ignore-times").exits(0).says("may be of several runs");
    shell.run("verify a1 b2 --ignore-times").exits(4).says(r#"part 1 has "noon", and part 2 has "one""#);
    shell.run("verify a1 c2").exits(4).says("different backups");
    shell.run("verify a1 b1 a2 c2").exits(4).says("different backups");
}

#[test]
fn parts_of_different_nights_are_no_backup() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 20)).exits(0);
    let export = |part: u32, began: &str, finished: &str| {
        shell.run(&format!("export --part {part}/2 --out p{part} --name nightly")).exits(0);
        let name = format!("p{part}.manifest");
        let mut manifest: serde_json::Value = serde_json::from_str(&shell.read(&name)).unwrap();
        manifest["began"] = format!("2027-01-{began}:00:00Z").into();
        manifest["finished"] = format!("2027-01-{finished}:00:00Z").into();
        shell.write(&name, manifest.to_string());
    };
    export(1, "02T01", "02T02");
    export(2, "01T01", "01T02");
    shell.run("verify p1 p2").exits(4).says("different backups: part 2/2");
    shell.run("verify p1 p2 --ignore-times").exits(0);
    export(2, "01T01", "02T00");
    shell.run("verify p1 p2").exits(0);
}

#[test]
fn parts_with_no_name_are_one_backup_only_if_no_time_lies_between_them() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 20)).exits(0);
    for (second_began, code) in [(10, 0), (11, 0), (12, 4)] {
        for (part, began) in [(1, 0), (2, second_began)] {
            shell.run(&format!("export --part {part}/2 --out p{part}")).exits(0);
            let name = format!("p{part}.manifest");
            let mut manifest: serde_json::Value = serde_json::from_str(&shell.read(&name)).unwrap();
            manifest["began"] = format!("2027-01-01T00:00:{began:02}Z").into();
            manifest["finished"] = format!("2027-01-01T00:00:{}Z", began + 10).into();
            shell.write(&name, manifest.to_string());
        }
        shell.run("verify p1 p2").exits(code).says("--name");
    }
}

#[test]
fn an_export_with_no_manifest_is_named_whichever_line_is_lost_or_changed() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 5)).exits(0);
    let export = shell.run("export").exits(0).text();
    for line in export.split_inclusive('\n') {
        for other in [String::new(), line.replace("000\"", "001\"").replace("00000", "00009"), line.repeat(2)]
        {
            shell.write("copy", export.replace(line, &other));
            shell.run("import --dry-run copy").exits(4);
            shell.run("diff copy").exits(2);
            shell.run("delete --from copy").exits(2);
        }
    }
    let (plain, bare) = (records("plain", 1), crate::shell::unmarked(&export));
    let of_0_5_0 = format!("\t \t{}\t \t\n", bare.trim_end());
    let reversed = String::from_iter(export.split_inclusive('\n').rev());
    for whole in
        [[&*plain, &export, &plain], [&of_0_5_0, &export, &bare], [&reversed, "", ""], [&of_0_5_0, "", ""]]
    {
        run_piped(&shell, "import", whole.concat()).exits(0);
    }
}

#[test]
fn joined_parts_are_named_if_one_is_missing_in_whatever_order_they_come() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 400)).exits(0);
    let parts = [1, 2, 3].map(|it| shell.run(&format!("export --part {it}/3")).exits(0).text());
    let join = |numbers: &[usize]| String::from_iter(numbers.iter().map(|it| &*parts[it - 1]));
    run_piped(&shell, "import", join(&[3, 1, 2])).exits(0);
    for (numbers, missing) in [(&[2, 3][..], "1/3"), (&[3, 1], "2/3"), (&[1, 2, 2], "3/3")] {
        run_piped(&shell, "import", join(numbers)).exits(4).says(missing);
    }
    let sixths = [1, 2].map(|it| shell.run(&format!("export --part {it}/6")).exits(0).text());
    run_piped(&shell, "import", join(&[3, 2]) + &sixths.concat()).exits(0);
    // As an earlier release wrote them.
    run_piped(&shell, "import", crate::shell::unmarked(&join(&[1, 3]))).exits(4).says("parts are missing");
}

#[test]
fn piped_changes_are_refused_as_their_base_is_unknown() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("old", 1)).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import", records("new", 1)).exits(0);
    let changes = shell.run("export --since full").exits(0).text();
    node.world().records.clear();
    run_piped(&shell, "import", &changes).exits(2).says("--ignore-base");
    assert!(node.world().records.is_empty());
    run_piped(&shell, "import --ignore-base", changes).exits(0);
}

#[test]
fn changes_that_are_joined_to_an_export_pass_for_no_restore() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 400)).exits(0);
    shell.run("export --out full").exits(0);
    shell.run_with_input("import --no-header", "new,1\n").exits(0);
    shell.run("export --since full --out monday").exits(0);
    shell.run_with_input("import --no-header", "other,2\n").exits(0);
    shell.run("export --since monday --out tuesday").exits(0);
    node.world().records.clear();
    let [full, monday, tuesday] = ["full", "monday", "tuesday"].map(|name| shell.read(name));
    run_piped(&shell, "import", format!("{full}{tuesday}")).exits(4).says("missing or out of order");
    assert_eq!(node.world().records.len(), 401);
    run_piped(&shell, "import --ignore-base", format!("{full}{monday}{tuesday}")).exits(0);
    shell.run("diff tuesday").exits(0);
}

#[test]
fn a_later_part_with_no_manifest_is_named_when_cut_alone_or_among_joined_ones() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 400)).exits(0);
    let [one, two, three] = [1, 2, 3].map(|it| shell.run(&format!("export --part {it}/3")).exits(0).text());
    let cut = String::from_iter(two.split_inclusive('\n').take(50));
    run_piped(&shell, "import", &two).exits(0);
    for input in [&cut, &format!("{one}{cut}{three}"), &format!("{one}{two}"), &format!("{one}{two}\t")] {
        run_piped(&shell, "import", input).exits(4).says("cut short");
    }
    node.world().records.clear();
    shell.write("joined", [one, two, three].concat());
    shell.run("import joined").exits(0).says("400 records");
    shell.run("diff joined").exits(0);
}

fn long_table(key_prefix: &str) -> String {
    (1..=30).fold("id,title\n".into(), |table, number| format!("{table}{key_prefix}{number},Kokoro\n"))
}

#[test]
fn the_keys_name_in_its_own_column_begins_another_table() {
    let ((_node, shell), line) = (StandIn::start(), "import --dry-run --key-field id");
    for (key_prefix, header) in
        [("", "id,author"), ("b", "id,author"), ("b", "ID,2026"), ("b", "id,author,born")]
    {
        let ran = shell.run_with_input(line, format!("{}{header}\na1,Soseki\n", long_table(key_prefix)));
        assert!(!ran.exits(2).says("line 32 is a header").text().contains("Soseki"));
    }
    shell.run_with_input(line, long_table("b") + "b31,id\n").exits(0);
    let renamed = long_table("b").replace("id,", "code,") + "id,Indonesian\n";
    assert!(
        shell
            .run_with_input("import --dry-run --key-field code", renamed)
            .exits(0)
            .text()
            .contains("Indonesian")
    );
    let pairs = long_table("").replace("id,title", "key,value") + "key,lock\n";
    shell.run_with_input("import --dry-run", pairs).exits(0);
}

#[test]
fn an_empty_file_with_a_mark_at_a_pipes_end_costs_no_row() {
    let (_node, shell) = StandIn::start();
    shell.run_with_input("import --dry-run --key-field id", long_table("b") + "\u{feff}").exits(0);
}

#[test]
fn a_page_of_the_rings_log_that_0_3_0_exported_is_no_bad_line() {
    let (node, shell) = StandIn::start();
    let key = ringkeep_core::reserved_key(0);
    let page = serde_json::json!({"key": ringkeep_json::Blob(key.clone()), "value": "notices"});
    shell.run_with_input("import", format!("{}{page}\n", records("k", 2))).exits(0);
    assert_eq!(node.world().records.len(), 2);
}

#[test]
fn nothing_is_deleted_by_an_export_that_is_cut_or_damaged() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 10)).exits(0);
    shell.run("export --out list").exits(0);
    let whole = shell.read("list");
    let cut = String::from_iter(whole.split_inclusive('\n').take(4));
    shell.write("list", whole.replace("\"k1\"", "\"k2\""));
    shell.run("delete --from list").exits(2).says("damaged");
    for name in ["list", "bare"] {
        shell.write(name, &cut);
        shell.run(&format!("delete --from {name}")).exits(2).says("cut short");
    }
    assert_eq!(node.world().records.len(), 10);
    // A pipe shows it only at its end.
    for piped in ["", &cut] {
        run_piped(&shell, "delete --from -", piped).exits(4).says("cut short");
    }
    shell.run("delete --from list --ignore-manifest").exits(0).says("4 keys");
    shell.write("list", whole);
    shell.run("delete --from list").exits(0).says("10 keys");
}

#[test]
fn nothing_is_deleted_by_a_cut_export_that_has_no_marks() {
    let (node, shell) = StandIn::start();
    shell.run_with_input("import", records("k", 400)).exits(0);
    let keys = shell.run("export --keys-only").exits(0).text();
    let of_0_4_1 = crate::shell::unmarked(&shell.run("export").exits(0).text());
    for whole in [&keys, &of_0_4_1] {
        let lines = Vec::from_iter(whole.split_inclusive('\n'));
        shell.write("list", lines[..200].concat());
        shell.run("delete --from list").exits(2).says("cut short");
        shell.write("list", lines[..100].concat() + &lines[300..].concat());
        shell.run("delete --from list").exits(2).says("are missing");
    }
    assert_eq!(node.world().records.len(), 400);
    shell.run("delete --from list --ignore-manifest").exits(0).says("200 keys");
    shell.write("list", keys);
    shell.run("delete --from list").exits(0);
    assert_eq!(node.world().records.len(), 0);
}

#[test]
fn a_file_that_is_rewritten_during_its_import_is_named() {
    let (node, shell) = StandIn::start();
    shell.write("in", records("k", 2));
    node.world().refuse_put = Some(|_, _| Some(503));
    let mut import = shell.spawn("import in");
    crate::shell::wait_until("it has begun", || node.world().puts > 0);
    shell.write("in", records("other", 3));
    node.world().refuse_put = None;
    assert_eq!(import.wait(std::time::Duration::from_secs(60)).unwrap().code(), Some(4));
}
