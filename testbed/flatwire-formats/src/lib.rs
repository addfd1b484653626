//! Checks that the postcard encoding of a type is still the one that was recorded for a cluster version.
//!
//! `recorded/VERSION/NAME.txt` has one value in each line: its bytes in hexadecimal, and its JSON. The values
//! cover every field and variant. With `RECORD_FORMATS=VERSION`, the tests write the files of that version.
//! Do that whenever a version changes before its release, and never afterwards.

mod sampler;

use std::fs;
use std::path::{Path, PathBuf};

use flatwire_model::ClusterVersion;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Panics unless each recorded value of `name` decodes as a `T` with the same meaning, and encodes to the same bytes.
pub fn assert_recorded<T: Serialize + DeserializeOwned>(name: &str) {
    assert_recorded_since::<T>(ClusterVersion::OLDEST, name)
}

/// Like [`assert_recorded`], for a format that the release of `first_version` has added.
pub fn assert_recorded_since<T: Serialize + DeserializeOwned>(
    first_version: ClusterVersion,
    name: &str,
) {
    for version in first_version.iter_to_latest() {
        let path = get_recorded_path(version, &format!("{name}.txt"));
        if is_recording(version) {
            write_recording(&path, version.with_encoding(format_samples::<T>).as_bytes());
        }
        for (line, line_number) in read_recording(&path).lines().zip(1..) {
            if let Err(cause) = version.with_encoding(|| check_line::<T>(line)) {
                panic!(
                    "{}:{line_number}: {cause}. The format of cluster version {version} has changed; gate the change as flatwire_model::cluster_version describes",
                    path.display()
                );
            }
        }
    }
}

/// Panics unless `bytes` is the recorded content of `name` in `version`.
pub fn assert_recorded_bytes(version: ClusterVersion, name: &str, bytes: &[u8]) {
    let expected = read_recorded_bytes(version, name, || bytes.to_vec());
    assert_eq!(
        hex::encode(bytes),
        hex::encode(expected),
        "{name} of cluster version {version} has changed"
    );
}

/// Returns the recorded content of `name` in `version`. `create_bytes` runs only to record it.
pub fn read_recorded_bytes(
    version: ClusterVersion,
    name: &str,
    create_bytes: impl FnOnce() -> Vec<u8>,
) -> Vec<u8> {
    let path = get_recorded_path(version, &format!("{name}.txt"));
    if is_recording(version) {
        write_recording(&path, format!("{}\n", hex::encode(create_bytes())).as_bytes());
    }
    hex::decode(read_recording(&path).trim_end()).expect("the file is hexadecimal")
}

fn get_recorded_path(version: ClusterVersion, file_name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "recorded", &version.to_string(), file_name].iter().collect()
}

fn is_recording(version: ClusterVersion) -> bool {
    std::env::var("RECORD_FORMATS")
        .is_ok_and(|list| list.split(',').any(|item| item == version.to_string()))
}

fn read_recording(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

fn write_recording(path: &Path, content: &[u8]) {
    fs::create_dir_all(path.parent().expect("the path has a directory")).unwrap();
    fs::write(path, content).unwrap();
}

fn format_samples<T: Serialize + DeserializeOwned>() -> String {
    let format_line = |value: T| {
        let bytes = postcard::to_vec(&value).expect("a sample is serializable");
        format!("{} {}\n", hex::encode(bytes), to_json(&value))
    };
    sampler::generate_samples().into_iter().map(format_line).collect()
}

/// Returns `null` for a value that JSON cannot hold, such as a map with compound keys.
fn to_json(value: &impl Serialize) -> Value {
    serde_json::to_value(value).unwrap_or_default()
}

fn check_line<T: Serialize + DeserializeOwned>(line: &str) -> Result<(), String> {
    let (bytes, json) = line.split_once(' ').expect("a line has two columns");
    let (bytes, expected) = (hex::decode(bytes).unwrap(), serde_json::from_str(json).unwrap());
    let value: T = postcard::from_bytes_exact(&bytes)
        .map_err(|error| format!("the bytes do not decode: {error}"))?;
    if postcard::to_vec(&value).ok() != Some(bytes) {
        return Err("the value encodes to other bytes".to_owned());
    }
    let actual = to_json(&value);
    has_same_meaning(&actual, &expected).then_some(()).ok_or(format!("the bytes now mean {actual}"))
}

/// Compares the members that both values have, so that a field can be renamed but not exchanged with another.
fn has_same_meaning(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) if !expected.is_empty() => {
            let mut pairs = actual
                .iter()
                .filter_map(|(key, value)| Some((value, expected.get(key)?)))
                .peekable();
            pairs.peek().is_some()
                && pairs.all(|(actual, expected)| has_same_meaning(actual, expected))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| has_same_meaning(actual, expected))
        }
        _ => actual == expected,
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    macro_rules! accepts_original {
        ($recorded:expr, $($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Message { $($variants)* }
            $recorded.lines().all(|line| check_line::<Message>(line).is_ok())
        }};
    }

    #[test]
    fn only_compatible_changes_pass() {
        #[derive(Serialize, Deserialize)]
        enum Original {
            Open { flow: u64, term: u64 },
            Close(Option<u8>),
        }
        let text = format_samples::<Original>();
        assert!(accepts_original!(text, Open { id: u64, term: u64 }, Close(Option<u8>), List));
        assert!(!accepts_original!(text, Open { term: u64, flow: u64 }, Close(Option<u8>)));
        assert!(!accepts_original!(
            text,
            Open { flow: u64, term: u64, age: u8 },
            Close(Option<u8>)
        ));
        assert!(!accepts_original!(text, Open { flow: u32, term: u64 }, Close(Option<u8>)));
        assert!(!accepts_original!(text, Open { flow: u64, term: u64 }, Close(Option<i16>)));
        assert!(!accepts_original!(
            text,
            Open { flow: u64, term: u64 },
            List(Option<u8>),
            Close(Option<u8>)
        ));
    }
}
