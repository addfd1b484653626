//! The names of a network's elements.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::NetworkError;

/// Longest name of a site, relay, endpoint, planner or flow.
pub const MAX_NAME_BYTES: usize = 128;

/// Checks that `name` can be written unambiguously in lists and paths.
pub fn validate_name(kind: &'static str, name: &str) -> Result<(), NetworkError> {
    let is_reserved = |character: char| character.is_control() || ";>|".contains(character);
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(is_reserved) {
        return Err(NetworkError::InvalidName { kind, name: name.to_owned() });
    }
    Ok(())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct NameIndex(BTreeMap<String, usize>);

impl NameIndex {
    pub(super) fn insert(
        &mut self,
        kind: &'static str,
        name: &str,
        limit: usize,
    ) -> Result<usize, NetworkError> {
        validate_name(kind, name)?;
        let index = self.0.len();
        if index >= limit {
            return Err(NetworkError::LimitExceeded { kind, limit });
        }
        if self.0.contains_key(name) {
            return Err(NetworkError::DuplicateName { kind, name: name.to_owned() });
        }
        self.0.insert(name.to_owned(), index);
        Ok(index)
    }

    pub(super) fn get(&self, name: &str) -> Option<usize> {
        self.0.get(name).copied()
    }
}
