//! From the example SCD file to services.

use std::fs;

use flatwire_inventory::FileError;
use flatwire_setup::{ImportReport, import_scl};

use super::{Workspace, create_workspace};

const EXAMPLE: &str = include_str!("../../../../../examples/scl/line-7.scd");
const EXPECTED_TABLE: &str = "\
name,profile,source,destinations,group,app_id,control_block,max_time_ms,burst_messages,peak_messages_per_second,imported
CENTER_P1.PROT.Block,goose,center-gateway,north-gateway,01:0c:cd:01:00:01,0x0020,CENTER_P1PROT/LLN0$GO$Block,2000,5,100,true
NORTH_P1.PROT.Intertrip,goose,north-gateway,center-gateway,01:0c:cd:01:00:01,0x0010,NORTH_P1PROT/LLN0$GO$Intertrip,1000,7,200,true
";

fn import_texts(workspace: &Workspace, texts: &[&str]) -> Result<ImportReport, FileError> {
    workspace
        .edit_table("ieds", |_| include_str!("../../../../../examples/scl/ieds.csv").to_owned());
    let write_file = |(index, text)| {
        let path = workspace.directory.path().join(format!("{index}.scd"));
        fs::write(&path, text).unwrap();
        path
    };
    import_scl(
        workspace.directory.path(),
        &Vec::from_iter(texts.iter().enumerate().map(write_file)),
    )
}

fn read_services(workspace: &Workspace) -> String {
    fs::read_to_string(workspace.directory.path().join("services.csv")).unwrap()
}

#[test]
fn only_the_subscriptions_that_cross_sites_get_circuits() {
    let private = "<Private type='x'><IED name='X'/></Private><vendor:IED name='NORTH_P1'><LDevice/></vendor:IED><Header";
    let prefixed = EXAMPLE
        .replace('<', "<scl:")
        .replace("<scl:/", "</scl:")
        .replace("<scl:?", "<?")
        .replace("<scl:!", "<!");
    let windows_text = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
    for texts in [
        &[EXAMPLE][..],
        &[EXAMPLE, EXAMPLE],
        &[&EXAMPLE.replace("<Header", private)],
        &[&prefixed],
        &[&windows_text],
    ] {
        let workspace = create_workspace();
        assert_eq!(import_texts(&workspace, texts).unwrap().unresolved, [""; 0]);
        assert_eq!(read_services(&workspace), EXPECTED_TABLE);
        let configuration = workspace.configure_network().unwrap();
        assert_eq!(configuration.network.get_network().circuits.get_entries().len(), 2);
    }
}

#[test]
fn subscription_that_the_files_do_not_settle_is_named_and_gets_no_row() {
    let second_block = "<GSEControl name='Copy' datSet='Blocks'/><GSEControl name=\"Block\"";
    for (original, replacement, service_count, expected) in [
        (
            "srcCBName=\"Intertrip",
            "srcCBName=\"Typo",
            1,
            "line 69: IED \"CENTER_P1\" subscribes to GOOSE control block NORTH_P1/PROT/Typo",
        ),
        (
            "doName=\"TxBlk\" da",
            "doName=\"Op\" da",
            1,
            "line 48: IED \"NORTH_P1\" subscribes to CENTER_P1/PROT/PSCH1.Op, which no",
        ),
        ("<GSEControl name=\"Block\"", second_block, 1, "each of PROT/Block, PROT/Copy publishes"),
        (
            "cbName=\"Block",
            "cbName=\"Other",
            1,
            "line 72: control block CENTER_P1/PROT/Block has no GSE",
        ),
        (">0020<", ">20h<", 1, "line 24: control block CENTER_P1/PROT/Block has APPID \"20h\""),
        ("multiplier=\"m\">10<", "multiplier=\"k\">10<", 1, "MinTime \"10 with multiplier k\""),
        ("NORTH_BCU", "EAST_BCU", 2, "line 52: IED \"EAST_BCU\" has no row in ieds.csv"),
    ] {
        let report =
            import_texts(&create_workspace(), &[&EXAMPLE.replace(original, replacement)]).unwrap();
        assert!(
            matches!(&report.unresolved[..], [message] if message.contains(expected)),
            "{report:?}"
        );
        assert_eq!(report.service_count, service_count);
    }
}

#[test]
fn later_import_keeps_edits_and_removes_a_row_only_if_all_is_resolved() {
    let workspace = create_workspace();
    let own_row = "own,goose,north-gateway,center-gateway,01:0c:cd:01:00:09,,,,,,\n";
    let edited = EXPECTED_TABLE.replace("Intertrip,goose", "Intertrip,goose_compact") + own_row;
    workspace.edit_table("services", |_| edited.clone());
    let truncated = import_texts(&workspace, &[&EXAMPLE[..EXAMPLE.find("  </IED>").unwrap()]]);
    assert!(
        truncated.unwrap_err().to_string().contains("line 58: the file ends inside element IED")
    );
    import_texts(&workspace, &[&EXAMPLE.replace("doName=\"TxBlk\" da", "doName=\"Op\" da")])
        .unwrap();
    assert_eq!(read_services(&workspace), edited);
    let report =
        import_texts(&workspace, &[&EXAMPLE.replace("<ExtRef iedName=\"CENTER_P1\"", "<ExtRef")])
            .unwrap();
    assert_eq!(report.removed_names, ["CENTER_P1.PROT.Block"]);
    let kept_lines = edited.lines().filter(|line| !line.starts_with("CENTER"));
    assert!(read_services(&workspace).lines().eq(kept_lines));
}

#[test]
fn equal_content_in_another_spelling_gives_the_same_rows() {
    let (head, devices) = EXAMPLE.split_at(EXAMPLE.find("<IED ").unwrap());
    let devices = devices.replace('<', "<scl:").replace("<scl:/", "</scl:").replace("<scl:!", "<!");
    let devices =
        devices.replace("<scl:IED ", "<scl:IED xmlns:scl='http://www.iec.ch/61850/2003/SCL' ");
    let prefixed = head.to_owned()
        + &devices.replace("</scl:SCL", "</SCL").replace("scl:DataTypeT", "DataTypeT");
    let respelled = EXAMPLE.replace("01-0C-CD", "01-0c-cd").replace(">4<", ">4.0<");
    let without_times = EXAMPLE.replace("MinTime", "Text");
    let lowercase = EXAMPLE.replace("\"GOOSE\"", "\"goose\"");
    for texts in [
        &[&*prefixed][..],
        &[EXAMPLE, &respelled],
        &[EXAMPLE, &without_times],
        &[&without_times, EXAMPLE],
        &[&lowercase],
    ] {
        let workspace = create_workspace();
        assert_eq!(import_texts(&workspace, texts).unwrap().unresolved, [""; 0]);
        assert_eq!(read_services(&workspace), EXPECTED_TABLE);
    }
}

#[test]
fn block_with_two_names_is_unresolved_in_either_order() {
    let named = EXAMPLE.replacen("<LDevice ", "<LDevice ldName='Line7' ", 1);
    for texts in [[EXAMPLE, &named], [&named, EXAMPLE]] {
        let report = import_texts(&create_workspace(), &texts).unwrap();
        assert!(
            matches!(&report.unresolved[..], [cause] if cause.contains("is named both")),
            "{report:?}"
        );
    }
}

#[test]
fn row_of_the_operator_settles_a_block_only_if_it_serves_each_subscriber() {
    let routable = EXAMPLE.replace("MAC-Address", "IP");
    for (text, original, replacement, expected) in [
        (EXAMPLE, "", "", None),
        (
            EXAMPLE,
            "north-gateway,center-gateway",
            "north-gateway,east",
            Some("destination center-gateway"),
        ),
        (EXAMPLE, "0x0010", "0x0011", Some("app_id 0x0010")),
        (&routable, "01:0c:cd:01:00:01", "239.7.0.1:102", None),
    ] {
        let workspace = create_workspace();
        let table = EXPECTED_TABLE.replace("true", "false").replace(original, replacement);
        workspace.edit_table("services", |_| table.clone());
        let unresolved = import_texts(&workspace, &[text]).unwrap().unresolved;
        assert_eq!(unresolved.len(), usize::from(expected.is_some()), "{unresolved:?}");
        assert!(expected.is_none_or(|text| unresolved[0].contains(text)), "{unresolved:?}");
        assert_eq!(read_services(&workspace), table);
    }
}

#[test]
fn import_keeps_titles_headings_the_delimiter_and_a_tuned_burst() {
    let workspace = create_workspace();
    let table =
        EXPECTED_TABLE.replace("name,", "Name,").replace(",7,200,", ",12,200,").replace(',', ";");
    let lines = table.lines().zip(["#", "R-1", "R-2"]).zip(["", "leased", "1.000"]);
    let rows =
        String::from_iter(lines.map(|((line, first), last)| format!("{first};{line};{last}\n")));
    let table = format!("Services of 2027\n{rows}");
    workspace.edit_table("services", |_| table.clone());
    assert_eq!(import_texts(&workspace, &[EXAMPLE]).unwrap().unresolved, [""; 0]);
    assert_eq!(read_services(&workspace), table);
}

#[test]
fn destination_is_removed_only_if_the_files_describe_each_of_its_ieds() {
    let workspace = create_workspace();
    let table =
        EXPECTED_TABLE.replace("north-gateway,center-gateway", "north-gateway,center-gateway;east");
    workspace.edit_table("services", |_| table.clone());
    let example = EXAMPLE.replace("</SCL>", "<IED name='EAST_P1'/></SCL>");
    let ieds = format!("{}EAST_P1,east\n", include_str!("../../../../../examples/scl/ieds.csv"));
    workspace.edit_table("ieds", |_| ieds);
    let import_text = |text: &str| {
        let path = workspace.directory.path().join("line.scd");
        fs::write(&path, text).unwrap();
        import_scl(workspace.directory.path(), &[path]).unwrap()
    };
    let report = import_text(EXAMPLE);
    assert!(
        matches!(&report.unresolved[..], [cause] if cause.contains("\"EAST_P1\"")),
        "{report:?}"
    );
    assert_eq!(read_services(&workspace), table);
    assert_eq!(import_text(&example).removed_destinations, [["NORTH_P1.PROT.Intertrip", "east"]]);
    assert_eq!(read_services(&workspace), EXPECTED_TABLE);
}
