//! The Python client: bindings to the Rust client library. `python/flatwire/_native.pyi` has the
//! types and the documentation that Python users see.

#[cfg(doc)]
#[doc = include_str!("cancellation.md")]
pub mod cancellation {}

mod blocking;
mod client;
mod errors;
mod flow;
mod message;
mod values;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        client::Client,
        errors::{ConnectError, FlatwireError, PendingError, RefusedError, RejectedError},
        flow::{Flow, PendingMessage},
        message::Message,
        values::{FlowInfo, TlsAddress},
    };
}
