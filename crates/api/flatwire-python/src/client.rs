//! An endpoint's session with its home relays.

use std::path::PathBuf;
use std::str::FromStr;

use flatwire_client::{ConnectOptions, FlowOptions, RelayAddress};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use crate::blocking::{convert_duration, run_future};
use crate::errors::{ConnectError, FlatwireError, convert_operation_error};
use crate::flow::Flow;
use crate::message::{Confirmation, Message};
use crate::values::{FlowInfo, TlsAddress};

#[derive(FromPyObject)]
enum Address {
    Unix(PathBuf),
    Tls(TlsAddress),
}

fn parse_keyword<T: FromStr>(parameter: &str, value: &str) -> PyResult<T> {
    value.parse().map_err(|_| PyValueError::new_err(format!("{parameter} {value:?} is not valid")))
}

fn create_not_receiving_error() -> PyErr {
    FlatwireError::new_err(
        "the client is closed, was created without receive=True, or was fenced by a later receiver",
    )
}

#[pyclass(module = "flatwire", frozen)]
pub struct Client(flatwire_client::Client);

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (endpoint, relays, *, receive=false, timeout_s=15.0))]
    fn new(
        python: Python<'_>,
        endpoint: &str,
        relays: Vec<Address>,
        receive: bool,
        timeout_s: f64,
    ) -> PyResult<Self> {
        let timeout = convert_duration("timeout_s", timeout_s)?;
        let addresses = relays.into_iter().map(|address| match address {
            Address::Unix(path) => RelayAddress::Unix(path),
            Address::Tls(address) => RelayAddress::Tls(address.0),
        });
        let result = run_future(python, None, async {
            let options = ConnectOptions::new(endpoint, addresses)?.with_operation_timeout(timeout);
            flatwire_client::Client::connect(if receive {
                options.enable_receiving()
            } else {
                options
            })
            .await
        })?;
        result.map(Self).map_err(|error| ConnectError::new_err(error.to_string()))
    }

    #[pyo3(signature = (
        name, destinations, *, flow_class, deadline_ms=40.0, max_message_bytes=250,
        burst_messages=3, peak_messages_per_second=10.0, protection="full", replace=false,
    ))]
    #[allow(clippy::too_many_arguments, reason = "they are Python keyword arguments")]
    fn open_flow(
        &self,
        python: Python<'_>,
        name: &str,
        destinations: Vec<String>,
        flow_class: &str,
        deadline_ms: f64,
        max_message_bytes: u32,
        burst_messages: u32,
        peak_messages_per_second: f64,
        protection: &str,
        replace: bool,
    ) -> PyResult<Flow> {
        let options = FlowOptions {
            destinations,
            class: parse_keyword("flow_class", flow_class)?,
            deadline: convert_duration("deadline_ms", deadline_ms / 1e3)?,
            max_message_bytes,
            burst_messages,
            peak_messages_per_second,
            protection: parse_keyword("protection", protection)?,
        };
        let open_flow = async {
            match replace {
                true => self.0.replace_flow(name, options).await,
                false => self.0.open_flow(name, options).await,
            }
        };
        run_future(python, None, open_flow)?.map(Flow).map_err(convert_operation_error)
    }

    fn attach_flow(&self, python: Python<'_>, name: &str) -> PyResult<Flow> {
        run_future(python, None, self.0.attach_flow(name))?
            .map(Flow)
            .map_err(convert_operation_error)
    }

    fn close_flow(&self, python: Python<'_>, name: &str) -> PyResult<bool> {
        run_future(python, None, self.0.close_flow(name))?.map_err(convert_operation_error)
    }

    fn list_flows(&self, python: Python<'_>) -> PyResult<Vec<FlowInfo>> {
        let flows =
            run_future(python, None, self.0.list_flows())?.map_err(convert_operation_error)?;
        Ok(flows.iter().map(FlowInfo::from).collect())
    }

    #[pyo3(signature = (timeout_s=None))]
    fn receive<'py>(
        client: &Bound<'py, Self>,
        timeout_s: Option<f64>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static RECEIVE_MESSAGE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        timeout_s.map(|seconds| convert_duration("timeout_s", seconds)).transpose()?;
        RECEIVE_MESSAGE
            .import(client.py(), "flatwire._executor", "receive_message")?
            .call1((client, timeout_s))
    }

    /// `receive` without regard to the cancellation of an asyncio task.
    #[pyo3(name = "_take_message", signature = (timeout_s))]
    fn take_message(&self, python: Python<'_>, timeout_s: Option<f64>) -> PyResult<Message> {
        let delivery = run_future(python, timeout_s, self.0.receive())?;
        Ok(Message::new(delivery.ok_or_else(create_not_receiving_error)?, None))
    }

    /// Takes a waiting message that is confirmed at its first read, or through the second result.
    #[pyo3(name = "_take_unconfirmed_message")]
    fn take_unconfirmed_message(
        &self,
        python: Python<'_>,
    ) -> PyResult<(Message, Py<Confirmation>)> {
        let mut taken = None;
        let take_delivery = self.0.forward_message(|delivery| {
            taken = Some(delivery.clone());
            None
        });
        run_future(python, Some(0.0), take_delivery)?;
        let delivery = taken.ok_or_else(create_not_receiving_error)?;
        let confirmation = Py::new(python, Confirmation::new(self.0.clone(), delivery.clone()))?;
        Ok((Message::new(delivery, Some(confirmation.clone_ref(python))), confirmation))
    }

    #[pyo3(signature = (timeout_s=None))]
    fn wait_for_message(&self, python: Python<'_>, timeout_s: Option<f64>) -> PyResult<()> {
        run_future(python, timeout_s, self.0.wait_for_message())
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        run_future(python, None, self.0.close())
    }

    fn __enter__(client: Py<Self>) -> Py<Self> {
        client
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, python: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(python)
    }
}
