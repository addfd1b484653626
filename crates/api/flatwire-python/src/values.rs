//! Immutable value classes.

use std::path::PathBuf;

use pyo3::prelude::*;

#[pyclass(module = "flatwire", frozen, from_py_object)]
#[derive(Clone)]
pub struct TlsAddress(pub flatwire_client::TlsAddress);

#[pymethods]
impl TlsAddress {
    #[new]
    #[pyo3(signature = (address, *, relay_certificate_file, certificate_file, private_key_file))]
    fn new(
        address: String,
        relay_certificate_file: PathBuf,
        certificate_file: PathBuf,
        private_key_file: PathBuf,
    ) -> Self {
        Self(flatwire_client::TlsAddress {
            address,
            relay_certificate_file,
            certificate_file,
            private_key_file,
        })
    }
}

#[pyclass(module = "flatwire", frozen, get_all)]
#[derive(Debug)]
pub struct FlowInfo {
    name: String,
    destinations: Vec<String>,
    protection: String,
    bound_ms: f64,
    paths: Vec<Vec<String>>,
}

#[pymethods]
impl FlowInfo {
    fn __repr__(&self) -> String {
        format!("{self:?}")
    }
}

impl From<&flatwire_client::FlowInfo> for FlowInfo {
    fn from(info: &flatwire_client::FlowInfo) -> Self {
        Self {
            name: info.name.clone(),
            destinations: info.spec.destinations.clone(),
            protection: info.spec.protection.to_string(),
            bound_ms: info.bound_ns as f64 / 1e6,
            paths: info.routes.iter().flat_map(|route| route.paths.clone()).collect(),
        }
    }
}
