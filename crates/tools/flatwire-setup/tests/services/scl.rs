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
