//! A received message, and the confirmation that its sender is still owed.

use std::borrow::Cow;
use std::sync::Mutex;

use flatwire_client::{Client, Delivery};
use pyo3::prelude::*;

/// Confirms one delivery to its sender, at most once.
#[pyclass(module = "flatwire", name = "_Confirmation", frozen)]
pub struct Confirmation(Mutex<Option<(Client, Delivery)>>);

impl Confirmation {
    pub(crate) fn new(client: Client, delivery: Delivery) -> Self {
        Self(Mutex::new(Some((client, delivery))))
    }
}

#[pymethods]
impl Confirmation {
    fn send(&self) {
        let pending = self.0.lock().expect("no thread panics while it holds the lock").take();
        if let Some((client, delivery)) = pending {
            client.acknowledge_delivery(&delivery, true);
        }
    }
}

#[pyclass(module = "flatwire", frozen, weakref)]
pub struct Message {
    delivery: Delivery,
    /// Sent at the first read of a field. `None` if the message was confirmed as it was taken.
    confirmation: Option<Py<Confirmation>>,
}

impl Message {
    pub(crate) fn new(delivery: Delivery, confirmation: Option<Py<Confirmation>>) -> Self {
        Self { delivery, confirmation }
    }

    fn read_delivery(&self) -> &Delivery {
        if let Some(confirmation) = &self.confirmation {
            confirmation.get().send();
        }
        &self.delivery
    }
}

#[pymethods]
impl Message {
    #[getter]
    fn get_source(&self) -> &str {
        &self.read_delivery().flow.source
    }

    #[getter]
    fn get_flow(&self) -> &str {
        &self.read_delivery().flow.name
    }

    #[getter]
    fn get_sequence(&self) -> u64 {
        self.read_delivery().sequence
    }

    #[getter]
    fn get_age_ms(&self) -> f64 {
        self.read_delivery().age_ns as f64 / 1e6
    }

    #[getter]
    fn get_payload(&self) -> Cow<'_, [u8]> {
        Cow::Borrowed(&self.read_delivery().payload)
    }

    /// Confirms nothing, since asyncio's debug mode logs the results that it discards.
    fn __repr__(&self) -> String {
        let Delivery { flow, sequence, age_ns, payload } = &self.delivery;
        format!(
            "Message {{ source: {:?}, flow: {:?}, sequence: {sequence}, age_ms: {:?}, payload: {:?} }}",
            flow.source,
            flow.name,
            *age_ns as f64 / 1e6,
            &payload[..]
        )
    }
}
