//! The table of services in a network version.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Network, NetworkError, validate_name};

/// One row of the table. The network file and the ledger store it in this form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    /// Unique among the services.
    pub name: String,
}

impl Network {
    /// Checks that each of `services` has a valid name of its own.
    pub fn check_services(&self) -> Result<(), NetworkError> {
        let mut names = BTreeSet::new();
        for Service { name } in &self.services {
            validate_name("service", name)?;
            if !names.insert(name) {
                return Err(NetworkError::DuplicateName { kind: "service", name: name.clone() });
            }
        }
        Ok(())
    }
}
