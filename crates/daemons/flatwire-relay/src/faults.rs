//! The resources of this host that have failed. The relay runs without them and keeps retrying.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Mutex, MutexGuard};

use flatwire_node::HostFault;

/// The cause of each fault, by resource. Like the log, it belongs to the process.
static FAULTS: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

fn lock_faults() -> MutexGuard<'static, BTreeMap<String, String>> {
    FAULTS.lock().expect("no thread panics while it holds the faults")
}

/// Stores why `resource` fails, or that it works if `cause` is `None`. Only a change is logged.
pub(crate) fn set_fault(resource: &str, cause: Option<impl Display>) {
    let Some(cause) = cause.map(|cause| format!("{cause:#}")) else {
        if lock_faults().remove(resource).is_some() {
            tracing::info!("fault cleared: {resource}");
        }
        return;
    };
    let previous = lock_faults().insert(resource.to_owned(), cause.clone());
    if previous.as_ref() != Some(&cause) {
        tracing::error!("fault: {resource}: {cause}");
    }
}

/// Returns the current faults, ordered by resource.
pub(crate) fn list_faults() -> Vec<HostFault> {
    let faults = lock_faults().clone();
    faults.into_iter().map(|(resource, cause)| HostFault { resource, cause }).collect()
}

/// The faults of a set of resources that changes, such as the relay's links.
#[derive(Default)]
pub(crate) struct FaultGroup {
    resources: Vec<String>,
}

impl FaultGroup {
    /// Replaces the group's faults with `causes`, which is keyed by resource.
    pub(crate) fn replace_faults(&mut self, causes: BTreeMap<String, String>) {
        for resource in self.resources.iter().chain(causes.keys()) {
            set_fault(resource, causes.get(resource));
        }
        self.resources = causes.into_keys().collect();
    }
}
