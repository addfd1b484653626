//! The direction of the dependencies between crates, as `crates/README.md` states it.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

const LAYERS: [&str; 6] = ["core", "io", "api", "daemons", "tools", "testbed"];

fn find_layer_index(crate_directory: &Path) -> usize {
    let layer_directory = crate_directory.parent().unwrap();
    LAYERS
        .iter()
        .position(|layer| layer_directory.ends_with(layer))
        .expect("the crate is in a layer")
}

/// The package `flatwire` is the only exception. `flatwired` uses only `flatwire-daemon` of its dependencies.
#[test]
fn only_the_command_line_depends_on_a_later_layer() {
    let arguments = ["metadata", "--no-deps", "--offline", "--format-version=1"];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let has_backward_dependency = |package: &&Value| {
        let manifest_file = Path::new(package["manifest_path"].as_str().unwrap());
        let layer_index = find_layer_index(manifest_file.parent().unwrap());
        let dependencies = package["dependencies"].as_array().unwrap().iter();
        dependencies
            .filter(|dependency| dependency["kind"] != "dev")
            .filter_map(|dependency| dependency["path"].as_str())
            .any(|directory| find_layer_index(Path::new(directory)) > layer_index)
    };
    let packages = metadata["packages"].as_array().unwrap().iter();
    let names: Vec<_> =
        packages.filter(has_backward_dependency).map(|package| &package["name"]).collect();
    assert_eq!(names, ["flatwire"]);
}
