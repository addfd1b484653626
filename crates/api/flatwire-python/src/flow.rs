//! The sending side of a flow.

use flatwire_client::{FlowSender, MessageResult, Outcome};
use pyo3::prelude::*;
use tokio::sync::{Mutex, OnceCell};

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

    fn send(&self, payload: &[u8]) -> PyResult<PendingMessage> {
        let future = self.0.send_tracked(payload.to_vec()).map_err(convert_rejection)?;
        Ok(PendingMessage {
            sequence: future.sequence,
            future: future.into(),
            result: OnceCell::new(),
        })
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
    future: Mutex<flatwire_client::PendingMessage>,
    result: OnceCell<MessageResult>,
}

#[pymethods]
impl PendingMessage {
    fn wait_for_outcomes(&self, python: Python<'_>) -> PyResult<Vec<&'static str>> {
        let result = self.result.get_or_init(|| async { (&mut *self.future.lock().await).await });
        let outcomes = run_future(python, None, result)?.clone().map_err(convert_rejection)?;
        Ok(outcomes.into_iter().map(Outcome::as_str).collect())
    }
}
