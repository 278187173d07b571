use std::io::{Cursor, Write};

use super::*;

fn keyed(field: &str) -> InputOptions {
    InputOptions { key_field: Some(field.into()), ..InputOptions::default() }
}

/// Each record as `key=value`, and each line that is left out as `NUMBER bad` or `NUMBER skipped`.
fn try_read(name: &str, bytes: impl Into<Vec<u8>>, options: &InputOptions) -> anyhow::Result<Vec<String>> {
    let mut reader = Reader::new(Cursor::new(bytes.into()), Path::new(name), options)?;
    let mut seen = Vec::new();
    while let Some((line, parsed)) = reader.next_line()? {
        match parsed {
            Parsed::Records(pairs) => seen.extend(pairs.iter().map(|Pair { key, value }| {
                format!("{}={}", String::from_utf8_lossy(key), String::from_utf8_lossy(value))
            })),
            Parsed::Change { key, value: Some(value), .. } => {
                seen.push(format!("{}={}", String::from_utf8_lossy(&key), String::from_utf8_lossy(&value)));
            }
            Parsed::Deletion(key) | Parsed::Change { key, .. } => {
                seen.push(format!("-{}", String::from_utf8_lossy(&key)))
            }
            Parsed::OfSet(_) => seen.push(format!("{line} set")),
            Parsed::Title(_) => seen.push(format!("{line} title")),
            Parsed::Totals(_) => seen.push(format!("{line} totals")),
            Parsed::Spanning(_, last) => seen.push(format!("{line} spans to {last}")),
            Parsed::Keyless(_) => seen.push(format!("{line} keyless")),
            Parsed::Bad(_) => seen.push(format!("{line} bad")),
            Parsed::Skipped(_) => seen.push(format!("{line} skipped")),
            Parsed::Nothing => {}
        }
    }
    Ok(seen)
}

fn read(name: &str, bytes: impl Into<Vec<u8>>) -> Vec<String> {
    try_read(name, bytes, &InputOptions::default()).unwrap()
}

fn refusal(name: &str, text: &str, options: &InputOptions) -> String {
    format!("{:#}", try_read(name, text, options).unwrap_err())
}

fn gzipped(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn every_way_to_save_a_table_gives_the_same_records() {
    let plain = "id,title\na/1,\"Война, и \"\"мир\"\"\"\nb,\"two\nlines\"\n";
    let expected = [r#"a/1={"id":"a/1","title":"Война, и \"мир\""}"#, r#"b={"id":"b","title":"two\nlines"}"#];
    let with = |delimiter: &str| {
        plain.replace("id,", &format!("id{delimiter}")).replace(",\"", &format!("{delimiter}\""))
    };
    let utf16 = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants: [Vec<u8>; 12] = [
        plain.into(),
        format!("\u{feff}{plain}").into(),
        plain.replace('\n', "\r\n").into(),
        plain.replace('\n', "\r").into(),
        plain.trim_end().into(),
        format!("\n{}\n \n,\n", plain.replace("\nb", "\n\nb")).into(),
        with(";").into(),
        with("\t").into(),
        with(", ").into(),
        plain.replace("title\n", "title,,\n").replace("\"\n", "\",,\n").into(),
        utf16,
        gzipped(plain),
    ];
    for (index, variant) in variants.into_iter().enumerate() {
        for name in ["books.csv", "-"] {
            assert_eq!(try_read(name, variant.clone(), &keyed("id")).unwrap(), expected, "variant {index}");
        }
    }
}

#[test]
fn titles_and_repeated_headers_are_named() {
    assert_eq!(
        read("a.csv", "Catalog\n\nKey;Value\na;1,5\nKey;Value\nb;2"),
        ["1 skipped", "a=1,5", "5 skipped", "b=2"]
    );
}

#[test]
fn a_stray_quote_costs_one_row() {
    assert_eq!(
        read("a.csv", "key,value\na,\"open\nb,2\nc,\"3\"\nd,1,2\ne\n,4"),
        ["2 bad", "b=2", "c=3", "5 bad", "6 bad", "7 bad"]
    );
}

#[test]
fn quotes_that_do_not_wrap_a_tsv_cell_are_text() {
    assert_eq!(
        read("a.tsv", "key\tvalue\na\t\"Heroes\" II\nb\t\"open\nc\t3"),
        ["a=\"Heroes\" II", "b=\"open", "c=3"]
    );
}

#[test]
fn a_table_that_would_lose_data_is_refused() {
    let plain = InputOptions::default();
    assert!(refusal("a.csv", "key,value,year\na,b,1", &plain).contains("--key-field key"));
    assert!(refusal("a.csv", "a,1\nb,2", &plain).contains("--no-header"));
    assert!(refusal("a.csv", "id,x,x\n1,2,3", &keyed("id")).contains("two columns"));
    assert!(refusal("a.json", "[\n{}]", &plain).contains("JSON array"));
}

#[test]
fn columns_are_numbered_without_a_header() {
    let options = InputOptions { no_header: true, ..keyed("2") };
    assert_eq!(try_read("-", "x;k;y", &options).unwrap(), [r#"k=["x","k","y"]"#]);
    assert!(refusal("-", "1,5;k;y", &options).contains("--delimiter"));
}

#[test]
fn json_values_keep_their_bytes() {
    let text = r#"{"key": "a", "value": "text"}
{"key": 12345678901234567890123, "value": {"b": 1.50, "a": []}}
{"key": {"base64": "Yg=="}, "value": {"base64": "AA=="}}
{"key": "c", "value": "{\"base64\":\"AA==\"}"}"#;
    assert_eq!(
        read("-", text),
        ["a=text", r#"12345678901234567890123={"b": 1.50, "a": []}"#, "b=\0", r#"c={"base64":"AA=="}"#]
    );
}

#[test]
fn each_bad_json_line_is_numbered_and_the_rest_are_read() {
    let long = format!(r#"{{"key":"{}","value":""}}"#, "k".repeat(KEY_LEN_MAX + 1));
    let endless = "x".repeat(lines::LINE_LEN_MAX + 1);
    let bad: [&[u8]; 10] = [
        br#"{"key":"a","value":"cut"#,
        br#"{"key":"a"}"#,
        br#"{"key":"a","value":null}"#,
        br#"{"key":"a","value":"1","title":"lost"}"#,
        br#"{"key":"a","key":"b","value":"1"}"#,
        br#"{"key":"a","value":"1"} {"key":"b","value":"2"}"#,
        br#"{"key":"a","value":{"base64":"?"}}"#,
        b"{\"key\":\"a\",\"value\":\"\xe9\"}",
        long.as_bytes(),
        endless.as_bytes(),
    ];
    for line in bad {
        let file = [b"\r\n", line, b"\r\n{\"key\":\"z\",\"value\":\"\"}"].concat();
        assert_eq!(read("a.jsonl", file), ["2 bad", "z="]);
    }
}

#[test]
fn a_nested_field_can_be_the_key() {
    let line = r#"{"ids": {"isbn": "978"}, "n": 1e3}"#;
    assert_eq!(try_read("-", line, &keyed("ids.isbn")).unwrap(), [format!("978={line}")]);
}

#[test]
fn a_catalog_dump_is_stored_as_its_json() {
    let json = r#"{"key": "/books/OL1M", "title": "こころ, \"心\"; \u5fc3"}"#;
    let dump = format!(
        "/type/edition\t/books/OL1M\t3\t2024-01-02T03:04:05\t{json}\n/type/edition\t/books/OL2M\t1\t2024\t{{\"ke"
    );
    for options in [keyed("key"), keyed("2"), InputOptions::default()] {
        let records = try_read("ol_dump.txt.gz", gzipped(&dump), &options).unwrap();
        assert_eq!(records, [format!("/books/OL1M={json}"), "2 bad".into()]);
    }
}

#[test]
fn a_catalog_dump_survives_a_spreadsheet() {
    let row = r#"/type/work;/works/OL1W;1;2024;"{""title"": ""a; b""}""#;
    assert_eq!(read("works.csv", row), [r#"/works/OL1W={"title": "a; b"}"#]);
}

#[test]
fn a_named_encoding_is_decoded() {
    let options = InputOptions { encoding: Some(encoding_rs::WINDOWS_1252), ..InputOptions::default() };
    assert_eq!(try_read("a.csv", *b"key,value\na,caf\xe9", &options).unwrap(), ["a=café"]);
}

#[test]
fn joined_gzip_files_are_read_through_and_a_cut_one_is_an_error() {
    let mut file = [gzipped("key,value\na,1\n"), gzipped("b,2\n")].concat();
    assert_eq!(read("a.csv.gz", file.clone()), ["a=1", "b=2"]);
    file.truncate(file.len() - 9);
    assert!(try_read("a.csv.gz", file, &InputOptions::default()).is_err());
}

#[test]
fn every_compression_is_read_through_its_seams_and_a_cut_is_an_error() {
    let pack = |kind: &str, text: &str| {
        let mut encoder: Box<dyn Read> = match kind {
            "zst" => Box::new(zstd::stream::read::Encoder::new(text.as_bytes(), 1).unwrap()),
            "xz" => Box::new(liblzma::read::XzEncoder::new(text.as_bytes(), 1)),
            _ => Box::new(bzip2::read::BzEncoder::new(text.as_bytes(), bzip2::Compression::fast())),
        };
        let mut packed = Vec::new();
        encoder.read_to_end(&mut packed).unwrap();
        packed
    };
    for kind in ["zst", "xz", "bz2"] {
        let (name, mut file) =
            (format!("a.csv.{kind}"), [pack(kind, "key,value\na,1\n"), pack(kind, "b,2\n")].concat());
        assert_eq!(read(&name, file.clone()), ["a=1", "b=2"]);
        file.truncate(file.len() - 3);
        assert!(try_read(&name, file, &InputOptions::default()).is_err(), "{kind}");
    }
}

#[test]
fn a_long_window_is_read_or_refused_with_its_cure() {
    let text = "key,value\na,1\n";
    let zstd = |window_log| {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(window_log).unwrap();
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    };
    // The block's header follows the stream's. It gives the dictionary's size in one byte, and ends in a CRC.
    let xz = |window_log: u8| {
        let (mut file, mut crc) = (liblzma::encode_all(text.as_bytes(), 0).unwrap(), flate2::Crc::new());
        file[16] = 2 * (window_log - 12);
        crc.update(&file[12..20]);
        file[20..24].copy_from_slice(&crc.sum().to_le_bytes());
        file
    };
    for (usual, long, cure) in [(zstd(27), zstd(28), "zstd -dc --long=31"), (xz(27), xz(31), "xz -dc")] {
        assert_eq!(read("a.csv", usual.clone()), ["a=1"]);
        for file in [long.clone(), [usual, long].concat()] {
            let refusal = format!("{:#}", try_read("a.csv", file, &InputOptions::default()).unwrap_err());
            assert!(refusal.contains(cure), "{refusal}");
        }
    }
}

#[test]
fn a_row_of_totals_is_told_from_a_record() {
    let table = "title,id,pages\nTotal Recall,1,Dick\nTotal,2,a novel\nGrand Total:,3,\"1,200\"\nSumme,,12\n";
    let seen = try_read("a.csv", table, &keyed("id")).unwrap();
    assert!(seen[0].starts_with("1={") && seen[1].starts_with("2={"), "{seen:?}");
    assert_eq!(seen[2..], ["4 totals", "5 skipped"]);
}

fn index(key_field: &str, value_field: &str) -> InputOptions {
    InputOptions { value_field: Some(value_field.into()), ..keyed(key_field) }
}

#[test]
fn paths_lead_through_arrays() {
    let line =
        r#"{"n": 7, "ids": ["b", "a", "b", 3], "tags": [{"001": "x"}, {"020": [{"a": "y"}, {"a": "z"}]}]}"#;
    let cases: [(&str, &[&str]); 7] = [
        ("ids", &["3=7", "a=7", "b=7"]),
        ("ids.1", &["a=7"]),
        ("tags.0.001", &["x=7"]),
        ("tags.001", &["x=7"]),
        ("tags.*.020.a", &["y=7", "z=7"]),
        ("ids.9", &["1 bad"]),
        ("tags", &["1 bad"]),
    ];
    for (path, expected) in cases {
        assert_eq!(try_read("-", line, &index(path, "n")).unwrap(), expected, "{path}");
    }
}

#[test]
fn an_index_is_made_of_a_dump_or_a_table() {
    let options = InputOptions { key_prefix: Some("isbn/".into()), ..index("isbn", "key") };
    let dump = "/type/edition\t/b/1\t1\t2024\t{\"key\": \"/b/1\", \"isbn\": [\"1\", \"2\"]}\n\
                /type/author\t/a/1\t1\t2024\t{\"key\": \"/a/1\"}";
    assert_eq!(try_read("-", dump, &options).unwrap(), ["isbn/1=/b/1", "isbn/2=/b/1", "2 keyless"]);
    let table = "key,title,isbn\n/b/1,Tides,1\n/b/2,Old,";
    assert_eq!(try_read("-", table, &options).unwrap(), ["isbn/1=/b/1", "3 bad"]);
    let options = InputOptions { skip_keyless: true, ..options };
    assert_eq!(try_read("-", table, &options).unwrap(), ["isbn/1=/b/1", "3 keyless"]);
}

#[test]
fn only_a_line_that_says_so_and_no_more_is_a_deletion() {
    let text = r#"{"key": "a", "change": "deleted"}
{"key": "b", "value": "1", "change": "added"}
{"key": "c", "value": "1", "change": "deleted"}
{"key": "d", "change": "deleted", "by": "me"}
{"key": "e", "change": "changed"}
{"key": "f", "value": "1", "change": 5}"#;
    assert_eq!(read("-", text), ["-a", "b=1", "3 bad", "4 bad", "5 bad", "6 bad"]);
}

#[test]
fn the_lines_inside_a_bad_row_are_not_rows() {
    let long = "x".repeat(LINE_LEN_MAX + 1);
    let rows: [Vec<u8>; 6] = [
        b"3,\"Caf\xe9:\n1,Arrival\nIndex\"".into(),
        b"3,\"Contents:\n1,Arrival\nCaf\xe9\n2,Departure\nIndex\"".into(),
        b"\"3\"a,\"Contents:\n1,Arrival\nIndex\"".into(),
        format!("3,\"{long}\n1,Arrival\nIndex\"").into(),
        format!("3,\"Contents:\n1,Arrival\n{long}\"").into(),
        format!("3,\"Contents, long:\n{}Index\"", "1,Arrival\n".repeat(1_000_000)).into(),
    ];
    for (index, row) in rows.iter().enumerate() {
        let seen = read("a.csv", [b"key,value\n", &row[..], b"\n4,Emma"].concat());
        assert!(seen == ["2 bad", "4=Emma"], "row {index} gave {} lines", seen.len());
    }
}

#[test]
fn a_stray_quote_costs_one_row_however_far_the_next_quote_is() {
    let seen = read("a.csv", format!("key,value\na,\"open\n{}c,\"3\"", "b,2\n".repeat(300_000)));
    assert_eq!((seen.len(), &*seen[0], &*seen[300_001]), (300_002, "2 bad", "c=3"));
}

#[test]
fn two_stray_quotes_do_not_swallow_rows_unseen() {
    let table =
        |between: usize| format!("key\tvalue\na\t\"Heroes\n{}c\t12\"\nd\t4", "b\t2\n".repeat(between));
    assert_eq!(read("a.tsv", table(0)), ["2 bad", "d=4"]);
    assert_eq!(read("a.tsv", "key\tvalue\na\t\"\nb\t\"\nd\t4"), ["2 bad", "d=4"]);
    assert_eq!(read("a.csv", table(1).replace('\t', ",")), ["2 spans to 4", "d=4"]);
    assert_eq!(read("a.csv", table(50).replace('\t', ",")), ["2 spans to 53", "d=4"]);
    assert_eq!(read("a.tsv", "key\tvalue\t\na\t\"one\ntwo\"\t"), ["a=one\ntwo"]);
    assert_eq!(read("a.csv", "key,value\na,\"1,2\n3,4\""), ["a=1,2\n3,4"]);
}

#[test]
fn the_first_row_is_read_whole() {
    let options = InputOptions { no_header: true, ..keyed("1") };
    let seen = try_read("a.csv", "1,\"a\n\nb\",c\n2,d,e", &options).unwrap();
    assert_eq!(seen, [r#"1=["1","a\n\nb","c"]"#, r#"2=["2","d","e"]"#]);
    assert_eq!(try_read("a.csv", *b"1,\"\xe9\n3\"\n2,d", &options).unwrap(), ["1 bad", r#"2=["2","d"]"#]);
    for stray in ["1,\"a,c\n2,d,e", "\"1,a,c\n2,d,e", "1,\"a;b,c\n2,d,e"] {
        assert!(refusal("a.csv", stray, &options).contains("line 1 has a stray quote"), "{stray}");
    }
    assert!(refusal("a.csv", "Catalog\n1;a\n2;b", &options).contains("remove any title"));
    assert_eq!(try_read("a.csv", "1\n2", &options).unwrap(), [r#"1=["1"]"#, r#"2=["2"]"#]);
    let seen = try_read("a.csv", "id,\"first\nprinted\"\n1,1871", &keyed("id")).unwrap();
    assert_eq!(seen, [r#"1={"id":"1","first\nprinted":"1871"}"#]);
}

#[test]
fn bytes_that_are_no_characters_make_a_line_bad_in_any_encoding() {
    let options = InputOptions { encoding: Some(encoding_rs::SHIFT_JIS), ..InputOptions::default() };
    assert_eq!(
        try_read("a.csv", *b"key,value\na,\xfc\xfc\nb,\x82\nc,\x82\xb1", &options).unwrap(),
        ["2 bad", "3 bad", "c=こ"]
    );
    let wide = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<u8>>();
    let file =
        [wide("\u{feff}key,value\na,"), vec![0x3d, 0xd8], wide("\nb,\u{fffd}\nc,1"), vec![b'2']].concat();
    assert_eq!(read("a.csv", file), ["2 bad", "b=\u{fffd}", "4 bad"]);
}

#[test]
fn only_a_version_of_the_ring_is_dropped() {
    let line = |version: &str| format!(r#"{{"key":"a","value":"1","version":"{version}"}}"#);
    assert_eq!(read("-", line(&"0a".repeat(16))), ["a=1"]);
    ["2", "2nd, revised"].into_iter().for_each(|version| assert_eq!(read("-", line(version)), ["1 bad"]));
}

#[test]
fn the_keys_to_delete_are_those_that_an_import_would_store() {
    let keys = InputOptions { wants_keys: true, ..InputOptions::default() };
    let read = |text: &str, options: &InputOptions| try_read("a.txt", text, options).unwrap();
    assert_eq!(read("a\t1\nb\t2", &InputOptions { no_header: true, ..keys.clone() }), ["a=1", "b=2"]);
    assert_eq!(read("key,value\na,1", &keys), ["a=1"]);
    assert_eq!(read("\u{feff}\"a,1\n\nb\"\n\u{feff}c", &keys), ["-\"a,1", "-b\"", "4 bad"]);
    let lines = "{\"key\":\"a\"}\n{\"key\":\"b\",\"value\":null}\n{\"key\":\"c\",\"title\":\"x\"}";
    assert_eq!(read(lines, &keys), ["-a", "2 bad", "3 bad"]);
}

#[test]
fn the_lines_of_a_cell_with_a_lone_quote_are_not_rows() {
    for cell in [
        "A 7\" single\nsleeve,torn\nlabel,red",
        "Singles:\na,7\" disc\nsleeve,torn\nlabel,red",
        "He said \"no\"\nsleeve,torn\nsize,12\"\nlabel,red\n",
        "A 7\" single\nsleeve,torn\n\"Well\" she said\nlabel,",
    ] {
        let seen = read("a.csv", format!("key,value\n1,\"{cell}\"\n2,Plain\n3,\"a,\nb\"\n4,12\""));
        assert_eq!(seen, ["2 bad", "2=Plain", "3=a,\nb", "4=12\""], "{cell}");
    }
    let single_lines = "key,value\n1,\"A 7\" disc\"\n2,Plain\n3,\"Heroes\" II\n4,\"A 12\" disc\"\n5,Last";
    assert_eq!(read("a.csv", single_lines), ["2 bad", "2=Plain", "4 bad", "5 bad", "5=Last"]);
    assert_eq!(read("a.csv", format!("key,value\n{}", "a,\"Heroes\" II\n".repeat(50_000))).len(), 50_000);
}

#[test]
fn a_sound_cell_of_many_lines_is_one_record() {
    let poem: String = (0..14).map(|number| format!("Line {number},\n")).collect();
    let json = format!("{{\n{}}}", "  \"field\": 1,\n".repeat(12));
    for cell in [poem, json] {
        let file = format!("key,value\na,\"{}\"\nb,2\n", cell.replace('"', "\"\""));
        assert_eq!(read("a.csv", file), [format!("a={cell}"), "b=2".into()]);
    }
}

#[test]
fn whatever_a_spreadsheet_saves_is_read_back() {
    let mut random = fastrand::Rng::with_seed(1);
    for (name, delimiter) in [("a.csv", ","), ("a.csv", ";"), ("a.tsv", "\t")] {
        let (mut file, mut expected) = (format!("key{delimiter}value\r\n"), Vec::new());
        for key in 0..20_000 {
            let pieces = ["x", "x", "\n", "\n", delimiter, delimiter, "\"", " "];
            let cell: String =
                (0..random.usize(..12)).map(|_| pieces[random.usize(..pieces.len())]).collect();
            file += &format!("{key}{delimiter}\"{}\"\r\n", cell.replace('"', "\"\""));
            expected.push(format!("{key}={cell}"));
        }
        assert!(read(name, file) == expected, "{delimiter:?}");
    }
}

#[test]
fn a_stray_carriage_return_stores_no_half_value() {
    for end in ["\n", "\r\n"] {
        let file = "key\tvalue\n1\tThe Mill\ron the Floss\n9\tKim\n2\tEmma\n".replace('\n', end);
        assert_eq!(read("a.tsv", file), ["2 bad", "3 bad", "4 bad", "2=Emma"]);
    }
    assert_eq!(read("a.csv", "key,value\n1,a\r2,b\r\r\n3,c\r"), ["1=a", "2=b", "3=c"]);
}

#[test]
fn every_piece_of_a_row_with_stray_line_breaks_is_left_out() {
    for (file, bad) in [
        ("key,value\r\n1,The Mill\non the Floss\r\n", ["2 bad", "3 bad", "4 bad"]),
        ("key,value\n1,The Mill\r\non the Floss\n", ["2 bad", "3 bad", "4 bad"]),
        ("key,value\n1,The Mill\r\ron the Floss\n", ["2 bad", "4 bad", "5 bad"]),
        ("value,key\nThe Mill\ron the Floss,1\n", ["2 bad", "3 bad", "2=2"]),
        ("key,value\n\"x\ny\",The Mill\ron the Floss\n", ["2 bad", "4 bad", "5 bad"]),
    ] {
        assert_eq!(read("a.csv", format!("{file}2,2\n3,3\n")), [bad[0], bad[1], bad[2], "3=3"], "{file:?}");
    }
}

#[test]
fn no_sound_row_is_called_cut_whatever_ends_its_lines() {
    let lines = ["value,key", "\"a", "b\",1", "c,2", "\"d", "e\",3", "f,4"];
    for choice in 0..3_usize.pow(7) {
        let end = |at| ["\n", "\r", "\r\n"][choice / 3_usize.pow(at) % 3];
        let file: String = lines.into_iter().zip(0..).flat_map(|(line, at)| [line, end(at)]).collect();
        assert_eq!(read("a.csv", &*file), ["1=a\nb", "2=c", "3=d\ne", "4=f"], "{file:?}");
    }
}

#[test]
fn no_piece_of_a_row_is_stored_wherever_line_breaks_cut_it() {
    let (row, breaks) = ("The Mill,K9,on \"the Floss", ["\n", "\r", "\r\n", "\n \n", "\r\r"]);
    let whole = r#"K9={"a":"The Mill","id":"K9","b":"on \"the Floss"}"#;
    let places = (0..=row.len()).flat_map(|second| (0..=second).map(move |first| (first, second)));
    for (first, second) in places {
        for (stray, end) in breaks.iter().flat_map(|stray| breaks[..3].iter().map(move |end| (stray, end))) {
            let cut = [&row[..first], &row[first..second], &row[second..]].join(stray);
            let file = ["a,id,b", "x,1,x", "x,2,x\r\r", &cut, "x,3,\"x\"", "x,4,x"].join(end);
            let seen = try_read("a.csv", &*file, &keyed("id")).unwrap();
            let is_right = |it: &String| it == whole || it.ends_with(" bad") || it.ends_with(r#""x"}"#);
            assert!(seen.iter().all(is_right), "{file:?} gave {seen:?}");
            assert!(
                seen[0].starts_with("1=") && seen[seen.len() - 1].starts_with("4="),
                "{file:?} gave {seen:?}"
            );
        }
    }
}

#[test]
fn a_short_line_costs_the_rows_beside_it_and_no_others() {
    assert_eq!(
        read("a.csv", "key,value\n1,a\n2,b\n\nc\n3,d\n4,e"),
        ["1=a", "3 bad", "5 bad", "6 bad", "4=e"]
    );
    assert_eq!(read("a.csv", "Title\nkey,value\n1,a\n\u{feff}\n2,b\n "), ["1 skipped", "1=a", "2=b"]);
    assert_eq!(read("a.csv", "key,value\n1,a\n\"\"\n2,b\n"), ["1=a", "2=b"]);
    let options = InputOptions { no_header: true, ..InputOptions::default() };
    let rows = try_read("a.csv", "1,The Mill\ron the Floss\n2,Emma\n3,Kokoro", &options).unwrap();
    assert_eq!(rows, ["1 bad", "2 bad", "3 bad", "3=Kokoro"]);
}

#[test]
fn a_comma_in_a_number_beside_a_stray_line_break_cuts_no_value() {
    for cut in
        ["1,Eliot,The Mill\n1,200 pages", "1,Eliot 12,000 sold\nso far,The Mill", "1,Eliot,The Mill\n$1,200"]
    {
        let file = format!("id,author,title\n0,Austen,Emma\n{cut}\n2,Kipling,Kim\n3,Soseki,Kokoro\n");
        let rows = try_read("a.csv", file, &index("id", "title")).unwrap();
        assert_eq!(rows[..3], ["0=Emma", "3 bad", "4 bad"], "{cut:?}");
        // The short line may as well begin the row below.
        assert!(["5 bad", "2=Kim"].contains(&&*rows[3]) && rows[4..] == ["3=Kokoro"], "{rows:?}");
    }
}

#[test]
fn a_table_that_is_valid_as_other_rows_is_read_as_those() {
    let rows = read("a.csv", "key,value\n1,The Mill\non the Floss, 1860\n");
    assert_eq!(rows, ["1=The Mill", "on the Floss= 1860"]);
}

#[test]
fn a_stray_line_break_in_padded_rows_cuts_no_value_whatever_the_header_has() {
    for (header, pad) in ["key,value\n", "key,value,\n", ""].iter().flat_map(|it| [(it, ",\n"), (it, ",,\n")])
    {
        let options = InputOptions { no_header: header.is_empty(), ..InputOptions::default() };
        for place in [0, 1, 20, 39] {
            let mut rows = Vec::from_iter((0..40).map(|key| format!("{key},Kim{pad}")));
            rows[place] = format!("{place},The Mill\non the Floss{pad}");
            let seen = try_read("a.csv", format!("{header}{}", rows.concat()), &options).unwrap();
            let whole = seen.iter().filter(|it| it.ends_with("=Kim")).count();
            let is_right = |it: &String| it.ends_with("=Kim") || it.ends_with(" bad");
            assert!(
                whole >= 38 && seen.iter().all(is_right),
                "{header:?}, {pad:?} and {place} gave {seen:?}"
            );
        }
    }
    assert_eq!(read("a.csv", "key,value\n1,,\n2,b,\nkey,value\n3,,\n"), ["1=", "2=b", "4 skipped", "3="]);
}

#[test]
fn a_stray_line_break_in_a_padded_table_or_beside_a_wide_line_cuts_no_value() {
    for (table, pad) in [
        ("1,The Mill\non the Floss", ","),
        ("1,The Mill\non the Floss, 1860", ",,"),
        ("1,The Mill,\non the Floss", ","),
        ("1,The Mill\non, Eliot, 1860", ""),
        ("1,Eliot, George\nThe Mill, 1860", ""),
    ] {
        let file = ["key,value", "0,Kim", table, "2,Emma", ""].join(&format!("{pad}\n"));
        let seen = read("a.csv", &*file);
        let is_right = |it: &String| ["0=Kim", "2=Emma"].contains(&&**it) || it.ends_with(" bad");
        assert!(seen[0] == "0=Kim" && seen.iter().all(is_right), "{file:?} gave {seen:?}");
    }
}

#[test]
fn a_row_that_lacks_a_cell_or_has_one_more_costs_no_other() {
    for misfit in ["2,Kim", "2,Kim, a novel,1901", "2,Kim,1901,x"] {
        let file = format!("id,title,year\n1,Emma,1815\n{misfit}\n3,Kokoro,1914\n");
        assert_eq!(try_read("a.csv", file, &index("id", "title")).unwrap(), ["1=Emma", "3 bad", "3=Kokoro"]);
    }
    let unevenly_padded = "key,value,\n1,,\n2,b\n3,c\n4,\n5,e,,\n";
    assert_eq!(read("a.csv", unevenly_padded), ["1=", "2=b", "3=c", "4=", "5=e"]);
}

#[test]
fn a_key_may_be_its_columns_name_in_a_row_that_is_like_the_others() {
    assert_eq!(try_read("a.csv", "id,n\n1,en\n2,id", &index("id", "n")).unwrap(), ["1=en", "2=id"]);
    for above in [3, 40] {
        let rows =
            |cell: &str| String::from_iter((1..=above).map(|len| format!("{},{cell}\n", "a".repeat(len))));
        let read = |rows: String| try_read("a.csv", format!("id,n\n{rows}"), &index("id", "n"));
        assert_eq!(read(rows("7") + "id,3\nb,2\n").unwrap()[above..], ["id=3", "b=2"]);
        assert_eq!(read(rows("Afar") + "ID,Indonesian\nit,Italian\n").unwrap()[above], "ID=Indonesian");
        for header in ["id,author", "id,2026"] {
            assert!(read(rows("Afar") + header + "\nb,x\n").is_err(), "{header}");
        }
    }
}

#[test]
fn the_lines_of_a_cell_that_is_cut_off_are_not_rows() {
    for end in ["", "\n", "\n2,\"\"Exile\"\"\n3,Ret"] {
        assert_eq!(
            read("a.csv", format!("key,value\n1,Emma\n3,\"Contents:\n1,Arrival{end}")),
            ["1=Emma", "3 bad"]
        );
    }
}

#[test]
#[should_panic(expected = "the later rows are left out")]
fn known_issue_a_stray_quote_that_nothing_closes_costs_the_later_rows() {
    let rows = read("a.csv", "key,value\n1,\"Emma\n2,Arrival\n");
    assert_eq!(rows, ["2 bad", "2=Arrival"], "the later rows are left out");
}

#[test]
fn a_cell_of_lines_like_rows_is_not_doubted_where_a_program_has_shown_its_quoting() {
    let read = |rows: &str| try_read("a.csv", format!("id,title,by\n{rows}"), &index("id", "title")).unwrap();
    let doubtful = "2,\"Kites, Wells\nand, Rain\",B\n";
    assert_eq!(read(&format!("1,\"Emma\",A\n{doubtful}")), ["1=Emma", "3 spans to 4"]);
    assert_eq!(read(&format!("1,Emma,\"Austen, J.\"\n{doubtful}"))[1], "2=Kites, Wells\nand, Rain");
    assert_eq!(read(&format!("1,\"Emma\na novel\",A\n{doubtful}"))[1], "2=Kites, Wells\nand, Rain");
    assert_eq!(read("2,\"Kites, Wells\nand Rain\",\"B, C\"\n"), ["2=Kites, Wells\nand Rain"]);
    assert_eq!(read(&doubtful.repeat(2)), ["2 spans to 3", "4 spans to 5"]);
}

#[test]
fn every_guess_about_a_valid_row_can_be_overruled() {
    let wary = index("id", "title");
    let trusting = InputOptions { trust_rows: true, ..wary.clone() };
    let top = format!("id,title\n{}", "1,Emma\n".repeat(30));
    for (name, table, row) in [
        ("a.csv", format!("{top}2,\"a\n3,b\"\n"), "2=a\n3,b"),
        ("a.csv", format!("{top}\"2,a\n3\",b\n"), "2,a\n3=b"),
        ("a.tsv", format!("{top}2,\"a\n3,b\"\n").replace(',', "\t"), "2=a\n3\tb"),
        ("a.csv", format!("{top}2,Kim\nEnd of list\n"), "2=Kim"),
        ("a.csv", format!("{top}2,\nid,title\n"), "2="),
        ("a.csv", format!("{top}id,Indonesian\n"), "id=Indonesian"),
        ("a.csv", "id,title\ntitle,id\n".into(), "title=id"),
    ] {
        let has_row = |options| try_read(name, &*table, options).is_ok_and(|it| it.contains(&row.into()));
        assert_eq!([&wary, &trusting].map(has_row), [false, true], "{row:?}");
    }
    assert_eq!(
        try_read("a.csv", "id,title\n1,a,b\n2\n3,\"c\"d\n", &trusting).unwrap(),
        ["2 bad", "3 bad", "4 bad"]
    );
}

#[test]
fn the_options_of_an_interrupted_import_read_as_0_4_1_wrote_them() {
    let text = "InputOptions { key_field: Some(\"id\"), key_prefix: None, value_field: None, skip_keyless: false, \
                wants_keys: false, format: None, delimiter: None, no_header: false, no_quotes: false, encoding: None }";
    assert_eq!(keyed("id").text(), text);
    assert_ne!(InputOptions { trust_rows: true, ..keyed("id") }.text(), text);
}

#[test]
fn marc_is_named_with_a_way_to_convert_it() {
    let record = "00041nam a2200037 a 4500001000300000\x1eb1\x1e\x1d";
    let to_delete = InputOptions { wants_keys: true, ..InputOptions::default() };
    for (text, name) in [
        (record.into(), "binary MARC"),
        (record.repeat(LINE_LEN_MAX / 40), "binary MARC"),
        ("\u{feff}<?xml version=\"1.0\"?>\n<collection/>".into(), "MARCXML"),
        ("=LDR  00041nam a2200037 a 4500\n=001  b1\n".into(), "mnemonic"),
    ] {
        for options in [&keyed("001"), &to_delete] {
            let refusal = format!("{:#}", try_read("a.mrc.gz", gzipped(&text), options).unwrap_err());
            assert!(refusal.contains(name) && refusal.contains("yaz-marcdump"), "{refusal}");
        }
    }
    let options = InputOptions { no_header: true, ..InputOptions::default() };
    assert_eq!(try_read("a.csv", "00041,a name 2200037 a 4500", &options).unwrap().len(), 1);
}
