//! What `plan` promises, `configure` and a later `plan` deliver. The inventories are random ones on
//! which the search for a plan depends on where it starts.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

const CONFIGURE: &str = "configure . --authority-key authority.key --output-directory deployment";

struct Workspace(TempDir);

impl Workspace {
    fn create(seed: u32) -> Self {
        let workspace = Self(TempDir::new().unwrap());
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/inventories");
        for entry in fs::read_dir(fixtures.join(format!("random-{seed}"))).unwrap().flatten() {
            fs::copy(entry.path(), workspace.0.path().join(entry.file_name())).unwrap();
        }
        workspace.run_flatwire("key generate --authority authority.key", 0);
        workspace
    }

    /// Returns the standard output and standard error of a run that exits with `expected_code`.
    fn run_flatwire(&self, arguments: &str, expected_code: i32) -> String {
        let (code, text) = self.run_unchecked(arguments);
        assert_eq!(code, Some(expected_code), "{text}");
        text
    }

    /// Runs `configure`, which must exit 1 if it warns that a standing trip would be refused, and else 0.
    fn run_configure(&self) -> String {
        let (code, text) = self.run_unchecked(CONFIGURE);
        let rows = self.read_rows("flows.csv");
        let [class, standing] = ["class", "standing"].map(|name| find_column(&rows, name));
        let has_refused_trip = rows.iter().any(|row| {
            row[class] == "trip"
                && row[standing].eq_ignore_ascii_case("true")
                && text.contains(&format!("flow {:?} would be refused", row[0]))
        });
        assert_eq!(code, Some(has_refused_trip.into()), "{text}");
        text
    }

    fn run_unchecked(&self, arguments: &str) -> (Option<i32>, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
        let output = command.current_dir(&self.0).args(arguments.split(' ')).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code(), text)
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::write(self.0.path().join(name), text).unwrap();
    }

    /// Returns the header and the rows, split at every comma.
    fn read_rows(&self, name: &str) -> Vec<Vec<String>> {
        let text = self.read_file(name);
        text.lines().map(|line| line.split(',').map(String::from).collect()).collect()
    }

    fn edit_rows(&self, name: &str, edit: impl FnOnce(&mut Vec<Vec<String>>)) {
        let mut rows = self.read_rows(name);
        edit(&mut rows);
        self.write_file(name, &String::from_iter(rows.iter().map(|row| row.join(",") + "\n")));
    }

    /// Plans into `output_directory`, and returns the names of the admitted flows.
    fn run_plan(&self, output_directory: &str, options: &str) -> BTreeSet<String> {
        self.run_flatwire(&format!("plan . --output-directory {output_directory}{options}"), 0);
        let rows = self.read_rows(&format!("{output_directory}/admissions.csv"));
        rows.into_iter().filter(|row| row[1] == "admitted").map(|row| row[0].clone()).collect()
    }

    /// Enters the rates in `column` of `plan/upgrades.csv` in `links.csv`.
    fn apply_upgrades(&self, column: &str) {
        let upgrades = self.read_rows("plan/upgrades.csv");
        self.edit_rows("links.csv", |links| {
            let capacity_index = find_column(links, "capacity_bps");
            for upgrade in &upgrades[1..] {
                let link = links.iter_mut().find(|link| link[..2] == upgrade[..2]).unwrap();
                link[capacity_index] = upgrade[find_column(&upgrades, column)].clone();
            }
        });
    }
}

fn find_column(rows: &[Vec<String>], name: &str) -> usize {
    rows[0].iter().position(|column| column == name).unwrap()
}

#[test]
fn planned_schedules_admit_the_planned_flows() {
    let workspace = Workspace::create(39);
    workspace.run_plan("plan", "");
    workspace.apply_upgrades("required_capacity_bps");
    assert_eq!(workspace.run_plan("plan", "").len(), 21);
    workspace.write_file("schedule.csv", &workspace.read_file("plan/schedule.csv"));
    let output = workspace.run_flatwire(CONFIGURE, 0);
    assert!(!output.contains("would be refused"), "{output}");
}

#[test]
fn required_rates_suffice_for_a_running_network() {
    let workspace = Workspace::create(101);
    assert!(workspace.run_flatwire(CONFIGURE, 1).contains("would be refused"));
    workspace.run_plan("plan", "");
    workspace.apply_upgrades("required_capacity_bps");
    let output = workspace.run_flatwire(CONFIGURE, 0);
    assert!(!output.contains("would be refused"), "{output}");
}

#[test]
fn headroom_rates_hold_the_replacement_routes() {
    let workspace = Workspace::create(27);
    workspace.run_plan("plan", "");
    workspace.apply_upgrades("headroom_capacity_bps");
    workspace.run_plan("plan", "");
    let gaps = workspace.read_rows("plan/restoration_gaps.csv");
    let index = find_column(&gaps, "for_lack_of_capacity");
    assert!(gaps[1..].iter().all(|gap| gap[index] == "0"), "{gaps:?}");
}

#[test]
fn replanning_keeps_the_admitted_flows() {
    let workspace = Workspace::create(46);
    let first = workspace.run_plan("first", "");
    assert!(first.is_subset(&workspace.run_plan("second", " --previous first")));
}

#[test]
fn unchanged_inventory_keeps_the_version_and_names_every_refusal() {
    let workspace = Workspace::create(1);
    let trips =
        (0..30).map(|index| format!("urgent-{index},center-ied0,sub0-ied0,trip,1,64,1,1,true\n"));
    workspace
        .write_file("flows.csv", &(workspace.read_file("flows.csv") + &String::from_iter(trips)));
    workspace.run_flatwire(CONFIGURE, 1);
    let output = workspace.run_flatwire(CONFIGURE, 1);
    assert!(output.contains("version 1 (unchanged)"), "{output}");
    let refusals = output.lines().filter(|line| line.contains("would be refused"));
    assert_eq!(refusals.filter(|line| line.contains("urgent-")).count(), 30, "{output}");
}

/// Configures `first_count` standing flows, and then twice all but the first `removed_count`.
/// Returns those two outputs.
fn repeat_configure_after_edit(first_count: usize, removed_count: usize) -> [String; 2] {
    let workspace = Workspace::create(1);
    let flows = workspace.read_file("flows.csv").replace("False", "True");
    workspace.write_file("flows.csv", &flows);
    workspace.edit_rows("flows.csv", |rows| rows.truncate(1 + first_count));
    workspace.run_configure();
    workspace.write_file("flows.csv", &flows);
    workspace.edit_rows("flows.csv", |rows| drop(rows.drain(1..1 + removed_count)));
    [(); 2].map(|()| workspace.run_configure())
}

#[test]
fn repeated_run_changes_a_later_version_only_as_announced() {
    let [first, second] = repeat_configure_after_edit(3, 0);
    assert!(!first.contains("run configure again"), "{first}");
    assert!(second.contains("version 2 (unchanged)"), "{second}");
    for (first_count, removed_count) in [(8, 0), (23, 23)] {
        let [first, second] = repeat_configure_after_edit(first_count, removed_count);
        assert_ne!(first.contains("run configure again"), second.contains("unchanged"), "{first}");
    }
}

#[test]
fn added_rows_keep_the_bounds_of_running_routes() {
    let workspace = Workspace::create(2);
    let flows = workspace.read_file("flows.csv");
    for flow_count in 10..=25 {
        workspace.write_file("flows.csv", &flows);
        workspace.edit_rows("flows.csv", |rows| rows.truncate(1 + flow_count));
        let output = workspace.run_flatwire(CONFIGURE, 0);
        assert!(!output.contains("--force") && !output.contains("refused"), "{output}");
    }
}

/// Returns a workspace whose only flows are `rows`.
fn create_with_flows(rows: &str) -> Workspace {
    let workspace = Workspace::create(1);
    workspace.edit_rows("flows.csv", |rows| rows.truncate(1));
    workspace.write_file("flows.csv", &(workspace.read_file("flows.csv") + rows));
    workspace
}

#[test]
fn previous_schedule_is_chosen_again_above_95_percent_of_its_line() {
    let workspace = create_with_flows("trip,center-ied0,sub0-ied0,trip,40,250,3,10,true\n");
    let read_wire_bps = |directory: &str| {
        let rows = workspace.read_rows(&format!("{directory}/schedule.csv"));
        let [cell_bytes, period_us, cell_count] = ["cell_bytes", "period_us", "cells_per_slot"]
            .map(|name| rows[1][find_column(&rows, name)].parse::<u64>().unwrap());
        (cell_bytes + flatwire_model::PACKET_OVERHEAD_BYTES) * 8_000_000 * cell_count / period_us
    };
    workspace.run_plan("first", "");
    let capacity_bps = read_wire_bps("first") * 101 / 100;
    workspace.edit_rows("links.csv", |links| {
        let index = find_column(links, "capacity_bps");
        links[1][index] = capacity_bps.to_string();
    });
    workspace.run_plan("second", " --previous first");
    assert!(read_wire_bps("second") * 100 <= capacity_bps * 95);
}

#[test]
fn plan_avoids_draining_links() {
    let workspace = create_with_flows("poll,center-ied0,sub0-ied0,control,100,64,1,1,true\n");
    assert_eq!(workspace.run_plan("plan", "").len(), 1);
    workspace.edit_rows("links.csv", |links| {
        links[0].push("state".into());
        links[1..].iter_mut().for_each(|link| link.push("draining".into()));
    });
    assert!(workspace.run_plan("plan", "").is_empty());
    workspace.edit_rows("flows.csv", |rows| rows[1][3] = "trip".into());
    assert!(workspace.run_flatwire(CONFIGURE, 1).contains("\"poll\" would be refused"));
}

#[test]
fn dry_run_explains_each_flow_of_a_name() {
    let workspace = create_with_flows(
        "poll,center-ied0,sub0-ied0,control,100,64,1,1,true\npoll,center-ied1,sub0-ied0,control,1,64,1,1,true\n",
    );
    let output = workspace.run_flatwire("plan . --dry-run --flow poll", 1);
    assert!(output.contains("ied0: admitted") && output.contains("ied1: refused"), "{output}");
}

#[test]
fn order_of_the_policy_rows_is_no_change_and_an_unknown_key_is_an_error() {
    let workspace = create_with_flows("");
    workspace.edit_rows("policy.csv", |rules| {
        rules.push(rules[1].clone());
        rules[2][0] = "center-*".into();
    });
    workspace.run_flatwire(CONFIGURE, 0);
    workspace.edit_rows("policy.csv", |rules| rules[1..].reverse());
    assert!(workspace.run_flatwire(CONFIGURE, 0).contains("(unchanged)"));
    for table in ["[[network.links.schedules]]\n", "[[network.sites]]\n"] {
        let text = workspace.read_file("deployment/network.toml");
        workspace
            .write_file("edited.toml", &text.replacen(table, &format!("{table}extra = 1\n"), 1));
        assert!(workspace.run_flatwire("check edited.toml", 2).contains("extra"), "{table}");
    }
}

#[test]
fn key_that_others_can_read_is_refused_with_the_remedy() {
    let workspace = create_with_flows("");
    let key_file = workspace.0.path().join("authority.key");
    fs::set_permissions(key_file, fs::Permissions::from_mode(0o644)).unwrap();
    let output = workspace.run_flatwire(CONFIGURE, 2);
    assert!(output.contains("authority.key") && output.contains("chmod 600"), "{output}");
}

#[test]
fn configure_keeps_the_capacity_and_the_bounds_of_running_circuits_when_a_link_drains() {
    for (seed, link_index) in [(502, 5), (301, 6)] {
        let workspace = Workspace::create(seed);
        workspace.run_configure();
        workspace.edit_rows("links.csv", |links| {
            let state_index = find_column(links, "state");
            links[1 + link_index][state_index] = "draining".into();
        });
        let output = workspace.run_configure();
        assert!(output.contains("version 2") && !output.contains("publish refuses"), "{output}");
    }
}

#[test]
fn dry_run_leaves_the_capacity_for_replacement_routes_and_names_a_link() {
    let workspace = Workspace(TempDir::new().unwrap());
    let relays = ["north", "a", "east", "b", "center", "c"];
    let links = [
        "north,a",
        "a,east",
        "north,b",
        "b,east",
        "north,center",
        "center,c",
        "c,east",
        "center,a",
        "center,b",
    ];
    let write_table = |name, header, rows: &[String]| {
        workspace.write_file(name, &format!("{header}\n{}\n", rows.join("\n")))
    };
    write_table("sites.csv", "name,kind", &relays.map(|name| format!("{name},substation")));
    write_table("relays.csv", "name,site", &relays.map(|name| format!("{name},{name}")));
    write_table(
        "links.csv",
        "a,b,latency_ms,capacity_bps",
        &links.map(|ends| format!("{ends},2,100000000")),
    );
    workspace.write_file("endpoints.csv", "name,home_relays\nx,north\ny,east\nz,center\n");
    let header = "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,standing";
    write_table(
        "flows.csv",
        header,
        &Vec::from_iter((0..20).map(|index| format!("trip-{index},x,y,trip,40,250,3,10,true"))),
    );
    for class in ["trip", "control"] {
        let request = format!(
            "plan . --dry-run --source z --destinations y --class {class} --burst-messages 45 --protection none"
        );
        let output = workspace.run_flatwire(&request, 1);
        assert!(output.contains("unreserved capacity"), "{output}");
    }
}

#[test]
fn order_of_two_spellings_of_a_group_causes_no_version() {
    let workspace = Workspace::create(1);
    workspace.edit_rows("flows.csv", |flows| flows.truncate(2));
    workspace.edit_rows("links.csv", |links| {
        let group_index = find_column(links, "shared_risk_group");
        links[1][group_index] = "bridge-7".into();
        links[2][group_index] = "Bridge-7".into();
    });
    workspace.run_configure();
    workspace.edit_rows("links.csv", |links| links.swap(1, 2));
    let output = workspace.run_configure();
    assert!(output.contains("unchanged"), "{output}");
}

#[test]
fn plan_and_configure_refuse_full_protection_over_one_draining_link() {
    let workspace = create_with_flows("trip,center-ied0,sub0-ied0,trip,100,64,1,1,true\n");
    workspace.edit_rows("flows.csv", |rows| {
        rows[0].push("protection".into());
        rows[1].push("full".into());
    });
    assert_eq!(workspace.run_plan("plan", "").len(), 1);
    let links = workspace.read_file("links.csv");
    let refused_indices = (1..links.lines().count()).filter(|&draining_index| {
        workspace.write_file("links.csv", &links);
        workspace.edit_rows("links.csv", |rows| {
            rows[0].push("state".into());
            for (index, row) in rows.iter_mut().enumerate().skip(1) {
                row.push(if index == draining_index { "draining" } else { "active" }.into());
            }
        });
        let is_refused = workspace.run_plan("plan", "").is_empty();
        workspace.run_flatwire(CONFIGURE, is_refused.into());
        fs::remove_dir_all(workspace.0.path().join("deployment")).unwrap();
        is_refused
    });
    assert_ne!(refused_indices.count(), 0);
}
