//! Tables as people save them.

use std::path::Path;

use flatwire_inventory::table::{parse_table, read_text};
use proptest::prelude::*;

fn parse_links(text: &str) -> Result<Vec<(String, f64)>, String> {
    parse_table(Path::new("links.csv"), text, &["a", "latency_ms"], |row| {
        Ok((row.get_text("a")?.to_owned(), row.get_number("latency_ms", 0.0..=1e4)?))
    })
    .map_err(|error| error.to_string())
}

#[test]
fn saved_forms_read_like_the_clean_file() {
    for text in [
        "a,latency_ms\nx,1.5\ny,2.125\n",
        "Link inventory\r\n\r\n A ; Latency (ms) ;\r\n x ;1,5;\r\n;;\r\ny;2,125;",
        "sep=;\nlatency_ms;note;a\n1.5;\"p;q\";x\n2.125;;y\n",
        "a\tlatency_ms\rx\t1.5\ra\tlatency_ms\ry\t2.125\r",
    ] {
        assert_eq!(parse_links(text), Ok(vec![("x".into(), 1.5), ("y".into(), 2.125)]), "{text:?}");
    }
}

#[test]
fn errors_name_the_file_line_and_cause() {
    for (text, expected) in [
        ("a;latency_ms\r\n\r\nx;1,500\r\n", "links.csv, line 3: latency_ms \"1,500\" is ambiguous"),
        ("a,latency_ms\nx,1,5\n", "links.csv, line 2: the row has 3 fields"),
        ("a,latency_ms\nx,-1\n", "links.csv, line 2: latency_ms -1 is outside"),
        ("title\na,delay\nx,1\n", "links.csv, line 2: the header lacks column latency_ms"),
        ("a,latency_ms,A\n", "links.csv, line 1: the header has column a twice"),
        ("", "links.csv, line 1: the header lacks column a"),
    ] {
        let error = parse_links(text).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn data_row_above_the_header_is_an_error_and_a_title_is_not() {
    let error = parse_links("Links\nA,1\na,latency_ms\nx,2\n").unwrap_err();
    assert!(error.starts_with("links.csv, line 2: the row is above the header"), "{error}");
    for title in ["Links,", "Exported,2027-01-09", ",Delay", "Links,by site,draft"] {
        let text = format!("{title}\na,latency_ms\nx,2\n");
        assert_eq!(parse_links(&text), Ok(vec![("x".into(), 2.0)]), "{title}");
    }
}

#[test]
fn only_numeric_columns_decide_the_decimal_mark() {
    for text in [
        "a,latency_ms,a_address\nx,2.125,192.168.100.101\n",
        "a,latency_ms,bays\nx,2.125,\"1,2\"\n",
        "a,latency_ms,VLAN(s),monthly rate\nx,2.125,\"1,2\",\"1,2\"\n",
        "a;latency_ms;firmware;loss_rate\nx;2,125;1.5;0,01\n",
    ] {
        assert_eq!(parse_links(text), Ok(vec![("x".into(), 2.125)]), "{text:?}");
    }
    let error = parse_links("a,latency_ms\nx,\"1,5\"\ny,2.5\nz,2.125\n").unwrap_err();
    assert!(error.starts_with("links.csv, line 4: latency_ms \"2.125\" is ambiguous"), "{error}");
}

#[test]
fn stray_quotation_marks_merge_no_rows_or_fields() {
    for (text, expected) in [
        ("a,latency_ms,note\nx,1,\"bay 1\ny,2,\n", "line 2: field 3 opens a quotation mark"),
        ("a,latency_ms,note\r\nx,1,\"bay 1\r\ny,2,\"bay 2\"\r\n", "line 2: field 3 opens"),
        ("a,latency_ms,\"note\nx,1,\n", "line 1: field 3 opens"),
        ("a,latency_ms,note,state\nx,1,\"bay 1,draining", "line 2: field 3 opens"),
        ("a,latency_ms,note\nx,1,bay\ny,2,\"\nz,3,\"\n", "line 3: quotation marks join 2 lines"),
        ("a,latency_ms,note,owner\ny,2,\"\nz,3,\"\n", "line 2: quotation marks join 2 lines"),
        ("a,latency_ms,note,owner\ny,2,\"\nz,3,\",me\n", "line 2: quotation marks join 2 lines"),
        ("a,b,latency_ms,note,c,d\ny,,2,\"p\nz,q\",3,r\n", "line 2: quotation marks join 2 lines"),
        ("a,latency_ms,note,owner\ny,2,\"\n\",3\n", "line 2: quotation marks join 2 lines"),
    ] {
        let error = parse_links(text).unwrap_err();
        assert!(error.starts_with(&format!("links.csv, {expected}")), "{text:?}: {error}");
    }
    for note in ["\"bay 1,\r\nnorth\"", "\"19\"\", left \" ", "19\" rack", "\"old\" rack"] {
        let links = parse_links(&format!("a,latency_ms,note\r\nx,1,{note}\r\ny,2,{note}"));
        assert_eq!(links, Ok(vec![("x".into(), 1.0), ("y".into(), 2.0)]), "{note:?}");
    }
}

#[test]
fn byte_order_marks_are_decoded_and_legacy_encodings_are_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for bytes in [&b"\xef\xbb\xbfa"[..], b"\xff\xfea\0"] {
        std::fs::write(&file, bytes).unwrap();
        assert_eq!(read_text(file.path()).unwrap(), "a");
    }
    std::fs::write(&file, b"a\nM\xfcller").unwrap();
    assert!(read_text(file.path()).unwrap_err().to_string().contains("line 2: invalid UTF-8"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_rows_give_valid_values_or_a_located_error(rows in "[x1é,;.\"\r\n\u{feff} -]{0,40}") {
        match parse_links(&format!("a,latency_ms\n{rows}")) {
            Ok(links) => prop_assert!(links.iter().all(|(a, latency_ms)| !a.is_empty() && *latency_ms >= 0.0)),
            Err(error) => prop_assert!(error.starts_with("links.csv, line ")),
        }
    }
}

#[test]
fn line_break_in_a_middle_field_of_a_wide_table_is_read() {
    for expected in ["duct-1\nduct-2", "duct-1\r\nduct-2\r\nduct-3", "duct-1, north\nduct-2"] {
        let text = format!("a,b,rate,group,c,d,e\n1,2,3,\"{expected}\",4,,\n");
        let groups = parse_table("links.csv".as_ref(), &text, &["a", "b", "rate"], |row| {
            Ok(row.get_text("group")?.to_owned())
        });
        assert_eq!(groups.unwrap(), [expected]);
    }
}

#[test]
fn no_pair_of_stray_marks_removes_a_row() {
    // Only the name and the rate are required, so a row has three to six fields.
    let fields = ["remark", "name", "1", "note", "owner", "bay"];
    let create_rows = |template: &str, min_field_count: usize| {
        let mut rows = Vec::new();
        for field_count in min_field_count..=fields.len() {
            for index in 0..field_count {
                let mut row = fields.map(String::from);
                row[index] = template.replace('*', fields[index]);
                rows.push(row[..field_count].join(","));
            }
        }
        rows
    };
    for (opening, closing, min_field_count) in [("\"", "\"", 3), ("\"*", "*\"", 6)] {
        for first_row in create_rows(opening, min_field_count) {
            for second_row in create_rows(closing, min_field_count) {
                let text = format!("x,a,rate,b,c,d\n{first_row}\n{second_row}\n");
                let result = parse_table("links.csv".as_ref(), &text, &["a", "rate"], |_| Ok(()));
                assert!(result.is_err(), "{text:?} was read as {result:?}");
            }
        }
    }
}

#[test]
fn other_spelling_of_an_optional_column_is_never_ignored() {
    let parse_header = |columns: &str| {
        parse_table(
            Path::new("services.csv"),
            &format!("name,{columns}\nx,1\n"),
            &["name"],
            |row| {
                let columns = ["app_id", "class", "control_block", "max_time_ms", "state", "x_km"];
                Ok(columns.map(|column| row.get_optional_text(column).is_some()))
            },
        )
    };
    for columns in [
        "APPID",
        "AppID",
        "ap_id",
        "clas",
        "calss",
        "MaxTime",
        "max_time_s",
        "gocbRef",
        "APPID,app_id",
    ] {
        assert!(parse_header(columns).is_err(), "{columns}");
    }
    for columns in ["App ID", "stage", "y_km", "x", "note"] {
        assert!(parse_header(columns).is_ok(), "{columns}");
    }
}
