//! The sending side of a flow.

use flatwire_client::{FlowSender, MessageResult, Outcome};
use futures_util::future::{BoxFuture, FutureExt, Shared};
use pyo3::prelude::*;

use crate::blocking::run_future;
use crate::errors::convert_rejection;
use crate::values::FlowInfo;

#[pyclass(module = "flatwire", frozen)]
pub struct Flow(pub FlowSender);

#[pymethods]
impl Flow {
    #[getter]
    fn get_info(&self) -> FlowInfo {
        self.0.get_info().into()
    }

    #[getter]
    fn get_state(&self) -> String {
        self.0.get_state().map_or_else(|| "closed".to_owned(), |state| state.to_string())
    }

    #[getter]
    fn get_survives(&self) -> Vec<&'static str> {
        let health = self.0.get_health();
        health.into_iter().flat_map(|health| health.tolerance.iter_survived_failures()).collect()
    }

    fn send(flow: Py<Self>, payload: &[u8]) -> PyResult<PendingMessage> {
        let future = flow.get().0.send_tracked(payload.to_vec()).map_err(convert_rejection)?;
        let sequence = future.sequence;
        // The reference to `flow` keeps the session open until the result is read.
        Ok(PendingMessage { sequence, result: future.inspect(|_| drop(flow)).boxed().shared() })
    }

    #[pyo3(signature = (timeout_s=None))]
    fn wait_for_capacity(&self, python: Python<'_>, timeout_s: Option<f64>) -> PyResult<()> {
        run_future(python, timeout_s, self.0.wait_for_capacity())
    }
}

#[pyclass(module = "flatwire", frozen)]
pub struct PendingMessage {
    #[pyo3(get)]
    sequence: u64,
    /// Holds no lock during a wait, since a signal handler may wait on the same thread.
    result: Shared<BoxFuture<'static, MessageResult>>,
}

#[pymethods]
impl PendingMessage {
    fn wait_for_outcomes(&self, python: Python<'_>) -> PyResult<Vec<&'static str>> {
        let outcomes = run_future(python, None, self.result.clone())?.map_err(convert_rejection)?;
        Ok(outcomes.into_iter().map(Outcome::as_str).collect())
    }
}
